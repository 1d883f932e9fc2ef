// Package rangeset holds the ranges of a scan, which may have thousands of keys, and finds those of a row.
package rangeset

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Few is how many ranges are looked through, or found afresh, rather than searched or patched.
const Few = 8

// List is distinct ranges in the order of Compare, so that a scan with thousands of keys
// finds one of them, or the ranges of a row, in a few steps.
type List []access.Range

// NewList sorts distinct ranges in place.
func NewList(ranges []access.Range) List {
	slices.SortFunc(ranges, Compare)
	if cap(ranges) > Few+len(ranges)*9/8 {
		return slices.Clone(ranges)
	}
	return ranges
}

// Compare orders ranges by their columns, their values and then their spans.
func Compare(a, b access.Range) int {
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

// Holding counts the ranges that a row lies in.
func (l List) Holding(row value.Row) (count int) {
	for len(l) > 0 {
		candidates := l
		if l = nil; len(candidates) > Few {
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
func (l List) firstCandidates(row value.Row) (candidates, rest List) {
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

// Without gives the ranges that another list lacks.
func (l List) Without(other List) List {
	return slices.DeleteFunc(slices.Clone(l), func(r access.Range) bool {
		_, found := slices.BinarySearchFunc(other, r, Compare)
		return found
	})
}

// With merges in ranges that the list lacks. It reuses the list's memory.
func (l List) With(more List) List {
	end := len(l)
	l = append(l, more...)
	for i, r := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(l[:end], r, Compare)
		copy(l[at+i+1:], l[at:end])
		l[at+i], end = r, at
	}
	return l
}

// Pin narrows a range to some values. It is not possible if the range wants others.
func Pin(r access.Range, pins []access.Equal) (narrowed access.Range, possible bool) {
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

// Difference holds every row that is in just one of two lists. Where only the lower ends of their spans
// differ, as when a bound follows the time, that is the stretch between those.
func Difference(a, b List) []access.Range {
	slid := func(x, y access.Range) bool {
		if x.Span == nil || y.Span == nil || x.Span.Low.IsNull() || y.Span.Low.IsNull() {
			return false
		}
		span := *x.Span
		span.Low, x.Span = y.Span.Low, &span
		return Compare(x, y) == 0
	}
	if !slices.EqualFunc(a, b, slid) {
		return slices.Concat(a, b)
	}
	between := make([]access.Range, len(a))
	for i := range a {
		low, high := a[i].Span.Low, b[i].Span.Low
		if value.Compare(low, high) > 0 {
			low, high = high, low
		}
		between[i] = access.Range{Equal: a[i].Equal, Span: &access.Span{Column: a[i].Span.Column, Low: low, High: high}}
	}
	return between
}
