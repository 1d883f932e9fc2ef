package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// This counts the keys that clash, in memory and on the disk. See fault.go.

// mayClash reports whether other bytes can make a key that is equal to a row's.
func (v *view) mayClash(row value.Row) bool {
	return row != "" && slices.ContainsFunc(v.definition.Key, func(column int) bool {
		return !slices.Contains(plainKinds, v.value(row, column).Kind())
	})
}

var plainKinds = []value.Kind{
	value.KindInt, value.KindUUID, value.KindText, value.KindBytes, value.KindBool,
	value.KindDate, value.KindTime, value.KindTimestamp, value.KindTimestampTZ,
}

// beExact gives a view that is not yet shared a new table, which can hold keys that clash.
func (v *view) beExact() *view {
	v.exact = true
	return v.withoutRows()
}

// netExactly nets a draft that has brought two equal keys together, on an exact copy of its table.
func (tx *transaction) netExactly(d *draft) error {
	v, ops := tx.schema.views[d.table], d.ops
	d.changes = nil
	if tx.store.tooLargeToCopy(v) && d.table != catalog.BacklogID {
		tx.rewriting.tables, d.clashed = append(tx.rewriting.tables, d.table), true
		return tx.rewrite(d)
	}
	if err := tx.insertAll(d); err != nil {
		return err
	}
	d.ops = append(d.ops, ops...)
	tx.replace(new(*v).beExact())
	return tx.net(d, false)
}

// addedClashes is how many more an exact table has after changes to its head.
func (tx *transaction) addedClashes(v *view, changes []change) (clashes int, _ error) {
	added := map[string]int{}
	for i := range changes {
		switch c := &changes[i]; {
		case c.old == "":
			added[string(v.primary.appendColumns(nil, v, c.new))]++
		case c.new == "":
			added[string(v.primary.appendColumns(nil, v, c.old))]--
		}
	}
	keys := slices.Sorted(maps.Keys(added))
	cold, err := tx.store.coldRowsWith(v, keys)
	for i, key := range keys {
		rows := v.rowsWithKey(key, tx.position) + cold[i]
		clashes += max(rows+added[key]-1, 0) - max(rows-1, 0)
	}
	return clashes, err
}

// rowsWithKey counts those in memory.
func (v *view) rowsWithKey(key string, at lsn.Position) (rows int) {
	var cursor tree.Cursor
	defer cursor.Close()
	cursor.Seek(v.primary.tree, key, key+string([]byte{pastAll}), at, false)
	for _, found := cursor.Next(); found; _, found = cursor.Next() {
		rows++
	}
	return rows
}

// coldRowsWith counts, for each key, the rows that memory does not know. The writer's lock is held.
func (s *Store) coldRowsWith(v *view, keys []string) ([]int, error) {
	rows, p := make([]int, len(keys)), v.partial.Load()
	if p == nil || len(keys) == 0 {
		return rows, nil
	}
	return rows, s.disk.read(func(from image.Image) error {
		errs := make([]error, len(keys))
		onEveryCore(len(keys), func(i int) {
			first := string(p.number.rowPrefix()) + keys[i]
			errs[i] = from.Scan(image.Span{From: first, To: first + string([]byte{pastAll})}, func(key, _ []byte) error {
				if known, _ := v.knows(tree.Borrow(key[rowPrefixBytes:]), s.horizon); !known {
					rows[i]++
				}
				return nil
			})
		})
		return cmp.Or(errs...)
	})
}

// countFiledClashes is for a table that has just been filed. It fails with errSharedKey if a row has replaced another.
func (v *view) countFiledClashes(in image.Image) error {
	var key, last []byte
	lost := v.rows.Load()
	err := in.Scan(v.filing.number.rowSpan(), func(_, row []byte) error {
		lost--
		if v.exact {
			last, key = key, v.primary.appendColumns(last[:0], v, value.Row(tree.Borrow(row)))
			if slices.Equal(key, last) {
				v.tally.clashes++
			}
		}
		return nil
	})
	if err == nil && lost > 0 {
		return errSharedKey
	}
	return err
}
