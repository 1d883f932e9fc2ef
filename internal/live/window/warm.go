package window

import (
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A node's windows fit no cache, so a change spends most of its time waiting for one line of memory
// after another. These functions read the lines that are about to be needed in a few bursts, in
// which the waits overlap. They return what they read only so that the compiler keeps the reads.

const (
	cacheLine = 64
	// maxWarmed bounds the items of a list that are read ahead.
	maxWarmed = 64
)

func warmAll[T any](items []T) (sum byte) {
	size := len(items) * int(unsafe.Sizeof(items[0]))
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), size)
	for i := 0; i < len(bytes); i += cacheLine {
		sum += bytes[i]
	}
	if len(bytes) > 0 {
		sum += bytes[len(bytes)-1]
	}
	return sum
}

func warm[T any](object *T) byte { return warmAll(unsafe.Slice(object, 1)) }

func warmSome[T any](items []T) byte { return warmAll(items[:min(len(items), maxWarmed)]) }

func warmRow(row value.Row) byte {
	if row == "" {
		return 0
	}
	return row[0] + row[len(row)/2] + row[len(row)-1]
}

// warm reads ahead for a source's next changes, a level of pointers at a time.
//
//go:noinline
func (s *source) warm() (sum byte) {
	// The route is left alone: other sets change its links.
	sum = warm(&s.dependent) + warm(&s.account) + warm(&s.rows) + warm(&s.extent)
	taps, policy := s.taps[:min(len(s.taps), maxWarmed)], s.dependent.first.cell
	sum += warmSome(s.rows.head) + warmSome(s.account.args)
	if policy != nil {
		sum += byte(len(policy.key) + policy.rows.len)
	}
	if more := s.dependent.more; more != nil {
		sum += byte(len(more.links))
	}
	for _, t := range taps {
		sum += warm(t)
	}
	for _, t := range taps {
		switch {
		case t.page != nil:
			// Most children of a large family will not change.
			if sum += warm(t.page); len(taps) <= fewTaps {
				sum += warm(t.page.window)
			}
		case t.group != nil:
			sum += warm(t.group) + warm(t.host)
		default:
			sum += warm(t.host)
		}
	}
	if policy != nil {
		sum += policy.key[0]
	}
	return sum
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
	if s.rows.len <= 4*count {
		for row := range s.rows.all() {
			sum += warmRow(row)
		}
	}
	return sum
}
