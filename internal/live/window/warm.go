package window

import (
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The rows of a wide commit fit no cache. These functions read those that are about to be needed in one burst, in
// which the waits overlap. They return what they read only so that the compiler keeps the reads.

// maxWarmed bounds the rows that are read ahead.
const maxWarmed = 64

func warmRow(row value.Row) byte {
	if row == "" {
		return 0
	}
	return row[0] + row[len(row)/2] + row[len(row)-1]
}

// fewOffers is how many changes are applied to a source without reading ahead for their rows.
const fewOffers = 3

// warmRows reads ahead for the rows of the first changes.
//
//go:noinline
func (s *source) warmRows(offered offers) (sum byte) {
	count := offered.len()
	if count <= fewOffers {
		return 0
	}
	count = min(count, maxWarmed)
	// A stretch has other readers, so its rows are in the cache, unless it was made before its commit.
	for o := offered.stretches; o != nil; o = o.next {
		for i := 0; o.Foreseen() && i < min(o.Len(), count); i++ {
			c := &o.Changes()[o.Number(i)]
			sum += warmRow(c.Old) + warmRow(c.New)
		}
	}
	for o, i := offered.first, 0; o != nil && i < count; o, i = o.next, i+1 {
		sum += warmRow(o.change.Old) + warmRow(o.change.New)
	}
	return sum + s.rows.warm(count)
}

// worthWarming reports whether some changes will probably need much of what an operator holds.
func worthWarming(changes, held int) bool {
	return changes > fewOffers && held <= 4*min(changes, maxWarmed)
}

// warm reads ahead for the rows among which some changes will be looked up.
//
//go:noinline
func (s *sortedRows) warm(changes int) (sum byte) {
	if worthWarming(changes, s.len) {
		for row := range s.all() {
			sum += warmRow(row)
		}
	}
	return sum
}

// warmGroups asks for what changes to the left rows lead to. Each round follows one more pointer of every group.
func (j *joinOp) warmGroups(changes int) {
	if !worthWarming(changes, len(j.groups)) {
		return
	}
	groups := make([]*joinGroup, 0, maxWarmed)
	for right, g := range j.groups {
		prefetch.All([]prefetch.Span{prefetch.Of(right), prefetch.Of(g)})
		groups = append(groups, g)
	}
	for _, g := range groups {
		right := g.right()
		prefetch.All([]prefetch.Span{prefetch.Text(right.key), prefetch.Items(right.rows.head), prefetch.Text(g.firstLeft[0].row)})
	}
	for _, g := range groups {
		prefetch.Text(g.right().rows.get(place{})).Fetch()
	}
}
