package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (c *change) alterRelation(s *pg.AlterTableStmt) error {
	n := relationName(s.Relation)
	o, _, err := c.relation(n)
	if err != nil {
		return ignoreMissing(err, s.MissingOk)
	}
	if err := c.mustOwn(o, "table"); err != nil {
		return err
	}
	for _, node := range s.Cmds {
		switch cmd, t, v := node.GetAlterTableCmd(), c.table(n), c.view(n); {
		case cmd.Subtype == pg.AlterTableType_AT_ChangeOwner:
			err = c.setOwner(o, cmd.Newowner)
		case t != nil:
			err = c.alterTable(t, cmd)
		case v != nil:
			err = alterView(v, cmd)
		default:
			err = unsupportedCommand(cmd)
		}
		if err != nil {
			return err
		}
	}
	if t := c.table(n); t != nil {
		return c.checkDefinitions(t)
	}
	return nil
}

func unsupportedCommand(cmd *pg.AlterTableCmd) error {
	return sqlerr.Unsupported("%s, on the stand-in,", spell(strings.TrimPrefix(cmd.Subtype.String(), "AT_")))
}

func (c *change) alterTable(t *catalog.Table, cmd *pg.AlterTableCmd) error {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity:
		t.RowSecurity = cmd.Subtype == pg.AlterTableType_AT_EnableRowSecurity
	case pg.AlterTableType_AT_ForceRowSecurity, pg.AlterTableType_AT_NoForceRowSecurity:
		t.ForceRowSecurity = cmd.Subtype == pg.AlterTableType_AT_ForceRowSecurity
	case pg.AlterTableType_AT_AddColumn:
		return c.addColumnToRows(t, cmd)
	case pg.AlterTableType_AT_AddConstraint:
		if err := c.addConstraint(t, cmd.Def.GetConstraint()); err != nil {
			return err
		}
		if !cmd.Def.GetConstraint().SkipValidation {
			c.step(t, nil)
		}
	case pg.AlterTableType_AT_ValidateConstraint:
		c.step(t, nil)
	case pg.AlterTableType_AT_DropConstraint:
		if err := dropConstraint(t, cmd.Name); err != nil {
			return ignoreMissing(err, cmd.MissingOk)
		}
		return c.settleDependents(cmd.Behavior)
	case pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetCompression,
		pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_ReplicaIdentity,
		pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_SetLogged:
		// These tune PostgreSQL's storage, and change no answer.
	default:
		return c.alterColumn(t, cmd)
	}
	return nil
}

func (c *change) alterColumn(t *catalog.Table, cmd *pg.AlterTableCmd) error {
	if cmd.Name == "" {
		return unsupportedCommand(cmd)
	}
	index, err := findColumn(&t.Object, t.Columns, cmd.Name)
	if err != nil {
		return ignoreMissing(err, cmd.MissingOk)
	}
	switch column := t.Columns[index]; cmd.Subtype {
	case pg.AlterTableType_AT_ColumnDefault:
		if column.Identity != "" || column.Generated != "" {
			return sqlerr.New(sqlerr.SyntaxError, "column %q of relation %q is an identity or generated column", column.Name, t.Name)
		}
		column.Default, err = exprText(cmd.Def)
	case pg.AlterTableType_AT_SetNotNull:
		column.NotNull = true
		c.step(t, nil)
	case pg.AlterTableType_AT_DropNotNull:
		if slices.Contains(t.Key, index) {
			return sqlerr.New(invalidTable, "column %q is in a primary key", column.Name)
		}
		column.NotNull = false
	case pg.AlterTableType_AT_AddIdentity:
		err = c.addIdentity(t, index, cmd.Def.GetConstraint())
		c.step(t, nil)
	case pg.AlterTableType_AT_SetIdentity:
		err = c.setIdentity(t, index, cmd.Def.GetList().Items)
	case pg.AlterTableType_AT_DropIdentity:
		if column.Identity != "" {
			column.Identity, column.Default = "", ""
			c.dropCounters(t, func(owner int) bool { return owner == index })
		}
	case pg.AlterTableType_AT_AlterColumnType:
		err = c.alterColumnType(t, index, cmd.Def.GetColumnDef())
	case pg.AlterTableType_AT_DropColumn:
		c.dropColumn(t, index)
		err = c.settleDependents(cmd.Behavior)
	default:
		err = unsupportedCommand(cmd)
	}
	return err
}

