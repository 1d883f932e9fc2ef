package ddl

import (
	"cmp"
	"fmt"
	"maps"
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
	return c.keepingMeanings(o, func() error { return c.runCommands(o, s.Cmds) })
}

// pass says when a command runs, as in PostgreSQL: first those that drop something, then all changes
// of type together, and then the others in their order. Only a USING still reads a column that is dropped.
func pass(cmd *pg.AlterTableCmd) int {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity:
		return 0
	case pg.AlterTableType_AT_AlterColumnType:
		return 1
	case pg.AlterTableType_AT_DropColumn:
		return 2
	}
	if cmd.Subtype == pg.AlterTableType_AT_ColumnDefault && cmd.Def == nil {
		return 0
	}
	return 3
}

func (c *change) runCommands(o *catalog.Object, nodes []*pg.Node) (err error) {
	var cmds, types []*pg.AlterTableCmd
	for _, node := range nodes {
		cmd := node.GetAlterTableCmd()
		if cmd.Subtype == pg.AlterTableType_AT_AlterColumnType {
			if types = append(types, cmd); len(types) > 1 {
				continue
			}
		}
		cmds = append(cmds, cmd)
	}
	slices.SortStableFunc(cmds, func(a, b *pg.AlterTableCmd) int { return pass(a) - pass(b) })
	t, v := c.table(nameOf(o)), c.view(nameOf(o))
	var mutable map[string]error
	for _, cmd := range cmds {
		switch {
		case t != nil && cmd.Subtype == pg.AlterTableType_AT_AlterColumnType:
			mutable = c.mutableIndexes(t)
			err = c.alterTypes(t, types)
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
	switch {
	case t == nil:
		return nil
	case len(types) > 0:
		if err := c.settleDependents(pg.DropBehavior_DROP_RESTRICT); err != nil {
			return err
		}
		refusals := c.mutableIndexes(t)
		for _, index := range slices.Sorted(maps.Keys(refusals)) {
			if mutable[index] == nil {
				return refusals[index]
			}
		}
	}
	return c.checkDefinitions(t)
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
			c.prove(t)
		}
	case pg.AlterTableType_AT_ValidateConstraint:
		return c.validateConstraint(t, cmd.Name)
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
		column.Default, err = rowExprText(cmd.Def)
		column.Unsupported = ""
	case pg.AlterTableType_AT_SetNotNull:
		column.NotNull = true
		c.prove(t)
	case pg.AlterTableType_AT_DropNotNull:
		if column.Identity != "" {
			return sqlerr.New(sqlerr.SyntaxError, "column %q of relation %q is an identity column", column.Name, t.Name)
		}
		if slices.Contains(t.Key, index) {
			return sqlerr.New(invalidTable, "column %q is in a primary key", column.Name)
		}
		column.NotNull = false
	case pg.AlterTableType_AT_AddIdentity:
		err = c.addIdentity(t, index, cmd.Def.GetConstraint())
		c.prove(t)
	case pg.AlterTableType_AT_SetIdentity:
		err = c.setIdentity(t, index, cmd.Def.GetList().Items)
	case pg.AlterTableType_AT_DropIdentity:
		if column.Identity != "" {
			column.Identity, column.Default = "", ""
			c.dropCounters(t, func(owner int) bool { return owner == index })
		}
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
	var rewrite []Computed
	if column.Default != "" {
		v, constant, err := c.constant(column.Default, column.Type)
		switch {
		case err != nil:
			return err
		case !constant:
			c.publish()
			rewrite = []Computed{{Column: index, Expr: column.Default}}
		case !v.IsNull():
			column.Missing = new(string(value.AppendText(nil, v)))
		}
	}
	if err := cmp.Or(c.addConstraints(t, constraints), c.checkGenerated(t, column)); err != nil {
		return err
	}
	if rewrite != nil || len(constraints) > 0 || column.Domain != "" || column.Generated != "" || column.NotNull && column.Missing == nil {
		c.step(t, rewrite)
	}
	return nil
}

// Mentions reports whether a stored expression over a table's row reads one of its columns.
func Mentions(expr string, column *catalog.Column) bool {
	tree, err := parse.Expression(expr)
	return err == nil && slices.Contains(mentionedColumns(tree), column.Name)
}

// dropColumn also drops the table's own indexes and constraints that use the column.
func (c *change) dropColumn(t *catalog.Table, index int) {
	column := t.Columns[index]
	uses := func(expr string) bool { return Mentions(expr, column) }
	for _, i := range slices.Clone(t.Indexes) {
		if uses(i.Where) || slices.Contains(i.Included, index) || slices.ContainsFunc(i.Columns, func(o value.Order) bool { return o.Column == index }) {
			removeIndex(t, i.Name)
		}
	}
	t.OtherIndexes = slices.DeleteFunc(t.OtherIndexes, func(i *catalog.OtherIndex) bool {
		return uses(i.Where) || slices.Contains(i.Included, index) || slices.ContainsFunc(i.Exprs, uses)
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
	if t := find(c.cat.Tables, func(t *catalog.Table) bool { return &t.Object == o }); t != nil {
		regrantColumns(t.Columns, o.Owner, owner.Name)
	} else if v := find(c.cat.Views, func(v *catalog.View) bool { return &v.Object == o }); v != nil {
		regrantColumns(v.Columns, o.Owner, owner.Name)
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
	regrant(o.Grants, o.Owner, owner)
	o.Owner = owner
}

func regrantColumns(columns []*catalog.Column, from, to string) {
	for _, column := range columns {
		regrant(column.Grants, from, to)
	}
}

func regrant(grants []catalog.Grant, from, to string) {
	for i := range grants {
		if grants[i].Role == from {
			grants[i].Role = to
		}
	}
}
