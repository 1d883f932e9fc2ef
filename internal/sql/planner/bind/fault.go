package bind

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file plans around the faults of a table's rows, so that they show only to those who read those rows.

// asScanned is a table as a plan may take it. While two keys clash, nothing in it is unique.
func (b *Binder) asScanned(t *catalog.Table) *catalog.Table {
	if !b.options.Faults[t.ID].Clash {
		return t
	}
	keyless := *t
	keyless.Key, keyless.Indexes = nil, nil
	return &keyless
}

// cell is the value of a column in a row of t, or of a descendant. Where that may be unreadable it is a call
// that can fail, and so is kept from the rows that a policy hides like any other.
func (b *Binder) cell(t *catalog.Table, row []*logical.Var, i int) expr {
	c, e := t.Columns[i], expr(row[i])
	if len(b.options.Faults) > 0 && b.mayBeUnreadable(t, c.Name) {
		e = call(readable(t, c), e)
	}
	return b.storedValue(e, c.Type)
}

func (b *Binder) mayBeUnreadable(t *catalog.Table, column string) bool {
	return t != nil && (slices.Contains(b.options.Faults[t.ID].Unreadable, t.ColumnIndex(column)) ||
		slices.ContainsFunc(t.Children, func(id catalog.TableID) bool { return b.mayBeUnreadable(b.catalog.Table(id), column) }))
}

func readable(t *catalog.Table, c *catalog.Column) *builtin.Func {
	err := sqlerr.New(sqlerr.FeatureNotSupported, "column %q of table %q has a value that cannot be read as %s: change or delete that row", c.Name, t.Name, c.Type)
	return &builtin.Func{
		Name: fmt.Sprintf("readable %q.%q", t.Name, c.Name), Args: []value.Type{c.Type}, Result: c.Type, Strict: true,
		Eval: func(args []value.Value) (value.Value, error) {
			if args[0].Kind() == value.KindFailed {
				return value.Null, err
			}
			return args[0], nil
		},
	}
}
