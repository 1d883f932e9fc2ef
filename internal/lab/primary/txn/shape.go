package txn

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// shape is what writes need to know of a table under one catalog.
type shape struct {
	table     *catalog.Table
	sortedKey []int
	rowSeed   uint64
	// tableLocks names the table, and those on either side of its foreign keys.
	tableLocks []uint64
	notNull    []int
	rules      []rule
	uniques    []*unique
	// parents are the table's own foreign keys, and children those that refer to it.
	parents, children []*reference
}

// rule is a condition that a row must not make false.
type rule struct {
	holds *plan.Scalar
	err   error
}

func (tx *Tx) shape(cat *catalog.Catalog, id catalog.TableID) (*shape, error) {
	if cat != tx.shapesOf {
		tx.shapes, tx.shapesOf = map[catalog.TableID]*shape{}, cat
	}
	if s := tx.shapes[id]; s != nil {
		return s, nil
	}
	t := cat.Table(id)
	s := &shape{table: t, sortedKey: slices.Sorted(slices.Values(t.Key)), rowSeed: lockSeed(rowLock, id)}
	if err := cmp.Or(tx.addNotNull(cat, s), tx.addUniques(cat, s)); err != nil {
		return nil, err
	}
	s.addReferences(cat)
	tx.shapes[id] = s
	return s, nil
}

func (tx *Tx) expression(cat *catalog.Catalog, t *catalog.Table, sql string, want value.Type) (*plan.Scalar, error) {
	return planner.Expression(cat, planner.Options{Role: ddl.Superuser, Function: tx.host.Function}, t, sql, want)
}

func (tx *Tx) condition(cat *catalog.Catalog, t *catalog.Table, sql string) (*plan.Scalar, error) {
	if sql == "" {
		return nil, nil
	}
	return tx.expression(cat, t, sql, value.Of(value.BaseBool))
}

// addNotNull adds the columns that must have a value. The planner adds the CHECKs of the table and
// of its domains to each write.
func (tx *Tx) addNotNull(cat *catalog.Catalog, s *shape) error {
	for i, column := range s.table.Columns {
		switch {
		case !column.NotNull:
		case column.Generated == "":
			s.notNull = append(s.notNull, i)
		default:
			holds, err := tx.condition(cat, s.table, ddl.Quote(column.Name)+" IS NOT NULL")
			if err != nil {
				return err
			}
			s.rules = append(s.rules, rule{holds, nullError(s.table, i)})
		}
	}
	return nil
}

func nullError(t *catalog.Table, column int) error {
	return sqlerr.New(notNullViolation, "null value in column %q of relation %q violates not-null constraint", t.Columns[column].Name, t.Name)
}

func (r *run) checkColumns(s *shape, row value.Row) error {
	for _, column := range s.notNull {
		if row.Cell(column) == "" {
			return nullError(s.table, column)
		}
	}
	return r.obeys(s.rules, row)
}

func (r *run) obeys(rules []rule, row value.Row) error {
	for _, rule := range rules {
		if v, err := r.eval(rule.holds, row); err != nil || v == value.False {
			return cmp.Or(err, rule.err)
		}
	}
	return nil
}
