// Package decode turns what PostgreSQL sends, pgoutput messages and COPY text, into entries and
// rows. It does no I/O, and the same input always gives the same output.
package decode

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// ErrDiverged means that the log no longer fits the tables that were copied, so they must be
// copied again.
var ErrDiverged = errors.New("the log does not fit the copy of the tables")

// layout maps the fields that the database sends for a table to the catalog's columns.
// It is immutable, so rows can be decoded in parallel.
type layout struct {
	table  *catalog.Table
	fields []field
}

// field is one value as it is sent. Its column is negative if the value is not stored.
type field struct {
	column int
	typ    value.Type
}

func stored(column *catalog.Column) bool { return !column.Dropped && column.Generated == "" }

// newLayout matches fields to columns by name. Every stored column must be among them.
func newLayout(table *catalog.Table, names []string) (*layout, error) {
	absent := make(map[string]int, len(table.Columns))
	for i, column := range table.Columns {
		if !column.Dropped {
			absent[column.Name] = i
		}
	}
	l := &layout{table: table, fields: make([]field, len(names))}
	for i, name := range names {
		column, known := absent[name]
		if !known {
			return nil, fmt.Errorf("%w: the catalog has no column %q in table %q", ErrDiverged, name, table.Name)
		}
		delete(absent, name)
		l.fields[i] = field{column: column, typ: table.Columns[column].Type}
		if !stored(table.Columns[column]) {
			l.fields[i].column = -1
		}
	}
	for name, column := range absent {
		if stored(table.Columns[column]) {
			return nil, fmt.Errorf("%w: the log has no column %q in table %q", ErrDiverged, name, table.Name)
		}
	}
	return l, nil
}
