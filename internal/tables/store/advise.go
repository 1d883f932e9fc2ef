package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// A read is wasteful if it passes over wasteRatio rows for each that it yields, and wasteRows more.
	wasteRatio = 8
	wasteRows  = 256
	// An index is built once reads have wasted buildScans times the rows of its table.
	buildScans = 2
	// trackedShapes bounds the shapes of read whose waste a table remembers.
	trackedShapes = 256
	// A patient read waits for an index once it has wasted patientRows, up to patientWaits times,
	// since its ranges may need different ones.
	patientRows  = 8192
	patientWaits = 3
	// It only starts the build if its ranges have at most shortRows, and one in shortShare of the
	// table's. Going on is then much quicker than the build.
	shortRows  = 16 * patientRows
	shortShare = 8

	// An automatic index is dropped when it was not read for unusedSeconds, or for crowdedSeconds
	// if another needs its room. One on the disk took far longer to build, and may serve a weekly report.
	unusedSeconds      = 3600
	unusedFiledSeconds = 8 * 24 * 3600
	crowdedSeconds     = 60
)

// wanted gives the columns of an index that would serve a range better than those that exist, or
// nil. A span and an order on different columns cannot both be followed. The order goes first,
// since a limit then ends the read, and the span is next if that proves wasteful too.
func (v *view) wanted(r *access.Range, order []value.Order) []value.Order {
	var equal []value.Order
	for _, e := range r.Equal {
		equal = append(equal, value.Order{Column: e.Column})
	}
	tails := [][]value.Order{slices.DeleteFunc(slices.Clone(order), func(key value.Order) bool {
		_, pinned := r.Pinned(key.Column)
		return pinned
	})}
	if r.Span != nil {
		if span := []value.Order{{Column: r.Span.Column}}; len(tails[0]) == 0 {
			tails[0] = span
		} else {
			tails = append(tails, span)
		}
	}
	for _, tail := range tails {
		if !slices.ContainsFunc(v.indexList(), func(ix *index) bool { return v.serves(ix, r, tail) }) {
			return v.complete(append(equal, ascending(tail)...))
		}
	}
	return nil
}

// serves reports whether an index finds a range's equalities, in an order.
func (v *view) serves(ix *index, r *access.Range, order []value.Order) bool {
	p := v.match(ix, r, order)
	return p.pinned == len(r.Equal) && p.sorted == len(order)
}

// ascending turns an order that starts by descending around, so that both share an index.
func ascending(order []value.Order) []value.Order {
	if len(order) > 0 && order[0].Descending {
		for i, key := range order {
			order[i] = value.Order{Column: key.Column, Descending: !key.Descending, NullsFirst: !key.NullsFirst}
		}
	}
	return order
}

// noteWaste starts a build once the rows that a shape of read examined in vain would have paid for it.
func (s *Store) noteWaste(v *view, r *access.Range, request *access.Request, rows int) {
	columns := v.wanted(r, request.Order)
	if columns == nil {
		return
	}
	shape := fmt.Sprint(columns)
	v.advising.Lock()
	if v.waste == nil || len(v.waste) > trackedShapes {
		v.waste = map[string]int{}
	}
	v.waste[shape] += rows
	due := v.waste[shape] >= buildScans*int(v.rows.Load())
	if due {
		delete(v.waste, shape)
	}
	v.advising.Unlock()
	if due {
		s.demandIndex(v, r, request)
	}
}

// demandIndex gives a channel that closes when a better index for a range is built or refused.
// It is nil if there is no better one.
func (s *Store) demandIndex(v *view, r *access.Range, request *access.Request) <-chan struct{} {
	order := request.Order
	v.advising.Lock()
	defer v.advising.Unlock()
	for _, ix := range v.indexList() {
		p := v.match(ix, r, order)
		if v.partial.Load() != nil && !ix.disk.complete.Load() && p.useful() && p.pinned == len(r.Equal) {
			return ix.disk.settled
		}
		if p.ideal(order) { // It was finished during the read.
			built := make(chan struct{})
			close(built)
			return built
		}
	}
	for _, b := range v.builds {
		if p := v.match(b.index, r, order); p.ideal(order) {
			return b.done
		}
	}
	if columns := v.wanted(r, order); columns != nil && s.seconds.Load() >= v.refused[fmt.Sprint(columns)] {
		return s.startBuild(v, columns, request.Derived)
	}
	return nil
}

// cuts has the last two times at which a table was rewritten while an index of it was unfinished, if those rewrites were its last.
// A patch drops such an index, and its build starts again.
type cuts struct{ last, before time.Time }

func (v *view) cutsAfterRewrite() cuts {
	if v.partial.Load() == nil || !slices.ContainsFunc(v.indexList(), func(ix *index) bool { return !ix.disk.complete.Load() }) {
		return cuts{}
	}
	return cuts{last: time.Now(), before: v.cuts.last}
}

// areFrequent reports whether the next build is likely to be cut short too, so that no read should wait for it.
func (c cuts) areFrequent() bool {
	const slack = 5 * time.Second
	return !c.before.IsZero() && time.Since(c.last) < 2*c.last.Sub(c.before)+slack
}

// causeOf tells what a channel from demandIndex stands for.
func (v *view) causeOf(built <-chan struct{}) wait.Cause {
	if slices.ContainsFunc(v.indexList(), func(ix *index) bool { return ix.disk.settled == built }) {
		return wait.ForIndexOnDisk
	}
	return wait.ForIndex
}

// dropIdleIndexes drops the automatic indexes that were not read for some time, which is another for those of partial tables.
// The writer's lock is held.
func (s *Store) dropIdleIndexes(seconds, filedSeconds int64) {
	for _, v := range s.schema.Load().views {
		limit := seconds
		if v.partial.Load() != nil {
			limit = filedSeconds
		}
		s.dropIdleOf(v, limit)
	}
}

func (s *Store) dropIdleOf(v *view, seconds int64) {
	v.dropIndexes(func(ix *index) bool {
		unfinished := v.partial.Load() != nil && !ix.disk.complete.Load()
		usedAt := max(ix.usedAt.Load(), s.history.began/1e6) // Before the first commit, the store did not know the time.
		return s.seconds.Load()-usedAt > seconds && !v.declares(ix.columns) && !unfinished
	})
}

// dropCrowding makes room in memory for an index of a table.
func (s *Store) dropCrowding(v *view) {
	s.dropIdleIndexes(crowdedSeconds, unusedSeconds)
	s.dropIdleOf(v, crowdedSeconds)
}

// dropIndexes drops the secondary indexes that are unwanted. Reads that have begun on them finish.
func (t *table) dropIndexes(unwanted func(*index) bool) {
	if secondary := t.indexList()[1:]; slices.ContainsFunc(secondary, unwanted) {
		kept := append([]*index{t.primary}, slices.DeleteFunc(slices.Clone(secondary), unwanted)...)
		t.indexes.Store(&kept)
		for _, ix := range secondary {
			if !slices.Contains(kept, ix) {
				ix.disk.settle()
			}
		}
	}
}
