// Package overlay holds a transaction's own changes, and lays them over the committed tables.
//
// The list of operations is the only truth. What reads need is derived from it when a table is
// first read again, so a transaction that writes and commits pays for nothing else.
package overlay

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// scanBelow is the number of pending rows that are searched without an index.
const scanBelow = 16

// abridgeFrom is the number of operations from which an update logs only the values that it changes.
// Later commits wait until a large one has crossed the network, so its bytes matter more than the
// work of completing its rows.
const abridgeFrom = 1024

// A heartbeat leaves a long document out of the log, as PostgreSQL would. Nodes read only the columns before it there.
const longControlRow = 2 << 10

var beatColumns = []int{0, 1, 2, 3}

// Writes is the changes of one transaction. Its zero value has none.
type Writes struct {
	ops     []entry.Op
	tables  []*table
	catalog *catalog.Catalog
}

// table is the effect of the first `seen` operations on one table. The committed version of a
// removed row is recognized by its bytes: the transaction holds its lock, so it cannot change.
type table struct {
	id        catalog.TableID
	seen      int
	truncated bool
	added     []pending
	// removed lists, for each committed row, the operations that removed a copy of it.
	removed map[value.Row][]int
	indexes []*index
}

// pending is a row that operation `born` added and operation `died` removed.
type pending struct {
	row        value.Row
	born, died int
}

// index finds the first `covered` added rows by the hash of some columns.
type index struct {
	columns []int
	covered int
	places  map[uint64][]int
}

// Ops is the operations so far. The caller must not change them.
func (w *Writes) Ops() []entry.Op { return w.ops }

// Catalog is the transaction's own catalog, or nil if it has not changed the schema.
func (w *Writes) Catalog() *catalog.Catalog { return w.catalog }

// Grow makes room for more operations.
func (w *Writes) Grow(ops int) { w.ops = slices.Grow(w.ops, ops) }

// Add appends an operation. An Update or a Delete has the whole row in Old. Views that are older
// than a Truncate or a SetCatalog must not be used after it.
func (w *Writes) Add(op entry.Op) {
	if len(w.ops) == cap(w.ops) {
		w.Grow(len(w.ops)) // Append would grow a list of millions by quarters, and copy it five times over.
	}
	w.ops = append(w.ops, op)
	switch {
	case op.Kind == entry.SetCatalog:
		w.catalog = op.Catalog
		w.forget()
	case w.table(op.Table) == nil:
		w.tables = append(w.tables, &table{id: op.Table})
	}
}

// Finish gives the operations as the log holds them, and ends the use of w. base is the committed
// catalog.
func (w *Writes) Finish(base *catalog.Catalog) []entry.Op { return w.appendLogged(w.ops[:0], 0, base) }

// Logged is Finish for the operations from one on, and leaves w in use. It must not have changed the schema.
func (w *Writes) Logged(first int, base *catalog.Catalog) []entry.Op {
	return w.appendLogged(make([]entry.Op, 0, len(w.ops)-first), first, base)
}

func (w *Writes) appendLogged(ops []entry.Op, first int, base *catalog.Catalog) []entry.Op {
	abridged := len(w.ops) >= abridgeFrom && w.catalog == nil
	var def *catalog.Table
	for _, op := range w.ops[first:] {
		switch op.Kind {
		case entry.SetCatalog:
			base, def = op.Catalog, nil
			if len(ops) > 0 && ops[len(ops)-1].Kind == entry.SetCatalog {
				ops = ops[:len(ops)-1]
			}
		case entry.Update:
			if def == nil || def.ID != op.Table {
				def = base.Table(op.Table)
			}
			if def.Key != nil && value.SameCells(op.Old, op.New, def.Key) {
				if abridged && def.Schema != "fanlight" { // Nodes read those rows without an older one.
					op.New = abridge(op.Old, op.New, def.Key)
				} else if def.Schema == "fanlight" && def.Name == "control" && len(op.New) >= longControlRow {
					op.New = abridge(op.Old, op.New, beatColumns)
				}
				op.Old = ""
			}
		}
		ops = append(ops, op)
	}
	return ops
}

// abridge marks the values of an updated row that are as they were, except in some columns.
func abridge(old, row value.Row, kept []int) value.Row {
	cells := make([]string, 0, 32)
	for i := range row.Len() {
		cell := row.Cell(i)
		if cell != "" && cell == old.Cell(i) && !slices.Contains(kept, i) {
			cell = value.UnchangedCell
		}
		cells = append(cells, cell)
	}
	return value.JoinCells(cells)
}

