package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// dependent is a definition that refers to other objects. The catalog records no dependencies:
// a definition depends on whatever it cannot be planned without.
type dependent struct {
	what  string
	check func() error
	drop  func()
	// pinsTypes is set if the columns that it reads may not change their type.
	pinsTypes bool
}

// firstDependent finds a definition that is wanted and broken, or returns nil.
func (c *change) firstDependent(wanted func(*dependent) bool) *dependent {
	var all []*dependent
	for _, t := range c.cat.Tables {
		all = append(all, c.tableDependents(t)...)
	}
	for _, v := range c.cat.Views {
		all = append(all, &dependent{
			what: "view " + v.Name, pinsTypes: true,
			check: func() error { _, err := describe(c.cat, v.Query); return err },
			drop:  func() { c.cat.Views = without(c.cat.Views, v) },
		})
	}
	return find(all, func(d *dependent) bool { return wanted(d) && unlessUnsupported(d.check()) != nil })
}

func (c *change) tableDependents(t *catalog.Table) (all []*dependent) {
	add := func(kind, name string, check func() error, drop func()) {
		what := fmt.Sprintf("%s %s on table %s", kind, name, t.Name)
		all = append(all, &dependent{what: what, check: check, drop: drop, pinsTypes: kind == "policy"})
	}
	for _, p := range t.Policies {
		add("policy", p.Name, func() error { return checkPolicy(c.cat, t, p) }, func() { t.Policies = without(t.Policies, p) })
	}
	for _, k := range t.ForeignKeys {
		add("constraint", k.Name, func() error { return c.checkForeignKey(t, k) }, func() { t.ForeignKeys = without(t.ForeignKeys, k) })
	}
	for _, k := range t.Checks {
		add("constraint", k.Name, func() error { return checkCondition(c.cat, t, k.Expr) }, func() { t.Checks = without(t.Checks, k) })
	}
	for _, i := range t.Indexes {
		add("index", i.Name, func() error { return checkCondition(c.cat, t, i.Where) }, func() { removeIndex(t, i.Name) })
	}
	for _, i := range t.OtherIndexes {
		if i.Unique {
			add("index", i.Name, func() error { return checkOtherIndex(c.cat, t, i) }, func() { removeIndex(t, i.Name) })
		}
	}
	for i, column := range t.Columns {
		add("column", column.Name, func() error { return c.checkColumn(t, column) }, func() { c.dropColumn(t, i) })
		add("default of column", column.Name, func() error { return checkExpr(c.cat, nil, column.Default, column.Type) }, func() { column.Default = "" })
	}
	return all
}

func (c *change) checkColumn(t *catalog.Table, column *catalog.Column) error {
	parts := func(qualified string) name {
		schema, rest, _ := strings.Cut(qualified, ".")
		return name{schema, rest}
	}
	if column.Domain != "" && c.domain(parts(column.Domain)) == nil ||
		column.Type.Base == value.BaseEnum && c.enum(parts(column.Type.Name)) == nil {
		return sqlerr.New(sqlerr.UndefinedObject, "the type of column %q does not exist", column.Name)
	}
	return checkExpr(c.cat, t, column.Generated, column.Type)
}

// checkDefinitions checks everything that a table's definition says.
func (c *change) checkDefinitions(t *catalog.Table) error {
	for _, d := range c.tableDependents(t) {
		if err := unlessUnsupported(d.check()); err != nil {
			return err
		}
	}
	return nil
}

// settleDependents drops what the statement broke, or refuses the statement.
func (c *change) settleDependents(behavior pg.DropBehavior) error {
	for {
		d := c.firstDependent(func(*dependent) bool { return true })
		switch {
		case d == nil:
			return nil
		case behavior != pg.DropBehavior_DROP_CASCADE:
			return sqlerr.New(dependentObjects, "cannot drop or change this object because %s depends on it: %v", d.what, d.check())
		}
		d.drop()
	}
}

// unlessUnsupported lets a definition stand that PostgreSQL would accept, though it cannot be
// planned now. A statement that uses it then gets the planner's error.
func unlessUnsupported(err error) error {
	if err != nil && slices.Contains([]sqlerr.Code{sqlerr.FeatureNotSupported, sqlerr.InsufficientPrivilege, infiniteRecursion}, sqlerr.From(err).Code) {
		return nil
	}
	return err
}

func checkCondition(cat *catalog.Catalog, t *catalog.Table, expr string) error {
	return checkExpr(cat, t, expr, value.Of(value.BaseBool))
}

func checkPolicy(cat *catalog.Catalog, t *catalog.Table, p *catalog.Policy) error {
	return cmp.Or(unlessUnsupported(checkCondition(cat, t, p.Using)), checkCondition(cat, t, p.WithCheck))
}

func checkOtherIndex(cat *catalog.Catalog, t *catalog.Table, index *catalog.OtherIndex) error {
	_, err := describe(cat, "SELECT "+strings.Join(index.Exprs, ", ")+" FROM "+Qualified(&t.Object))
	return cmp.Or(err, checkCondition(cat, t, index.Where))
}
