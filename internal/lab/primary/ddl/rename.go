package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func renameTag(kind pg.ObjectType) string {
	if kind == pg.ObjectType_OBJECT_COLUMN || kind == pg.ObjectType_OBJECT_TABCONSTRAINT {
		return "ALTER TABLE"
	}
	return "ALTER " + objectWord(kind)
}

func (c *change) rename(s *pg.RenameStmt) error {
	switch {
	case s.RenameType == pg.ObjectType_OBJECT_FUNCTION:
		return c.renameFunction(s.Object.GetObjectWithArgs(), s.Newname)
	case s.RenameType == pg.ObjectType_OBJECT_TYPE || s.RenameType == pg.ObjectType_OBJECT_DOMAIN:
		return c.renameType(dottedName(s.Object.GetList().Items), s.Newname)
	case s.Relation == nil:
		return sqlerr.Unsupported("renaming a %s", strings.ToLower(objectWord(s.RenameType)))
	}
	n := relationName(s.Relation)
	if s.RenameType == pg.ObjectType_OBJECT_INDEX {
		t, err := c.ownIndex(n)
		if err != nil {
			return ignoreMissing(err, s.MissingOk)
		}
		return c.renameIndex(t, n.name, s.Newname)
	}
	o, columns, err := c.relation(n)
	if err != nil {
		return ignoreMissing(err, s.MissingOk)
	}
	if err := c.mustOwn(o, "table"); err != nil {
		return err
	}
	var rename func() error
	switch t := c.table(n); {
	case c.sequence(n) != nil:
		return sqlerr.Unsupported("renaming a sequence")
	case s.RenameType == pg.ObjectType_OBJECT_COLUMN:
		rename = func() error { return c.renameColumn(o, columns, s.Subname, s.Newname) }
	case s.Subname == "":
		rename = func() error { return c.renameRelation(o, s.Newname) }
	case t != nil && s.RenameType == pg.ObjectType_OBJECT_POLICY:
		return renamePolicy(t, s.Subname, s.Newname)
	case t != nil && s.RenameType == pg.ObjectType_OBJECT_TABCONSTRAINT:
		return c.renameConstraint(t, s.Subname, s.Newname)
	default:
		return sqlerr.Unsupported("renaming a %s", strings.ToLower(objectWord(s.RenameType)))
	}
	return c.keepingMeanings(o, func() error {
		if err := rename(); err != nil {
			return err
		}
		return c.settleDependents(pg.DropBehavior_DROP_RESTRICT)
	})
}

func renamePolicy(t *catalog.Table, from, to string) error {
	if _, err := findPolicy(t, to); err == nil {
		return sqlerr.New(duplicateObject, "policy %q for table %q already exists", to, t.Name)
	}
	p, err := findPolicy(t, from)
	if err == nil {
		p.Name = to
	}
	return err
}

func (c *change) renameConstraint(t *catalog.Table, from, to string) error {
	place := constraintName(t, from)
	switch {
	case place == nil:
		return sqlerr.New(sqlerr.UndefinedObject, "constraint %q for table %q does not exist", from, t.Name)
	case place == indexName(t, from):
		return c.renameIndex(t, from, to)
	case constraintName(t, to) != nil:
		return duplicateConstraint(t, to)
	}
	*place = to
	return nil
}

// renameIndex renames the index's constraint with it.
func (c *change) renameIndex(t *catalog.Table, from, to string) error {
	if err := c.mustBeFree(name{t.Schema, to}); err != nil {
		return err
	}
	if originOf(t, from) != catalog.ByCreateIndex && constraintName(t, to) != nil {
		return duplicateConstraint(t, to)
	}
	*indexName(t, from) = to
	return nil
}

