package fence

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// markTables completes a catalog that was just described. Each table whose stored rows may no longer be the
// database's gets the mark, and any other keeps the mark that it had.
func (f *finding) markTables(after *catalog.Catalog, mark int64) {
	tables := tablesByID(f.before)
	for _, table := range after.Tables {
		c := tableChange{old: tables[table.ID], now: table, oldRows: f.before.Stamp.Rows[table.ID], rows: after.Stamp.Rows[table.ID], verdict: f.verdicts[table.ID], keptRow: f.keptRow(uint32(table.ID))}
		table.CopyFailure, table.CopyProgress, table.Drifted = "", nil, nil
		switch {
		case c.rows == nil:
			continue
		case c.oldRows == nil || awaitsPublication(f.before, c.old):
			if !f.unwritten[table.ID] {
				setMark(table, mark)
			}
			c.rows.Unwritten = f.unwritten[table.ID]
			continue
		case !c.sameRows() || c.holdsOtherwise() || f.distrusts(table.ID, c.rows) || f.respells(c.rows) && (f.unlabelled[table.ID] == nil || c.old.Copying != 0):
			setMark(table, mark)
		default:
			table.Copying, table.CopyFailure, table.CopyProgress, table.Drifted = c.old.Copying, c.old.CopyFailure, c.old.CopyProgress, c.old.Drifted
		}
		c.noteEarlierColumns(f.tables[table.ID])
	}
	after.FitBacklog()
}

// tableChange is a table that is followed at two looks.
type tableChange struct {
	old, now      *catalog.Table
	oldRows, rows *catalog.Rows
	verdict       tableVerdict
	keptRow       bool
}

// keptRow reports whether a relation's own row is as the last look saw it.
func (f *finding) keptRow(id uint32) bool {
	return f.earlier != nil && f.earlier.Relations[id].Version == f.inventory.Relations[id].Version
}

// noteEarlierColumns tells the decoder how to read the rows that were written before the look.
func (c *tableChange) noteEarlierColumns(h *tableHistory) {
	old, rows := c.oldRows, c.rows
	rows.Earlier, rows.OwnNames = old.Earlier, old.OwnNames
	if rows.Columns == old.Columns {
		return
	}
	if rows.Earlier == nil {
		rows.Earlier = append([]uint32{}, old.Types...)
	}
	rows.OwnNames = h.ownNames(rows.Earlier)
}

// sameRows reports whether the log has carried every change to what the table's rows read as.
//
// TRUNCATE, CLUSTER and VACUUM FULL give a table a new file too, but a rewrite that computes new values
// also changes a column. Rows without a key are told apart by all their columns, but a new one is the same in all older rows. After
// any change of its type or its libraries, a column that nodes compute must be compared with the stored values again.
func (c *tableChange) sameRows() bool {
	old, table, oldRows, rows := c.old, c.now, c.oldRows, c.rows
	if old.Publication != table.Publication || !c.sameKey() || len(old.Columns) > len(table.Columns) ||
		len(table.Key) == 0 && !slices.Equal(oldRows.Types, rows.Types[:len(oldRows.Types)]) {
		return false
	}
	rewritten := rows.File != oldRows.File && rows.Columns != oldRows.Columns
	if rewritten && !c.onlyStoredDefaults() {
		return false
	}
	for i, was := range old.Columns {
		if c.mayHaveBeenSent(i) {
			return false
		}
		if is := table.Columns[i]; !is.Dropped && (!catalog.SameValues(oldRows.Types[i], rows.Types[i]) ||
			is.Generated != "" && (oldRows.Formulas[i] != rows.Formulas[i] || oldRows.Formulas[i] != 0 && oldRows.Libraries != rows.Libraries) ||
			(was.Generated == "") != (is.Generated == "") || oldRows.Types[i] == rows.Types[i] && was.Type.Base != is.Type.Base || !rewritten && !sameMissing(was, is)) {
			return false
		}
	}
	return true
}

// mayHaveBeenSent reports whether a stored column that the log left out may have lost its expression before it was dropped.
// The decoder would then take its field for another's.
func (c *tableChange) mayHaveBeenSent(column int) bool {
	return c.now.Columns[column].Dropped && c.oldRows.Types[column] == 0 && c.oldRows.Formulas[column] != 0 &&
		(c.verdict.answer == unknown || slices.Contains(c.verdict.doubted, c.old.Columns[column].Name))
}

// sameKey reports whether the same columns have been unique all along. They have if their new index already was at the last look.
//
// They have too if one index without a constraint has followed another, as in REINDEX CONCURRENTLY, while the table kept its kind of
// replica identity. Each logged row then says what its key was, and the decoder refuses one that had another or none.
func (c *tableChange) sameKey() bool {
	old, rows := c.oldRows, c.rows
	moved := old.Key != 0 && len(c.now.Key) > 0 && rows.Columns == old.Columns && len(rows.Unique) > 0 && slices.Contains(old.Unique, rows.Unique[0])
	rebuilt := c.keptRow && rows.Columns == old.Columns && slices.Contains(old.Unique, old.Key) && slices.Contains(rows.Unique, rows.Key)
	return slices.Equal(c.old.Key, c.now.Key) && (rows.Key == old.Key || moved || rebuilt)
}

// onlyStoredDefaults reports whether a rewrite has changed the columns only by forgetting the values of older rows, which
// nodes keep. Rows that have yet to reach them would need those. Nothing shows what a rewrite has put into a new column.
func (c *tableChange) onlyStoredDefaults() bool {
	holdsNew := slices.ContainsFunc(c.now.Columns[len(c.old.Columns):], func(is *catalog.Column) bool { return !is.Blank() })
	return c.verdict.sameValues && !holdsNew && c.oldRows.Earlier == nil && c.old.Copying == 0
}

// sameMissing reports whether the rows that are older than a column have the same value in it. A crash can
// lose an ADD COLUMN after it was seen, and it may then be made again with another default, or with none.
// No query reads the text of a value that changes with an object's name, or that is not held.
func sameMissing(was, is *catalog.Column) bool {
	if is.Unheld {
		return true
	}
	if was.Missing == nil || is.Missing == nil {
		return was.Missing == is.Missing
	}
	return *was.Missing == *is.Missing || is.Type.Naming
}

// withMarks gives a catalog in which some tables have another mark.
func withMarks(cat *catalog.Catalog, mark int64, ids ...catalog.TableID) *catalog.Catalog {
	return amending(cat, func(t *catalog.Table) {
		setMark(t, mark)
		t.CopyFailure, t.CopyProgress, t.Drifted = "", nil, nil
	}, ids...)
}

// amending gives a catalog with amended copies of some tables.
func amending(cat *catalog.Catalog, amend func(*catalog.Table), ids ...catalog.TableID) *catalog.Catalog {
	amended, chosen := *cat, setOf(ids)
	amended.Tables = slices.Clone(cat.Tables)
	for i, table := range amended.Tables {
		if chosen[table.ID] {
			amended.Tables[i] = new(*table)
			amend(amended.Tables[i])
		}
	}
	amended.FitBacklog()
	return &amended
}
