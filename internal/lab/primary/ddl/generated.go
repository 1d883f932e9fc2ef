package ddl

import (
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A generated column is computed each time that it is read. That gives what PostgreSQL has stored
// only if it depends on nothing but its row, and its functions stay as they are.

// formula is a generated column's plan as text, or "" if it has none.
func formula(cat *catalog.Catalog, t *catalog.Table, column *catalog.Column) (text string, immutable bool) {
	scalar, err := planner.Expression(cat, checking, t, column.Generated, column.Type)
	if err != nil {
		return "", true
	}
	immutable = true
	for _, e := range append(scalar.Args, scalar.Expr) {
		text, immutable = text+plan.Format(e, nil)+";", immutable && isImmutable(e)
	}
	return text, immutable
}

func isImmutable(e plan.Expr) bool {
	immutable := true
	switch e := e.(type) {
	case *plan.Setting, *plan.Now:
		return false
	case *plan.Call:
		immutable = !e.Func.Volatile
	}
	plan.Rewrite(e, func(operand plan.Expr) plan.Expr {
		immutable = immutable && isImmutable(operand)
		return operand
	})
	return immutable
}

// checkGenerated checks those of some new columns that are generated.
func (c *change) checkGenerated(t *catalog.Table, columns ...*catalog.Column) error {
	for _, column := range columns {
		if column.Generated == "" {
			continue
		}
		text, immutable := formula(c.cat, t, column)
		switch verdict := planner.MutabilityOf(c.cat, checking, t, column.Generated); {
		case verdict == planner.Mutable:
			return sqlerr.New(invalidDefinition, "generation expression is not immutable")
		case verdict == planner.MaybeMutable || !immutable:
			return maybeMutable("the generated column " + Quote(column.Name))
		}
		empty := *c.cat
		empty.Tables, empty.Views = nil, nil
		if alone, _ := formula(&empty, t, column); alone != text {
			return sqlerr.Unsupported("a generated column whose function reads a table, on the stand-in,")
		}
	}
	return nil
}

// keepGenerated fails if a statement on functions has changed what a generated column computes.
func (c *change) keepGenerated() error {
	for _, t := range c.cat.Tables {
		for i, column := range t.Columns {
			if column.Generated == "" {
				continue
			}
			old := c.before.Table(t.ID)
			before, _ := formula(c.before, old, old.Columns[i])
			switch after, _ := formula(c.cat, t, column); {
			case before == after:
			case before != "":
				return changesMeaning("the generated column " + column.Name + " of table " + t.Name)
			default:
				if err := c.checkGenerated(t, column); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
