package fence

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// markTables completes a catalog that was just described. Each table whose stored rows may no longer be the
// database's gets the mark, and any other keeps the mark that it had.
func markTables(before, after *catalog.Catalog, mark int64) {
	tables := tablesByID(before)
	for _, table := range after.Tables {
		old, rows, oldRows := tables[table.ID], after.Stamp.Rows[table.ID], before.Stamp.Rows[table.ID]
		switch {
		case rows == nil:
			continue
		case oldRows == nil:
			table.Copying = mark
			continue
		case !sameRows(old, table, oldRows, rows) || slices.ContainsFunc(oldRows.Spelled, respelled(before.Stamp, after.Stamp, rows)):
			table.Copying = mark
		default:
			table.Copying = old.Copying
		}
		if rows.Earlier = oldRows.Earlier; rows.Earlier == nil && rows.Columns != oldRows.Columns {
			rows.Earlier = append([]uint32{}, oldRows.Types...)
		}
	}
	after.FitBacklog()
}

// sameRows reports whether the log has carried every change to what a table's rows read as.
//
// TRUNCATE, CLUSTER and VACUUM FULL give a table a new file too, but a rewrite that computes new values
// also changes a column. Rows without a key are told apart by all their columns.
func sameRows(old, table *catalog.Table, oldRows, rows *catalog.Rows) bool {
	if old.Publication != table.Publication || !slices.Equal(old.Key, table.Key) || rows.Key != oldRows.Key || len(old.Columns) > len(table.Columns) ||
		rows.File != oldRows.File && rows.Columns != oldRows.Columns || len(table.Key) == 0 && !slices.Equal(oldRows.Types, rows.Types) {
		return false
	}
	for i, was := range old.Columns {
		if is := table.Columns[i]; !is.Dropped && (!catalog.SameValues(oldRows.Types[i], rows.Types[i]) ||
			(was.Generated == "") != (is.Generated == "") || oldRows.Types[i] == rows.Types[i] && was.Type.Base != is.Type.Base) {
			return false
		}
	}
	return true
}

// respelled gives a test of whether a type that rows still hold prints its old values in another way.
func respelled(before, after *catalog.Stamp, rows *catalog.Rows) func(uint32) bool {
	return func(id uint32) bool {
		now := slices.Sorted(slices.Values(after.Spellings[id]))
		return slices.Contains(rows.Spelled, id) && slices.ContainsFunc(before.Spellings[id], func(item string) bool {
			_, found := slices.BinarySearchFunc(now, item, cmp.Compare)
			return !found
		})
	}
}

// withMarks gives a catalog in which some tables have another mark.
func withMarks(cat *catalog.Catalog, mark int64, ids ...catalog.TableID) *catalog.Catalog {
	marked := *cat
	marked.Tables = slices.Clone(cat.Tables)
	for i, table := range marked.Tables {
		if slices.Contains(ids, table.ID) {
			marked.Tables[i] = new(*table)
			marked.Tables[i].Copying = mark
		}
	}
	marked.FitBacklog()
	return &marked
}
