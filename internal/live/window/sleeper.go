package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// sleeper stands in for the operators of a cell that is cheap to compute. A list with a count and a
// latest child for each row has dozens of such cells, whose operators take kilobytes and mostly never see
// a change. Like a trace, it keeps only their routes. The first change builds them again, for good.
type sleeper struct {
	cell   *cell
	sub    *plan.Subplan
	routes []match.Route
	// reads is the only columns whose changes matter, in any table.
	reads entry.ColumnSet
	// dependent reads the cells that the operators shared with others.
	dependent dependent
	slot      int32 // in set.sleepers
	hit       bool
}

// maxSleepingCost bounds the work of waking a cell.
const maxSleepingCost = 96

// minSleepers is how many cells gather before they sleep. Those that several of them read then show as shared. Tests lower it.
var minSleepers = 8

// bedtime is the cells with operators that a window has made while it opens, and that are still awake.
type bedtime struct {
	cells []madeCell
	// begun says that some were put to sleep.
	begun bool
}

type madeCell struct {
	cell *cell
	sub  *plan.Subplan
}

// bedtime keeps a policy's cells apart, so that hidden rows have no say in what the user is charged for.
func (p *Pass) bedtime() *bedtime {
	if p.excused {
		return &p.bedtimes[1]
	}
	return &p.bedtimes[0]
}

// sleep puts the cells to sleep, if there are enough. The outer ones go first, and take in those that only they read.
func (b *bedtime) sleep(enough int) {
	if len(b.cells) < enough {
		return
	}
	for _, made := range slices.Backward(b.cells) {
		if c := made.cell; c.disposable() && c.cost <= maxSleepingCost && c.readers != nil && c.set.cells[c.key] == c {
			c.sleep(made.sub)
		}
	}
	clear(b.cells)
	b.cells, b.begun = b.cells[:0], true
}

// sleepRest ends the opening of a window. One with only a few cells leaves them awake.
func (p *Pass) sleepRest() {
	for i := range p.bedtimes {
		if b := &p.bedtimes[i]; b.begun {
			b.sleep(1)
		} else {
			b.sleep(minSleepers / 2)
		}
	}
}

func (c *cell) sleep(sub *plan.Subplan) {
	set, s := c.set, &sleeper{cell: c, sub: sub}
	var left remains
	left.collect(set, c.op.close)
	s.dependent.owner, s.reads = s, left.reads
	for _, shared := range left.cells {
		if !s.dependent.reads(shared) {
			s.dependent.link(shared)
		}
	}
	s.dependent.asked, s.routes = left.asked, slices.Clone(left.routes)
	for i := range s.routes {
		s.routes[i] = left.routes[i].For(s)
		set.addRoute(&s.routes[i])
	}
	s.slot, set.sleepers = int32(len(set.sleepers)), append(set.sleepers, s)
	c.op, c.args = s, nil
	c.release()
	c.resize(c.restingBytes())
	c.resizeUncharged(s.bytes())
}

// restingBytes is what a cell holds without any operator.
func (c *cell) restingBytes() int {
	bytes := bareCellBytes + len(c.key)
	for row := range c.rows.All() {
		bytes += rowBytes(row)
	}
	return bytes
}

func (s *sleeper) bytes() int { return sleeperBytes + routeBytes*len(s.routes) }

// Offer implements match.Target.
func (s *sleeper) Offer(position lsn.Position, c *entry.TableChange) { s.wake(position, c.Same) }

// OfferMany implements match.Target.
func (s *sleeper) OfferMany(position lsn.Position, stretch match.Stretch) {
	s.wake(position, stretch.Same())
}

func (s *sleeper) wake(position lsn.Position, same entry.ColumnSet) {
	if !same.Covers(s.reads) && s.cell.set.accepts(position, s.cell, s.hit) {
		s.hit = true
	}
}

func (s *sleeper) suspect() { s.cell.markDirty() }

// pull takes back the cell's rows, and gives those of its new operators.
func (s *sleeper) pull(p *Pass, dst []change) ([]change, error) {
	if !s.hit {
		if changed, err := s.dependent.changed(p); !changed || err != nil {
			return dst, err
		}
	}
	c := s.cell
	s.close()
	c.resize(cellBytes - bareCellBytes)
	c.build(s.sub)
	for row := range c.rows.All() {
		dst = append(dst, change{Old: row})
	}
	rows, err := c.op.pull(p, p.buffer())
	defer p.recycle(rows)
	return append(dst, rows...), err
}

func (s *sleeper) close() {
	set := s.cell.set
	for i := range s.routes {
		if set.remains != nil {
			set.remains.routes = append(set.remains.routes, s.routes[i].For(nil))
			set.remains.reads |= s.reads
		}
		set.removeRoute(&s.routes[i])
	}
	s.dependent.unlink(set)
	s.cell.resizeUncharged(-s.bytes())
	last := set.sleepers[len(set.sleepers)-1]
	set.sleepers[s.slot], last.slot = last, s.slot
	set.sleepers = slices.Delete(set.sleepers, len(set.sleepers)-1, len(set.sleepers))
}
