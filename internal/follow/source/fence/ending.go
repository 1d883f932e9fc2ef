package fence

import (
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

// A transaction becomes visible, then tells all sessions what it has changed in the catalogs, and then lets go of its
// lock. Only the list of locks shows that it has wholly ended, and that list is a third of a tick. One that has
// nothing to tell need only be visible, and the size of its commit record shows which those are.

const (
	// leastChangingRecord has a header, the time, flags, the database, a count, and one thing that sessions must forget.
	leastChangingRecord = 26 + 8 + 4 + 8 + 4 + 16
	// leastPageHeader interrupts a record that runs on to another page.
	leastPageHeader = 20

	// never is a position that the log does not pass.
	never = lsn.Position(math.MaxUint64)
)

// endings is what a tick has learnt about transactions.
type endings struct {
	// written is the end of the log, and running lists the transactions that had not wholly ended after that.
	written lsn.Position
	running []uint32
	// unseenFrom is set if a snapshot stood in for the locks. It saw neither running, nor any ID from this one on.
	unseenFrom uint32
}

func (e *endings) runs(transaction uint32) bool {
	return slices.Contains(e.running, transaction) || e.unseenFrom != 0 && int32(transaction-e.unseenFrom) >= 0
}

// holdsUp reports whether a commit that was in the log when a tick began must wait for another.
//
// A commit's own changes to the catalog are noticed once it has wholly ended. Another transaction may have
// logged a change before it, and still be ending. That change acts later, which nobody can tell, unless
// its client is then given this commit's position as the end of the log.
func (w *watch) holdsUp(e *endings, c *decode.Commit) bool {
	if e.unseenFrom != 0 {
		return e.runs(c.Transaction) || c.Position >= e.written || w.mayChangeCatalog(c)
	}
	return e.runs(c.Transaction) || len(e.running) > 0 && c.Position >= e.written
}

func (w *watch) mayChangeCatalog(c *decode.Commit) bool {
	bytes := c.Position - c.RecordAt
	if c.RecordAt/w.pageBytes != (c.Position-1)/w.pageBytes {
		bytes -= leastPageHeader
	}
	return bytes >= leastChangingRecord
}

func (f *Fence) awaitsWriters() bool {
	return f.unseenDeadRows != nil || slices.ContainsFunc(f.watch.read[:], func(c readCatalog) bool { return c.rose || len(c.writers) > 0 })
}

// needsLocks reports whether each tick must list the locks.
func (f *Fence) needsLocks() bool { return f.awaitsWriters() || len(f.account.materialized) > 0 }

// snapshotSufficesPast gives the position that the log must be past for the next tick to do without the locks.
// The floor needs them now and then.
func (f *Fence) snapshotSufficesPast() lsn.Position {
	if f.needsLocks() || len(f.held) == 0 || f.blocked > 0 || time.Since(f.listedAt) >= idleEvery || slices.ContainsFunc(f.held, f.watch.mayChangeCatalog) {
		return never
	}
	return f.held[len(f.held)-1].Position
}
