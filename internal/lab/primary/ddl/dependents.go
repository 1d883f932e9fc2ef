package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// dependent is a definition that refers to other objects. The catalog records no dependencies:
// a definition depends on whatever it cannot be planned without.
type dependent struct {
	what string
	// id finds it in the catalog before the statement.
	id, text string
	check    func() error
	drop     func()
	// pinsTypes is set if the columns that it reads may not change their type.
	pinsTypes bool
}

func (c *change) dependents() (all []*dependent) {
	for _, t := range c.cat.Tables {
		all = append(all, c.tableDependents(t)...)
	}
	for _, v := range c.cat.Views {
		all = append(all, &dependent{
			what: "view " + v.Name, id: "view " + Qualified(&v.Object), text: v.Query, pinsTypes: true,
			check: func() error { _, err := describe(c.cat, v.Query); return err },
			drop:  func() { c.cat.Views = without(c.cat.Views, v) },
		})
	}
	for _, f := range c.cat.Functions {
		if f.Unsupported != sought {
			all = append(all, &dependent{
				what: "function " + f.Name, id: fmt.Sprint("function ", Qualified(&f.Object), f.Args), text: f.Body,
				check: func() error { return c.checkFunction(f) },
				drop:  func() { f.Unsupported = sought },
			})
		}
	}
	return all
}

// firstDependent finds a definition that is wanted and that the statement has broken, or returns nil.
func (c *change) firstDependent(wanted func(*dependent) bool) *dependent {
	earlier := sync.OnceValue((&change{cat: c.before}).dependents)
	return find(c.dependents(), func(d *dependent) bool {
		if !wanted(d) || !d.broken() {
			return false
		}
		old := find(earlier(), func(old *dependent) bool { return old.id == d.id })
		return old == nil || !old.broken()
	})
}

// sought marks a function as unsupported, so that each definition that calls it counts as broken.
const sought = "it is sought by the statement in progress"

func (d *dependent) broken() bool {
	err := d.check()
	return unlessUnsupported(err) != nil || err != nil && strings.Contains(err.Error(), sought)
}

func (c *change) tableDependents(t *catalog.Table) (all []*dependent) {
	add := func(kind, name, text string, check func() error, drop func()) {
		what := fmt.Sprintf("%s %s on table %s", kind, name, t.Name)
		all = append(all, &dependent{what: what, id: fmt.Sprint(t.ID, kind, name), text: text, check: check, drop: drop, pinsTypes: kind == "policy"})
	}
	for _, p := range t.Policies {
		add("policy", p.Name, p.Using+p.WithCheck, func() error { return checkPolicy(c.cat, t, p) }, func() { t.Policies = without(t.Policies, p) })
	}
	for _, k := range t.ForeignKeys {
		add("constraint", k.Name, "", func() error { return c.checkForeignKey(t, k) }, func() { t.ForeignKeys = without(t.ForeignKeys, k) })
	}
	for _, k := range t.Checks {
		add("constraint", k.Name, k.Expr, func() error { return checkCondition(c.cat, t, k.Expr) }, func() { t.Checks = without(t.Checks, k) })
	}
	for _, i := range t.Indexes {
		add("index", i.Name, i.Where, func() error { return checkCondition(c.cat, t, i.Where) }, func() { removeIndex(t, i.Name) })
	}
	for _, i := range t.OtherIndexes {
		if i.Unique {
			add("index", i.Name, i.Where+strings.Join(i.Exprs, " "), func() error { return checkOtherIndex(c.cat, t, i) }, func() { removeIndex(t, i.Name) })
		}
	}
	for i, column := range t.Columns {
		add("column", column.Name, column.Generated, func() error { return c.checkColumn(t, column) }, func() { c.dropColumn(t, i) })
		add("default of column", column.Name, column.Default, func() error { return c.checkDefault(column) }, func() { column.Default, column.Unsupported = "", "" })
	}
	return all
}

func qualifiedName(qualified string) name {
	schema, rest, _ := strings.Cut(qualified, ".")
	return name{schema, rest}
}

func (c *change) checkColumn(t *catalog.Table, column *catalog.Column) error {
	if column.Domain != "" && c.domain(qualifiedName(column.Domain)) == nil ||
		column.Type.Base == value.BaseEnum && c.enum(qualifiedName(column.Type.Name)) == nil {
		return sqlerr.New(sqlerr.UndefinedObject, "the type of column %q does not exist", column.Name)
	}
	return checkExpr(c.cat, t, column.Generated, column.Type)
}

// checkDefault also looks for the sequences that a default names.
func (c *change) checkDefault(column *catalog.Column) error {
	if tree, err := parse.Expression(column.Default); err == nil && mentions(column.Default, "nextval") {
		for _, call := range calls(tree) {
			if lastWord(call.Funcname) != "nextval" || len(call.Args) != 1 {
				continue
			}
			arg := cmp.Or(call.Args[0].GetTypeCast().GetArg(), call.Args[0])
			if name := arg.GetAConst().GetSval(); name != nil {
				if _, err := FindSequence(c.cat, name.Sval); err != nil {
					return err
				}
			}
		}
	}
	return checkExpr(c.cat, nil, column.Default, column.Type)
}

// checkFunction checks the rows that a function returns, and a body in the standard's form.
func (c *change) checkFunction(f *catalog.Function) error {
	if _, exists := c.resultColumns(f); f.ResultRow != "" && !exists {
		return sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", f.ResultRow)
	}
	if body, standard := bodyForm(f); standard {
		return checkBody(c.cat, f, body)
	}
	return nil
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
	for c.followResultRows(); ; {
		d := c.firstDependent(func(*dependent) bool { return true })
		switch {
		case d == nil:
			c.cat.Functions = slices.DeleteFunc(c.cat.Functions, func(f *catalog.Function) bool { return f.Unsupported == sought })
			return nil
		case behavior != pg.DropBehavior_DROP_CASCADE:
			return sqlerr.New(dependentObjects, "cannot drop or change this object because %s depends on it", d.what)
		}
		d.drop()
	}
}

// unlessUnsupported lets a definition stand that PostgreSQL would accept, though it cannot be
// planned now. A statement that uses it then gets the planner's error.
func unlessUnsupported(err error) error {
	if err != nil && slices.Contains([]sqlerr.Code{sqlerr.FeatureNotSupported, sqlerr.InsufficientPrivilege, invalidDefinition}, sqlerr.From(err).Code) {
		return nil
	}
	return err
}

func checkCondition(cat *catalog.Catalog, t *catalog.Table, expr string) error {
	return checkExpr(cat, t, expr, value.Of(value.BaseBool))
}

func checkPolicy(cat *catalog.Catalog, t *catalog.Table, p *catalog.Policy) error {
	using, withCheck := checkCondition(cat, t, p.Using), checkCondition(cat, t, p.WithCheck)
	return cmp.Or(unlessUnsupported(using), unlessUnsupported(withCheck), errors.Join(using, withCheck))
}

func checkOtherIndex(cat *catalog.Catalog, t *catalog.Table, index *catalog.OtherIndex) error {
	_, err := describe(cat, "SELECT "+strings.Join(index.Exprs, ", ")+" FROM "+Qualified(&t.Object))
	return cmp.Or(err, checkCondition(cat, t, index.Where))
}
