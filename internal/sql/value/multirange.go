package value

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A multirange is a list without a header. Its ranges ascend, and none is empty or touches another.

// MultirangeTypes gives the type of each one's ranges. That of numerics is left out: which of the bounds 1.0 and
// 1.00 it keeps depends on PostgreSQL's sort.
var MultirangeTypes = map[Base]Base{
	"int4multirange": "int4range", "int8multirange": "int8range", "datemultirange": "daterange", "tsmultirange": "tsrange", "tstzmultirange": "tstzrange",
}

// BoundsOf gives the type of the bounds of a range or a multirange, and nothing for any other type.
func BoundsOf(t Base) Base {
	if each, isMultirange := MultirangeTypes[t]; isMultirange {
		t = each
	}
	return RangeTypes[t]
}

// Multirange makes the union of ranges. It changes the slice.
func Multirange(ranges []Value) Value {
	slices.SortFunc(ranges, func(a, b Value) int {
		first, _ := a.Bounds()
		second, _ := b.Bounds()
		return CompareBounds(first, second)
	})
	apart := ranges[:0]
	for _, r := range ranges {
		if r == EmptyRange {
			continue
		}
		if last := len(apart) - 1; last >= 0 {
			from, to := apart[last].Bounds()
			if lower, upper := r.Bounds(); CompareBounds(lower, to) <= 0 {
				apart[last] = Range(from, slices.MaxFunc([]Bound{to, upper}, CompareBounds))
				continue
			}
		}
		apart = append(apart, r)
	}
	return newList(KindMultirange, nil, apart)
}

func validMultirange(v Value) bool {
	return v.aux == 0 && countCells(v.s, maxListDepth-1) == v.n && !slices.ContainsFunc(v.Elements(), func(r Value) bool { return r.kind != KindRange })
}

func (s *Style) multirangeText(v Value) []byte {
	text := []byte{'{'}
	for r := range v.All() {
		text = append(append(text, ","[:min(len(text)-1, 1)]...), s.rangeText(r)...)
	}
	return append(text, '}')
}

func parseMultirange(t Base, text string, parseBound func(Type, string) (Value, error)) (Value, error) {
	var ranges []Value
	rest, more := strings.CutPrefix(trimSpace(text), "{")
	for wellFormed := more; wellFormed; wellFormed = more {
		if rest = skipSpace(rest); rest == "}" && ranges == nil {
			return Multirange(nil), nil
		}
		size := rangeLength(rest)
		r, err := parseRange(MultirangeTypes[t], rest[:size], parseBound)
		if err != nil {
			return Null, err
		}
		if ranges, rest = append(ranges, r), skipSpace(rest[size:]); rest == "}" {
			return Multirange(ranges), nil
		}
		rest, more = strings.CutPrefix(rest, ",")
	}
	return Null, sqlerr.New(sqlerr.InvalidText, "malformed multirange literal: %s", Excerpt(text))
}

// rangeLength measures the range at the start of a text. It is zero if that has no end.
func rangeLength(s string) int {
	if s == "" || s[0] != '[' && s[0] != '(' {
		return min(len(s), len("empty"))
	}
	for rest := s; rest != ""; {
		if _, rest = cutBound(rest[1:]); rest != "" && rest[0] != ',' {
			return len(s) - len(rest) + 1
		}
	}
	return 0
}
