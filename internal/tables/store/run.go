package store

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// A run takes one part in runShare of the tables' budget, within these bounds.
	runShare, minRunBytes, maxRunBytes = 8, 16 << 20, 128 << 20
	// sortedBytes is about what sorting takes for a row, beside itself.
	sortedBytes = 128
)

// errSharedKey says that two rows were filed under one key. Unless their table is exact, they may only clash.
var errSharedKey = fmt.Errorf("%w on the disk", errDuplicateKey)

func runBytesFor(maxBytes int64) int {
	return int(min(max(maxBytes/runShare, minRunBytes), maxRunBytes))
}

// run is as many rows of a large table as can be sorted in memory, on their way to the image.
type run struct {
	rows  []savedRow
	bytes int
	// copies holds rows and primary keys, and sorted one index's entries at a time.
	copies, sorted batch
}

// add copies a row.
func (r *run) add(row value.Row) {
	r.hold(value.Row(r.copies.join(string(row), "")))
}

// hold takes a row that never changes.
func (r *run) hold(row value.Row) {
	r.rows, r.bytes = append(r.rows, savedRow{row: row}), r.bytes+sortedBytes+len(row)
}

func (r *run) rowBytes() int64 { return int64(r.bytes - sortedBytes*len(r.rows)) }

// empty lets go of the rows, and keeps the room for listing and sorting them.
func (r *run) empty() {
	clear(r.rows)
	*r = run{rows: r.rows[:0], sorted: r.sorted}
}

func (r *run) findKeys(primary *index) {
	for i := range r.rows {
		r.copies.renew(longKeyBytes)
		r.rows[i].key = primary.keyOf(&r.copies, r.rows[i].row)
	}
}

// sort gives an index's entries, whose slots are places in rows. They are good until the next call.
func (r *run) sort(ix *index) []tree.Entry {
	b := &r.sorted
	b.entries, b.text = slices.Grow(b.entries[:0], len(r.rows)), slices.Grow(b.text[:0], 32*len(r.rows))
	for i := range r.rows {
		b.entries = append(b.entries, tree.Entry{Key: ix.keyOf(b, r.rows[i].row), Slot: uint32(i)})
		b.keepRoom()
	}
	tree.Sort(b.entries)
	return b.entries
}

func (r *run) writeRows(w *rowWriter, t *table) error {
	w.prefix = t.filing.number.rowPrefix()
	entries := r.sort(t.primary)
	for i, e := range entries {
		if i > 0 && e.Key == entries[i-1].Key {
			return errSharedKey
		}
		if err := w.put(e.Key, r.rows[e.Slot].row); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) writeIndex(w *rowWriter, t *table, ix *index) error {
	_, err := w.putIndex(ix, ix.disk.number, ix == t.primary, func(yield func(indexEdit) bool) {
		for _, e := range r.sort(ix) {
			if !yield(indexEdit{e.Key, r.rows[e.Slot].key}) {
				return
			}
		}
	})
	return err
}

// writeAll adds the rows to a table that is being filed, and to all its indexes.
func (r *run) writeAll(to image.Image, t *table) error {
	t.rows.Add(int64(len(r.rows)))
	t.rowBytes.Add(r.rowBytes())
	r.findKeys(t.primary)
	return to.Write(func(to image.Writer) error {
		w := &rowWriter{Writer: to, pace: unpaced()}
		err := r.writeRows(w, t)
		for _, ix := range t.indexList() {
			if err == nil {
				err = r.writeIndex(w, t, ix)
			}
		}
		return err
	})
}

// beginFiling gives numbers to an empty table whose rows will go straight to the image, in runs.
func (v *view) beginFiling(number func() tableNumber) {
	v.numbered, v.filing.number = v.primary.keyless, number()
	for _, ix := range v.indexList() {
		ix.disk.begin(number())
	}
}

// finishFiling follows the last run.
func (v *view) finishFiling(in image.Image, mayClash bool) error {
	for _, ix := range v.indexList() {
		if err := ix.disk.loadSample(in); err != nil {
			return err
		}
	}
	if !mayClash {
		return nil
	}
	return v.countFiledClashes(in)
}

// filedRecord describes a table that has just been filed.
func (v *view) filedRecord() tableRecord {
	return tableRecord{Number: v.filing.number, Rows: v.rows.Load(), RowBytes: v.rowBytes.Load(), Dropped: len(v.dropped)}
}
