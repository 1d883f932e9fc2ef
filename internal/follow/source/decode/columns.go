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

// byPlace gives the columns of a row that was written while its table's columns were changing. Their
// names then prove nothing, since two may have been swapped. But fields come in the columns' order,
// so their number is enough unless columns both came and went.
func byPlace(table *catalog.Table, rows *catalog.Rows, rel *relation) ([]int, error) {
	fields := len(rel.columns)
	before, now := sentColumns(rows.Earlier), sentColumns(rows.Types)
	added := 0
	for i := len(rows.Earlier); i < len(rows.Types); i++ {
		if !neverSent(table, rows, i) {
			added++
		}
	}
	switch onlyAdded := len(now) == len(before)+added && slices.Equal(now[:len(before)], before); {
	case onlyAdded && len(before) <= fields && fields <= len(now):
		return now[:fields], nil
	case added == 0 && fields == len(before):
		return before, nil
	case added == 0 && fields == len(now):
		return now, nil
	case rows.Dropped != nil:
		return byDroppedNames(table, rows, rel)
	}
	return nil, errAmbiguous
}

// neverSent reports whether a column is a generated one that the log leaves out. No other can become such a one.
func neverSent(table *catalog.Table, rows *catalog.Rows, column int) bool {
	return rows.Types[column] == 0 && !table.Columns[column].Dropped
}

var errAmbiguous = errors.New("its columns changed in more than one way")

// byDroppedNames is byPlace where names do show which of the dropped columns a row still had.
func byDroppedNames(table *catalog.Table, rows *catalog.Rows, rel *relation) (columns []int, err error) {
	old := 0
	for i, typ := range rows.Types {
		name, dropped := rows.Dropped[i]
		switch isNew := i >= len(rows.Earlier); {
		case isNew && neverSent(table, rows, i):
		case isNew && typ == 0, !isNew && !dropped && typ != rows.Earlier[i]:
			return nil, errAmbiguous
		case isNew:
			columns = append(columns, i)
		case typ != 0, dropped && slices.ContainsFunc(rel.columns, func(c sentColumn) bool { return c.name == name }):
			columns, old = append(columns, i), old+1
		}
	}
	if len(rel.columns) < old || len(rel.columns) > len(columns) {
		return nil, errAmbiguous
	}
	return columns[:len(rel.columns)], nil
}

func sentColumns(types []uint32) (columns []int) {
	for i, typ := range types {
		if typ != 0 {
			columns = append(columns, i)
		}
	}
	return columns
}

// laterValues gives what a row has in the columns that were added after it.
func laterValues(table *catalog.Table, rows *catalog.Rows, sent []int) ([]value.Value, error) {
	later := make([]value.Value, len(table.Columns)-len(rows.Earlier))
	for i := range later {
		n := len(rows.Earlier) + i
		if column := table.Columns[n]; column.Missing != nil && !slices.Contains(sent, n) {
			var err error
			if later[i], err = value.Parse(column.Type, *column.Missing); err != nil {
				return nil, fmt.Errorf("the default of column %q cannot be read", column.Name)
			}
		}
	}
	return later, nil
}
