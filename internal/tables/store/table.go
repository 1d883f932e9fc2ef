package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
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

	rows, rowBytes atomic.Int64

	// These belong to the writer.
	retired  queue[retirement]
	building *build

	advising sync.Mutex
	waste    map[string]int // rows examined in vain, by the index that would have spared them
	builds   []*build       // asked for and not done
}

// change is the net effect of a transaction on a row. Both rows fit the view. Old is empty for an
// insert, which gets its slot when it is written, and new for a delete.
type change struct {
	old, new               value.Row
	slot                   uint32
	oldVersion, newVersion uint32
	unreadable             bool // whether new has such a value
	oldPlace, newPlace     place
	// same spares each index a look at both rows of an update. It is empty for other changes.
	same entry.ColumnSet
	// staged has its keys in some indexes, if they were made before the commit.
	staged *stagedKeys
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

// write makes changes visible to positions from at on.
func (v *view) write(changes []change, at, horizon lsn.Position, scratch *batch) {
	v.writeVersions(changes, at, horizon)
	if len(changes) > pieceItems {
		v.editSideBySide(changes, at, horizon, scratch)
	} else {
		for _, ix := range v.indexList() {
			ix.edit(v, changes, at, horizon, scratch)
		}
	}
	if b := v.building; b != nil {
		b.missed = append(b.missed, b.index.edits(v, changes, at, &batch{})...)
	}
}

// maxSideBySide bounds the changes whose edits are held for all indexes at once.
const maxSideBySide = 1 << 16

// editSideBySide keeps the cores busy while one index is at a step that few of them can share.
func (v *view) editSideBySide(changes []change, at, horizon lsn.Position, scratch *batch) {
	indexes := slices.DeleteFunc(slices.Clone(v.indexList()), func(ix *index) bool { return len(ix.fromFirstEdit(changes)) == 0 })
	if len(changes) > maxSideBySide {
		for _, ix := range indexes {
			ix.edit(v, changes, at, horizon, scratch)
		}
		return
	}
	onEveryCore(len(indexes), func(i int) {
		own := scratch
		if i > 0 {
			own = new(batch)
		}
		indexes[i].edit(v, changes, at, horizon, own)
	})
}
