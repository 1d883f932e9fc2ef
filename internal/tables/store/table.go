package store

import (
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// table holds the versions of rows and the indexes over them.
type table struct {
	primary *index
	// indexes starts with primary. Each covers every position from the horizon on, and leaves the
	// list before the first commit that it misses.
	indexes atomic.Pointer[[]*index]
	// slots holds the number of each row's newest version.
	slots    pool[atomic.Uint32]
	versions pool[version]
	slabs    slabs

	// rows and rowBytes count those on disk too.
	rows, rowBytes, memoryBytes atomic.Int64
	// partial is nil while all rows are in memory.
	partial atomic.Pointer[partial]

	// These belong to the writer.
	retired  queue[retirement]
	building *build
	unsaved  unsaved
	// unlistedAt is the last commit whose keys unsaved lacks.
	unlistedAt   lsn.Position
	residentRows int
	lastSerial   int64
	// gone is set once the head no longer has the table, so that nobody will file its indexes.
	gone bool

	filing filing

	advising sync.Mutex
	waste    map[string]int   // rows examined in vain, by the index that would have spared them
	refused  map[string]int64 // Store.seconds until which an index is taken not to fit on the disk
	builds   []*build         // asked for and not done
	// cuts is set before the table is published.
	cuts cuts
}

// change is the net effect of a transaction on a row. Both rows fit the view. Old is empty for an
// insert, which gets its slot when it is written, and new for a delete.
type change struct {
	old, new               value.Row
	slot                   uint32
	oldVersion, newVersion uint32
	unreadable             bool // whether new has such a value
	linked                 bool // whether newVersion is written already, but for its beginning
	oldPlace, newPlace     place
	// same spares each index a look at both rows of an update. It is empty for other changes.
	same entry.ColumnSet
}

func newTable(v *view) *table {
	t := new(table)
	t.startIndexes(v)
	return t
}

func (t *table) startIndexes(v *view) {
	t.primary = newPrimary(v)
	indexes := []*index{t.primary}
	for _, columns := range v.declared {
		indexes = append(indexes, newIndex(v, columns))
	}
	t.indexes.Store(&indexes)
}

func (t *table) indexList() []*index { return *t.indexes.Load() }

// meanRowBytes is only about right. A table that was divided starts again from an estimate, which deletes may overdraw.
func (t *table) meanRowBytes() int { return int(max(t.rowBytes.Load(), 0) / max(t.rows.Load(), 1)) }

// writeIndexes makes changes, whose versions are written, visible from the transaction's position on.
// All leave the columns in same alone.
func (s *Store) writeIndexes(v *view, changes []change, same entry.ColumnSet, horizon lsn.Position) {
	at := s.tx.position
	s.takeInMoving(v, changes)
	for _, ix := range v.indexList() {
		var edits []tree.Entry
		if !same.Covers(ix.uses()) {
			edits = ix.edits(v, changes, at, &s.tx.scratch)
		}
		s.editIndex(v, ix, edits, horizon)
	}
	if b := v.building; b != nil {
		b.missed = append(b.missed, b.index.edits(v, changes, at, &batch{})...)
	}
}

func (s *Store) editIndex(v *view, ix *index, edits []tree.Entry, horizon lsn.Position) {
	if s.outgrows(v, ix, edits) {
		v.dropIndexes(func(other *index) bool { return other == ix })
		return
	}
	tree.Sort(edits)
	ix.tree.Apply(edits, horizon)
}
