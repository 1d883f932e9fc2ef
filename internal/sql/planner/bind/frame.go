package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The bits of WindowDef.FrameOptions. The bit for a frame's end follows that for its start.
const (
	frameWritten    = 0x1
	frameRange      = 0x2
	frameRows       = 0x4
	frameGroups     = 0x8
	startFirst      = 0x20
	startLast       = 0x80
	startPreceding  = 0x800
	startFollowing  = 0x2000
	frameExclusions = 0x38000
)

func frameOf(def *pg.WindowDef) builtin.Frame {
	options := def.GetFrameOptions()
	refuseIf(options&frameExclusions != 0, "EXCLUDE in a window frame")
	if options&frameRange != 0 && (def.GetStartOffset() != nil || def.GetEndOffset() != nil) {
		if len(def.GetOrderClause()) != 1 {
			fail(windowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
		}
		frame := builtin.Frame{Start: frameEdge(options, nil), End: frameEdge(options>>1, nil), Direction: 1}
		if def.GetOrderClause()[0].GetSortBy().GetSortbyDir() == pg.SortByDir_SORTBY_DESC {
			frame.Direction = -1
		}
		return frame
	}
	return builtin.Frame{Rows: options&frameRows != 0, Start: frameEdge(options, def.GetStartOffset()), End: frameEdge(options>>1, def.GetEndOffset())}
}

func frameEdge(options int32, offset *pg.Node) int {
	count := int(offset.GetAConst().GetIval().GetIval())
	refuseIf(offset != nil && (offset.GetAConst().GetIval() == nil || count < 0), "a frame offset other than a whole number")
	switch {
	case options&startFirst != 0:
		return -builtin.Unbounded
	case options&startLast != 0:
		return builtin.Unbounded
	case options&startPreceding != 0:
		return -count
	case options&startFollowing != 0:
		return count
	default:
		return 0
	}
}

// frameKeys gives what a RANGE frame with offsets needs of a row, as builtin.Frame lists it. It is nil for any other.
func (s *scope) frameKeys(def *pg.WindowDef) []expr {
	frame := frameOf(def)
	if frame.Direction == 0 {
		return nil
	}
	key := s.expr(def.GetOrderClause()[0].GetSortBy().GetNode())
	numeric := value.Of(value.BaseNumeric)
	wide, step := key.typ.Unmodified(), value.Of(value.BaseInterval)
	switch wide {
	case value.Of(value.BaseInt2), int4Type, int8Type:
		wide, step = numeric, int8Type
	case numeric:
		step = numeric
	case value.Of(value.BaseDate):
		wide = value.Of(value.BaseTimestamp)
	case value.Of(value.BaseTimestamp), value.Of(value.BaseTimestampTZ):
	default:
		refuse("RANGE with an offset over type %s", key.typ)
	}
	exact := key.typ.Unmodified()
	key = s.coerce(key, wide, builtin.Implicit)
	keys := []expr{key.expr, key.expr, key.expr}
	for side, node := range []*pg.Node{def.GetStartOffset(), def.GetEndOffset()} {
		if node == nil {
			continue
		}
		offset := s.inferred(s.expr(node))
		if offset.typ == unknownType && step == int8Type { // Of the integers that may be an offset, PostgreSQL prefers the key's.
			offset = s.coerce(offset, exact, builtin.Implicit)
		}
		if !s.converts(offset, step, builtin.Implicit) {
			refuse("RANGE with an offset of type %s here", offset.typ)
		}
		offset = s.coerce(offset, step, builtin.Implicit)
		_, isFixed := closed(offset.expr)
		refuseIf(!isFixed, "an offset of RANGE that is no constant or parameter")
		offset.expr = call(builtin.FrameOffset, offset.expr)
		sign := "+"
		if precedes := def.GetFrameOptions()>>side&startPreceding != 0; precedes == (frame.Direction > 0) {
			sign = "-"
		}
		s.reuse(1, key.expr)
		keys[1+side] = s.builtin(sign, key, offset).expr
	}
	return keys
}
