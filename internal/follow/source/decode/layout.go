// Package decode turns what PostgreSQL sends, pgoutput messages and COPY text, into entries and
// rows. It does no I/O, and the same input always gives the same output.
package decode

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// ErrDiverged means that the log no longer fits the tables that were copied, so they must be
// copied again.
var ErrDiverged = errors.New("the log does not fit the copy of the tables")

// layout maps the fields that the database sends for a table to the columns in one catalog.
// It is immutable, so rows can be decoded in parallel.
type layout struct {
	catalog *catalog.Catalog
	// ignored is set if the table's changes are not wanted, and err if they cannot be read.
	ignored bool
	err     error

	table  *catalog.Table
	fields []field
	// later has the values of the last columns, which were added after the rows were written.
	later []value.Value
}

// field is one value as it is sent. Its column is negative if the value is not stored.
type field struct {
	column int
	typ    value.Type
	// vacant is the column, if it is that.
	vacant *catalog.Column
}

// fills reports whether a value is one that a vacant column must not get.
func (f *field) fills(kind byte, text string) bool {
	return f.vacant != nil && (kind == fieldUnchanged || kind == fieldText && (f.vacant.Missing == nil || text != *f.vacant.Missing))
}

func stored(column *catalog.Column) bool { return !column.Blank() && column.Generated == "" }

func newLayout(cat *catalog.Catalog, rel *relation) *layout {
	l := &layout{catalog: cat, table: cat.Table(rel.table)}
	var rows *catalog.Rows
	if cat.OnPostgreSQL() {
		// A table that is not wholly published gets a new copy once it is.
		if rows = cat.Stamp.Rows[rel.table]; rows == nil || l.table.Publication == "" {
			l.ignored = true
			return l
		}
	}
	if l.table == nil {
		l.err = fmt.Errorf("%w: the catalog has no table %d", ErrDiverged, rel.table)
	} else if err := l.match(rel, rows); err != nil {
		l.err = fmt.Errorf("%w: table %q: %w", ErrDiverged, l.table.Name, err)
	}
	return l
}

// match finds each field's column. On the stand-in rows is nil.
func (l *layout) match(rel *relation, rows *catalog.Rows) (err error) {
	var columns []int
	if rows == nil || rows.Earlier == nil {
		columns, err = byName(l.table, rel)
	} else if columns, err = byPlace(l.table, rows, rel); err == nil {
		l.later, err = laterValues(l.table, rows, columns)
	}
	if err != nil {
		return err
	}
	l.fields = make([]field, len(columns))
	for i, column := range columns {
		l.fields[i].column = -1
		if stored(l.table.Columns[column]) {
			l.fields[i] = field{column: column, typ: l.table.Columns[column].Type}
		}
		if l.table.Columns[column].Vacant {
			l.fields[i].vacant = l.table.Columns[column]
		}
	}
	if rows == nil {
		return nil
	}
	return l.verify(rel, rows)
}

// verify finds the types and keys that were changed and restored around a row.
func (l *layout) verify(rel *relation, rows *catalog.Rows) error {
	for i, f := range l.fields {
		sent := rel.columns[i]
		if f.column >= 0 && !catalog.SameValues(sent.typ, rows.Types[f.column]) {
			return fmt.Errorf("column %q had another type", sent.name)
		}
		if !rel.sendsOldRows && sent.inKey != slices.Contains(l.table.Key, f.column) {
			return errors.New("it had another key")
		}
	}
	return nil
}
