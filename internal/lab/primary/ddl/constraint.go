package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// addConstraints adds foreign keys last, since one may refer to a key of the same table.
func (c *change) addConstraints(t *catalog.Table, constraints []*pg.Constraint) error {
	for _, foreign := range []bool{false, true} {
		for _, con := range constraints {
			if (con.Contype == pg.ConstrType_CONSTR_FOREIGN) != foreign {
				continue
			}
			if err := c.addConstraint(t, con); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) addConstraint(t *catalog.Table, con *pg.Constraint) error {
	if con.Conname != "" && constraintName(t, con.Conname) != nil {
		return duplicateConstraint(t, con.Conname)
	}
	switch con.Contype {
	case pg.ConstrType_CONSTR_CHECK:
		return c.addCheck(t, con)
	case pg.ConstrType_CONSTR_PRIMARY, pg.ConstrType_CONSTR_UNIQUE:
		return c.addKey(t, con)
	case pg.ConstrType_CONSTR_FOREIGN:
		return c.addForeignKey(t, con)
	default:
		return sqlerr.Unsupported("the constraint %s", strings.TrimPrefix(con.Contype.String(), "CONSTR_"))
	}
}

func duplicateConstraint(t *catalog.Table, name string) error {
	return sqlerr.New(duplicateObject, "constraint %q for relation %q already exists", name, t.Name)
}

// validateConstraint has the rows checked against a constraint that was added as NOT VALID.
func (c *change) validateConstraint(t *catalog.Table, name string) error {
	check := find(t.Checks, func(c *catalog.Check) bool { return c.Name == name })
	switch key := find(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Name == name }); {
	case check != nil:
		check.NotValid, check.Validated = false, true
	case key != nil:
		key.NotValid, key.MayBeNotValid = false, false
	case constraintName(t, name) != nil:
		return sqlerr.New(wrongObjectType, "constraint %q of relation %q is not a foreign key or check constraint", name, t.Name)
	default:
		return sqlerr.New(sqlerr.UndefinedObject, "constraint %q of relation %q does not exist", name, t.Name)
	}
	c.unproven = append(c.unproven, name)
	c.prove(t)
	return nil
}

// constraintName points to the name of a table's constraint, or is nil if it has none so named.
func constraintName(t *catalog.Table, name string) *string {
	if check := find(t.Checks, func(c *catalog.Check) bool { return c.Name == name }); check != nil {
		return &check.Name
	}
	if key := find(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Name == name }); key != nil {
		return &key.Name
	}
	if originOf(t, name) == catalog.ByCreateIndex {
		return nil
	}
	return indexName(t, name)
}

func (c *change) addCheck(t *catalog.Table, con *pg.Constraint) error {
	expr, err := rowExprText(con.RawExpr)
	if err != nil {
		return err
	}
	columns := mentionedColumns(con.RawExpr)
	if len(columns) > 1 {
		columns = nil
	}
	check := &catalog.Check{Name: cmp.Or(con.Conname, c.chooseName(t, columns, "check")), Expr: expr, NotValid: con.SkipValidation, Validated: !con.SkipValidation}
	t.Checks = append(t.Checks, check)
	if !check.NotValid {
		c.unproven = append(c.unproven, check.Name)
	}
	return nil
}

func (c *change) addKey(t *catalog.Table, con *pg.Constraint) error {
	if con.Initdeferred || con.Indexname != "" {
		return sqlerr.Unsupported("a key that is deferred or USING INDEX")
	}
	index := &pg.IndexStmt{
		Idxname: cmp.Or(con.Conname, c.chooseName(t, words(con.Keys), "key")), AccessMethod: "btree",
		Isconstraint: true, Unique: true, Deferrable: con.Deferrable, NullsNotDistinct: con.NullsNotDistinct, Primary: con.Contype == pg.ConstrType_CONSTR_PRIMARY,
	}
	for i, column := range words(con.Keys) {
		if slices.Contains(words(con.Keys[:i]), column) {
			return sqlerr.New(duplicateColumn, "column %q appears twice in a key", column)
		}
		index.IndexParams = append(index.IndexParams, indexElement(column))
	}
	for _, column := range words(con.Including) {
		index.IndexIncludingParams = append(index.IndexIncludingParams, indexElement(column))
	}
	if index.Primary {
		index.Idxname = cmp.Or(con.Conname, c.chooseName(t, nil, "pkey"))
		if err := setKey(t, con.Keys); err != nil {
			return err
		}
	}
	return c.addIndex(t, index)
}

