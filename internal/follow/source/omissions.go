package source

import (
	"context"
	"errors"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

const (
	// keptSQL gives the IDs their upper bits from a recent one. A commit is in the log before its status says so.
	keptSQL = `coalesce(bool_and(coalesce(pg_xact_status(xid8in(int8out(recent + (id - recent)::bit(32)::int))) <> 'aborted', false)), true)
		FROM int8in(xid8out(pg_snapshot_xmax(pg_current_snapshot()))) recent, `
	listedKeptSQL = "SELECT " + keptSQL + "unnest($1::bigint[]) id"
	// laterKeptSQL covers every ID that a subtransaction of $1 may have. It gives up at 100,000.
	laterKeptSQL = "SELECT count(*) < 100000 AND " + keptSQL + "generate_series($1::bigint + 1, $1 + least(100000, (recent - $1)::bit(32)::int - 1)) id"
)

// spills says since when the slot's sender has put no change on its disk.
type spills struct {
	// count changes with each spill, and with each reset of the statistics.
	count      string
	quietAfter lsn.Position
}

// checkOmissions asks for whole commits unless all that was sent of a transaction has committed.
func (st *Stream) checkOmissions(ctx context.Context, o decode.Omissions) (err error) {
	kept := true
	switch {
	case o.OnlyBeat != nil && !st.source.seals.Vouch(*o.OnlyBeat):
		kept = false
	case o.ReceiptsFrom != 0 && !st.quietSince(ctx, o.ReceiptsFrom):
		err = st.source.pool.QueryRow(ctx, laterKeptSQL, o.Transaction).Scan(&kept)
	case len(o.Subtransactions) > 0:
		err = st.source.pool.QueryRow(ctx, listedKeptSQL, o.Subtransactions).Scan(&kept)
	}
	if err != nil || kept {
		return err
	}
	return st.source.turnLate(errors.New("the database may have sent changes that were rolled back"))
}

// quietSince reports whether it is sure that the sender has spilled nothing from a position on.
func (st *Stream) quietSince(ctx context.Context, position lsn.Position) bool {
	return st.countSpills(ctx, st.generation) == nil && st.spills.Load().quietAfter <= position
}

// countSpills reads the primary's position after the count, so the sender was not past it.
func (st *Stream) countSpills(ctx context.Context, generation uint64) error {
	var now spills
	var head *string
	err := st.source.pool.QueryRow(ctx, "SELECT concat(spill_count, ' ', extract(epoch FROM stats_reset)), pg_current_wal_lsn()::text FROM pg_stat_get_replication_slot($1)",
		st.source.slotName(generation)).Scan(&now.count, &head)
	if err = errors.Join(err, parsePosition(&now.quietAfter, head)); err != nil {
		return err
	}
	for {
		if last := st.spills.Load(); last != nil && (last.count == now.count || last.quietAfter > now.quietAfter) || st.spills.CompareAndSwap(last, &now) {
			return nil
		}
	}
}
