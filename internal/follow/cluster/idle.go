package cluster

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

const (
	// rouseEvery spares the member's lock in a storm of sign-ins. The cluster is not idle within leastIdleAfter of one.
	rouseEvery, leastIdleAfter = time.Second, 5 * time.Second
	rousePoll                  = 2 * time.Millisecond
)

// Rouse must be called before a client is served. If the cluster was idle, it waits for a heartbeat.
// It reports false if the node has left the cluster first.
func (c *Cluster) Rouse() bool {
	began := time.Since(c.started)
	if began < time.Duration(c.awakeUntil.Load()) {
		return true
	}
	for roused := false; ; {
		c.tell(func(m *member.Member, now time.Duration) {
			m.Rouse(now) // Each time, since a node that was paused meanwhile is idle again.
			roused = m.Roused()
		})
		if roused {
			c.awakeUntil.Store(int64(began + rouseEvery))
			return true
		}
		if wait.Sleep(c.ctx, rousePoll) != nil {
			return false
		}
	}
}

// IdleLag is the part of Staleness that may come from being idle, and so is no sign of load.
func (c *Cluster) IdleLag() (lag time.Duration) {
	c.tell(func(m *member.Member, _ time.Duration) { lag = m.IdleLag() })
	return lag
}
