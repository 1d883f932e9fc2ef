package window

import (
	"container/heap"
	"time"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// looseLife is how long a loose clock keeps its reading. Windows open at different times, so they
// do not all read their ranges again at the same moment.
const looseLife = 10 * time.Minute

// clockOp makes time an input like a table. It knows when its row will next change, and is not
// looked at before the first commit at or after that time.
type clockOp struct {
	*host
	node *plan.Clock
	row  value.Row
	// dueMicros and slot place it among its router's timers, while it is in set.clocks.
	dueMicros int64
	slot      int
}

func (c *clockOp) pull(p *Pass, dst []change) ([]change, error) {
	if _, waiting := c.set.clocks[c]; waiting {
		return dst, nil
	}
	p.clocksRead++
	before, now := c.row, time.UnixMicro(p.NowMicros)
	switch {
	case c.node.Reached != nil:
		at, err := c.node.Reached.Eval(p.at(c.args, ""))
		if err != nil || at.IsNull() {
			return dst, err
		}
		if value.Compare(value.TimestampTZ(now), at) >= 0 {
			c.row = value.NewRow()
		} else if value.Compare(at, value.TimestampTZ(now.AddDate(100, 0, 0))) < 0 {
			c.waitFor(p.NowMicros + at.Int() - value.TimestampTZ(now).Int())
		}
	case c.node.Loose:
		c.row = value.NewRow(value.TimestampTZ(now))
		c.waitFor(now.Add(looseLife).UnixMicro())
	default:
		now = now.Truncate(c.node.Tick())
		c.row = value.NewRow(value.TimestampTZ(now))
		c.waitFor(now.Add(c.node.Tick()).UnixMicro())
	}
	return appendChange(dst, change{Old: before, New: c.row}), nil
}

func (c *clockOp) waitFor(dueMicros int64) {
	if c.set.clocks == nil {
		c.set.clocks = map[*clockOp]struct{}{}
	}
	c.dueMicros, c.set.clocks[c] = dueMicros, struct{}{}
	c.set.router.mu.Lock()
	defer c.set.router.mu.Unlock()
	c.set.router.timers.add(c)
}

func (c *clockOp) close() {
	if _, waiting := c.set.clocks[c]; waiting {
		delete(c.set.clocks, c)
		c.set.router.mu.Lock()
		defer c.set.router.mu.Unlock()
		c.set.router.timers.remove(c)
	}
}

// timers is a heap of waiting clocks, the earliest first.
type timers []*clockOp

func (t *timers) add(c *clockOp)    { heap.Push(t, c) }
func (t *timers) remove(c *clockOp) { heap.Remove(t, c.slot) }

func (t *timers) dueBy(nowMicros int64) bool { return len(*t) > 0 && (*t)[0].dueMicros <= nowMicros }

// fire sets off the clocks that are due at a commit, of the sets that an index probes for and that have not
// seen it. Commits may share a time, so one that a set has passed can reach its clock.
func (t *timers) fire(commit *entry.Commit, index *match.Index) {
	var passed []*clockOp
	for t.dueBy(commit.NowMicros) {
		c := (*t)[0]
		if t.remove(c); !index.Probed(c.set.seat) || commit.Position <= c.set.routedAfter {
			passed = append(passed, c)
			continue
		}
		delete(c.set.clocks, c)
		c.parent.markDirty()
		c.set.touch()
	}
	for _, c := range passed {
		t.add(c)
	}
}

func (t *timers) Len() int           { return len(*t) }
func (t *timers) Less(i, j int) bool { return (*t)[i].dueMicros < (*t)[j].dueMicros }

func (t *timers) Swap(i, j int) {
	h := *t
	h[i], h[j] = h[j], h[i]
	h[i].slot, h[j].slot = i, j
}

func (t *timers) Push(x any) {
	c := x.(*clockOp)
	c.slot, *t = len(*t), append(*t, c)
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	c := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return c
}
