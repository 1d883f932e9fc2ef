package store

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// The database may hold rows that no query here can be answered from:
//
//   - A value that could not be read is stored as one of value.KindFailed.
//   - Two keys clash if the table's own index keeps them apart, and the type's equality does not. Plans and
//     windows take a key for unique. The table is then exact: its indexes also tell keys apart by their bytes,
//     which is how the log names a row.
//
// Such rows are kept like others, so the log goes on. A table's faults follow from its rows alone, so all
// nodes agree on them, also after a checkpoint. A commit at which they change reshapes the table.

// faults says what cannot be read in a table.
type faults struct {
	columns []int
	clash   bool
}

func (f faults) equal(other faults) bool {
	return f.clash == other.clash && slices.Equal(f.columns, other.columns)
}

// Fault is the error for a query that reads some columns of a table, or nil if it can be answered.
// No columns stand for all. The error shows nothing of any row.
func (s Snapshot) Fault(table catalog.TableID, columns []int) error {
	v := s.schema.views[table]
	if v == nil {
		return nil
	}
	if v.faults.clash {
		return sqlerr.New(sqlerr.FeatureNotSupported,
			"table %q has two rows whose keys are equal by their type, and differ only in its index: change one, or give the table another key", v.definition.Name)
	}
	for _, i := range v.faults.columns {
		if column := v.definition.Columns[i]; columns == nil || slices.Contains(columns, i) {
			return sqlerr.New(sqlerr.FeatureNotSupported,
				"column %q of table %q has a value that cannot be read as %s: change or delete that row", column.Name, v.definition.Name, column.Type)
		}
	}
	return nil
}

// tally counts the causes of a table's faults.
type tally struct {
	// unreadable counts the values in each column. Copies of a tally share it, so it is never changed.
	unreadable map[int]int
	// clashes is the number of rows, less the number of different keys.
	clashes int
}

func (t tally) faults(v *view) faults {
	return faults{columns: slices.DeleteFunc(slices.Sorted(maps.Keys(t.unreadable)), v.lacks), clash: t.clashes > 0}
}

// plus adds to the counts of unreadable values.
func (t tally) plus(more map[int]int) tally {
	for column, count := range t.unreadable {
		more[column] += count
	}
	maps.DeleteFunc(more, func(_, count int) bool { return count == 0 })
	t.unreadable = more
	return t
}

func isUnreadable(cell string) bool { return cell != "" && value.Kind(cell[0]) == value.KindFailed }

func hasUnreadable(row value.Row) bool {
	for i := 0; row != "" && i < row.Len(); i++ {
		if isUnreadable(row.Cell(i)) {
			return true
		}
	}
	return false
}

// countUnreadable gives the tally after changes.
func (t tally) countUnreadable(changes []change) tally {
	if len(t.unreadable) == 0 && !slices.ContainsFunc(changes, func(c change) bool { return c.unreadable }) {
		return t
	}
	more := map[int]int{}
	count := func(row value.Row, sign int) {
		for i := 0; row != "" && i < row.Len(); i++ {
			if isUnreadable(row.Cell(i)) {
				more[i] += sign
			}
		}
	}
	for i := range changes {
		count(changes[i].old, -1)
		count(changes[i].new, 1)
	}
	return t.plus(more)
}

// blankUnreadable puts NULL in the place of unreadable values, in changes that are to leave the store. No
// query reads those columns at this commit, but the routes of later ones may be tried on it.
func (v *view) blankUnreadable(changes []change) {
	if len(v.faults.columns) == 0 {
		return
	}
	blank := func(row value.Row) value.Row {
		if !hasUnreadable(row) {
			return row
		}
		values := row.AppendValues(nil)
		for _, column := range v.faults.columns {
			if values[column].Err() != nil {
				values[column] = value.Null
			}
		}
		return value.NewRow(values...)
	}
	for i := range changes {
		changes[i].old, changes[i].new = blank(changes[i].old), blank(changes[i].new)
	}
}

// clashesAfter counts those of an exact table after changes to its head.
func (v *view) clashesAfter(changes []change, head lsn.Position) int {
	added := map[string]int{}
	for i := range changes {
		switch c := &changes[i]; {
		case c.old == "":
			added[string(v.primary.appendColumns(nil, v, c.new))]++
		case c.new == "":
			added[string(v.primary.appendColumns(nil, v, c.old))]--
		}
	}
	clashes := v.tally.clashes
	for key, more := range added {
		rows := v.rowsWithKey(key, head)
		clashes += max(rows+more-1, 0) - max(rows-1, 0)
	}
	return clashes
}

func (v *view) rowsWithKey(key string, at lsn.Position) (rows int) {
	var cursor tree.Cursor
	defer cursor.Close()
	cursor.Seek(v.primary.tree, key, key+string([]byte{pastAll}), at, false)
	for _, found := cursor.Next(); found; _, found = cursor.Next() {
		rows++
	}
	return rows
}

// netExactly nets a draft that has brought two equal keys together, on an exact copy of its table.
func (tx *transaction) netExactly(d *draft) error {
	v, ops := tx.schema.views[d.table], d.ops
	d.ops, d.changes = nil, nil
	tx.insertAll(d)
	d.ops = append(d.ops, ops...)
	exact := *v
	exact.exact = true
	tx.replace(exact.withoutRows())
	return tx.net(d)
}

// assess finds what a draft's changes do to its table's faults.
func (tx *transaction) assess(d *draft) error {
	v := tx.schema.views[d.table]
	if d.tally = v.tally.countUnreadable(d.changes); v.exact {
		if d.tally.clashes = v.clashesAfter(d.changes, tx.position); d.tally.clashes == 0 {
			tx.insertAll(d)
			tx.replace(v.emptied())
			if err := tx.net(d); err != nil {
				return err
			}
			return tx.assess(d)
		}
	}
	if len(d.tally.unreadable)+d.tally.clashes+len(v.faults.columns) == 0 {
		return nil
	}
	if faults := d.tally.faults(v); !faults.equal(v.faults) {
		marked := *v
		marked.faults = faults
		tx.replace(&marked)
	}
	return nil
}
