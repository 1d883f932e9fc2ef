package cluster

import (
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
)

// earlierPeerFor is how long a node of an earlier release counts after it was last heard. It may only be restarting.
const earlierPeerFor = 30 * time.Second

func (c *Cluster) hearFormat(status member.Status) {
	if status.Format < replica.NarrowFormat {
		c.earlierPeerUntil.Store(int64(time.Since(c.started) + earlierPeerFor))
	}
}

// hasEarlierPeer spares a rolling upgrade what those nodes could not follow. One that comes later stays behind.
func (c *Cluster) hasEarlierPeer() bool {
	return int64(time.Since(c.started)) < c.earlierPeerUntil.Load()
}
