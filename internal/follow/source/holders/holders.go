// Package holders finds the sessions that hold locks on tables, and names them for an operator.
package holders

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/lender"
)

// HeldFor is how long a transaction must have held a table for a short wait behind it to be no use.
const HeldFor = 100 * time.Millisecond

// Process is what any login may know of another session. Its PID is zero for a prepared transaction.
type Process struct {
	PID         int32
	Application string
	Autovacuum  bool
}

// ProcessColumns reads a process from a row with a pid, joined to pg_stat_activity as a. Its type would need a
// privilege, but among those that lock a table, only autovacuum has no user.
const ProcessColumns = `coalesce(pid, 0), coalesce(a.application_name, ''), a.pid IS NOT NULL AND a.usesysid IS NULL`

// Blame ends a sentence that says what waits.
func (p Process) Blame() string {
	switch {
	case p.Autovacuum:
		return fmt.Sprintf("autovacuum, which does not give way while it prevents wraparound. Let it finish, or run SELECT pg_cancel_backend(%d).", p.PID)
	case p.PID == 0:
		return "a prepared transaction. Find it in pg_prepared_xacts, and commit it or roll it back."
	}
	return fmt.Sprintf("the transaction of process %d (application %q). Let it finish, or run SELECT pg_terminate_backend(%[1]d).", p.PID, p.Application)
}

// Lock is one that a transaction holds.
type Lock struct {
	Process
	Table uint32
	Mode  string
	// Dumping is set if the transaction has read the list of extensions, as a dump does first under any name.
	Dumping bool
	// Since is when it was first seen. A transaction's age would need a privilege.
	Since time.Time
}

// Stays reports whether the lock is a dump's or a long transaction's. Nothing may queue for an exclusive lock behind
// one: the workers of a parallel dump take their own with NOWAIT, and the dump fails if one finds a waiter.
func (l Lock) Stays() bool {
	return l.Dumping || l.Application == "pg_dump" || time.Since(l.Since) >= HeldFor
}

// BarsPublishing reports whether the lock conflicts with SHARE UPDATE EXCLUSIVE.
func (l Lock) BarsPublishing() bool {
	return l.Mode != "AccessShareLock" && l.Mode != "RowShareLock" && l.Mode != "RowExclusiveLock"
}

// Seen has when each transaction's lock on a table was first seen.
type Seen map[string]time.Time

// Look gives the locks on the tables, and forgets all others.
func (h *Seen) Look(ctx context.Context, pool *lender.Pool, tables []uint32) (locks []Lock, err error) {
	if len(tables) == 0 {
		return nil, nil
	}
	rows, _ := pool.Query(ctx, `SELECT relation, mode, concat_ws(' ', relation, virtualtransaction, mode), `+ProcessColumns+`,
			virtualtransaction IN (SELECT virtualtransaction FROM pg_locks WHERE relation = 'pg_extension'::regclass)
		FROM pg_locks LEFT JOIN pg_stat_activity a USING (pid)
		WHERE relation = ANY ($1) AND granted AND mode <> 'SIReadLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		ORDER BY pid`, tables)
	var lock Lock
	var key string
	seen, now := Seen{}, time.Now()
	_, err = pgx.ForEachRow(rows, []any{&lock.Table, &lock.Mode, &key, &lock.PID, &lock.Application, &lock.Autovacuum, &lock.Dumping}, func() error {
		lock.Since = cmp.Or((*h)[key], now)
		seen[key], locks = lock.Since, append(locks, lock)
		return nil
	})
	*h = seen
	return locks, err
}

// Staying gives the tables with a lock that stays.
func Staying(locks []Lock) (tables []uint32) {
	for _, lock := range locks {
		if lock.Stays() {
			tables = append(tables, lock.Table)
		}
	}
	return tables
}
