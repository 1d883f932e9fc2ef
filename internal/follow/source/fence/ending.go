package fence

import (
	"slices"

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

	// firstTransaction is the least ID that is given out. Its age tells the next.
	firstTransaction = 3
)

// endings is what a tick has learnt about transactions.
type endings struct {
	// written is the end of the log, and running lists the transactions that had not wholly ended after that.
	written lsn.Position
	running []uint32
	// unseenFrom is set if a snapshot stood in for the locks. It saw neither running, nor any ID from this one on.
	unseenFrom uint32
	// next is the first ID that had not been given out by then, and previous is written of the tick or glance before.
	next     uint32
	previous lsn.Position
	// complete is a position before which none of those transactions has logged a change, unless that is in doubt.
	complete lsn.Position
}

func (e *endings) runs(transaction uint32) bool {
	return slices.Contains(e.running, transaction) || e.unseenFrom != 0 && int32(transaction-e.unseenFrom) >= 0
}

// endedBy lists the transactions that a later snapshot sees, and this one does not.
func (e *endings) endedBy(later endings) []uint32 {
	ended := slices.Clone(e.running)
	for id := e.unseenFrom; int32(id-later.unseenFrom) < 0; id++ {
		ended = append(ended, id)
	}
	return slices.DeleteFunc(ended, later.runs)
}

// holdsUp reports whether a commit that was in the log when a tick began must wait for another.
//
// A commit's own changes to the catalog are noticed once it has wholly ended. The end of the log waits
// for all others too, since the client of a later, asynchronous commit may be given that position.
func (w *watch) holdsUp(e *endings, c *decode.Commit) bool {
	if e.unseenFrom != 0 {
		return e.runs(c.Transaction) || c.Position >= e.written || w.mayChangeCatalog(c)
	}
	return e.runs(c.Transaction) || len(e.running) > 0 && c.Position >= e.written
}

// clears reports whether a tick or a census answers for a commit that was in the log when it began.
func (w *watch) clears(e *endings, c *decode.Commit) bool {
	return c.Position <= e.complete && !w.holdsUp(e, c)
}

func (w *watch) mayChangeCatalog(c *decode.Commit) bool {
	bytes := c.Position - c.RecordAt
	if c.RecordAt/w.pageBytes != (c.Position-1)/w.pageBytes {
		bytes -= leastPageHeader
	}
	return bytes >= leastChangingRecord
}

func (f *Fence) awaitsWriters() bool {
	return f.unseenDeadRows != nil || slices.ContainsFunc(f.watch.read, func(c readCatalog) bool { return c.rose || len(c.writers) > 0 })
}
