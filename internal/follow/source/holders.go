package source

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// heldFor is how long a transaction must have held a table for a short wait behind it to be no use.
const heldFor = 100 * time.Millisecond

// process is what any login may know of another session. Its PID is zero for a prepared transaction.
type process struct {
	pid         int32
	application string
	autovacuum  bool
}

// processColumns reads a process from a row with a pid, joined to pg_stat_activity as a. Its type would need a
// privilege, but among those that lock a table, only autovacuum has no user.
const processColumns = `coalesce(pid, 0), coalesce(a.application_name, ''), a.pid IS NOT NULL AND a.usesysid IS NULL`

// blame ends a sentence that says what waits.
func (p process) blame() string {
	switch {
	case p.autovacuum:
		return fmt.Sprintf("autovacuum, which does not give way while it prevents wraparound. Let it finish, or run SELECT pg_cancel_backend(%d).", p.pid)
	case p.pid == 0:
		return "a prepared transaction. Find it in pg_prepared_xacts, and commit it or roll it back."
	}
	return fmt.Sprintf("the transaction of process %d (application %q). Let it finish, or run SELECT pg_terminate_backend(%[1]d).", p.pid, p.application)
}

// tableLock is one that a transaction holds.
type tableLock struct {
	process
	table uint32
	mode  string
	// dumping is set if the transaction has read the list of extensions, as a dump does first under any name.
	dumping bool
	// since is when it was first seen. A transaction's age would need a privilege.
	since time.Time
}

// stays reports whether the lock is a dump's or a long transaction's. Nothing may queue for an exclusive lock behind
// one: the workers of a parallel dump take their own with NOWAIT, and the dump fails if one finds a waiter.
func (l tableLock) stays() bool {
	return l.dumping || l.application == "pg_dump" || time.Since(l.since) >= heldFor
}

// barsPublishing reports whether the lock conflicts with SHARE UPDATE EXCLUSIVE.
func (l tableLock) barsPublishing() bool {
	return l.mode != "AccessShareLock" && l.mode != "RowShareLock" && l.mode != "RowExclusiveLock"
}

// holders has when each transaction's lock on a table was first seen.
type holders map[string]time.Time

// look gives the locks on the tables, and forgets all others.
func (h *holders) look(ctx context.Context, s *Source, tables []uint32) (locks []tableLock, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	rows, _ := s.pool.Query(ctx, `SELECT relation, mode, concat_ws(' ', relation, virtualtransaction, mode), `+processColumns+`,
			virtualtransaction IN (SELECT virtualtransaction FROM pg_locks WHERE relation = 'pg_extension'::regclass)
		FROM pg_locks LEFT JOIN pg_stat_activity a USING (pid)
		WHERE relation = ANY ($1) AND granted AND mode <> 'SIReadLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		ORDER BY pid`, tables)
	var lock tableLock
	var key string
	seen, now := holders{}, time.Now()
	_, err = pgx.ForEachRow(rows, []any{&lock.table, &lock.mode, &key, &lock.pid, &lock.application, &lock.autovacuum, &lock.dumping}, func() error {
		lock.since = cmp.Or((*h)[key], now)
		seen[key], locks = lock.since, append(locks, lock)
		return nil
	})
	*h = seen
	return locks, err
}

// staying gives the tables with a lock that stays.
func staying(locks []tableLock) (tables []uint32) {
	for _, lock := range locks {
		if lock.stays() {
			tables = append(tables, lock.table)
		}
	}
	return tables
}
