package window

import (
	"container/heap"
	"time"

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
	// dueMicros and slot place it among its set's timers, while it is waiting.
	dueMicros int64
	slot      int
	waiting   bool
}

func (c *clockOp) pull(p *Pass, dst []change) ([]change, error) {
	if c.waiting {
		return dst, nil
	}
	p.clocksRead++
	before, now := c.row, time.UnixMicro(p.job.NowMicros)
	switch {
	case c.node.Reached != nil:
		at, err := c.node.Reached.Eval(p.at(c.args, ""))
		if err != nil || at.IsNull() {
			return dst, err
		}
		if value.Compare(value.TimestampTZ(now), at) >= 0 {
			c.row = value.NewRow()
		} else if value.Compare(at, value.TimestampTZ(now.AddDate(100, 0, 0))) < 0 {
			c.waitFor(now.Add(time.Duration(at.Int()-value.TimestampTZ(now).Int()) * time.Microsecond))
		}
	case c.node.Loose:
		c.row = value.NewRow(value.TimestampTZ(now))
		c.waitFor(now.Add(looseLife))
	default:
		now = now.Truncate(c.node.Tick())
		c.row = value.NewRow(value.TimestampTZ(now))
		c.waitFor(now.Add(c.node.Tick()))
	}
	return appendChange(dst, change{Old: before, New: c.row}), nil
}

func (c *clockOp) waitFor(due time.Time) {
	c.dueMicros, c.waiting = due.UnixMicro(), true
	heap.Push(&c.set.timers, c)
}

func (c *clockOp) close() {
	if c.waiting {
		c.waiting = false
		heap.Remove(&c.set.timers, c.slot)
	}
}

// timers is a heap of waiting clocks, the earliest first.
type timers []*clockOp

func (t *timers) fire(nowMicros int64) {
	for len(*t) > 0 && (*t)[0].dueMicros <= nowMicros {
		c := (*t)[0]
		c.close()
		c.set.touch(c.parent)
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
