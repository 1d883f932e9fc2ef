package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// alterTypes changes the types of columns in one rewrite, so that each USING reads the old row.
func (c *change) alterTypes(t *catalog.Table, cmds []*pg.AlterTableCmd) error {
	var rewrite []Computed
	for _, cmd := range cmds {
		index, err := findColumn(&t.Object, t.Columns, cmd.Name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(rewrite, func(other Computed) bool { return other.Column == index }) {
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of column %q twice", cmd.Name)
		}
		using, err := rowExprText(cmd.Def.GetColumnDef().RawDefault)
		if err := cmp.Or(err, c.mayRetype(t.Columns[index])); err != nil {
			return err
		}
		rewrite = append(rewrite, Computed{Column: index, Expr: cmp.Or(using, Quote(cmd.Name))})
	}
	c.publish()
	for i, cmd := range cmds {
		index := rewrite[i].Column
		column := t.Columns[index]
		old := column.Type
		err := c.setType(column, cmd.Def.GetColumnDef())
		if typeText(old) != typeText(column.Type) && isBareString(column.Default) { // It was read as the old type.
			column.Default += "::" + typeText(old)
		}
		column.Missing = nil
		if err == nil && column.Identity != "" && c.counter(t, index) != nil {
			err = cmp.Or(setSequenceType(c.counter(t, index), column.Type), checkSequence(c.counter(t, index)))
		}
		if err != nil {
			return err
		}
	}
	c.step(t, rewrite)
	return nil
}

func isBareString(expr string) bool {
	tree, err := parse.Expression(expr)
	return err == nil && tree.GetAConst().GetSval() != nil
}

func (c *change) mayRetype(column *catalog.Column) error {
	if column.Generated != "" {
		return sqlerr.Unsupported("altering the type of a generated column")
	}
	column.Dropped = true
	user := c.firstDependent(func(d *dependent) bool { return d.pinsTypes })
	column.Dropped = false
	if user != nil {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of a column used by %s", user.what)
	}
	return nil
}
