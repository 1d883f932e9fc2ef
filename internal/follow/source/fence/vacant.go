package fence

import (
	"slices"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A migration often adds a column, and grants it or makes its view in the next transaction. So a new column that nothing may read
// counts as held while it is vacant, which takes no value to any node. See journal/bugs/one-more-column-copies-table.md.

// mayBeVacant gives a test of whether only commits that have yet to pass can have filled a column. It is false in a family of
// tables, whose members must hold the same, and without a key, where to let go of a column takes a copy.
func mayBeVacant(cat, old *catalog.Catalog) func(table *catalog.Table, column int) bool {
	tables, children := tablesByID(old), map[catalog.TableID]bool{}
	for _, table := range cat.Tables {
		for _, child := range table.Children {
			children[child] = true
		}
	}
	return func(table *catalog.Table, i int) bool {
		was := tables[table.ID]
		if was == nil || old.Stamp == nil || i < len(was.Columns) && !was.Columns[i].Vacant || table.Columns[i].Generated != "" {
			return false
		}
		rows, oldRows := cat.Stamp.Rows[table.ID], old.Stamp.Rows[table.ID]
		return rows != nil && oldRows != nil && rows.File == oldRows.File && was.Copying == 0 && was.Publication != "" &&
			len(table.Key) > 0 && len(table.Children) == 0 && !children[table.ID]
	}
}

// endVacancy makes some of a table's vacant columns Unheld. The table must be the caller's own.
func endVacancy(table *catalog.Table, ends func(column int) bool) {
	for i, column := range table.Columns {
		if column.Vacant && ends(i) {
			table.Columns = slices.Clone(table.Columns)
			table.Columns[i] = new(*column)
			table.Columns[i].Vacant, table.Columns[i].Unheld = false, true
		}
	}
}

// setMark also ends each vacancy of a table that is to be copied, since the log may have lacked some of its values.
func setMark(table *catalog.Table, mark int64) {
	table.Copying = mark
	endVacancy(table, func(int) bool { return mark != 0 })
}

// resolve makes a commit's ops, under a catalog that no longer holds the vacant columns which it fills.
func (a *account) resolve(c *decode.Commit) error {
	a.placeDrops(c.Position)
	if err := c.Resolve(a.catalog); err != nil || c.Filled == nil {
		return err
	}
	var ids []catalog.TableID
	for _, f := range c.Filled {
		ids = append(ids, f.Table)
	}
	a.due = true
	a.set(amending(a.catalog, func(t *catalog.Table) {
		endVacancy(t, func(column int) bool { return slices.Contains(c.Filled, decode.Filled{Table: t.ID, Column: column}) })
	}, ids...))
	return c.Resolve(a.catalog)
}
