package txn

import (
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// generationRows bounds the rows that written knows of, at twice this number.
const generationRows = 1 << 19

const keySlots = 1 << 16

// written says what was written after a snapshot. Values cannot show that, since a write may leave
// them alike, and the locks' stamps are shared among rows.
type written struct {
	mu sync.Mutex
	// watchers counts the transactions that may ask. Rows are recorded only while there are any.
	watchers      int
	recent, older generation
	// floor is the last commit whose rows may be missing.
	floor  lsn.Position
	tables map[catalog.TableID]tableWrites
	// unkeyed has, by a row's name, the last commit that deleted it or gave it a new key. Rows share the slots.
	unkeyed [keySlots]lsn.Position
}

type generation struct {
	// keys has those of the writes in rows that conflict with FOR KEY SHARE.
	rows, keys map[uint64]lsn.Position
	last       lsn.Position
}

// tableWrites has the last commit that wrote to a table, and the last that emptied it.
type tableWrites struct{ any, emptied lsn.Position }

func rowName(t *catalog.Table, row value.Row) uint64 {
	name := lockSeed(rowLock, t.ID)
	if t.Key == nil {
		return value.Hash(name, value.Text(string(row)))
	}
	for _, column := range t.Key {
		name = value.Hash(name, row.Value(column))
	}
	return name
}

// watch adds watchers, or takes them away.
func (w *written) watch(change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watchers += change; w.watchers == 0 {
		w.age()
		w.age()
	}
}

func (w *written) age() {
	w.floor, w.older, w.recent = max(w.floor, w.older.last), w.recent, generation{}
}

// record takes a commit that is visible and still holds its locks. cat is the catalog before it.
// claimed is its transaction's.
func (w *written) record(position lsn.Position, cat *catalog.Catalog, ops []entry.Op, claimed []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	byRow := w.watchers > 0 && len(ops) <= generationRows
	if len(w.recent.rows)+len(ops) > generationRows && byRow {
		w.age()
	}
	if !byRow {
		w.floor = max(w.floor, position)
	} else {
		w.recent.last = max(w.recent.last, position)
		if w.recent.rows == nil {
			w.recent.rows, w.recent.keys = map[uint64]lsn.Position{}, map[uint64]lsn.Position{}
		}
	}
	var t *catalog.Table
	for _, op := range ops {
		if op.Kind == entry.SetCatalog {
			cat, t = op.Catalog, nil
			continue
		}
		if t == nil || t.ID != op.Table || op.Kind == entry.Truncate {
			last := w.tables[op.Table]
			last.any = max(last.any, position)
			if op.Kind == entry.Truncate {
				last.emptied = position
			}
			t, w.tables[op.Table] = cat.Table(op.Table), last
		}
		if op.Old != "" && t.Key != nil { // An update that keeps its key is logged without it.
			slot := &w.unkeyed[rowName(t, op.Old)%keySlots]
			*slot = max(*slot, position)
		}
		for _, row := range [...]value.Row{op.Old, op.New} {
			if byRow && row != "" { // Without a key, no lock puts the commits of equal rows in order.
				name := rowName(t, row)
				w.recent.rows[name] = max(w.recent.rows[name], position)
			}
		}
	}
	for _, name := range claimed {
		if byRow && w.recent.rows[name] == position {
			w.recent.keys[name] = position
		}
	}
}

// unkeyedAfter reports whether a row may have been deleted or got a new key after a position.
func (w *written) unkeyedAfter(position lsn.Position, t *catalog.Table, row value.Row) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.unkeyed[rowName(t, row)%keySlots] > position
}

// after reports whether a row may have been written after a position. A row that is not in the
// table's committed form is given as "". With keyShare, only writes that conflict with FOR KEY SHARE count.
func (w *written) after(position lsn.Position, t *catalog.Table, row value.Row, keyShare bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := w.tables[t.ID]
	if row == "" || w.floor > position {
		return last.any > position
	}
	name, recent, older := rowName(t, row), w.recent.rows, w.older.rows
	if keyShare {
		recent, older = w.recent.keys, w.older.keys
	}
	return max(last.emptied, recent[name], older[name]) > position
}
