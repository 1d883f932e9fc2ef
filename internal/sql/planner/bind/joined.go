package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Joined text holds all of its pieces, but may not show where each ends. So a piece counts as shown only if it can be
// found from one end of the text. Of the rest, only what the text starts or ends with can be a label.

// piece is a part of a joined text. always is false if a NULL beside it may mask it.
type piece struct {
	expr   expr
	typ    value.Type
	always bool
}

func isJoin(e expr) bool {
	return isNamed(e, "concat", "concat_ws", "||") && e.(*plan.Call).Func.Result == textType
}

// piecesOf takes a text apart as far as it is joined.
func (s *showing) piecesOf(p piece) (pieces []piece) {
	s.budget.Spend(1)
	call, _ := p.expr.(*plan.Call)
	switch {
	case isNamed(p.expr, plan.Sealed):
		return s.piecesOf(piece{call.Args[0], p.typ, p.always})
	case isNamed(p.expr, "cast") && len(call.Args) == 1 && call.Func.Result == textType && (isWord(call.Func.Args[0]) || isBracketed(call.Func.Args[0])):
		return []piece{{p.expr, call.Func.Args[0], p.always}}
	case !isJoin(p.expr):
		return []piece{p}
	}
	masks := !isNamed(call, "concat")
	for i, arg := range call.Args {
		part := piece{arg, call.Func.Args[i], p.always && (!masks || s.neverNull(call.Args[:i]...) && s.neverNull(call.Args[i+1:]...))}
		switch {
		case !isNamed(call, "concat_ws") || i == 1:
			pieces = append(pieces, s.piecesOf(part)...)
		case i > 1:
			pieces = slices.Concat(pieces, []piece{{call.Args[0], textType, false}}, s.piecesOf(part))
		}
	}
	return pieces
}

// isWord reports whether a type's text cannot run on into one that starts with neither a digit nor a dot.
func isWord(t value.Type) bool {
	words := []value.Base{value.BaseNumeric, value.BaseDate, value.BaseTimestamp, value.BaseTimestampTZ, value.BaseUUID, value.BaseBool}
	return !t.Array && (isInteger(t) || slices.Contains(words, t.Base))
}

func isBracketed(t value.Type) bool {
	return t.Array || t.Base == jsonType.Base || t.Base == jsonbType.Base
}

// endsBefore reports whether a piece can be told from those that follow it, on the way from either end.
func (p piece) endsBefore(rest []piece) bool {
	if isConstant(p.expr) || isBracketed(p.typ) || !p.typ.Array && (p.typ.Base == value.BaseDate || p.typ.Base == value.BaseUUID) {
		return true
	}
	if len(rest) == 0 || !isWord(p.typ) || !isNotNull(rest[0].expr) {
		return false
	}
	return strings.Trim(rest[0].expr.(*plan.Const).Value.String(), "0123456789.") != ""
}

// takeJoined takes the pieces of a text that can be found, and notes the rest.
func (s *showing) takeJoined(outside []logical.Set, pieces []piece) {
	for range 2 {
		for len(pieces) > 0 && pieces[0].endsBefore(pieces[1:]) {
			s.take(pieces[0].always, outside, pieces[0].expr)
			pieces = pieces[1:]
		}
		slices.Reverse(pieces)
	}
	if len(pieces) == 1 {
		s.take(pieces[0].always, outside, pieces[0].expr)
	} else if len(pieces) > 1 {
		s.noteEnds(outside, pieces)
	}
}

// takeRepeated is takeJoined for the text that string_agg sets beside those of other rows.
func (s *showing) takeRepeated(outside []logical.Set, text, separator expr) {
	pieces := s.piecesOf(piece{text, textType, true})
	for len(pieces) > 0 && pieces[0].endsBefore(append(slices.Clip(pieces[1:]), piece{expr: separator})) {
		s.take(pieces[0].always, outside, pieces[0].expr)
		pieces = pieces[1:]
	}
	s.noteEnds(outside, pieces)
}

// noteEnds keeps a text whose pieces run together, with nil for each that cannot be a label.
func (s *showing) noteEnds(outside []logical.Set, pieces []piece) {
	s.joined = append(s.joined, logical.Each(pieces, func(p piece) expr {
		if !p.always && !isConstant(p.expr) || slices.ContainsFunc(outside, logical.Summarize(p.expr).Reads.Meets) {
			return nil
		}
		return p.expr
	}))
}
