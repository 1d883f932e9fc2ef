package builtin

import (
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/regex"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineNumberedMatches declares the functions that search from a position, for the match of some number.
func defineNumberedMatches(r *registry) {
	// Each may leave out arguments from the end, down to the least number.
	declare := func(name string, least int, args, result string, f regexFunc) {
		types := strings.Fields(args)
		for count := least; count <= len(types); count++ {
			r.pattern(name+"("+strings.Join(types[:count], ", ")+") "+result, f)
		}
	}
	declare("regexp_count", 2, "text text int4 text", "int4", regexFunc{flagsAt: 3, minimums: map[int]int64{2: 1}, eval: regexCall.count})
	declare("regexp_substr", 2, "text text int4 int4 text int4", "text",
		regexFunc{flagsAt: 4, minimums: map[int]int64{2: 1, 3: 1, 5: 0}, eval: regexCall.numberedText})
	declare("regexp_instr", 2, "text text int4 int4 int4 text int4", "int4",
		regexFunc{flagsAt: 5, minimums: map[int]int64{2: 1, 3: 1, 4: 0, 6: 0}, maximums: map[int]int64{4: 1}, eval: regexCall.numberedPosition})
	declare("regexp_replace", 4, "text text text int4 int4 text", "text",
		regexFunc{flagsAt: 5, allowGlobal: true, minimums: map[int]int64{3: 1, 4: 0}, eval: regexCall.replaceNumbered})
}

func (c regexCall) number(at, otherwise int) int {
	return int(optional(c.args, at, integer(otherwise)).Int())
}

// findFrom searches from a character, counted from 1. The offsets are those in the whole text.
func (c regexCall) findFrom(start int, search regex.Search) ([][]int, error) {
	if start > 1 && c.HasAnchor() {
		return nil, sqlerr.Unsupported("a start past 1 for a regular expression with an anchor or a word boundary")
	}
	rest := c.text
	for range start - 1 {
		_, size := utf8.DecodeRuneInString(rest)
		if size == 0 {
			return nil, nil
		}
		rest = rest[size:]
	}
	matches, err := c.Find(rest, search)
	for _, match := range matches {
		for i := range match {
			if match[i] >= 0 {
				match[i] += len(c.text) - len(rest)
			}
		}
	}
	return matches, err
}

func (c regexCall) count() (value.Value, error) {
	matches, err := c.findFrom(c.number(2, 1), regex.Search{All: true})
	return integer(len(matches)), err
}

// numberedGroup gives the start and the end of a group in the match that the call asks for, or nil.
func (c regexCall) numberedGroup(group int) ([]int, error) {
	n := c.number(3, 1)
	if group == 1 && c.Groups() == 0 { // The match stands in for the group that the pattern lacks.
		group = 0
	}
	matches, err := c.findFrom(c.number(2, 1), regex.Search{All: n > 1, Groups: group > 0})
	if n > len(matches) || group > c.Groups() || matches[n-1][2*group] < 0 {
		return nil, err
	}
	return matches[n-1][2*group:][:2], nil
}

func (c regexCall) numberedText() (value.Value, error) {
	ends, err := c.numberedGroup(c.number(5, 0))
	return c.group(ends, 0), err
}

func (c regexCall) numberedPosition() (value.Value, error) {
	ends, err := c.numberedGroup(c.number(6, 0))
	if ends == nil {
		return integer(0), err
	}
	return integer(utf8.RuneCountInString(c.text[:ends[c.number(4, 0)]]) + 1), nil
}

func (c regexCall) replaceNumbered() (value.Value, error) {
	return c.replaceFrom(c.number(3, 1), c.number(4, 1))
}
