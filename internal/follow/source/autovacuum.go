package source

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// maxInterruptions keeps a table that cannot be published for another reason from never being vacuumed.
const maxInterruptions = 3

// interrupter has PostgreSQL cancel an autovacuum that keeps a table from being published. That takes a wait of
// deadlock_timeout, so it runs beside the publisher's repairs, for one table at a time.
type interrupter struct {
	attempts map[uint32]int
	started  int
	busy     atomic.Bool
	running  sync.WaitGroup
	// ended may be nil.
	ended chan struct{}
}

// consider takes the tables that are to be published, those of them that need an exclusive lock first, and their locks.
func (i *interrupter) consider(ctx context.Context, s *Source, add, identify []uint32, locks []tableLock) {
	maps.DeleteFunc(i.attempts, func(table uint32, _ int) bool { return !slices.Contains(add, table) })
	at := slices.IndexFunc(locks, func(lock tableLock) bool {
		if !lock.autovacuum || !slices.Contains(add, lock.table) || i.attempts[lock.table] >= maxInterruptions {
			return false
		}
		inVain := func(other tableLock) bool { return other.table == lock.table && !other.autovacuum && other.stays() }
		return !slices.Contains(identify, lock.table) || !slices.ContainsFunc(locks, inVain)
	})
	if at < 0 || i.busy.Swap(true) {
		return
	}
	table := locks[at].table
	if i.attempts == nil {
		i.attempts = map[uint32]int{}
	}
	i.attempts[table]++
	i.started++
	i.running.Go(func() {
		defer queue.Signal(i.ended)
		defer i.busy.Store(false)
		slog.Info("waiting for autovacuum to give way, so that a table can be published", "oid", table)
		if _, err := s.pool.Exec(ctx, "SELECT fanlight.interrupt_autovacuum($1)", table); err != nil && ctx.Err() == nil {
			slog.Warn("could not wait for autovacuum", "error", explain("locking a table", err))
		}
	})
}
