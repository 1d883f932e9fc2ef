package window

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// allRows is a count of rows that no read reaches.
const allRows = math.MaxInt32

func (s *source) env(p *Pass, row value.Row) *plan.Env {
	p.dependent = &s.dependent
	return p.at(s.args, row)
}

func (s *source) findRanges(p *Pass) error {
	s.ranges = nil
	open, err := s.env(p, "").Permits(s.scan.Gate)
	if !open || err != nil {
		return err
	}
	s.ranges, err = plan.Ranges(s.env(p, ""), s.scan.Probes, func(sub *plan.Subplan, args []value.Value) ([]value.Value, error) {
		c, err := p.read(sub, args)
		if err != nil {
			return nil, err
		}
		keys := make([]value.Value, 0, c.rows.len)
		for row := range c.rows.all() {
			keys = append(keys, row.Value(0))
		}
		return keys, nil
	})
	return err
}

// admits reports whether a row in the source's ranges belongs to the scan.
func (s *source) admits(p *Pass, row value.Row) (bool, error) {
	env := s.env(p, row)
	// A conjunct fails only on a failed argument. Even that must not give away a hidden row.
	keep, whereErr := env.HoldsAll(s.scan.Where)
	if !keep && whereErr == nil {
		return false, nil
	}
	if visible, err := env.Permits(s.scan.Policy); !visible || err != nil {
		return false, err
	}
	if whereErr != nil {
		return false, whereErr
	}
	if keep, err := env.HoldsAll(s.scan.Filter); !keep {
		return false, err
	}
	return true, p.produce(row)
}

// read gives the rows after one extent, up to another, and how far they go. It stops early once
// it has enough, though never amid ties. The rows are sorted, and lent by p.items.
func (s *source) read(p *Pass, after, upTo extent, enough int) (rows []item, reached extent, err error) {
	reached = extent{complete: true}
	if len(s.ranges) == 0 {
		return nil, reached, nil
	}
	examined, rows := p.examinedRows, p.items.take()
	request := access.Request{Table: s.scan.Table.ID, Ranges: s.ranges, Derived: s.scan.Derived, Order: s.order, After: after.last, Examined: p.examine}
	readErr := p.Reader.Read(&request, func(row value.Row) bool {
		if !upTo.covers(s.order, row) {
			reached = upTo
			return false
		}
		if len(rows) >= enough && value.CompareRows(s.order, row, rows[len(rows)-1].row) != 0 {
			reached = extent{last: keysOf(rows[len(rows)-1].row, s.order)}
			return false
		}
		var keep bool
		if keep, err = s.admits(p, row); keep {
			rows = append(rows, s.rows.item(p.keep(row)))
		}
		return err == nil
	})
	if err == nil {
		err = readErr
	}
	if after.last == nil {
		// Reading again costs as much as this did, so it is spread over as many new cells.
		s.maxLinks = 2*len(s.dependent.links) + 32 + (p.examinedRows-examined)/16
	}
	slices.SortFunc(rows, s.rows.compare)
	return rows, reached, err
}

// extend reads on, up to an extent or until it has enough more rows. It changes nothing if it fails.
func (s *source) extend(p *Pass, upTo extent, enough int) error {
	rows, reached, err := s.read(p, s.extent, upTo, enough)
	if err != nil {
		return err
	}
	s.rows.reserve(len(rows))
	for _, it := range rows {
		s.rows.insertItem(it)
	}
	p.items.give(rows)
	s.setExtent(reached)
	return nil
}

// reach extends the source until it can serve a tap as far as the tap has come.
func (s *source) reach(p *Pass, t *tap) error {
	upTo := t.extent
	if s.order == nil {
		upTo = extent{complete: true}
	}
	if s.extent.reaches(s.order, upTo) {
		return nil
	}
	return s.extend(p, upTo, allRows)
}

// shrink drops the rows that no tap covers.
func (s *source) shrink() {
	if s.order == nil {
		return
	}
	if needed := s.furthestTap().extent; !needed.reaches(s.order, s.extent) {
		s.rows.truncate(needed.end(s.order, &s.rows))
		s.setExtent(needed)
	}
}

func (s *source) furthestTap() *tap {
	furthest := s.taps[0]
	for _, t := range s.taps[1:] {
		if !furthest.extent.reaches(s.order, t.extent) {
			furthest = t
		}
	}
	return furthest
}

// readAgain replaces the rows with what the scan gives now. If far more have become visible than
// the source held, it stops short of its extent, and the taps fall back with it.
func (s *source) readAgain(p *Pass) error {
	s.dependent.unlink(s.set)
	if err := s.findRanges(p); err != nil {
		return err
	}
	enough := allRows
	if s.order != nil {
		enough = 2*s.rows.len + 64
	}
	rows, reached, err := s.read(p, extent{}, s.extent, enough)
	if err != nil {
		return err
	}
	after := make([]value.Row, len(rows))
	for i := range rows {
		after[i] = rows[i].row
	}
	p.items.give(rows)
	changes := appendDiff(p.buffer(), s.rows.order, s.rows.slice(), after)
	for i := 0; i < len(changes) && err == nil; i++ {
		s.rows.apply(changes[i])
		err = s.deliver(p, changes[i])
	}
	p.recycle(changes)
	for _, t := range s.taps {
		if s.order != nil && !reached.reaches(s.order, t.extent) {
			t.extent = reached
			t.wake()
		}
	}
	if !s.extent.reaches(s.order, reached) {
		reached = s.extent
	}
	s.setExtent(reached)
	return err
}
