package store

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// The database may hold rows that an ordinary plan cannot be run on:
//
//   - A value that could not be read is stored as one of value.KindFailed.
//   - Two keys clash if the table's own index keeps them apart, and the type's equality does not. The table
//     is then exact: its indexes also tell keys apart by their bytes, which is how the log names a row.
//
// Such rows are kept and read like others, by plans that were made for the table's fault. That follows from
// its rows alone, so all nodes agree on it, also after a checkpoint. A commit at which it changes reshapes the table.

// Faults gives those that some tables have. It is nil if they have none.
func (s Snapshot) Faults(tables []catalog.TableID) (faults map[catalog.TableID]access.Fault) {
	for _, id := range tables {
		if fault := s.schema.faultOf(id); !fault.Equal(access.Fault{}) {
			if faults == nil {
				faults = map[catalog.TableID]access.Fault{}
			}
			faults[id] = fault
		}
	}
	return faults
}

// tally counts the causes of a table's faults.
type tally struct {
	// unreadable counts the values in each column. Copies of a tally share it, so it is never changed.
	unreadable map[int]int
	// clashes is the number of rows, less the number of different keys.
	clashes int
}

// pastTally is the one that a table had before a commit.
type pastTally struct {
	until lsn.Position
	tally
}

// unreadableAt gives those counts for a position of the view. The writer's lock is held.
func (v *view) unreadableAt(position lsn.Position) map[int]int {
	for _, past := range v.pastTallies {
		if past.until > position {
			return past.unreadable
		}
	}
	return v.tally.unreadable
}

func (t tally) faults(v *view) access.Fault {
	return access.Fault{Unreadable: slices.DeleteFunc(slices.Sorted(maps.Keys(t.unreadable)), v.lacks), Clash: t.clashes > 0}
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

func hasUnreadable(row value.Row) bool { return row != "" && row.HasKind(value.KindFailed) }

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
	if err := tx.insertAll(d); err != nil {
		return err
	}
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
			if err := tx.insertAll(d); err != nil {
				return err
			}
			tx.replace(v.emptied())
			if err := tx.net(d); err != nil {
				return err
			}
			return tx.assess(d)
		}
	}
	if len(d.tally.unreadable)+d.tally.clashes+len(v.faults.Unreadable) == 0 {
		return nil
	}
	if faults := d.tally.faults(v); !faults.Equal(v.faults) {
		marked := *v
		marked.faults = faults
		tx.replace(&marked)
	}
	return nil
}
