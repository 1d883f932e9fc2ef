package fence

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
)

const (
	// A transaction that changes any catalog lists in its commit record what sessions must forget. The record
	// then has a header of 26 bytes, the time, flags, the database, a count, and 16 bytes for each thing.
	leastChangingRecord = 26 + 8 + 4 + 8 + 4 + 16
	// leastPageHeader interrupts a record that runs on to another page.
	leastPageHeader = 20

	// never is a position that the log does not pass.
	never = lsn.Position(math.MaxUint64)
)

// endings is what a tick learnt about transactions.
type endings struct {
	// written is the end of the log.
	written lsn.Position
	// running lists the transactions that had not wholly ended after that. If unlisted is not zero, it has
	// only those that were not visible, and none from that ID on was.
	running  []uint32
	unlisted uint32
}

func (e *endings) runs(id uint32) bool {
	return slices.Contains(e.running, id) || e.unlisted != 0 && int32(id-e.unlisted) >= 0
}

// answers reports whether the probes that followed some endings have noticed all that acts at a commit.
//
// A commit's own changes to the catalog are noticed once it has wholly ended. Another transaction may have
// logged a change before it, and still be ending. That change acts later, which nobody can tell, unless
// its client is then given this commit's position as the end of the log.
func (w *watch) answers(e *endings, c *decode.Commit) bool {
	if e.unlisted != 0 {
		return !e.runs(c.Transaction) && c.Position < e.written && !mayChangeCatalog(c, w.pageBytes)
	}
	return !e.runs(c.Transaction) && (c.Position < e.written || len(e.running) == 0)
}

// mayChangeCatalog judges a commit by the size of its record, in a log with pages of pageBytes.
func mayChangeCatalog(c *decode.Commit, pageBytes lsn.Position) bool {
	bytes := c.Position - c.RecordAt
	if c.RecordAt/pageBytes != (c.Position-1)/pageBytes {
		bytes -= leastPageHeader
	}
	return bytes >= leastChangingRecord
}

// visibleSuffices gives the position that the log must be past for a snapshot to answer for some commits.
func (w *watch) visibleSuffices(commits []*decode.Commit) lsn.Position {
	switch {
	case slices.ContainsFunc(commits, func(c *decode.Commit) bool { return mayChangeCatalog(c, w.pageBytes) }):
		return never
	case slices.ContainsFunc(w.read[:], readCatalog.awaitsWriters):
		return never
	case len(commits) == 0:
		return 0
	}
	return commits[len(commits)-1].Position
}
