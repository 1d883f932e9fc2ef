package source

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Planning a query runs parts of the expressions in its table's indexes and statistics. PostgreSQL takes the latest of those,
// and a read judges those of its snapshot. So a read that queries first makes sure that both are the same, and stay so.

// errHeld means that DDL or a vacuum has the lock that keeps new expressions out.
var errHeld = fmt.Errorf("%w, or a vacuum", errRaced)

// errWanted means that only a vacuum or the like waits for that lock.
var errWanted = fmt.Errorf("%w, or a vacuum waits", errRaced)

// listExpressions gives the objects with expressions, and the table's owner, who decides whether the lock is needed.
const listExpressions = `SELECT ARRAY(SELECT relowner FROM pg_class WHERE oid = $1
	UNION ALL SELECT indexrelid FROM pg_index WHERE indrelid = $1 AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
	UNION ALL SELECT oid FROM pg_statistic_ext WHERE stxrelid = $1 AND stxexprs IS NOT NULL)`

// holdExpressions fails with errRaced unless the snapshot of conn's transaction has all that its queries on a table will be planned with.
func (s *Source) holdExpressions(ctx context.Context, conn *pgx.Conn, table catalog.TableID) error {
	var held bool
	if err := conn.QueryRow(ctx, "SELECT fanlight.hold_expressions($1::oid)", uint32(table)).Scan(&held); err != nil {
		return err
	}
	s.setbacks.noteHeld(table, !held)
	if !held {
		return errHeld
	}
	var seen, latest []uint32
	if err := conn.QueryRow(ctx, listExpressions, uint32(table)).Scan(&seen); err != nil {
		return err
	}
	if err := s.pool.QueryRow(ctx, listExpressions, uint32(table)).Scan(&latest); err != nil {
		return err
	}
	if slices.ContainsFunc(latest, func(id uint32) bool { return !slices.Contains(seen, id) }) {
		return errRaced
	}
	return nil
}

// passAutovacuum follows a read that has failed with errHeld, so that the next need not.
func (s *Source) passAutovacuum(ctx context.Context, table catalog.TableID) error {
	if s.setbacks.addInterruptions(table, 0) >= maxInterruptions {
		return nil
	}
	locks, err := new(holders.Seen).Look(ctx, s.pool, []uint32{uint32(table)})
	if err != nil || !slices.ContainsFunc(locks, func(lock holders.Lock) bool { return lock.Autovacuum }) {
		return err
	}
	slog.Info("waiting for autovacuum to give way, so that a table can be copied", "oid", table)
	yielded, err := s.waitBehindAutovacuum(ctx, uint32(table))
	if yielded {
		return nil
	}
	s.setbacks.addInterruptions(table, 1)
	return err
}
