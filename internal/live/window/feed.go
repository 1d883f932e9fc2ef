package window

import (
	"errors"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// An aggregate may count thousands of rows to show one. If it stands right on a scan, its source
// holds none of them. It judges both rows of each change, and feeds those that pass to the group.
// When it must read everything again, it has nothing to compare with, so the group counts afresh.

// startFeeding has a source give all its rows to a tap's group, in place of what that has counted.
func (s *source) startFeeding(p *Pass, t *tap) error {
	s.feeding, s.reads = true, s.scan.reads
	if err := s.takeTotals(p, t); !errors.Is(err, errUnshared) {
		return err
	}
	s.emptyGroup(p, t)
	w := everything
	w.each = t
	rows, _, err := s.read(p, w)
	p.items.give(rows)
	s.setExtent(wholeExtent)
	t.group.shareAt = 2 * t.rows
	return err
}

func (s *source) emptyGroup(p *Pass, t *tap) {
	p.recycle(t.pending)
	t.pending, t.rows, t.extent = nil, 0, wholeExtent
	t.group.clear()
}

// takeRow implements rowTaker.
func (t *tap) takeRow(p *Pass, row value.Row) error {
	t.rows++
	return t.group.count(p, row, +1)
}

func (s *source) feed(p *Pass, b *batch) error {
	t := s.taps[0]
	switch {
	case b.readAgain:
		t.wake()
		return s.startFeeding(p, t)
	case t.group.merged:
		if err := s.followTotals(p, t); !errors.Is(err, errUnshared) {
			return err
		}
		defer p.resume(s.excuse(p))
		t.wake()
		return s.startFeeding(p, t)
	case s.wantsTotals(p, t, b):
		if err := s.switchToTotals(p, t); !errors.Is(err, errUnshared) {
			return err
		}
	}
	p.brace(b.offered)
	for offered := range b.all {
		c, err := s.sift(p, b, offered)
		if err == nil && c != (change{}) {
			t.rows += rowsAdded(c)
			t.wake()
			err = t.group.apply(p, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// maxFedParent bounds the rows that a feeding source takes to holding, to become a parent.
const maxFedParent = 4096

// canHold reports whether the source holds its rows, or might for the sake of a tap. One that has a
// limit is better off with a few rows of its own, and a group that has totals can take no rows.
func (s *source) canHold(t *tap) bool {
	if s.summaries != nil || t.group != nil && t.group.merged {
		return false
	}
	return !s.feeding || t.order == nil && s.taps[0].rows <= maxFedParent
}

// startHolding makes a feeding source an ordinary one. It changes nothing if it fails.
func (s *source) startHolding(p *Pass) bool {
	if !s.feeding {
		return true
	}
	s.feeding, s.extent = false, extent{}
	if p.try(4*s.allowance(), func() error { return s.extend(p, wholeExtent, allRows) }) != nil {
		s.feeding, s.extent = true, wholeExtent
		return false
	}
	s.readAllColumns()
	return true
}
