package window

import (
	"errors"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A source that feeds a group from large ranges takes the node's totals of them, in place of their
// rows. It keeps its routes, so it is woken as before, and it judges a total as it would a row.
//
// Whether it gets totals depends on other users and on hidden rows, so it must change no verdict. The
// user is charged as if it had counted the rows, and reads them itself where one may fail.

const (
	// A scan asks for at most maxSummaries, and only if its ranges have rowsPerSummary on average.
	maxSummaries, rowsPerSummary = 256, 16
	// workPerRow bounds how often counting a row privately looks at it.
	workPerRow = 3
)

// summaries has one for each of a scanner's ranges.
type summaries []*summary.Summary

func (all summaries) close() {
	for _, s := range all {
		s.Close()
	}
}

func (s *scanner) closeSummaries() {
	if s.summaries != nil {
		s.summaries.close()
		s.summaries = nil
	}
}

// sharer is a Pass as a summary sees it.
type sharer Pass

// Worked implements summary.Caller.
func (s *sharer) Worked(rows int, slow bool) error {
	p := (*Pass)(s)
	p.sharing, p.ticket.sharing = true, p.ticket.sharing+1
	defer func() { p.sharing, p.ticket.sharing = false, p.ticket.sharing-1 }()
	err := p.look(rows)
	if err == nil && slow {
		err = p.rest()
	}
	if err == nil && p.env.Meter.Overdue() { // Only the user's own limits may give a verdict.
		err = errUnshared
	}
	return err
}

// Wait implements summary.Caller. A rival awaits no shared work, since that may be the favourite's, which waits for it.
func (s *sharer) Wait(cause wait.Cause, done <-chan struct{}) error {
	if isRival := s.ticket != &s.own; isRival && cause == wait.ForSharedWork {
		return errUnshared
	}
	return (*Pass)(s).wait(cause, done)
}

// Read implements access.Reader.
func (s *sharer) Read(request *access.Request, yield func(value.Row) bool) error {
	return (*Pass)(s).readTables(request, yield)
}

// errUnshared says that the rows must be read instead. It comes before anything is counted.
var errUnshared = errors.New("window: no totals")

// takeTotals has a tap's group count the totals of the ranges, in place of what it has counted.
func (s *source) takeTotals(p *Pass, t *tap) error {
	shape := summary.ShapeOf(t.group.node)
	if p.set.Summaries == nil || p.exact || p.env.Meter.Overdue() || shape == nil || s.ranges.len() > maxSummaries {
		return errUnshared
	}
	opened, totals, err := s.openSummaries(p, shape)
	if err != nil {
		opened.close()
		return err
	}
	s.emptyGroup(p, t)
	s.setExtent(wholeExtent)
	s.summaries, s.lookedAt, s.maxLinks = &opened, 0, int32(2*s.links()+32)
	t.group.merged = true
	for _, total := range totals {
		t.rows += total.Rows
		if err := t.group.merge(p, summary.Change{New: total}); err != nil {
			return err
		}
	}
	return nil
}

// wantsTotals reports whether a source that counts rows should ask for totals again: because its rows
// have doubled, or because a commit changes many of them.
func (s *source) wantsTotals(p *Pass, t *tap, b *batch) bool {
	if p.set.Summaries == nil {
		return false
	}
	least, offered := p.set.Summaries.MinRows(), b.offered.len()
	return t.rows+offered > max(least, t.group.shareAt) || offered >= max(least, t.rows/16)
}

// switchToTotals takes the totals after the commit in progress, in place of applying it.
func (s *source) switchToTotals(p *Pass, t *tap) error {
	defer p.resume(p.excuse(true))
	t.group.shareAt = 2 * max(t.rows, p.set.Summaries.MinRows())
	err := s.takeTotals(p, t)
	if err == nil {
		t.wake()
	}
	return err
}

// openSummaries also gives those of their totals that belong to the scan.
func (s *source) openSummaries(p *Pass, shape *summary.Shape) (opened summaries, visible []*summary.Total, err error) {
	defer p.resume(p.excuse(true))
	// The totals of one probe cannot tell which rows two ranges share. Its ranges overlap if keys came
	// later, and too many combinations had made the earlier ones wider.
	if len(s.scan.Probes) == 1 && !s.ranges.list().disjoint() {
		return nil, nil, errUnshared
	}
	if err := s.checkLarge(p); err != nil {
		return nil, nil, err
	}
	bound, position := shape.Bind(s.home.args), p.job.Tables.Position()
	if bound == nil {
		return nil, nil, errUnshared
	}
	p.spare(0)
	for i, r := range s.ranges.list() {
		one, err := p.set.Summaries.Open(bound, r, (*sharer)(p), position, (*sharer)(p))
		if one == nil {
			return opened, nil, orUnshared(err)
		}
		opened = append(opened, one)
		totals, rows, ok, err := one.Totals(position, (*sharer)(p))
		if !ok {
			return opened, nil, orUnshared(err)
		}
		p.spare(workPerRow * rows)
		for _, total := range totals {
			if keep, err := s.admitsTotal(p, i, total); err != nil {
				return opened, nil, err
			} else if keep {
				visible = append(visible, total)
			}
		}
	}
	return opened, visible, nil
}

func orUnshared(err error) error {
	if err == nil {
		return errUnshared
	}
	return err
}

var errLarge = errors.New("window: an index has counted enough rows")

// checkLarge fails unless the ranges have enough rows for totals to pay.
func (s *source) checkLarge(p *Pass) error {
	least := p.set.Summaries.MinRows()
	missing := max(least, min(least, rowsPerSummary)*s.ranges.len())
	request := access.Request{Table: s.scan.Table.ID, Ranges: s.ranges.list(), Derived: s.scan.Derived, Examined: p.look}
	request.Expected = func(rows int) error {
		if rows >= missing {
			return errLarge
		}
		return nil
	}
	err := p.readTables(&request, func(value.Row) bool {
		missing--
		return missing > 0
	})
	switch {
	case errors.Is(err, errLarge):
		return nil
	case missing > 0:
		return orUnshared(err)
	default:
		return err
	}
}

// admitsTotal judges a total of one of the ranges. The caller has excused the work.
func (s *source) admitsTotal(p *Pass, rangeIndex int, total *summary.Total) (bool, error) {
	if len(s.scan.Probes) > 1 && s.ranges.holding(total.Sample) > 1 && s.ranges.list()[:rangeIndex].holding(total.Sample) > 0 {
		return false, nil
	}
	if err := p.look(1); err != nil {
		return false, err
	}
	if total.Verdict == summary.Passed {
		return s.admits(p, total.Sample, true)
	}
	// The sample's own error may quote a row that has gone, so it must not meet Filter.
	env := s.env(p, total.Sample)
	if keep, err := env.HoldsAll(s.scan.Where); !keep && err == nil {
		return false, nil
	}
	visible, err := env.Permits(s.scan.Policy)
	if visible && total.Verdict == summary.Failed {
		err = errUnshared
	}
	return false, err
}

// followTotals gives a tap's group what the commit in progress did to the totals.
func (s *source) followTotals(p *Pass, t *tap) error {
	var scratch [4]summary.Change
	changes, err := s.changedTotals(p, scratch[:0])
	for i := 0; i < len(changes) && err == nil; i++ {
		if c := changes[i]; c.Old != nil {
			t.rows -= c.Old.Rows
		}
		if c := changes[i]; c.New != nil {
			t.rows += c.New.Rows
		}
		t.wake()
		err = t.group.merge(p, changes[i])
	}
	return err
}

func (s *source) changedTotals(p *Pass, dst []summary.Change) ([]summary.Change, error) {
	defer p.resume(p.excuse(true))
	if s.summaries == nil {
		return nil, errUnshared
	}
	for i, one := range *s.summaries {
		changes, ok, err := one.Changes(p.job.Tables.Position(), (*sharer)(p))
		if !ok {
			return nil, orUnshared(err)
		}
		for _, c := range changes {
			total := c.New
			if total == nil {
				total = c.Old
			}
			if keep, err := s.admitsTotal(p, i, total); err != nil {
				return nil, err
			} else if keep {
				dst = append(dst, c)
			}
		}
	}
	return dst, nil
}
