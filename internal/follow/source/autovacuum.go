package source

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/holders"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// maxInterruptions keeps a table that cannot be published for another reason from never being vacuumed.
const maxInterruptions = 3

// yieldEvery is how often a wait behind autovacuum checks whether it holds up an index build.
const yieldEvery = 50 * time.Millisecond

// endIfAwaited ends a session if another waits for its transaction, as CREATE INDEX CONCURRENTLY does for any snapshot.
const endIfAwaited = `WITH locks AS MATERIALIZED (SELECT pid, granted, virtualxid FROM pg_locks WHERE locktype = 'virtualxid')
	SELECT pg_terminate_backend($1) WHERE EXISTS (
		SELECT FROM locks own JOIN locks waiter USING (virtualxid) WHERE own.pid = $1 AND own.granted AND NOT waiter.granted)`

// interrupter has PostgreSQL cancel an autovacuum that keeps a table from being published. That takes a wait of
// deadlock_timeout, so it runs beside the publisher's repairs, for one table at a time.
type interrupter struct {
	attempts map[uint32]int
	started  int
	busy     atomic.Bool
	running  sync.WaitGroup
	// yielded is the table of a wait that was given up for an index build, which counts as no attempt.
	yielded atomic.Uint32
	// ended may be nil.
	ended chan struct{}
}

// consider takes the tables that are to be published, those of them that need an exclusive lock first, and their locks.
func (i *interrupter) consider(ctx context.Context, s *Source, add, identify []uint32, locks []holders.Lock) {
	if table := i.yielded.Swap(0); i.attempts[table] > 0 {
		i.attempts[table]--
	}
	maps.DeleteFunc(i.attempts, func(table uint32, _ int) bool { return !slices.Contains(add, table) })
	at := slices.IndexFunc(locks, func(lock holders.Lock) bool {
		if !lock.Autovacuum || !slices.Contains(add, lock.Table) || i.attempts[lock.Table] >= maxInterruptions {
			return false
		}
		inVain := func(other holders.Lock) bool { return other.Table == lock.Table && !other.Autovacuum && other.Stays() }
		return !slices.Contains(identify, lock.Table) || !slices.ContainsFunc(locks, inVain)
	})
	if at < 0 || i.busy.Swap(true) {
		return
	}
	table := locks[at].Table
	if i.attempts == nil {
		i.attempts = map[uint32]int{}
	}
	i.attempts[table]++
	i.started++
	i.running.Go(func() {
		defer queue.Signal(i.ended)
		defer i.busy.Store(false)
		slog.Info("waiting for autovacuum to give way, so that a table can be published", "oid", table)
		yielded, err := s.waitBehindAutovacuum(ctx, table)
		if yielded {
			i.yielded.Store(table)
		} else if err != nil && ctx.Err() == nil {
			slog.Warn("could not wait for autovacuum", "error", explain("locking a table", err))
		}
	})
}

// waitBehindAutovacuum gives up as soon as the application waits for it.
func (s *Source) waitBehindAutovacuum(ctx context.Context, table uint32) (yielded bool, err error) {
	err = s.pool.Work(ctx, func(waiter *pgx.Conn) error {
		pid, result := waiter.PgConn().PID(), make(chan error, 1)
		go func() {
			_, err := waiter.Exec(ctx, "SELECT fanlight.interrupt_autovacuum($1::oid)", table)
			result <- err
		}()
		for !yielded {
			select {
			case err := <-result:
				return err
			case <-time.After(yieldEvery):
			}
			_ = s.conns.AsLogin(ctx, func(conn *pgx.Conn) error { // The next turn tries again.
				ended, err := conn.Exec(ctx, endIfAwaited, pid)
				yielded = ended.RowsAffected() > 0
				return err
			})
		}
		return errors.Join(<-result, waiter.Close(ctx)) // The signal may have come after the statement.
	})
	return yielded, err
}
