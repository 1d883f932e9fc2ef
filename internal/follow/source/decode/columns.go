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

// maxReadings bounds the ways in which a row is decoded to see whether they agree.
const maxReadings = 8

var errAmbiguous = errors.New("its columns changed in more than one way")

// byPlace gives each way to read a row that was written while its table's columns were changing: the column of each
// field, or -1 for one that has gone. Names then prove nothing, since two may have been swapped. But fields come in
// the columns' order, so their number leaves one reading unless columns both came and went.
func byPlace(rows *catalog.Rows, rel *relation) ([][]int, error) {
	fields := len(rel.columns)
	readings := [][]int{nil} // Each covers the columns so far.
	var complete [][]int
	sure, possible := presences(rows, rel)
	for i := 0; ; i++ {
		if i >= len(rows.Earlier) { // The others may have been added after the row.
			for _, r := range readings {
				if len(r) == fields {
					complete = withReading(complete, r)
				}
			}
		}
		if i == len(rows.Types) {
			break
		}
		column := i
		if rows.Types[i] == 0 {
			column = -1
		}
		var next [][]int
		for _, r := range readings {
			if !sure[i] {
				next = withReading(next, slices.Clone(r))
			}
			if possible[i] && len(r) < fields {
				next = withReading(next, append(r, column))
			}
		}
		least, most := count(sure[min(i+1, len(rows.Earlier)):len(rows.Earlier)]), count(possible[i+1:])
		readings = slices.DeleteFunc(next, func(r []int) bool { return len(r)+least > fields || len(r)+most < fields })
		if len(readings) > maxReadings {
			return nil, errAmbiguous
		}
	}
	if len(complete) == 0 || len(complete) > maxReadings {
		return nil, errAmbiguous
	}
	return complete, nil
}

// presences says of each column whether a row has it for sure, and whether it may, provided that it had been added.
func presences(rows *catalog.Rows, rel *relation) (sure, possible []bool) {
	columns := max(len(rows.Types), len(rows.Earlier)) // A crash can lose a column.
	sure, possible = make([]bool, columns), make([]bool, columns)
	place := func(name string) int {
		return slices.IndexFunc(rel.columns, func(c sentColumn) bool { return c.name == name })
	}
	has := func(name string) bool { return place(name) >= 0 }
	for i, typ := range rows.Types {
		wasSent := i >= len(rows.Earlier) || rows.Earlier[i] != 0
		sure[i], possible[i] = wasSent && typ != 0, wasSent || typ != 0
		// A new column may have had another name at first.
		if name, named := rows.Dropped[i]; named && i < len(rows.Earlier) {
			sure[i], possible[i] = has(name), has(name)
		} else if name, named := rows.LongDropped[i]; named && i < len(rows.Earlier) {
			possible[i] = has(name)
		}
	}
	if rows.Dropped == nil {
		return sure, possible
	}
	// No old column was renamed, so only a new one can have taken a dropped one's name. Its field follows all the old ones.
	for i := range rows.Earlier {
		if name, named := rows.LongDropped[i]; named && possible[i] && place(name) < count(sure[:len(rows.Earlier)]) {
			sure[i] = true
		}
	}
	return sure, possible
}

func count(flags []bool) (set int) {
	for _, flag := range flags {
		if flag {
			set++
		}
	}
	return set
}

func withReading(readings [][]int, reading []int) [][]int {
	if slices.ContainsFunc(readings, func(other []int) bool { return slices.Equal(other, reading) }) {
		return readings
	}
	return append(readings, reading)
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
