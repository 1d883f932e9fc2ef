package window

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// When a user joins one channel of a hundred, reading them all again would cost a hundred times too
// much. So a large scan without a limit revises only the rows that the changed cells can bear on:
// those in ranges that came or went, and those whose columns are a changed cell's arguments.

// A revision reads at most maxRevisedRanges, and spareRevisedRows are never too many for it.
const maxRevisedRanges, spareRevisedRows = 256, 64

// minRevisedRows is the least that a scan must have looked at for revising to pay. Tests lower it.
var minRevisedRows int32 = 128

// batch is a scanner's work for a commit.
type batch struct {
	// readAgain says that the owner must read all the ranges again, and nothing else is set.
	readAgain bool
	offered   offers
	// reads is the scanner's.
	reads entry.ColumnSet
	// revised says that cells have changed. The offers then include a change from each row to itself
	// that must be judged again, and before is the ranges as they were.
	revised bool
	before  []access.Range
}

// take gives the work of the commit in progress.
func (s *scanner) take(p *Pass) (b batch, err error) {
	b.offered, b.reads, s.offered = s.offered, s.reads, offers{}
	changed, err := s.dependent.changed(p)
	if crowded := s.dependent.links() > int(s.maxLinks); err != nil {
		return b, err
	} else if !changed && !crowded {
		if err := s.siftOffers(p, b.offered); err != nil || !s.swamped(b.offered) {
			return b, err
		}
	} else if !crowded && s.revisable() {
		if err := s.revise(p, &b); err != nil || b.revised {
			return b, err
		}
	}
	s.dependent.unlink(s.home.set)
	return batch{readAgain: true}, s.findRanges(p)
}

func (s *scanner) revisable() bool { return s.lookedAt >= minRevisedRows && len(s.scan.Table.Key) > 0 }

// revise completes a batch, unless that would cost about as much as reading everything.
func (s *scanner) revise(p *Pass, b *batch) error {
	before := s.ranges
	if err := s.findRanges(p); err != nil {
		return err
	}
	affected, known, err := s.affectedRanges(p, before)
	if !known || err != nil {
		return err
	}
	rows, err := s.unchangedRows(p, affected, b, len(before))
	if errors.Is(err, errTrial) {
		return nil
	} else if err != nil {
		return err
	}
	revised := make([]offer, len(rows))
	for i := range rows {
		revised[i] = offer{&rows[i], b.offered.first}
		b.offered.first = &revised[i]
	}
	b.revised, b.before = true, before
	s.setRoutes(nil, wholeExtent)
	return nil
}

// unchangedRows reads the rows of some ranges that the commit left alone. It fails with errTrial
// if they are too many, or no index finds them.
func (s *scanner) unchangedRows(p *Pass, ranges []access.Range, b *batch, compared int) (rows []entry.TableChange, err error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	changed := map[value.Row]bool{}
	for c := range b.all {
		changed[s.scan.Derived.Extend(c.New)] = true
	}
	// Each row is then compared with some ranges, and sixteen of those cost about as much as reading it.
	most := int(s.lookedAt)*8/(16+compared) + spareRevisedRows
	request := access.Request{Table: s.scan.Table.ID, Ranges: ranges, Derived: s.scan.Derived, Examined: p.look}
	err = p.try(int(s.lookedAt)+spareRevisedRows, func() error {
		return p.Reader.Read(&request, func(row value.Row) bool {
			if !changed[row] {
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

// affectedRanges holds every row that may have come or gone without changing, if that is known.
func (s *scanner) affectedRanges(p *Pass, before []access.Range) (affected []access.Range, known bool, err error) {
	affected = unlike(p, before, s.ranges)
	for i := range s.dependent.links() {
		c := s.dependent.linkAt(i).cell
		if err := c.refresh(p); err != nil {
			return nil, false, err
		}
		for j := 0; j < len(s.scan.tests) && len(c.delta) > 0; j++ {
			pins, reads := s.scan.tests[j].pins(c)
			if !reads {
				continue
			}
			if len(pins) == 0 || len(affected) > maxRevisedRanges {
				return nil, false, nil
			}
			for _, r := range s.ranges {
				if narrowed, possible := pinned(r, pins); possible {
					affected = append(affected, narrowed)
				}
			}
			if err := p.look(len(s.ranges) / 16); err != nil {
				return nil, false, err
			}
		}
	}
	return affected, len(affected) <= maxRevisedRanges, nil
}

// unlike gives the ranges that are in only one of two lists.
func unlike(p *Pass, a, b []access.Range) (ranges []access.Range) {
	only := make(map[string]*access.Range, len(a))
	for _, list := range [...][]access.Range{a, b} {
		for i := range list {
			p.values = p.values[:0]
			for _, eq := range list[i].Equal {
				p.values = append(p.values, value.Int(int64(eq.Column)), eq.Value)
			}
			if span := list[i].Span; span != nil {
				p.values = append(p.values, value.Int(int64(span.Column)), span.Low, span.High, value.Bool(span.ExcludeLow), value.Bool(span.ExcludeHigh))
			}
			if p.key = value.AppendRow(p.key[:0], p.values); only[string(p.key)] == nil {
				only[string(p.key)] = &list[i]
			} else {
				delete(only, string(p.key))
			}
		}
	}
	for _, r := range only {
		ranges = append(ranges, *r)
	}
	return ranges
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

// policyTest is a subquery in a scan's policy.
type policyTest struct{ *plan.Subquery }

// pins gives values that a row's columns must have for the test to read a cell, if it ever does.
func (t policyTest) pins(c *cell) (pins []access.Equal, reads bool) {
	if c.key[1:cellArgsOffset] != string(t.Plan.Fingerprint[:]) {
		return nil, false
	}
	args := c.encodedArgs()
	for i, arg := range t.Args[:min(len(t.Args), args.Len())] {
		if column, ok := arg.(*plan.Column); ok && !args.Value(i).IsNull() && args.Value(i).Err() == nil {
			pins = append(pins, access.Equal{Column: column.Index, Value: args.Value(i)})
		}
	}
	return pins, true
}

// firstBefore is what subqueries.First gave for the cell before the commit in progress.
func (c *cell) firstBefore() (row value.Row, count int) {
	count = c.rows.len
	for _, ch := range c.delta {
		if count -= rowsAdded(ch); ch.Old != "" {
			row = ch.Old
		}
	}
	if count != 1 || row != "" {
		return row, min(count, 2)
	}
	// Rows have only come. The one that was there is that which they leave over.
	came := make(map[value.Row]int, len(c.delta))
	for _, ch := range c.delta {
		came[ch.New]++
	}
	for row = range c.rows.all() {
		if came[row]--; came[row] < 0 {
			break
		}
	}
	return row, 1
}
