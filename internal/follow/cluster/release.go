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

// upgradeCheckWait is how long a database that is away delays the first start in an earlier release's directory.
const upgradeCheckWait = 3 * time.Second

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

// hasEarlierPeer spares a rolling upgrade what those nodes could not follow.
func (c *Cluster) hasEarlierPeer() bool {
	has := true
	c.tell(func(m *member.Member, _ time.Duration) { has = m.HasEarlierPeer() })
	return has
}
