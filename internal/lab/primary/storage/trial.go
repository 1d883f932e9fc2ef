package storage

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// ErrInconsistent says that a commit does not follow from the tables. It was not logged.
var ErrInconsistent = errors.New("the transaction's changes do not fit the tables, and were rolled back")

// maxKeysTried bounds the memory of a trial by keys.
const maxKeysTried = 1 << 16

// try proves that a commit can be applied, so that a fault in the locks or the constraints costs a
// transaction and not the database. The tables' own trial waits while another commit is applied,
// so it is only for what a look at the keys cannot settle.
func (s *Storage) try(ops []entry.Op) error {
	pin := s.Tables.PinHead()
	defer pin.Release()
	if len(ops) <= maxKeysTried && keysFit(pin.Snapshot(), ops) {
		return nil
	}
	if err := s.Tables.Try(ops); err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	return nil
}

// keysFit reports whether the ops only remove keys that exist, and add those that do not.
func keysFit(at store.Snapshot, ops []entry.Op) bool {
	present := map[string]bool{}
	var t *catalog.Table
	var key []value.Value
	var name []byte
	// exists leaves the key's name behind.
	exists := func(row value.Row) bool {
		key, name = key[:0], value.AppendKey(name[:0], value.Int(int64(t.ID)))
		for _, column := range t.Key {
			key, name = append(key, row.Value(column)), value.AppendKey(name, row.Value(column))
		}
		found, known := present[string(name)]
		if !known {
			_, found = at.Get(t.ID, key...)
		}
		return found
	}
	// swap records whether a row's key is present, and reports whether it was before.
	swap := func(row value.Row, now bool) bool {
		was := exists(row)
		present[string(name)] = now
		return was
	}
	for _, op := range ops {
		if t == nil || t.ID != op.Table {
			t = at.Catalog().Table(op.Table)
		}
		switch {
		case t == nil || op.Kind == entry.Truncate || op.New != "" && op.New.Len() != len(t.Columns):
			return false
		case t.Key == nil:
			if op.Kind != entry.Insert {
				return false
			}
		case op.Kind == entry.Update && op.Old == "":
			if !exists(op.New) {
				return false
			}
		case op.Old != "" && !swap(op.Old, false), op.New != "" && swap(op.New, true):
			return false
		}
	}
	return true
}
