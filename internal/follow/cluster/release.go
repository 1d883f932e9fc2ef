package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/source"
)

const (
	// earlierPeerFor is how long a node of an earlier release counts after it was last heard. It may only be restarting.
	earlierPeerFor = 30 * time.Second
	// upgradeCheckWait is how long a database that is away delays the first start in an earlier release's directory.
	upgradeCheckWait = 3 * time.Second
)

// checkUpgrade precedes any change to the directory. An earlier release's must stay its own if the setup has not been upgraded.
func (c *Cluster) checkUpgrade(ctx context.Context) error {
	if !replica.IsEarlier(c.dir) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeCheckWait)
	defer cancel()
	if _, err := c.database.Visit(ctx); errors.Is(err, source.ErrOldSetup) {
		return fmt.Errorf("cannot use the database: %w", err)
	}
	return nil
}

func (c *Cluster) hearFormat(status member.Status) {
	if status.Format < replica.NarrowFormat {
		c.expectEarlierPeer()
	}
}

// expectEarlierPeer is also for a node's start, since it cannot know whom it heard before.
func (c *Cluster) expectEarlierPeer() {
	c.earlierPeerUntil.Store(int64(time.Since(c.started) + earlierPeerFor))
}

// hasEarlierPeer spares a rolling upgrade what those nodes could not follow. One that comes later stays behind.
func (c *Cluster) hasEarlierPeer() bool {
	return int64(time.Since(c.started)) < c.earlierPeerUntil.Load()
}
