package decode

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// byName gives the column of each field. Every stored column must be among them.
func byName(table *catalog.Table, rel *relation) ([]int, error) {
	absent := make(map[string]int, len(table.Columns))
	for i, column := range table.Columns {
		if !column.Dropped {
			absent[column.Name] = i
		}
	}
	columns := make([]int, len(rel.columns))
	for i, sent := range rel.columns {
		column, known := absent[sent.name]
		if !known {
			return nil, fmt.Errorf("the catalog has no column %q", sent.name)
		}
		delete(absent, sent.name)
		columns[i] = column
	}
	for name, column := range absent {
		if stored(table.Columns[column]) {
			return nil, fmt.Errorf("the log has no column %q", name)
		}
	}
	return columns, nil
}

// byPlace gives the columns of a row that was written while its table's columns were changing. Most names
// then prove nothing, since two may have been swapped. But fields come in the columns' order, so their
// number is often enough between those that have names of their own. Any dropped column may stand for another.
func byPlace(table *catalog.Table, rows *catalog.Rows, rel *relation) (columns []int, err error) {
	if len(rows.Earlier) > len(rows.Types) {
		return nil, errAmbiguous
	}
	rows = settled(rows)
	var unplaced []int
	for i := range rows.Types {
		name, hasOwn := rows.OwnNames[i]
		if !hasOwn {
			if maySend(table, rows, i) {
				unplaced = append(unplaced, i)
			}
		} else if at := slices.IndexFunc(rel.columns, func(c sentColumn) bool { return c.name == name }); at >= 0 {
			if unplaced, err = byNumber(rows, unplaced, at-len(columns)); err != nil {
				return nil, err
			}
			columns, unplaced = append(append(columns, unplaced...), i), nil
		}
	}
	unplaced, err = byNumber(rows, unplaced, len(rel.columns)-len(columns))
	return append(columns, unplaced...), err
}

// settled gives rows as if each column that the commit surely has had stayed, and each that it surely lacks had gone earlier.
func settled(rows *catalog.Rows) *catalog.Rows {
	if rows.Has == nil {
		return rows
	}
	sure := *rows
	sure.Types, sure.Earlier = slices.Clone(rows.Types), slices.Clone(rows.Earlier)
	for i, has := range rows.Has {
		if has {
			sure.Types[i] = sure.Earlier[i]
		} else {
			sure.Earlier[i] = 0
		}
	}
	return &sure
}

// maySend reports whether any row since Earlier can have a column. No column can become a generated one that the log leaves out.
func maySend(table *catalog.Table, rows *catalog.Rows, column int) bool {
	if column < len(rows.Earlier) {
		return rows.Types[column] != 0 || rows.Earlier[column] != 0
	}
	return rows.Types[column] != 0 || table.Columns[column].Dropped
}

var errAmbiguous = errors.New("its columns changed in more than one way")

// byNumber chooses as many of some columns as a row has fields for them.
func byNumber(rows *catalog.Rows, columns []int, fields int) ([]int, error) {
	stays := func(i int) bool { return rows.Types[i] != 0 }
	lasts := func(i int) bool { return stays(i) && i < len(rows.Earlier) && rows.Earlier[i] != 0 }
	lasting := slices.DeleteFunc(slices.Clone(columns), func(i int) bool { return !lasts(i) })
	// A row that lacks a new column which stays has no later one. It may lack any other that does not last.
	gap := slices.IndexFunc(columns, func(i int) bool { return !stays(i) || i < len(rows.Earlier) && !lasts(i) })
	switch {
	case fields == len(lasting):
		return lasting, nil
	case fields < len(lasting), fields > len(columns), fields < len(columns) && gap >= 0 && slices.ContainsFunc(columns[gap:], stays):
		return nil, errAmbiguous
	}
	return columns[:fields], nil
}

// laterValues gives what a row has in the columns that were added after it.
func laterValues(table *catalog.Table, rows *catalog.Rows, sent []int) ([]value.Value, error) {
	later := make([]value.Value, len(table.Columns)-len(rows.Earlier))
	for i := range later {
		n := len(rows.Earlier) + i
		if column := table.Columns[n]; column.Missing != nil && !column.Unheld && !slices.Contains(sent, n) {
			var err error
			if later[i], err = value.Parse(column.Type, *column.Missing); err != nil {
				return nil, fmt.Errorf("the default of column %q cannot be read", column.Name)
			}
		}
	}
	return later, nil
}
