package regex

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
)

// walker runs a pattern along all its paths at once, in linear time. Go's engine does too, but it has
// only words of ASCII, and cannot search from the middle of a text with its anchors in place.
type walker struct {
	program *syntax.Prog
	words   *collation.Class // nil if the pattern has no word boundary
	longest bool
	groups  int
	// ownEdges is set if the pattern has a word boundary that Go's engine lacks.
	ownEdges bool
}

// wordEdges spells each kind of word boundary. Go's syntax has only one, so the others are \B followed by an anchor that tells them apart.
var wordEdges = map[rune]string{'y': `\b`, 'Y': `\B\b`, 'm': `\B\A`, 'M': `\B\z`}

const wordStart, wordEnd = syntax.EmptyNoWordBoundary << 1, syntax.EmptyNoWordBoundary << 2

// readEdges makes one test of each such pair.
func (w *walker) readEdges() {
	meanings := map[syntax.EmptyOp]syntax.EmptyOp{syntax.EmptyWordBoundary: syntax.EmptyNoWordBoundary, syntax.EmptyBeginText: wordStart, syntax.EmptyEndText: wordEnd}
	for i := range w.program.Inst {
		first := &w.program.Inst[i]
		if first.Op == syntax.InstEmptyWidth && syntax.EmptyOp(first.Arg) == syntax.EmptyNoWordBoundary {
			second := &w.program.Inst[first.Out]
			first.Arg, second.Op, w.ownEdges = uint32(meanings[syntax.EmptyOp(second.Arg)]), syntax.InstNop, true
		}
	}
}

// hasOtherWords reports whether Go's engine may find other word boundaries in a text.
func (w walker) hasOtherWords(text string) bool {
	return w.ownEdges || w.words != nil && strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf && w.words.Has(r) })
}

// matches reports whether the text matches anywhere.
func (w walker) matches(text string) bool {
	w.groups, w.longest = 0, false
	return len(w.findAll(text, 1)) > 0
}

// findAll gives up to limit matches. As in PostgreSQL, an empty one may come right after another.
func (w walker) findAll(text string, limit int) (matches [][]int) {
	s := walk{walker: w, text: text, reached: make([]int, len(w.program.Inst))}
	for from := 0; from <= len(text) && len(matches) < limit; {
		match := s.find(from)
		if match == nil {
			break
		}
		if matches, from = append(matches, match), match[1]; match[0] == from {
			_, size := utf8.DecodeRuneInString(text[from:])
			from += max(size, 1)
		}
	}
	return matches
}

// path is one way through the program. Paths share their offsets, so a change copies them.
type path struct {
	next    uint32
	offsets []int
}

// walk is the state of a search in one text.
type walk struct {
	walker
	text string
	// at is the offset that the paths are at, and anchors those that hold there.
	at      int
	anchors syntax.EmptyOp
	// paths wait for a character or have matched. The preferred ones come first.
	paths, spare []path
	// reached has the last step in which a path came to each instruction.
	reached []int
	step    int
}

// find gives the leftmost match from an offset on, or nil.
func (s *walk) find(from int) (best []int) {
	unset := slices.Repeat([]int{-1}, 2*s.groups+2)
	for s.moveTo(from); ; {
		if best == nil {
			s.follow(uint32(s.program.Start), with(unset, 0, s.at))
		}
		at := s.at
		r, size := utf8.DecodeRuneInString(s.text[at:])
		for _, p := range s.moveTo(at + size) {
			instruction := &s.program.Inst[p.next]
			if best != nil && p.offsets[0] > best[0] {
				break
			}
			if instruction.Op == syntax.InstMatch {
				best = with(p.offsets, 1, at)
				if !s.longest {
					break
				}
			} else if size > 0 && instruction.MatchRune(r) {
				s.follow(instruction.Out, p.offsets)
			}
		}
		if size == 0 || best != nil && len(s.paths) == 0 {
			return best
		}
	}
}

// moveTo starts a step at an offset, and gives the paths of the last step.
func (s *walk) moveTo(at int) []path {
	before, after := rune(-1), rune(-1)
	if at > 0 {
		before, _ = utf8.DecodeLastRuneInString(s.text[:at])
	}
	if at < len(s.text) {
		after, _ = utf8.DecodeRuneInString(s.text[at:])
	}
	s.at, s.anchors = at, syntax.EmptyOpContext(before, after)&^(syntax.EmptyWordBoundary|syntax.EmptyNoWordBoundary)
	switch {
	case s.words == nil:
	case s.words.Has(before) == s.words.Has(after):
		s.anchors |= syntax.EmptyNoWordBoundary
	case s.words.Has(after):
		s.anchors |= syntax.EmptyWordBoundary | wordStart
	default:
		s.anchors |= syntax.EmptyWordBoundary | wordEnd
	}
	s.step++
	s.paths, s.spare = s.spare[:0], s.paths
	return s.spare
}

// follow adds the paths that lead on from an instruction without reading a character.
func (s *walk) follow(next uint32, offsets []int) {
	if s.reached[next] == s.step {
		return
	}
	s.reached[next] = s.step
	switch instruction := &s.program.Inst[next]; instruction.Op {
	case syntax.InstFail:
	case syntax.InstAlt, syntax.InstAltMatch:
		s.follow(instruction.Out, offsets)
		s.follow(instruction.Arg, offsets)
	case syntax.InstNop:
		s.follow(instruction.Out, offsets)
	case syntax.InstCapture:
		if int(instruction.Arg) < len(offsets) {
			offsets = with(offsets, int(instruction.Arg), s.at)
		}
		s.follow(instruction.Out, offsets)
	case syntax.InstEmptyWidth:
		if syntax.EmptyOp(instruction.Arg)&^s.anchors == 0 {
			s.follow(instruction.Out, offsets)
		}
	default:
		s.paths = append(s.paths, path{next, offsets})
	}
}

func with(offsets []int, i, offset int) []int {
	offsets = slices.Clone(offsets)
	offsets[i] = offset
	return offsets
}
