package plan

import (
	"cmp"
	"time"
)

// Clock is a leaf that reads the time at the position: the greatest commit timestamp so far.
type Clock struct {
	// Reached, if set, is a timestamptz that reads no column. The node then yields one row without
	// columns once the time is at or past it, and none before, or if it is NULL.
	Reached Expr
	// Otherwise the node yields one timestamptz: the time rounded down to a Tick or, if Loose,
	// any time up to some minutes earlier. A loose time serves only as a lower bound in a Probe.
	Loose bool
	// Step is the Tick, unless it is zero.
	Step time.Duration
}

// Tick is what the time is rounded to: by default, the second.
func (n *Clock) Tick() time.Duration { return cmp.Or(n.Step, time.Second) }

func (*Clock) isNode() {}