// addColumnToRows adds a column to a table that may have rows. A constant default becomes the
// column's Missing value, so that no row changes. Any other is computed for each row.
func (c *change) addColumnToRows(t *catalog.Table, cmd *pg.AlterTableCmd) error {
	def := cmd.Def.GetColumnDef()
	if _, err := findColumn(&t.Object, t.Columns, def.Colname); err == nil && cmd.MissingOk {
		return nil
	}
	constraints, err := c.addColumn(t, def)
	if err != nil {
		return err
	}
	index := len(t.Columns) - 1
	column := t.Columns[index]
	var rewrite *Rewrite
	if column.Default != "" {
		v, constant, err := c.constant(column.Default, column.Type)
		switch {
		case err != nil:
			return err
		case !constant:
			c.publish()
			rewrite = &Rewrite{Column: index, Expr: column.Default}
		case !v.IsNull():
			column.Missing = new(string(value.AppendText(nil, v)))
		}
	}
	if err := c.addConstraints(t, constraints); err != nil {
		return err
	}
	if rewrite != nil || len(constraints) > 0 || column.Domain != "" || column.NotNull && column.Missing == nil {
		c.step(t, rewrite)
	}
	return nil
}

func (c *change) alterColumnType(t *catalog.Table, index int, def *pg.ColumnDef) error {
	column := t.Columns[index]
	if column.Generated != "" {
		return sqlerr.Unsupported("altering the type of a generated column")
	}
	column.Dropped = true
	user := c.firstDependent(func(d *dependent) bool { return d.pinsTypes })
	column.Dropped = false
	if user != nil {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot alter type of a column used by %s", user.what)
	}
	using, err := exprText(def.RawDefault)
	if err != nil {
		return err
	}
	c.publish()
	if err := c.setType(column, def); err != nil {
		return err
	}
	column.Missing = nil
	c.step(t, &Rewrite{Column: index, Expr: cmp.Or(using, Quote(column.Name))})
	return c.settleDependents(pg.DropBehavior_DROP_RESTRICT)
}

// dropColumn also drops the table's own indexes and constraints that use the column.
func (c *change) dropColumn(t *catalog.Table, index int) {
	column := t.Columns[index]
	uses := func(expr string) bool {
		tree, err := parse.Expression(expr)
		return err == nil && slices.Contains(mentionedColumns(tree), column.Name)
	}
	for _, i := range slices.Clone(t.Indexes) {
		if uses(i.Where) || slices.ContainsFunc(i.Columns, func(o value.Order) bool { return o.Column == index }) {
			removeIndex(t, i.Name)
		}
	}
	t.OtherIndexes = slices.DeleteFunc(t.OtherIndexes, func(i *catalog.OtherIndex) bool {
		return uses(i.Where) || slices.ContainsFunc(i.Exprs, uses)
	})
	t.Checks = slices.DeleteFunc(t.Checks, func(check *catalog.Check) bool { return uses(check.Expr) })
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return slices.Contains(k.Columns, index) })
	c.dropCounters(t, func(owner int) bool { return owner == index })
	*column = catalog.Column{Name: fmt.Sprintf("........pg.dropped.%d........", index+1), Type: value.Of(value.BaseText), Dropped: true}
}

func (c *change) alterOwner(s *pg.AlterOwnerStmt) error {
	var object *catalog.Object
	switch s.ObjectType {
	case pg.ObjectType_OBJECT_FUNCTION:
		f, err := c.findFunction(s.Object.GetObjectWithArgs())
		if err != nil {
			return err
		}
		object = &f.Object
	case pg.ObjectType_OBJECT_SCHEMA:
		schema, err := c.findSchema(s.Object.GetString_().GetSval())
		if err != nil {
			return err
		}
		object = &schema.Object
	default:
		return sqlerr.Unsupported("changing the owner of a %s", strings.ToLower(objectWord(s.ObjectType)))
	}
	if err := c.mustOwn(object, strings.ToLower(objectWord(s.ObjectType))); err != nil {
		return err
	}
	return c.setOwner(object, s.Newowner)
}

func (c *change) setOwner(o *catalog.Object, spec *pg.RoleSpec) error {
	owner, err := c.roleOf(spec)
	if err != nil {
		return err
	}
	if !CanBecome(c.cat, c.role.Name, owner.Name) {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be able to SET ROLE %q", owner.Name)
	}
	handOver(o, owner.Name)
	for _, s := range c.cat.StandIn.Sequences {
		if t := c.cat.Table(s.Table); t != nil && &t.Object == o {
			handOver(&s.Object, owner.Name)
		}
	}
	return nil
}

func handOver(o *catalog.Object, owner string) {
	for i := range o.Grants {
		if o.Grants[i].Role == o.Owner {
			o.Grants[i].Role = owner
		}
	}
	o.Owner = owner
}