func indexElement(column string) *pg.Node {
	return &pg.Node{Node: &pg.Node_IndexElem{IndexElem: &pg.IndexElem{Name: column}}}
}

func setKey(t *catalog.Table, columns []*pg.Node) (err error) {
	if t.Key != nil {
		return sqlerr.New(invalidTable, "multiple primary keys for table %q are not allowed", t.Name)
	}
	if t.Key, err = FindColumns(t, columns); err != nil {
		return err
	}
	for _, column := range t.Key {
		if t.Columns[column].Generated != "" {
			return sqlerr.Unsupported("a primary key on a generated column")
		}
		t.Columns[column].NotNull = true
	}
	return nil
}

var keyActions = map[string]string{"r": "RESTRICT", "c": "CASCADE", "n": "SET NULL", "d": "SET DEFAULT"}

func (c *change) addForeignKey(t *catalog.Table, con *pg.Constraint) (err error) {
	if con.FkMatchtype == "f" || len(con.FkDelSetCols) > 0 {
		return sqlerr.Unsupported("a foreign key with MATCH FULL or a column list in its action")
	}
	parent := c.table(relationName(con.Pktable))
	switch {
	case parent == nil:
		return sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", con.Pktable.Relname)
	case c.builtIn(parent.Schema) || !c.cat.Authority(c.role.Name).May("REFERENCES", &parent.Object):
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for table %s", parent.Name)
	}
	key := &catalog.ForeignKey{
		Name: cmp.Or(con.Conname, c.chooseName(t, words(con.FkAttrs), "fkey")), Table: parent.ID, References: parent.Key,
		OnDelete: keyActions[con.FkDelAction], OnUpdate: keyActions[con.FkUpdAction], Deferred: con.Initdeferred, NotValid: con.SkipValidation,
	}
	if key.Columns, err = FindColumns(t, con.FkAttrs); err != nil {
		return err
	}
	if len(con.PkAttrs) > 0 {
		if key.References, err = FindColumns(parent, con.PkAttrs); err != nil {
			return err
		}
	}
	for i, column := range key.Columns[:min(len(key.Columns), len(key.References))] {
		from, to := t.Columns[column], parent.Columns[key.References[i]]
		if _, err := builtin.Cast(from.Type, to.Type, builtin.Implicit); err == nil && !mayRefer(from, to) {
			return sqlerr.Unsupported("a foreign key from a generated column, or between types that need a conversion, on the stand-in,")
		}
	}
	t.ForeignKeys = append(t.ForeignKeys, key)
	if !key.NotValid {
		c.unproven = append(c.unproven, key.Name)
	}
	return c.checkForeignKey(t, key)
}

func (c *change) checkForeignKey(t *catalog.Table, key *catalog.ForeignKey) error {
	parent := c.cat.Table(key.Table)
	if parent == nil || UniqueIndex(parent, key.References) == nil || len(key.References) != len(key.Columns) {
		return sqlerr.New(invalidForeignKey, "there is no unique constraint matching given keys for the table that %q refers to", key.Name)
	}
	for i, column := range key.Columns {
		if !mayRefer(t.Columns[column], parent.Columns[key.References[i]]) {
			return sqlerr.New(sqlerr.DatatypeMismatch, "foreign key constraint %q cannot be implemented", key.Name)
		}
	}
	return nil
}

func mayRefer(from, to *catalog.Column) bool {
	return from.Generated == "" && from.Type.Kind() == to.Type.Kind()
}

// UniqueIndex finds the index that makes a set of columns unique in the whole table, or returns nil.
func UniqueIndex(t *catalog.Table, columns []int) *catalog.Index {
	return find(t.Indexes, func(index *catalog.Index) bool {
		other := func(o value.Order) bool { return !slices.Contains(columns, o.Column) }
		return index.Unique && index.Where == "" && len(index.Columns) == len(columns) && !slices.ContainsFunc(index.Columns, other)
	})
}

func dropConstraint(t *catalog.Table, name string) error {
	if constraintName(t, name) == nil {
		return sqlerr.New(sqlerr.UndefinedObject, "constraint %q of relation %q does not exist", name, t.Name)
	}
	t.Checks = slices.DeleteFunc(t.Checks, func(c *catalog.Check) bool { return c.Name == name })
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.Name == name })
	if constraintName(t, name) != nil { // A plain index may have the name of a check or a foreign key.
		removeIndex(t, name)
	}
	return nil
}
