package store

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// index orders a table's rows. No two rows have the same key in it: its columns end in the table's
// key, and without one the row's slot or serial follows them.
type index struct {
	tree    *tree.Tree
	columns []value.Order
	keyless bool
	// hashed is set in the primary index of a table without a key, which has no columns and finds
	// rows by a hash of these.
	hashed []int
	// exact lists the columns whose bytes follow a key, in a table whose keys clash.
	exact []int
	// formulas compute the derived columns, from the table's columns in reads.
	formulas []*access.Formula
	reads    []int

	usedAt atomic.Int64 // Store.seconds at the last read
	// budgeted is set if the index was built because reads wanted it. rowBytes is then a sample's size of an entry.
	budgeted bool
	rowBytes int64
	weight   weight
	// longKeyRoom, if set, is what long keys may weigh during its build.
	longKeyRoom int64

	// expectedKeyBytes is for the rows that a Loader has yet to index.
	expectedKeyBytes int

	// view is the one that it was made for, which has all its columns.
	view *view
	disk filedIndex
}

func newIndex(v *view, columns []value.Order) *index {
	ix := &index{tree: tree.New(), columns: columns, keyless: len(v.definition.Key) == 0, view: v}
	ix.disk.settled = make(chan struct{})
	if v.exact {
		ix.exact = v.definition.Key
	}
	return ix
}

func newPrimary(v *view) *index {
	ix := newIndex(v, v.complete(nil))
	for column := range v.missing {
		if ix.keyless && !v.lacks(column) {
			ix.hashed = append(ix.hashed, column)
		}
	}
	return ix
}

// The first byte of a column's key is one of these or, for a value, lies between the two NULLs.
const (
	nullFirst = 0x00
	nullLast  = 0xfe
	// pastAll follows every key that starts with the bytes before it.
	pastAll = 0xff
)

// appendKey appends bytes that order as the column does.
func appendKey(dst []byte, column value.Order, v value.Value) []byte {
	switch {
	case v.IsNull() && column.NullsFirst:
		return append(dst, nullFirst)
	case v.IsNull():
		return append(dst, nullLast)
	}
	start := len(dst)
	dst = value.AppendKey(dst, v)
	if column.Descending {
		for i := start; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
		dst[start]--
	}
	return dst
}

// appendColumns appends a row's key without its slot.
func (ix *index) appendColumns(dst []byte, v *view, row value.Row) []byte {
	for _, column := range ix.columns {
		if column.Column < 0 {
			dst = appendKey(dst, column, ix.compute(v, row, column.Column))
		} else {
			dst = appendKey(dst, column, v.value(row, column.Column))
		}
	}
	if ix.hashed == nil {
		return dst
	}
	var hash uint64
	for _, column := range ix.hashed {
		hash = value.Hash(hash, v.value(row, column))
	}
	return value.AppendKey(dst, value.Int(int64(uint32(hash))))
}

// key writes a row's key into the batch's memory.
func (ix *index) key(b *batch, v *view, row value.Row, slot uint32) string {
	start := len(b.text)
	b.text = ix.appendColumns(b.text, v, row)
	if v.numbered {
		b.text = value.AppendKey(b.text, value.Int(serialOf(row)))
	} else if ix.keyless {
		b.text = value.AppendKey(b.text, value.Int(int64(slot)))
	}
	b.text = v.appendExactly(b.text, row, ix.exact)
	return tree.Borrow(b.text[start:])
}

// appendExactly appends the bytes of some columns, which tell equal values apart.
func (v *view) appendExactly(dst []byte, row value.Row, columns []int) []byte {
	for _, column := range columns {
		dst = value.AppendKey(dst, value.Bytes(string(value.NewRow(v.value(row, column)))))
	}
	return dst
}

// isUnique reports whether the index's columns are all that its keys have.
func (ix *index) isUnique() bool { return !ix.keyless && ix.exact == nil }

// keyOf is key for a table that needs no slots in it, and a row that was stored under any of its views.
func (ix *index) keyOf(b *batch, row value.Row) string { return ix.key(b, ix.view, row, none) }

// edits gives what changes do to the index, unsorted. They may be in the memory of scratch.
func (ix *index) edits(v *view, changes []change, at lsn.Position, scratch *batch) []tree.Entry {
	for used := ix.uses(); len(changes) > 0 && changes[0].same.Covers(used); {
		changes = changes[1:] // Often that is all of them, and no goroutine is needed.
	}
	return gather(len(changes), editing{ix, v, changes, at}, scratch, editing.add)
}

type editing struct {
	index   *index
	view    *view
	changes []change
	at      lsn.Position
}

func (e editing) add(b *batch, i int) {
	ix, v, c, at := e.index, e.view, &e.changes[i], e.at
	if i+lookAhead < len(e.changes) && !ix.ignores(&e.changes[i+lookAhead]) {
		prefetchRow(e.changes[i+lookAhead].old)
		prefetchRow(e.changes[i+lookAhead].new)
	}
	if ix.ignores(c) {
		return
	}
	var before, after string
	if c.old != "" {
		before = ix.key(b, v, c.old, c.slot)
	}
	if c.new != "" {
		after = ix.key(b, v, c.new, c.slot)
	}
	if before != "" && before != after {
		b.entries = append(b.entries, tree.Ending(before, at))
	}
	if after != "" && before != after {
		b.entries = append(b.entries, tree.Entry{Key: after, Slot: c.slot, Begin: at, End: tree.Live})
	}
}

// ignores reports whether a change surely leaves the row's key as it is.
func (ix *index) ignores(c *change) bool { return c.same.Covers(ix.uses()) }

// uses gives the columns that keys are made from.
func (ix *index) uses() entry.ColumnSet {
	used := entry.Columns(ix.reads...)
	for _, column := range ix.columns {
		if column.Column >= 0 {
			used |= entry.Columns(column.Column)
		}
	}
	return used
}
