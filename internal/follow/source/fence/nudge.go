package fence

import (
	"context"
	"log/slog"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// nudger makes commits when the fence needs the log to go on. Every reader must see the same commits,
// so the fence cannot invent one. Nothing depends on it but time: the next heartbeat would do as well.
type nudger struct {
	entry, position chan struct{}
	// unstreamed has the IDs of the latest commits that are not in the stream.
	unstreamed chan uint32
}

func newNudger() nudger {
	return nudger{make(chan struct{}, 1), make(chan struct{}, 1), make(chan uint32, maxUnexcused)}
}

func (n nudger) takeUnstreamed() (ids []uint32) {
	for range len(n.unstreamed) {
		ids = append(ids, <-n.unstreamed)
	}
	return ids
}

// wantEntry asks for a commit that is in the stream, and wantPosition for one that is not.
func (n nudger) wantEntry()    { queue.Signal(n.entry) }
func (n nudger) wantPosition() { queue.Signal(n.position) }

func (n nudger) run(ctx context.Context, pool *lender.Pool, clusterSeal string) {
	for {
		var err error
		select {
		case <-n.entry:
			_, err = pool.Exec(ctx, "SELECT "+decode.EmitSQL("0", "$1"), clusterSeal)
		case <-n.position:
			err = n.movePosition(ctx, pool)
		case <-ctx.Done():
			return
		}
		if err != nil {
			slog.Debug("could not move the log on", "error", err)
		}
	}
}

func (n nudger) movePosition(ctx context.Context, pool *lender.Pool) error {
	var id uint32
	if err := pool.QueryRow(ctx, "SELECT pg_logical_emit_message(true, 'fanlight', ''), pg_current_xact_id()::xid").Scan(nil, &id); err != nil {
		return err
	}
	select {
	case n.unstreamed <- id:
	default:
	}
	return nil
}
