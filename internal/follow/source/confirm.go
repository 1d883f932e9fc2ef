package source

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
)

// confirmGuard keeps a node from standing in for a synchronous standby.
//
// A sender whose name matches synchronous_standby_names, as any does a *, releases the commits that
// wait at or before a position that its node confirms. While that may be so, a position is passed on
// only once every transaction that had begun by then has ended. The slot keeps their log in any case.
type confirmGuard struct {
	// safe may be confirmed to the primary, and passed says that it has moved.
	safe   atomic.Uint64
	passed chan struct{}
	// asking is set while a position waits for the database's answer, and answered by each answer.
	asking, answered atomic.Bool
}

// askStandbys gives a new transaction ID if the setting may match a node, and the oldest ID that is running.
const askStandbys = `SELECT CASE WHEN current_setting('synchronous_standby_names') ~* '\*|fanlight' THEN int8in(xid8out(pg_current_xact_id())) END,
	int8in(xid8out(pg_snapshot_xmin(pg_current_snapshot())))`

// run passes on the positions that the stream's user confirms, until ctx ends. It posts a failure that lasts.
func (g *confirmGuard) run(ctx context.Context, db querier, confirmed func() uint64, problems *board) {
	const topic = "confirming"
	defer problems.post(topic)
	workedAt := time.Now()
	// held is safe once the transactions before heldUntil have ended.
	var held uint64
	var heldUntil int64
	for wait.Sleep(ctx, reportEvery) == nil {
		position := confirmed()
		var next *int64
		var oldest int64
		if position == g.safe.Load() {
			workedAt = time.Now()
			continue
		}
		g.asking.Store(true)
		if err := db.QueryRow(ctx, askStandbys).Scan(&next, &oldest); err != nil {
			if sqlstate.StatementFailed(err) && time.Since(workedAt) >= explainAfter { // Heartbeats report a database that does not answer.
				problems.post(topic, "The slot stands still and keeps log, since a statement of the reader's fails: "+err.Error())
			}
			continue
		}
		g.asking.Store(false)
		g.answered.Store(true)
		workedAt = time.Now()
		problems.post(topic)
		switch {
		case next == nil:
			held, heldUntil = position, 0
		case oldest < heldUntil:
			continue
		}
		if g.safe.Store(held); next != nil {
			held, heldUntil = position, *next
		}
		queue.Signal(g.passed)
	}
}
