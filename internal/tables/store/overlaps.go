package store

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// fewRanges are quicker to test one by one than to look up.
const fewRanges = 8

// overlaps finds the ranges of a request that a row lies in. Only the first of them gives it, so a read
// need not remember its rows to give each once. The zero value is ready for any one request.
type overlaps struct{ groups []rangeGroup }

// rangeGroup is the ranges whose equalities are on the same columns.
type rangeGroup struct {
	like []access.Equal
	// numbers lists them, in order, by a hash of their values.
	numbers map[uint64][]int
}

// before reports whether a row lies in one of the ranges before a number.
func (o *overlaps) before(ranges []access.Range, number int, row value.Row) bool {
	if number <= fewRanges {
		return slices.ContainsFunc(ranges[:number], func(r access.Range) bool { return r.Contains(row) })
	}
	if o.groups == nil {
		o.group(ranges)
	}
	for _, g := range o.groups {
		var hash uint64
		for _, e := range g.like {
			hash = value.Hash(hash, row.Value(e.Column))
		}
		for _, i := range g.numbers[hash] {
			if i < number && ranges[i].Contains(row) {
				return true
			}
		}
	}
	return false
}

func (o *overlaps) group(ranges []access.Range) {
	for i, r := range ranges {
		at := slices.IndexFunc(o.groups, func(g rangeGroup) bool {
			return slices.EqualFunc(g.like, r.Equal, func(a, b access.Equal) bool { return a.Column == b.Column })
		})
		if at < 0 {
			at, o.groups = len(o.groups), append(o.groups, rangeGroup{r.Equal, map[uint64][]int{}})
		}
		var hash uint64
		for _, e := range r.Equal {
			hash = value.Hash(hash, e.Value)
		}
		o.groups[at].numbers[hash] = append(o.groups[at].numbers[hash], i)
	}
}
