package gate

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

// A transaction logs its commit, becomes visible, tells all sessions what it has changed in the catalogs, and then lets go of
// its lock. Only the list of locks shows that it has wholly ended, and that list is a third of a tick. One that has
// nothing to tell need only be visible, and the size of its commit record shows which those are.

const (
	// LeastChangingRecord has a header, the time, flags, the database, a count, and one thing that sessions must forget.
	LeastChangingRecord = 26 + 8 + 4 + 8 + 4 + 16
	// leastPageHeader interrupts a record that runs on to another page.
	leastPageHeader = 20
)

// Snapshot sees the transactions before Next, apart from those that are running.
type Snapshot struct {
	Next    uint64
	Running []uint32
}

// Activity takes the end of the log from before the snapshot.
func (s Snapshot) Activity(written lsn.Position) Activity {
	return Activity{Written: written, Running: s.Running, UnseenFrom: uint32(s.Next)}
}

// Oldest is the first transaction that it does not see.
func (s Snapshot) Oldest() uint32 {
	oldest := uint32(s.Next)
	for _, id := range s.Running {
		if int32(id-oldest) < 0 {
			oldest = id
		}
	}
	return oldest
}

// Activity is what a tick or a glance has learnt about transactions.
type Activity struct {
	// Written is the end of the log, and Running lists the transactions that had not wholly ended after that.
	Written lsn.Position
	Running []uint32
	// UnseenFrom is set if a snapshot stood in for the locks. It saw neither Running, nor any ID from this one on.
	UnseenFrom uint32
	// Next is the first ID that had not been given out by then.
	Next uint32

	// complete is a position before which none of those transactions has logged a change, unless that is in doubt.
	complete lsn.Position
}

// Runs reports whether a transaction had not ended.
func (a *Activity) Runs(transaction uint32) bool {
	return slices.Contains(a.Running, transaction) || a.UnseenFrom != 0 && int32(transaction-a.UnseenFrom) >= 0
}

// EndedBy lists the transactions that a later snapshot sees, and this one does not.
func (a *Activity) EndedBy(later Activity) []uint32 {
	ended := slices.Clone(a.Running)
	for id := a.UnseenFrom; int32(id-later.UnseenFrom) < 0; id++ {
		ended = append(ended, id)
	}
	return slices.DeleteFunc(ended, later.Runs)
}

// clears reports whether a tick or a census answers for a commit.
//
// A commit's own changes to the catalog are noticed once it has wholly ended. The end of the log waits
// for all others too, since the client of a later, asynchronous commit may be given that position. One that has
// been searched for since is no different from one that begins later.
func (g *Gate) clears(a *Activity, c *decode.Commit) bool {
	switch {
	case c.Position > a.complete || a.Runs(c.Transaction):
		return false
	case a.UnseenFrom != 0:
		return c.Position < a.Written && !g.MayChangeCatalog(c)
	}
	return c.Position < a.Written || g.migrations.allSearched(a)
}

// MayChangeCatalog judges by the size of a commit's record.
func (g *Gate) MayChangeCatalog(c *decode.Commit) bool {
	bytes := c.Position - c.RecordAt
	if c.RecordAt/g.config.PageBytes != (c.Position-1)/g.config.PageBytes {
		bytes -= leastPageHeader
	}
	return bytes >= LeastChangingRecord
}
