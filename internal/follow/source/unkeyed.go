package source

import (
	"context"
	"log/slog"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// PostgreSQL refuses the updates of a published table that has lost its key. The publisher ends that, but only after the
// change has been described, and that takes longer the more tables there are. The physical log tells of it at once.

const (
	// indexCatalog is the OID of pg_index.
	indexCatalog = 2610
	// rekeyGrace lets a script's next statement bring the new key, so that the table can stay published.
	rekeyGrace = 10 * time.Millisecond
)

func (st *Stream) noteChange(change physical.Change) {
	if !change.Inert && change.MayHaveWritten(indexCatalog) {
		queue.Signal(st.reindexed)
	}
}

// dropUnkeyed takes such tables out of the publications after each signal, until ctx ends.
func (s *Source) dropUnkeyed(ctx context.Context, reindexed <-chan struct{}) {
	for {
		select {
		case <-reindexed:
		case <-ctx.Done():
		}
		if wait.Sleep(ctx, rekeyGrace) != nil {
			return
		}
		if _, err := s.pool.Exec(ctx, "SELECT fanlight.drop_unidentified()"); err != nil {
			slog.Debug("could not look for tables that have lost their keys", "error", err) // The publisher reports what lasts.
		}
	}
}
