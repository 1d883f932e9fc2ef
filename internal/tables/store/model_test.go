package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// model is the store's naive twin: whole rows in a list for each table, copied at every commit.
type model struct {
	position lsn.Position
	catalog  *catalog.Catalog
	rows     map[catalog.TableID][]value.Row
}

func (m *model) read(request *access.Request) (rows []value.Row) {
	for _, row := range m.rows[request.Table] {
		if slices.ContainsFunc(request.Ranges, func(r access.Range) bool { return r.Contains(row) }) &&
			(request.After == nil || value.CompareToKey(request.Order, row, request.After) > 0) {
			rows = append(rows, row)
		}
	}
	return rows
}

// writer makes random transactions and applies them to a model.
type writer struct {
	*rand.Rand
	model
	ops    []entry.Op
	keys   int // the number of values in column 0
	maxOps int
	// large makes most rows have a slab to themselves, so that their versions share values.
	large bool
}

func newWriter(seed uint64, keys, maxOps int) *writer {
	w := &writer{Rand: rand.New(rand.NewPCG(seed, 1)), keys: keys, maxOps: maxOps}
	w.catalog, w.rows = &catalog.Catalog{Version: catalog.Version}, map[catalog.TableID][]value.Row{}
	return w
}

func (w *writer) entry() *entry.Entry {
	w.ops, w.rows = nil, maps.Clone(w.rows)
	for id, rows := range w.rows {
		w.rows[id] = slices.Clone(rows)
	}
	for len(w.catalog.Tables) < 3 {
		w.migrate(w.createTable)
	}
	for range w.IntN(1 + w.IntN(w.maxOps)) {
		table := w.catalog.Tables[w.IntN(len(w.catalog.Tables))]
		switch chance := w.IntN(10 * w.maxOps); {
		case chance == 0:
			w.migrate(func(c *catalog.Catalog) { w.alter(c.Table(table.ID)) })
		case chance == 1 && w.IntN(60) == 0:
			w.ops, w.rows[table.ID] = append(w.ops, entry.Op{Kind: entry.Truncate, Table: table.ID}), nil
		case chance == 2 && w.IntN(60) == 0:
			w.migrate(func(c *catalog.Catalog) { w.createTable(c); c.Tables = c.Tables[1:] })
		default:
			w.change(table)
		}
	}
	w.position += lsn.Position(1 + w.IntN(3))
	return &entry.Entry{Position: w.position, CommitMicros: int64(w.position)*1000 - w.Int64N(3000), Ops: w.ops}
}

func (w *writer) migrate(edit func(*catalog.Catalog)) {
	document, _ := w.catalog.Encode()
	w.catalog, _ = catalog.Decode(document)
	edit(w.catalog)
	w.ops = append(w.ops, entry.Op{Kind: entry.SetCatalog, Catalog: w.catalog})
}

func (w *writer) createTable(c *catalog.Catalog) {
	t := &catalog.Table{ID: catalog.TableID(1 + len(w.rows))}
	for i := range 5 {
		t.Columns = append(t.Columns, &catalog.Column{Type: value.Of(value.BaseInt8), NotNull: i < 2})
	}
	t.Key = [][]int{{0}, {1, 0}, nil}[t.ID%3]
	t.Indexes = []*catalog.Index{{Columns: w.order(t, 1)}, {Columns: w.order(t, 1)}}
	c.Tables, w.rows[t.ID] = append(c.Tables, t), nil
}

func (w *writer) alter(t *catalog.Table) {
	rewrite := func(edit func([]value.Value) []value.Value) {
		for i, row := range w.rows[t.ID] {
			w.rows[t.ID][i] = value.NewRow(edit(row.AppendValues(nil))...)
		}
	}
	switch w.IntN(6) {
	case 0:
		missing := "2"
		t.Columns = append(t.Columns, &catalog.Column{Type: value.Of(value.BaseInt8), Missing: &missing})
		rewrite(func(values []value.Value) []value.Value { return append(values, value.Int(2)) })
	case 1:
		if column := w.column(t); column > 3 {
			t.Columns[column].Dropped = true
			rewrite(func(values []value.Value) []value.Value { values[column] = value.Null; return values })
		}
	case 2:
		t.Indexes = append(t.Indexes[1:], &catalog.Index{Columns: w.order(t, 1)})
	case 3:
		t.Columns[len(t.Columns)-1].Missing = nil // as after VACUUM FULL
	case 4:
		if len(t.Key) == 1 {
			t.Key = []int{1, 0}
		} else if w.IntN(8) == 0 {
			t.Key = nil
		}
	}
}

