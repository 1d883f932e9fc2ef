package fence

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// markTables completes a catalog that was just described. Each table whose stored rows may no longer be the
// database's gets the mark, and any other keeps the mark that it had.
func markTables(before, after *catalog.Catalog, relabelled []string, mark int64) {
	tables, respelled := tablesByID(before), respelledTypes(before.Stamp, after.Stamp, relabelled)
	for _, table := range after.Tables {
		old, rows, oldRows := tables[table.ID], after.Stamp.Rows[table.ID], before.Stamp.Rows[table.ID]
		switch table.CopyFailure, table.Drifted = "", nil; {
		case rows == nil:
			continue
		case oldRows == nil:
			table.Copying = mark
			continue
		case !sameRows(old, table, oldRows, rows) || slices.ContainsFunc(rows.Spelled, func(id uint32) bool { return respelled[id] }):
			table.Copying = mark
		default:
			table.Copying, table.CopyFailure, table.Drifted = old.Copying, old.CopyFailure, old.Drifted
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
// also changes a column. Rows without a key are told apart by all their columns. After any change of
// its type or its libraries, a column that nodes compute must be compared with the stored values again.
func sameRows(old, table *catalog.Table, oldRows, rows *catalog.Rows) bool {
	if old.Publication != table.Publication || !slices.Equal(old.Key, table.Key) || rows.Key != oldRows.Key || len(old.Columns) > len(table.Columns) ||
		rows.File != oldRows.File && rows.Columns != oldRows.Columns || len(table.Key) == 0 && !slices.Equal(oldRows.Types, rows.Types) {
		return false
	}
	for i, was := range old.Columns {
		if is := table.Columns[i]; !is.Dropped && (!catalog.SameValues(oldRows.Types[i], rows.Types[i]) ||
			is.Generated != "" && (oldRows.Formulas[i] != rows.Formulas[i] || oldRows.Formulas[i] != 0 && oldRows.Libraries != rows.Libraries) ||
			(was.Generated == "") != (is.Generated == "") || oldRows.Types[i] == rows.Types[i] && was.Type.Base != is.Type.Base || !sameMissing(was, is)) {
			return false
		}
	}
	return true
}

// sameMissing reports whether the rows that are older than a column have the same value in it. A crash can
// lose an ADD COLUMN after it was seen, and it may then be made again with another default, or with none.
// No query reads the text of a value that changes with an object's name.
func sameMissing(was, is *catalog.Column) bool {
	if was.Missing == nil || is.Missing == nil {
		return was.Missing == is.Missing
	}
	return *was.Missing == *is.Missing || is.Type.Naming
}

// respelledTypes gives the types whose values may have been printed in another way since a stamp. The log has
// each row as it printed when it was written, so that includes a label that was added, used and renamed.
func respelledTypes(before, after *catalog.Stamp, relabelled []string) map[uint32]bool {
	types := map[uint32]bool{}
	for id, items := range after.Spellings {
		old := map[string]bool{}
		for _, item := range before.Spellings[id] {
			old[item] = true
		}
		for _, item := range items {
			// A composite type has one item, which lists its attributes. Nothing shows what a new one has been.
			if !old[item] && (strings.HasPrefix(item, "{") || slices.Contains(relabelled, item)) {
				types[id] = true
			}
			delete(old, item)
		}
		types[id] = types[id] || len(old) > 0
	}
	return types
}

// withMarks gives a catalog in which some tables have another mark.
func withMarks(cat *catalog.Catalog, mark int64, ids ...catalog.TableID) *catalog.Catalog {
	return withFailure(cat, mark, "", ids...)
}

// withFailure is withMarks that also says how their copies fail.
func withFailure(cat *catalog.Catalog, mark int64, failure string, ids ...catalog.TableID) *catalog.Catalog {
	marked := *cat
	marked.Tables = slices.Clone(cat.Tables)
	for i, table := range marked.Tables {
		if slices.Contains(ids, table.ID) {
			marked.Tables[i] = new(*table)
			marked.Tables[i].Copying, marked.Tables[i].CopyFailure, marked.Tables[i].Drifted = mark, failure, nil
		}
	}
	marked.FitBacklog()
	return &marked
}
