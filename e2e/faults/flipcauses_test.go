package faults

import (
	"cmp"
	"sync"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
)

// noteFault follows a round with a fault, once the subscribers have caught up.
func (f *flips) noteFault(before client.Position, fault flipFault) {
	by := client.Position(f.latest.Load())
	if fault.blinds {
		f.blind = append(f.blind, checker.Cause{Reason: "roles", After: before, By: by})
	}
	if fault.restarts {
		f.note(before, by, restart)
	}
}

// causesWithin is for the subscriptions of a circle. Those to the guarded table are within nobodyElse.
func (f *flips) causesWithin(within circle) func() checker.Causes {
	return sync.OnceValue(func() checker.Causes {
		causes := f.causes()
		for i, m := range f.timeline {
			if !m.alters || f.guard.upsets < within {
				continue
			}
			after := f.timeline[i-1].by
			causes.Changes = append(causes.Changes, checker.Cause{Reason: cmp.Or(f.guard.reason, "schema"), After: after, By: m.by, Lingers: f.lingers})
			if f.guard.recopies && within == nobodyElse {
				causes.Changes = append(causes.Changes, checker.Cause{Reason: "copy", After: after, By: checker.Unbounded})
			}
		}
		// These are the resets that upstream-6 names. A successor may not have been watching either.
		if f.managed && f.blindnessUpsets >= within {
			causes.Changes = append(causes.Changes, f.blind...)
			for _, takeover := range causes.Takeovers {
				causes.Changes = append(causes.Changes, checker.Cause{Reason: "roles", After: takeover.From, By: checker.Unbounded})
			}
		}
		return causes
	})
}
