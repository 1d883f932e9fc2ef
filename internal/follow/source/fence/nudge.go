package fence

import (
	"context"
	"log/slog"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// nudger makes commits when the fence needs the log to go on. Every reader must see the same commits,
// so the fence cannot invent one. Nothing depends on it but time: the next heartbeat would do as well.
type nudger struct {
	entry, position chan struct{}
}

func newNudger() nudger { return nudger{make(chan struct{}, 1), make(chan struct{}, 1)} }

// wantEntry asks for a commit that is in the stream, and wantPosition for one that is not.
func (n nudger) wantEntry()    { queue.Signal(n.entry) }
func (n nudger) wantPosition() { queue.Signal(n.position) }

func (n nudger) run(ctx context.Context, pool *pgxpool.Pool, clusterSeal string) {
	for {
		var sql string
		var args []any
		select {
		case <-n.entry:
			sql, args = "SELECT "+decode.EmitSQL("0", "$1"), []any{clusterSeal}
		case <-n.position:
			sql = "SELECT pg_logical_emit_message(true, 'fanlight', '')"
		case <-ctx.Done():
			return
		}
		if _, err := pool.Exec(ctx, sql, args...); err != nil {
			slog.Debug("could not move the log on", "error", err)
		}
	}
}