func (c *change) renameColumn(o *catalog.Object, columns []*catalog.Column, from, to string) error {
	if _, err := findColumn(o, columns, to); err == nil {
		return sqlerr.New(duplicateColumn, "column %q of relation %q already exists", to, o.Name)
	}
	index, err := findColumn(o, columns, from)
	if err != nil {
		return err
	}
	// USING has one name for both sides, so there the column keeps its old one.
	keep := &binder{change: c, onMerged: func(f field) {
		if f.column == columns[index] && f.from.ref != nil && len(f.from.ref.Alias.GetColnames()) <= slices.Index(f.from.fields, f) {
			f.from.pin(f)
		}
	}}
	follow := &binder{change: c, onColumn: func(ref *pg.ColumnRef, _ *source, column *catalog.Column, _ *scope) {
		if column == columns[index] {
			ref.Fields[len(ref.Fields)-1] = pg.MakeStrNode(to)
		}
	}}
	err = c.editDefinitions(o.Name, func(t *catalog.Table, tree *pg.Node) {
		keep.bind(t, tree)
		follow.bind(t, tree)
	})
	columns[index].Name = to
	return err
}

func (c *change) renameRelation(o *catalog.Object, to string) error {
	if err := c.mustBeFree(name{o.Schema, to}); err != nil {
		return err
	}
	err := c.editDefinitions(o.Name, (&binder{
		change: c,
		onColumn: func(ref *pg.ColumnRef, in *source, column *catalog.Column, _ *scope) {
			if in.relation == o && !in.aliased && (len(ref.Fields) > 1 || column == nil) {
				ref.Fields[max(len(ref.Fields)-2, 0)] = pg.MakeStrNode(to)
			}
		},
		onRelation: func(ref *pg.RangeVar, relation *catalog.Object) {
			if relation == o {
				ref.Relname = to
			}
		},
	}).bind)
	for _, f := range c.cat.Functions {
		if f.ResultRow == nameOf(o).String() {
			f.ResultRow = name{o.Schema, to}.String()
		}
	}
	o.Name = to
	return err
}

// renamePaths is an edit that renames an object wherever path finds its dotted name.
func renamePaths(from name, to string, path func(proto.Message) []*pg.Node) func(*catalog.Table, *pg.Node) {
	return func(_ *catalog.Table, tree *pg.Node) {
		Walk(tree, func(m proto.Message) bool {
			if parts := path(m); len(parts) > 0 && dottedName(parts) == from {
				parts[len(parts)-1] = pg.MakeStrNode(to)
			}
			return true
		})
	}
}

func (c *change) renameFunction(spec *pg.ObjectWithArgs, to string) error {
	f, err := c.findFunction(spec)
	if err != nil {
		return err
	}
	if len(c.cat.Overloads(f.Schema, f.Name)) > 1 || len(c.cat.Overloads(f.Schema, to)) > 0 {
		return sqlerr.Unsupported("renaming a function from or to a name that another has")
	}
	err = cmp.Or(c.mustOwn(&f.Object, "function"), c.editDefinitions(f.Name, renamePaths(nameOf(&f.Object), to, func(m proto.Message) []*pg.Node {
		call, _ := m.(*pg.FuncCall)
		return call.GetFuncname()
	})))
	f.Name = to
	return err
}

func (c *change) renameType(from name, to string) error {
	e, d, renamed := c.enum(from), c.domain(from), name{from.schema, to}
	if err := cmp.Or(c.ownType(from, e != nil || d != nil), c.newType(renamed)); err != nil {
		return err
	}
	if e != nil {
		e.Name = to
	} else {
		d.Name = to
	}
	for _, use := range c.typeNames() {
		if *use == from.String() {
			*use = renamed.String()
		} else if *use == from.String()+"[]" {
			*use = renamed.String() + "[]"
		}
	}
	return c.editDefinitions(from.name, renamePaths(from, to, func(m proto.Message) []*pg.Node {
		t, _ := m.(*pg.TypeName)
		return t.GetNames()
	}))
}

// typeNames points to each place where the catalog names an enum or a domain, other than in SQL.
func (c *change) typeNames() (all []*string) {
	for _, object := range c.securables() {
		for _, column := range object.columns {
			all = append(all, &column.Type.Name, &column.Domain)
		}
	}
	for _, f := range c.cat.Functions {
		all = append(all, &f.Result.Name, &f.ResultDomain)
		for _, list := range [][]catalog.Argument{f.Args, f.Columns} {
			for i := range list {
				all = append(all, &list[i].Type.Name, &list[i].Domain)
			}
		}
	}
	for _, d := range c.cat.Domains {
		all = append(all, &d.Type.Name)
	}
	return all
}