// RollBack keeps only the first operations.
func (w *Writes) RollBack(keep int) {
	if keep == len(w.ops) {
		return
	}
	w.ops, w.catalog = w.ops[:keep], nil
	for _, op := range w.ops {
		w.catalog = cmp.Or(op.Catalog, w.catalog)
	}
	w.forget()
}

func (w *Writes) forget() {
	for _, t := range w.tables {
		*t = table{id: t.id}
	}
}

func (w *Writes) table(id catalog.TableID) *table {
	for _, t := range w.tables {
		if t.id == id {
			return t
		}
	}
	return nil
}

// catchUp takes in the operations up to a number.
func (t *table) catchUp(w *Writes, def *catalog.Table, upTo int) error {
	fit := func(row value.Row) value.Row { return row }
	if w.catalog != nil {
		var err error
		if fit, err = fitter(def); err != nil {
			return err
		}
	}
	for ; t.seen < upTo; t.seen++ {
		switch op := &w.ops[t.seen]; {
		case op.Table != t.id:
		case op.Kind == entry.Truncate:
			*t = table{id: t.id, seen: t.seen, truncated: true}
		default:
			if op.Old != "" {
				t.remove(def, fit(op.Old))
			}
			if op.New != "" {
				t.added = append(t.added, pending{row: fit(op.New), born: t.seen, died: math.MaxInt})
			}
		}
	}
	return nil
}

func (t *table) remove(def *catalog.Table, row value.Row) {
	var key []access.Equal
	for column := range def.Columns {
		if def.Key == nil || slices.Contains(def.Key, column) {
			key = append(key, access.Equal{Column: column, Value: row.Value(column)})
		}
	}
	for p := range t.candidates(key) {
		if p.row == row && p.died == math.MaxInt {
			p.died = t.seen
			return
		}
	}
	if t.removed == nil {
		t.removed = map[value.Row][]int{}
	}
	t.removed[row] = append(t.removed[row], t.seen)
}

// candidates yields the added rows that have the values, and perhaps others.
func (t *table) candidates(key []access.Equal) iter.Seq[*pending] {
	return func(yield func(*pending) bool) {
		if len(key) == 0 || len(t.added) < scanBelow {
			for i := range t.added {
				if !yield(&t.added[i]) {
					break
				}
			}
			return
		}
		var hash uint64
		for _, equal := range key {
			hash = value.Hash(hash, equal.Value)
		}
		for _, place := range slices.Backward(t.index(key).places[hash]) {
			if !yield(&t.added[place]) {
				return
			}
		}
	}
}

func (t *table) index(key []access.Equal) *index {
	i := slices.IndexFunc(t.indexes, func(x *index) bool {
		return slices.EqualFunc(x.columns, key, func(column int, equal access.Equal) bool { return column == equal.Column })
	})
	if i < 0 {
		i, t.indexes = len(t.indexes), append(t.indexes, &index{places: map[uint64][]int{}})
		for _, equal := range key {
			t.indexes[i].columns = append(t.indexes[i].columns, equal.Column)
		}
	}
	x := t.indexes[i]
	for ; x.covered < len(t.added); x.covered++ {
		var hash uint64
		for _, column := range x.columns {
			hash = value.Hash(hash, t.added[x.covered].row.Value(column))
		}
		x.places[hash] = append(x.places[hash], x.covered)
	}
	return x
}

// fitter returns a function that brings a row of an earlier form of the table to this one: it adds
// the newer columns and empties the dropped ones.
func fitter(def *catalog.Table) (func(value.Row) value.Row, error) {
	missing := make([]value.Value, len(def.Columns))
	for i, column := range def.Columns {
		if column.Missing != nil {
			var err error
			if missing[i], err = value.Parse(column.Type, *column.Missing); err != nil {
				return nil, err
			}
		}
	}
	anyDropped := slices.ContainsFunc(def.Columns, func(c *catalog.Column) bool { return c.Dropped })
	return func(row value.Row) value.Row {
		if row.Len() == len(missing) && !anyDropped {
			return row
		}
		values := slices.Clone(missing)
		for i := range row.Len() {
			if !def.Columns[i].Dropped {
				values[i] = row.Value(i)
			}
		}
		return value.NewRow(values...)
	}, nil
}
