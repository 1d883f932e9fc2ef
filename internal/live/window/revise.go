package window

import (
	"errors"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/offer"
	"github.com/fanlight/fanlight/internal/live/rangeset"
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// When a user joins one channel of a hundred, reading them all again would cost a hundred times too
// much. So a large scan revises only the rows that the changed cells can bear on: those in ranges that
// came or went, those whose columns are a changed cell's arguments, and those that a threshold or the time has passed.
// Under a limit, it reads them
// only as far as it had come.

const (
	// A revision may always read spareRevisedRanges and spareRevisedRows.
	spareRevisedRanges, spareRevisedRows = 256, 64
	// A scan with more than maxPinnedRanges looks up a cell's arguments alone, and not in each range.
	maxPinnedRanges = 32
)

// minRevisedRows is the least that a scan must have looked at for revising to pay. Tests lower it.
var minRevisedRows int32 = 32

// batch is a scanner's work for a commit.
type batch struct {
	// readAgain says that the owner must read all the ranges again, and nothing else is set.
	readAgain bool
	offered   offer.List
	// reads is the scanner's.
	reads entry.ColumnSet
	// revised says that cells have changed. The offers then include a change from each row to itself
	// that must be judged again. came and went are what that did to the ranges.
	revised    bool
	came, went rangeset.List
	// tested stands in for those rows where the scan has totals.
	tested []access.Range
}

// wasInRanges reports whether a row lies in the ranges as they were before a batch.
func (s *scanner) wasInRanges(b *batch, row value.Row) bool {
	return s.ranges.Holding(row)+b.went.Holding(row) > b.came.Holding(row)
}

// take gives the work of the commit in progress, for an owner that has read up to an extent.
func (s *scanner) take(p *Pass, order []value.Order, upTo *sorted.Extent) (b batch, err error) {
	b.offered, b.reads, s.offered, s.starting = s.offered, s.reads, offer.List{}, false
	rings := s.alarm.rings(p)
	changed, lost, err := s.changedCells(p)
	switch {
	case err != nil:
		return b, err
	case lost || s.links() > int(s.maxLinks):
	case len(changed) == 0 && !rings:
		if err := s.siftOffers(p, b.offered); err != nil || order == nil || !s.swamped(b.offered) {
			return b, err
		}
	case s.revisable() && !upTo.Empty():
		if err := s.revise(p, &b, changed, order, upTo); err != nil || b.revised {
			return b, err
		}
	}
	s.dropTraces()
	s.dropAlarm()
	s.dependent.unlink(s.home.set)
	return batch{readAgain: true}, s.findRanges(p)
}

// changedCells gives the keys of the cells that the commit changed, or reports that they are not known.
func (s *scanner) changedCells(p *Pass) (keys []string, lost bool, err error) {
	if keys, lost, err = s.dependent.appendChanged(p, nil, s.revisable()); err != nil || lost || len(keys) > 0 && !s.revisable() {
		return keys, lost, err
	}
	for r := s.tracers; r != nil; r = r.next {
		if keys, lost, err = r.own.appendChanged(p, keys, true); lost || err != nil {
			return nil, lost, err
		}
		if lost, err = r.settle(p); lost || err != nil {
			return nil, lost, err
		}
		keys = slices.AppendSeq(keys, maps.Keys(r.before))
	}
	return keys, false, nil
}

// links counts the cells and traces that the scanner keeps.
func (s *scanner) links() int {
	n := s.dependent.links()
	for r := s.tracers; r != nil; r = r.next {
		n += r.own.links() + r.common.links() + len(r.traces)
	}
	return n
}

func (s *scanner) revisable() bool {
	if s.summaries != nil {
		return len(s.scan.Probes) == 1 // Its ranges never overlap.
	}
	return s.lookedAt >= minRevisedRows && len(s.scan.Table.Key) > 0
}

// revise completes a batch, unless that would cost about as much as reading everything.
func (s *scanner) revise(p *Pass, b *batch, changed []string, order []value.Order, upTo *sorted.Extent) error {
	affected, known := s.testedRanges(p, changed)
	if !known {
		return nil
	}
	if err := s.reviseRanges(p, b, changed); err != nil {
		return err
	}
	if s.summaries != nil {
		b.tested, b.revised = affected, len(b.went) == 0 && s.ranges.Len() <= maxSummaries && !s.alarm.rings(p)
		return nil
	}
	if affected = append(affected, rangeset.Difference(b.came, b.went)...); len(affected) > s.mostRevisedRanges() {
		return nil
	}
	rows, err := s.unchangedRows(p, b, access.Request{Ranges: affected, Order: order}, upTo)
	if errors.Is(err, errTrial) {
		return nil
	} else if err != nil {
		return err
	}
	b.offered.AddAll(rows)
	if b.revised = true; len(b.went) > 0 || !s.addRoutes(b.came, order, *upTo) {
		s.setRoutes(order, *upTo)
	}
	if s.alarm.rings(p) {
		return s.rewind(p)
	}
	return nil
}

func (s *scanner) mostRevisedRanges() int { return spareRevisedRanges + int(s.lookedAt)/16 }

// unchangedRows reads the rows of some ranges that the commit left alone. It fails with errTrial
// if they are too many, or no index finds them.
func (s *scanner) unchangedRows(p *Pass, b *batch, request access.Request, upTo *sorted.Extent) (rows []entry.TableChange, err error) {
	if len(request.Ranges) == 0 {
		return nil, nil
	}
	changed := map[value.Row]bool{}
	for c := range b.all {
		changed[s.scan.Derived.Extend(c.New)] = true
	}
	most, went := int(s.lookedAt)/2+spareRevisedRows, b.went // The closure would put every batch on the heap.
	request.Table, request.Derived, request.Examined = s.scan.Table.ID, s.scan.Derived, p.look
	err = p.try(int(s.lookedAt)+spareRevisedRows, func() error {
		return p.Reader.Read(&request, func(row value.Row) bool {
			if !upTo.CoversRow(request.Order, row) {
				return false
			}
			if !changed[row] && s.ranges.Holding(row)+went.Holding(row) > 0 {
				rows = append(rows, entry.TableChange{Change: change{Old: row, New: row}})
			}
			return len(rows) <= most
		})
	})
	if err == nil && len(rows) > most {
		err = errTrial
	}
	return rows, err
}

// testedRanges holds every row of the ranges whose tests may have turned, by some changed cells or by the time,
// if that is known.
func (s *scanner) testedRanges(p *Pass, keys []string) (tested []access.Range, known bool) {
	within := rangeset.List{{}}
	if s.ranges.Len() <= maxPinnedRanges {
		within = s.ranges.List()
	}
	if s.alarm.rings(p) {
		if s.alarm.blind {
			return nil, false
		}
		tested = s.alarm.appendPassed(p, nil, within)
	}
	for _, key := range keys {
		for _, test := range s.scan.tests {
			if !runBy(key)(test.Plan) && (test.List == nil || !runBy(key)(test.List.From.Plan)) {
				continue
			}
			if tested, known = s.appendTested(tested, within, test, key); !known || len(tested) > s.mostRevisedRanges() {
				return nil, false
			}
		}
	}
	return tested, true
}

// appendTested appends the parts of some ranges that one test's changed cell bears on, if that is known.
func (s *scanner) appendTested(dst, within []access.Range, test plan.RowTest, key string) (_ []access.Range, known bool) {
	if test.Kind == plan.Listed && !runBy(key)(test.Plan) {
		return appendRelisted(dst, within, test, s.home.set.cells[key])
	}
	if test.Kind == plan.Threshold {
		span := s.home.set.cells[key].passed(test.Column)
		if span == nil {
			return nil, false
		}
		return appendSpanned(dst, within, span), true
	}
	pins := pinsOf(test, value.Row(key[cellArgsOffset:]))
	for _, r := range within {
		if narrowed, possible := rangeset.Pin(r, pins); possible {
			dst = append(dst, narrowed)
		}
	}
	return dst, len(pins) > 0
}

// passed is the span of a column between the cell's values before and after the commit. It is nil unless it has both.
func (c *cell) passed(column int) *access.Span {
	if c == nil || len(c.delta) == 0 {
		return nil
	}
	before, after := answerBefore(&c.rows, c.delta), c.answer()
	if before.count != 1 || after.count != 1 {
		return nil
	}
	low, high := before.row.Value(0), after.row.Value(0)
	if low.IsNull() || high.IsNull() || low.Err() != nil || high.Err() != nil {
		return nil
	}
	if value.Compare(low, high) > 0 {
		low, high = high, low
	}
	return &access.Span{Column: column, Low: low, High: high}
}

// pinsOf gives values that a row's columns must have for a test to pass some arguments.
func pinsOf(test plan.RowTest, args value.Row) (pins []access.Equal) {
	for i, arg := range test.Args[:min(len(test.Args), args.Len())] {
		if column, ok := arg.(*plan.Column); ok && !args.Value(i).IsNull() && args.Value(i).Err() == nil {
			pins = append(pins, access.Equal{Column: column.Index, Value: args.Value(i)})
		}
	}
	return pins
}
