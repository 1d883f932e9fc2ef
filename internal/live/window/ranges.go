package window

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// fewRanges is how many ranges are looked through, or found afresh, rather than searched or patched.
const fewRanges = 8

// rangeList is distinct ranges in the order of compareRanges, so that a scan with thousands of keys
// finds one of them, or the ranges of a row, in a few steps.
type rangeList []access.Range

func newRangeList(ranges []access.Range) rangeList {
	slices.SortFunc(ranges, compareRanges)
	if cap(ranges) > fewRanges+len(ranges)*9/8 {
		return slices.Clone(ranges)
	}
	return ranges
}

func compareRanges(a, b access.Range) int {
	if c := compareColumns(&a, &b); c != 0 {
		return c
	}
	for i := range a.Equal {
		if c := value.Compare(a.Equal[i].Value, b.Equal[i].Value); c != 0 {
			return c
		}
	}
	return compareSpans(a.Span, b.Span)
}

func compareColumns(a, b *access.Range) int {
	return slices.CompareFunc(a.Equal, b.Equal, func(x, y access.Equal) int { return cmp.Compare(x.Column, y.Column) })
}

func compareSpans(a, b *access.Span) int {
	switch {
	case a == b:
		return 0
	case a == nil:
		return -1
	case b == nil:
		return 1
	case a.Column != b.Column:
		return cmp.Compare(a.Column, b.Column)
	}
	return cmp.Or(value.Compare(a.Low, b.Low), value.Compare(a.High, b.High),
		value.Compare(value.Bool(a.ExcludeLow), value.Bool(b.ExcludeLow)), value.Compare(value.Bool(a.ExcludeHigh), value.Bool(b.ExcludeHigh)))
}

// disjoint reports whether the ranges differ only in their values, so that no row lies in two.
func (l rangeList) disjoint() bool {
	return !slices.ContainsFunc(l, func(r access.Range) bool {
		return compareColumns(&l[0], &r) != 0 || compareSpans(l[0].Span, r.Span) != 0
	})
}

// holding counts the ranges that a row lies in.
func (l rangeList) holding(row value.Row) (count int) {
	for len(l) > 0 {
		candidates := l
		l = nil
		if len(candidates) > fewRanges {
			candidates, l = candidates.firstCandidates(row)
		}
		for i := range candidates {
			if candidates[i].Contains(row) {
				count++
			}
		}
	}
	return count
}

// firstCandidates splits off the ranges with the first one's columns, and gives those with a row's values.
func (l rangeList) firstCandidates(row value.Row) (candidates, rest rangeList) {
	end := len(l)
	if compareColumns(&l[0], &l[end-1]) != 0 {
		end = sort.Search(end, func(i int) bool { return compareColumns(&l[0], &l[i]) != 0 })
	}
	compare := func(i int) int {
		for _, eq := range l[i].Equal {
			if c := value.Compare(eq.Value, row.Value(eq.Column)); c != 0 {
				return c
			}
		}
		return 0
	}
	from := sort.Search(end, func(i int) bool { return compare(i) >= 0 })
	to := from
	for to < end && compare(to) == 0 {
		to++
	}
	return l[from:to], l[end:]
}

// without gives the ranges that another list lacks.
func (l rangeList) without(other rangeList) rangeList {
	return slices.DeleteFunc(slices.Clone(l), func(r access.Range) bool {
		_, found := slices.BinarySearchFunc(other, r, compareRanges)
		return found
	})
}

// with merges in ranges that the list lacks. It reuses the list's memory.
func (l rangeList) with(more rangeList) rangeList {
	end := len(l)
	l = append(l, more...)
	for i, r := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(l[:end], r, compareRanges)
		copy(l[at+i+1:], l[at:end])
		l[at+i], end = r, at
	}
	return l
}

// pinned narrows a range to some values. It is not possible if the range wants others.
func pinned(r access.Range, pins []access.Equal) (narrowed access.Range, possible bool) {
	for _, pin := range pins {
		if v, ok := r.Pinned(pin.Column); ok && value.Compare(v, pin.Value) != 0 {
			return r, false
		} else if !ok && (r.Span == nil || r.Span.Column != pin.Column) {
			at := slices.IndexFunc(r.Equal, func(eq access.Equal) bool { return eq.Column > pin.Column })
			if at < 0 {
				at = len(r.Equal)
			}
			r.Equal = slices.Insert(slices.Clip(r.Equal), at, pin)
		}
	}
	return r, true
}
