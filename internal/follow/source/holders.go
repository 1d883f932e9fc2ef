package source

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// heldFor is how long a transaction must have held a table for a short wait behind it to be no use.
const heldFor = 100 * time.Millisecond

// holders has when each transaction's lock on a table was first seen. A transaction's age would need a privilege.
type holders map[string]time.Time

// staying returns those of the tables that a dump or a long transaction holds. Nothing may queue for their exclusive
// lock: the workers of a parallel dump take their own with NOWAIT, and the dump fails if one finds a waiter.
func (h *holders) staying(ctx context.Context, s *Source, tables []uint32) (held []uint32, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	rows, _ := s.pool.Query(ctx, `SELECT relation, concat_ws(' ', relation, virtualtransaction), application_name IS NOT DISTINCT FROM 'pg_dump'
		FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
		WHERE relation = ANY ($1) AND granted AND mode <> 'SIReadLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`, tables)
	var table uint32
	var lock string
	var dump bool
	seen := holders{}
	_, err = pgx.ForEachRow(rows, []any{&table, &lock, &dump}, func() error {
		if seen[lock] = cmp.Or((*h)[lock], time.Now()); dump || time.Since(seen[lock]) >= heldFor {
			held = append(held, table)
		}
		return nil
	})
	*h = seen
	return held, err
}
