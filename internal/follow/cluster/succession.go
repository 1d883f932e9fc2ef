package cluster

import (
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// successorWait allows for a login and a few polls at a distance.
const successorWait = 3 * time.Second

// AwaitSuccessor is for a node that is about to leave. If it is the reader, it waits a moment for the next one to warm up.
func (c *Cluster) AwaitSuccessor() {
	awaits := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.member.AwaitsSuccessor()
	}
	for began := time.Now(); c.ctx.Err() == nil && time.Since(began) < successorWait && awaits(); {
		time.Sleep(member.TickEvery)
	}
}