func (w *writer) change(t *catalog.Table) {
	rows := w.rows[t.ID]
	values := make([]value.Value, len(t.Columns))
	for i := range values {
		if !t.Columns[i].Dropped {
			values[i] = w.value(i, !t.Columns[i].NotNull)
		}
	}
	op, at := entry.Op{Kind: entry.Insert, Table: t.ID, New: value.NewRow(values...)}, len(rows)
	if kind := w.IntN(5); kind < 3 && len(rows) > 0 {
		at = w.IntN(1 + w.IntN(len(rows)))
		if kind == 0 {
			w.ops = append(w.ops, entry.Op{Kind: entry.Delete, Table: t.ID, Old: rows[at]})
			w.rows[t.ID] = slices.Delete(rows, at, at+1)
			return
		}
		op = w.update(t, rows[at], values)
	}
	row := value.NewRow(values...)
	for i, other := range rows {
		if i != at && len(t.Key) > 0 && sameKey(t, row, other) {
			return
		}
	}
	w.ops, w.rows[t.ID] = append(w.ops, op), slices.Replace(rows, at, min(at+1, len(rows)), row)
}

// update keeps most of old in values.
func (w *writer) update(t *catalog.Table, old value.Row, values []value.Value) entry.Op {
	logged := slices.Clone(values)
	for i := range values {
		if w.IntN(4) > 0 {
			values[i], logged[i] = old.Value(i), old.Value(i)
			if i > 1 && w.IntN(4) == 0 {
				logged[i] = value.Unchanged
			}
		}
	}
	op := entry.Op{Kind: entry.Update, Table: t.ID, New: value.NewRow(logged...)}
	if len(t.Key) == 0 || !sameKey(t, old, op.New) {
		op.Old = old
	}
	return op
}

func sameKey(t *catalog.Table, a, b value.Row) bool {
	return !slices.ContainsFunc(t.Key, func(column int) bool { return a.Cell(column) != b.Cell(column) })
}

func (w *writer) value(column int, nullable bool) value.Value {
	switch {
	case nullable && w.IntN(6) == 0:
		return value.Null
	case column == 0:
		return value.Int(int64(w.IntN(w.keys) - 5))
	case column == 2 && w.large && w.IntN(4) > 0:
		return value.Text(strings.Repeat([]string{"x", "y", "wider"}[w.IntN(3)], loneBytes))
	case column == 2:
		return value.Text([]string{"", "a", "ab", "b", strings.Repeat("long", 300)}[w.IntN(5)])
	default:
		return value.Int([]int64{-1 << 63, -1, 2, 300, 1<<63 - 1}[w.IntN(5)])
	}
}

func (w *writer) column(t *catalog.Table) int {
	for {
		if column := w.IntN(len(t.Columns)); !t.Columns[column].Dropped {
			return column
		}
	}
}

func (w *writer) order(t *catalog.Table, least int) (order []value.Order) {
	for range least + w.IntN(3) {
		descending := w.IntN(3) == 0
		order = append(order, value.Order{Column: w.column(t), Descending: descending, NullsFirst: descending != (w.IntN(5) == 0)})
	}
	return order
}

// request is a random read, which often follows one of the table's indexes.
func (w *writer) request(t *catalog.Table) *access.Request {
	request := &access.Request{Table: t.ID, Order: w.order(t, 0)}
	guide := w.order(t, 1)
	if w.IntN(4) > 0 {
		guide = slices.Concat(t.Indexes[w.IntN(len(t.Indexes))].Columns, []value.Order{{Column: 0}})
		guide = slices.DeleteFunc(guide, func(o value.Order) bool { return t.Columns[o.Column].Dropped })
	}
	pinned := w.IntN(len(guide))
	if w.IntN(2) == 0 {
		request.Order = slices.Concat(guide[w.IntN(pinned+1):], w.order(t, 0))
		for i, reverse := 0, w.IntN(2) == 0; reverse && i < len(request.Order); i++ {
			request.Order[i].Descending = !request.Order[i].Descending
			request.Order[i].NullsFirst = request.Order[i].NullsFirst == (w.IntN(5) == 0)
		}
	}
	for range 1 + w.IntN(3) {
		request.Ranges = append(request.Ranges, w.wanted(t, guide[:pinned], guide[pinned].Column))
	}
	for i, resume := 0, w.IntN(2) == 0; resume && i < len(request.Order); i++ {
		request.After = append(request.After, w.value(request.Order[i].Column, true))
	}
	return request
}

func (w *writer) wanted(t *catalog.Table, pinned []value.Order, spanned int) (r access.Range) {
	for column, definition := range t.Columns {
		if !definition.Dropped && slices.ContainsFunc(pinned, func(o value.Order) bool { return o.Column == column }) != (w.IntN(12) == 0) {
			r.Equal = append(r.Equal, access.Equal{Column: column, Value: w.value(column, w.IntN(4) == 0)})
		}
	}
	if _, pinned := r.Pinned(spanned); !pinned && w.IntN(2) == 0 {
		r.Span = &access.Span{Column: spanned, Low: w.value(spanned, true), High: w.value(spanned, true), ExcludeLow: w.IntN(2) == 0, ExcludeHigh: w.IntN(2) == 0}
	}
	return r
}
