package store

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The database may hold rows that an ordinary plan cannot be run on:
//
//   - A value that could not be read is stored as one of value.KindFailed.
//   - Two keys clash if the table's own index keeps them apart, and the type's equality does not. The table
//     is then exact: its indexes also tell keys apart by their bytes, which is how the log names a row.
//     A large table stays exact after its last clash, which spares it a rewrite.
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

// tallyAt gives that of a position of the view. The writer's lock is held.
func (v *view) tallyAt(position lsn.Position) tally {
	for _, past := range v.pastTallies {
		if past.until > position {
			return past.tally
		}
	}
	return v.tally
}

func (t tally) equal(other tally) bool {
	return t.clashes == other.clashes && maps.Equal(t.unreadable, other.unreadable)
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

// assess finds what a draft's changes do to its table's faults.
func (tx *transaction) assess(d *draft) error {
	v := tx.schema.views[d.table]
	d.tally = v.tally
	if d.staged == nil || d.sum.unreadable || len(v.tally.unreadable) > 0 {
		d.tally = v.tally.countUnreadable(d.changes)
	}
	if v.exact {
		more, err := tx.addedClashes(v, d.changes)
		if err != nil {
			return err
		}
		if d.tally.clashes += more; d.tally.clashes == 0 && !tx.store.tooLargeToCopy(v) {
			if err := tx.insertAll(d); err != nil {
				return err
			}
			tx.replace(v.emptied())
			if err := tx.net(d, false); err != nil {
				return err
			}
			return tx.assess(d)
		}
	}
	if len(d.tally.unreadable)+d.tally.clashes+len(v.faults.Unreadable) == 0 && !v.faults.Clash {
		return nil
	}
	if faults := d.tally.faults(v); !faults.Equal(v.faults) {
		marked := *v
		marked.faults = faults
		tx.replace(&marked)
	}
	return nil
}
