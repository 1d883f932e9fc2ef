package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/source"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
)

// upgradeCheckEvery spaces out the tries of a database that is away.
const upgradeCheckEvery = time.Second

// checkUpgrade precedes any change to the directory. An earlier release's must stay its own until the setup is known
// to have been upgraded, so this waits for the database.
func (c *Cluster) checkUpgrade(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: warnEvery}
	for replica.IsEarlier(c.dir) {
		visiting, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := c.database.Visit(visiting)
		cancel()
		switch {
		case err == nil, errors.Is(err, choice.ErrUndecided): // Only a running node can be told which host is the primary.
			return nil
		case errors.Is(err, source.ErrOldSetup), errors.Is(err, source.ErrUnprepared):
			return fmt.Errorf("cannot use the database: %w", err)
		}
		warnings.Do(func() {
			c.config.Logger.Warn("the directory is an earlier release's, and is left alone until the database answers", "error", err)
		})
		if err := wait.Sleep(ctx, upgradeCheckEvery); err != nil {
			return err
		}
	}
	return nil
}

// hasEarlierPeer spares a rolling upgrade what those nodes could not follow.
func (c *Cluster) hasEarlierPeer() bool {
	has := true
	c.tell(func(m *member.Member, _ time.Duration) { has = m.HasEarlierPeer() })
	return has
}
