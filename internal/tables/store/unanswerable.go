package store

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Fault is the error for an ordinary plan that reads some columns of a table, or nil if it can be run.
// No columns stand for all. The error shows nothing of any row.
func (s Snapshot) Fault(table catalog.TableID, columns []int) error {
	v := s.schema.views[table]
	if v == nil {
		return nil
	}
	if v.faults.Clash {
		return sqlerr.New(sqlerr.FeatureNotSupported,
			"table %q has two rows whose keys are equal by their type, and differ only in its index: change one, or give the table another key", v.definition.Name)
	}
	for _, i := range v.faults.Unreadable {
		if column := v.definition.Columns[i]; columns == nil || slices.Contains(columns, i) {
			return sqlerr.New(sqlerr.FeatureNotSupported,
				"column %q of table %q has a value that cannot be read as %s: change or delete that row", column.Name, v.definition.Name, column.Type)
		}
	}
	return nil
}
