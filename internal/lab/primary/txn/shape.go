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

// shape is what writes need to know of a table under one catalog. Its expressions run as one role.
type shape struct {
	table     *catalog.Table
	role      string
	sortedKey []int
	// These start the names of a row's two locks.
	rowSeed, identitySeed uint64
	// tableLocks names the table, and those on either side of its foreign keys.
	tableLocks []uint64
	notNull    []int
	generated  []generated
	uniques    []*unique
	// parents are the table's own foreign keys, and children those that refer to it.
	parents, children []*reference
}

type shapeKey struct {
	table catalog.TableID
	role  string
}

// generated is a column that readers compute. A write computes it too, to refuse a row for which that fails.
type generated struct {
	column int
	value  *plan.Scalar
}

func (tx *Tx) shape(cat *catalog.Catalog, id catalog.TableID, role string) (*shape, error) {
	if cat != tx.shapesOf {
		tx.shapes, tx.shapesOf = map[shapeKey]*shape{}, cat
	}
	if s := tx.shapes[shapeKey{id, role}]; s != nil {
		return s, nil
	}
	t := cat.Table(id)
	s := &shape{table: t, role: role, sortedKey: slices.Sorted(slices.Values(t.Key)), rowSeed: lockSeed(rowLock, id), identitySeed: lockSeed(identityLock, id)}
	if err := cmp.Or(tx.addColumns(cat, s), tx.addUniques(cat, s)); err != nil {
		return nil, err
	}
	s.addReferences(cat)
	tx.shapes[shapeKey{id, role}] = s
	return s, nil
}

// rowLock names the lock of a row in a table with a primary key.
func (s *shape) rowLock(row value.Row) uint64 { return keyName(s.rowSeed, keyOf(row, s.sortedKey)) }

// identityLock names the lock that keeps such a row from being deleted or getting new keys.
func (s *shape) identityLock(row value.Row) uint64 {
	return keyName(s.identitySeed, keyOf(row, s.sortedKey))
}

func (tx *Tx) expression(cat *catalog.Catalog, role string, t *catalog.Table, sql string, want value.Type) (*plan.Scalar, error) {
	return planner.Expression(cat, planner.Options{Role: role, Function: tx.host.Function}, t, sql, want)
}

func (tx *Tx) condition(cat *catalog.Catalog, role string, t *catalog.Table, sql string) (*plan.Scalar, error) {
	if sql == "" {
		return nil, nil
	}
	return tx.expression(cat, role, t, sql, value.Of(value.BaseBool))
}

// addColumns adds the columns that must have a value, and those that are generated. The planner
// adds the CHECKs of the table and of its domains to each write.
func (tx *Tx) addColumns(cat *catalog.Catalog, s *shape) error {
	for i, column := range s.table.Columns {
		if column.Generated == "" {
			if column.NotNull {
				s.notNull = append(s.notNull, i)
			}
			continue
		}
		scalar, err := tx.expression(cat, s.role, s.table, ddl.Quote(column.Name), value.Type{})
		if err == nil {
			s.generated = append(s.generated, generated{i, scalar})
		} else if !refusesOnlyReads(column, err) {
			return err
		}
	}
	return nil
}

// refusesOnlyReads reports whether a generated column failed for a limit of the stand-in that a write can ignore.
func refusesOnlyReads(column *catalog.Column, err error) bool {
	return !column.NotNull && sqlerr.From(err).Code == sqlerr.FeatureNotSupported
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
	for _, g := range s.generated {
		switch v, err := r.eval(g.value, row); {
		case err != nil && !refusesOnlyReads(s.table.Columns[g.column], err):
			return err
		case v.IsNull() && s.table.Columns[g.column].NotNull:
			return nullError(s.table, g.column)
		}
	}
	return nil
}
