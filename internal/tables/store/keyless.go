package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// The indexes of a table without a key tell equal rows apart by their slots, which rows on disk lack. So such a table is
// numbered while it is partial: each stored row ends in one more cell, a serial number that no reader sees.

func serialOf(stored value.Row) int64 { return stored.Value(stored.Len() - 1).Int() }

func withSerial(row value.Row, serial int64) value.Row {
	return value.Concat(row, value.NewRow(value.Int(serial)))
}

// toStore gives a new row as its table stores it.
func (v *view) toStore(row value.Row) value.Row {
	if !v.numbered {
		return row
	}
	v.lastSerial++
	return withSerial(row, v.lastSerial)
}

// width is the number of columns that a stored row has.
func (v *view) width(stored value.Row) int {
	if v.numbered {
		return stored.Len() - 1
	}
	return stored.Len()
}

// shown gives a stored row as readers see it.
func (v *view) shown(stored value.Row) value.Row {
	if v.numbered {
		stored = stored.Prefix(v.width(stored))
	}
	return v.fit(stored)
}

// refit is fit for a stored row, which keeps its serial.
func (v *view) refit(stored value.Row) value.Row {
	if v.numbered {
		return withSerial(v.shown(stored), serialOf(stored))
	}
	return v.fit(stored)
}

// hideSerials makes changes that have been written fit for others to see.
func (v *view) hideSerials(changes []change) {
	for i := 0; v.numbered && i < len(changes); i++ {
		c := &changes[i]
		c.old, c.new = c.old.Prefix(len(v.missing)), c.new.Prefix(len(v.missing))
	}
}

// hashOf is how the primary keys of all copies of a row begin. The row is from the log or from a read.
func (v *view) hashOf(b *batch, row value.Row) string {
	if v.numbered {
		row = withSerial(row, 0)
	}
	start := len(b.text)
	b.text = v.primary.appendColumns(b.text, v, row)
	return tree.Borrow(b.text[start:])
}

// balance counts how many copies of each row come or go.
type balance struct {
	rows  []value.Row
	added map[value.Row]int
}

func (b *balance) add(row value.Row, copies int) {
	if b.added == nil {
		b.added = map[value.Row]int{}
	}
	if _, seen := b.added[row]; !seen {
		b.rows = append(b.rows, row)
	}
	b.added[row] += copies
}

// split passes ops on a table without a key to use, as deletes and inserts of whole rows.
func (v *view) split(ops []*entry.Op, use func(row value.Row, copies int)) error {
	for _, op := range ops {
		var old value.Row
		if op.Old != "" {
			var err error
			if old, err = v.fill(op.Old, ""); err != nil {
				return err
			}
			use(old, -1)
		}
		if op.New != "" {
			row, err := v.fill(op.New, old)
			if err != nil {
				return err
			}
			use(row, 1)
		}
	}
	return nil
}

func (tx *transaction) netKeyless(v *view, d *draft) error {
	var b balance
	if err := v.split(d.ops, b.add); err != nil {
		return err
	}
	if v.numbered {
		if err := tx.fetchCopies(v, b); err != nil {
			return err
		}
	}
	for _, row := range b.rows {
		copies := b.added[row]
		for range copies {
			d.changes = append(d.changes, change{new: v.toStore(row), unreadable: hasUnreadable(row)})
		}
		if copies < 0 {
			wanted := len(d.changes) - copies
			d.changes = tx.appendDeletes(d.changes, v, row, -copies)
			if len(d.changes) < wanted {
				return errMissingRow
			}
		}
	}
	return nil
}

// appendDeletes appends one for each copy of a row in memory, up to so many.
func (tx *transaction) appendDeletes(dst []change, v *view, row value.Row, copies int) []change {
	name := v.hashOf(new(batch), row)
	var cursor tree.Cursor
	defer cursor.Close()
	cursor.Seek(v.primary.tree, name, name+string([]byte{pastAll}), tx.position, false)
	for copies > 0 {
		slot, found := cursor.Next()
		if !found {
			break
		}
		if v.row(slot, tx.position) == row {
			number := v.slots.at(slot).Load()
			version := v.versions.at(number)
			dst = append(dst, change{old: v.refit(v.stored(version)), slot: slot, oldVersion: number, oldPlace: place(version.place.Load())})
			copies--
		}
	}
	return dst
}

// fetchCopies gives memory as many copies of each row as are to go. The writer's lock is held.
func (tx *transaction) fetchCopies(v *view, b balance) error {
	var lacking balance
	for _, row := range b.rows {
		if going := -b.added[row]; going > 0 {
			if held := len(tx.appendDeletes(nil, v, row, going)); held < going {
				lacking.add(row, going-held)
			}
		}
	}
	if len(lacking.rows) == 0 {
		return nil
	}
	s, found, errs := tx.store, make([][]savedRow, len(lacking.rows)), make([]error, len(lacking.rows))
	err := s.disk.read(func(from image.Image) error {
		onEveryCore(len(found), func(i int) {
			row := lacking.rows[i]
			found[i], errs[i] = s.coldCopies(from, v, row, lacking.added[row])
		})
		return cmp.Or(errs...)
	})
	if err == nil {
		s.install(v.table, slices.Concat(found...))
	}
	return err
}

// coldCopies finds up to so many copies of a row that memory does not know.
func (s *Store) coldCopies(from image.Image, v *view, row value.Row, copies int) (found []savedRow, err error) {
	first := string(v.partial.Load().number.rowPrefix()) + v.hashOf(new(batch), row)
	err = from.Scan(image.Span{From: first, To: first + string([]byte{pastAll})}, func(key, stored []byte) error {
		key = key[rowPrefixBytes:]
		if known, _ := v.knows(tree.Borrow(key), s.horizon); !known && v.shown(value.Row(tree.Borrow(stored))) == row {
			found = append(found, savedRow{string(key), value.Row(stored)})
		}
		if len(found) == copies {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return found, err
}
