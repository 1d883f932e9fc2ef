package transcript

import (
	"slices"

	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

// This file decides for how long a description holds.

// announcedCatalogs has the files that initdb gives to pg_type, pg_attribute, pg_class, pg_attrdef, pg_constraint, pg_depend,
// pg_description, pg_index and pg_namespace. No other catalog can get one of these numbers. Where a write to them changes how a table is sent,
// its commit names that table as stale, which is how the logical sender finds out too. So a temporary table leaves a description alone.
var announcedCatalogs = []uint32{1247, 1249, 1259, 2604, 2606, 2608, 2609, 2610, 2615}

// change is a commit that wrote to the catalogs.
type change struct {
	transaction uint32
	// stale lists the relations that it may have changed. Zero stands for all.
	stale []uint32
}

// changes keeps track of those commits.
type changes struct {
	// writers has the open transactions that have written to a catalog, and whether to any but announcedCatalogs.
	writers map[uint32]bool
	// unseen lists the commits that no snapshot has been known to see.
	unseen []change
}

func (c *changes) noteWrite(w physical.CatalogWrite) {
	c.writers[w.Transaction] = c.writers[w.Transaction] || !slices.Contains(announcedCatalogs, w.File)
}

// noteEnd gives nil unless a transaction's end is a change.
func (c *changes) noteEnd(e *physical.Ending) *change {
	anything, wrote := c.writers[e.Transaction]
	if delete(c.writers, e.Transaction); !wrote || !e.Committed {
		return nil
	}
	next := change{e.Transaction, []uint32{0}}
	if !anything {
		next.stale = e.Stale()
	}
	c.unseen = append(c.unseen, next)
	return &next
}

// hold reports whether a new description still holds after all changes so far.
func (c *changes) hold(t *tables) bool {
	c.forget(snapshot{t.UnseenFrom, t.Unseen})
	return !slices.ContainsFunc(c.unseen, t.outdatedBy)
}

// snapshot sees the transactions before unseenFrom, apart from those in unseen.
type snapshot struct {
	unseenFrom uint32
	unseen     []uint32
}

// forget takes a snapshot that is no later than any description's that is still to come.
func (c *changes) forget(s snapshot) {
	c.unseen = slices.DeleteFunc(c.unseen, func(each change) bool {
		return precedes(each.transaction, s.unseenFrom) && !slices.Contains(s.unseen, each.transaction)
	})
}

func (t *tables) outdatedBy(c change) bool {
	return slices.ContainsFunc(c.stale, func(id uint32) bool { return id == 0 || t.ids[id] })
}

// precedes compares transaction IDs, which wrap around.
func precedes(a, b uint32) bool { return int32(a-b) < 0 }
