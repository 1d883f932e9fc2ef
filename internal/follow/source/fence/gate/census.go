package gate

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// census proves that the catalog is as a tick found it, without reading it. Only a transaction can change the catalog,
// and each has an ID. So nothing has changed if every ID that has ended since the tick is known to be harmless:
// the stream has its commit, in a record too short to hold a change, or it was rolled back.
//
// journal/census.md has the assumptions.
type census struct {
	// counted is the last snapshot of which that is proved, and latest is the last of all.
	counted, latest Activity
	// open has the snapshots after counted, in order.
	open []count
	// harmless has IDs that are running in counted.
	harmless map[uint32]struct{}
	// streamed is the position of the last commit that has arrived.
	streamed lsn.Position
}

// count is a snapshot, with the IDs that had ended since the one before and are yet to be ticked off.
type count struct {
	Activity
	ended []uint32
}

// newCensus starts from a tick that took a snapshot, and then listed the locks. The tick's probes may have missed
// a transaction that was visible and still had its lock, so that one counts as running.
func newCensus(s Snapshot, locked []uint32) *census {
	base := s.Activity(0)
	for _, id := range locked {
		if !base.Runs(id) {
			base.Running = append(base.Running, id)
		}
	}
	return &census{counted: base, latest: base, harmless: map[uint32]struct{}{}}
}

// markHarmless takes a transaction that has changed no catalog.
func (c *census) markHarmless(id uint32) {
	if c.counted.Runs(id) {
		c.harmless[id] = struct{}{}
	}
}

// add takes the next snapshot.
func (c *census) add(next Activity) {
	c.open, c.latest = append(c.open, count{next, c.latest.EndedBy(next)}), next
}

// settle moves counted on as far as it can.
func (c *census) settle() {
	for len(c.open) > 0 {
		first := &c.open[0]
		first.ended = slices.DeleteFunc(first.ended, func(id uint32) bool {
			_, found := c.harmless[id]
			delete(c.harmless, id)
			return found
		})
		if len(first.ended) > 0 {
			return
		}
		c.counted, c.open = first.Activity, c.open[1:]
	}
}

// awaitsSender reports whether the stream is short of the last snapshot, and may yet bring every ID that holds up settle.
func (c *census) awaitsSender() bool { return c.streamed < c.latest.Written && len(c.missing()) == 0 }

// missing lists the IDs that hold up settle although the stream has passed their snapshot.
func (c *census) missing() (ids []uint32) {
	for _, open := range c.open {
		if open.Written > c.streamed {
			break
		}
		for _, id := range open.ended {
			if _, found := c.harmless[id]; !found {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
