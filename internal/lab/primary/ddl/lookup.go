package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// defaultSchema holds whatever is named without a schema. The stand-in has no other search path.
const defaultSchema = "public"

// name is a schema and a name in it.
type name struct{ schema, name string }

func relationName(r *pg.RangeVar) name { return name{cmp.Or(r.Schemaname, defaultSchema), r.Relname} }

func dottedName(nodes []*pg.Node) name {
	parts := words(nodes)
	if len(parts) == 1 {
		return name{defaultSchema, parts[0]}
	}
	return name{parts[len(parts)-2], parts[len(parts)-1]}
}

func nameOf(o *catalog.Object) name { return name{o.Schema, o.Name} }

func (n name) String() string { return n.schema + "." + n.name }

// find is the first item that matches, or nil.
func find[T any](items []*T, match func(*T) bool) *T {
	if i := slices.IndexFunc(items, match); i >= 0 {
		return items[i]
	}
	return nil
}

func without[T comparable](items []T, item T) []T {
	return slices.DeleteFunc(items, func(other T) bool { return other == item })
}

func (c *change) table(n name) *catalog.Table {
	return c.cat.TableNamed(n.schema, n.name)
}

func (c *change) view(n name) *catalog.View {
	return c.cat.View(n.schema, n.name)
}

func (c *change) sequence(n name) *catalog.Sequence {
	return find(c.cat.StandIn.Sequences, func(s *catalog.Sequence) bool { return nameOf(&s.Object) == n })
}

// relation finds a table, a view or a sequence, with its columns.
func (c *change) relation(n name) (*catalog.Object, []*catalog.Column, error) {
	if t := c.table(n); t != nil {
		return &t.Object, t.Columns, nil
	}
	if v := c.view(n); v != nil {
		return &v.Object, v.Columns, nil
	}
	if s := c.sequence(n); s != nil {
		return &s.Object, nil, nil
	}
	return nil, nil, sqlerr.New(sqlerr.UndefinedTable, "relation %q does not exist", n.name)
}

// ownRelation checks that a relation exists, is the role's to change, and is of the wanted kind.
func (c *change) ownRelation(n name, isKind bool, kind string) error {
	o, _, err := c.relation(n)
	switch {
	case err != nil:
		return err
	case !isKind:
		return sqlerr.New(wrongObjectType, "%q is not a %s", n.name, kind)
	}
	return c.mustOwn(o, kind)
}

func (c *change) ownTable(n name) (*catalog.Table, error) {
	t := c.table(n)
	return t, c.ownRelation(n, t != nil, "table")
}

func (c *change) findRole(role string) (*catalog.Role, error) {
	if r := c.cat.Role(role); r != nil {
		return r, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, "role %q does not exist", role)
}

func (c *change) findSchema(schema string) (*catalog.Schema, error) {
	if s := c.cat.Schema(schema); s != nil {
		return s, nil
	}
	return nil, sqlerr.New(undefinedSchema, "schema %q does not exist", schema)
}

// MustExist fails unless the catalog has a relation with these columns.
func MustExist(cat *catalog.Catalog, relation *pg.RangeVar, names []*pg.Node) error {
	o, columns, err := (&change{cat: cat}).relation(relationName(relation))
	for _, column := range words(names) {
		if err == nil {
			_, err = findColumn(o, columns, column)
		}
	}
	return err
}

func findColumn(o *catalog.Object, columns []*catalog.Column, column string) (int, error) {
	i := slices.IndexFunc(columns, func(c *catalog.Column) bool { return !c.Dropped && c.Name == column })
	if i < 0 {
		return 0, sqlerr.New(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", column, o.Name)
	}
	return i, nil
}

// FindColumns gives the indexes of the columns that a list of names refers to.
func FindColumns(t *catalog.Table, names []*pg.Node) (columns []int, err error) {
	columns = make([]int, len(names))
	for i, column := range words(names) {
		if columns[i], err = findColumn(&t.Object, t.Columns, column); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

// builtIn reports whether a schema holds the stand-in's own objects, which nobody may change.
func (c *change) builtIn(schema string) bool {
	return (schema == "pg_catalog" || schema == "fanlight") && c.cat.StandIn.LastID >= FirstUserID-1
}

func (c *change) mustOwn(o *catalog.Object, kind string) error {
	switch {
	case c.builtIn(cmp.Or(o.Schema, o.Name)):
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied: %q is built into the stand-in", o.Name)
	case !c.cat.Authority(c.role.Name).Has(o.Owner):
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be owner of %s %s", kind, o.Name)
	}
	return nil
}

func (c *change) mustBeSuperuser(action string) error {
	if !c.role.Superuser {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to %s", action)
	}
	return nil
}

// newObject checks that the role may create an object of a kind, and gives it its first grants.
func (c *change) newObject(n name, kind string) (catalog.Object, error) {
	schema, err := c.findSchema(n.schema)
	if err != nil {
		return catalog.Object{}, err
	}
	if c.builtIn(n.schema) || !c.cat.Authority(c.role.Name).May("CREATE", &schema.Object) {
		return catalog.Object{}, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for schema %s", n.schema)
	}
	return catalog.Object{Schema: n.schema, Name: n.name, Owner: c.role.Name, Grants: c.firstGrants(kind, n.schema, c.role.Name)}, nil
}

func (c *change) newRelation(r *pg.RangeVar, kind string) (catalog.Object, error) {
	if r.Relpersistence == "t" {
		return catalog.Object{}, sqlerr.Unsupported("TEMPORARY")
	}
	n := relationName(r)
	if err := c.mustBeFree(n); err != nil {
		return catalog.Object{}, err
	}
	return c.newObject(n, kind)
}

// mustBeFree checks the namespace that tables, views, sequences and indexes share.
func (c *change) mustBeFree(n name) error {
	if _, _, err := c.relation(n); err == nil || c.tableOfIndex(n) != nil {
		return sqlerr.New(duplicateTable, "relation %q already exists", n.name)
	}
	return nil
}

// maxNameBytes is where the parser cuts a name.
const maxNameBytes = 63

// chooseName makes up a name as PostgreSQL does, such as jobs_region_id_idx.
func (c *change) chooseName(t *catalog.Table, columns []string, suffix string) string {
	for n := 0; ; n++ {
		label := "_" + suffix
		if n > 0 {
			label += strconv.Itoa(n)
		}
		candidate := shortened(t.Name, strings.Join(columns, "_"), maxNameBytes-len(label)) + label
		if c.mustBeFree(name{t.Schema, candidate}) == nil && constraintName(t, candidate) == nil {
			return candidate
		}
	}
}

// shortened joins two names within a number of bytes, by cutting the longer one first.
func shortened(first, second string, bytes int) string {
	if second != "" {
		second = "_" + second
	}
	for len(first)+len(second) > bytes {
		if len(first) >= len(second) {
			first = first[:len(first)-1]
		} else {
			second = second[:len(second)-1]
		}
	}
	return strings.ToValidUTF8(first, "") + strings.ToValidUTF8(second, "")
}

func (c *change) nextID() catalog.TableID {
	c.cat.StandIn.LastID++
	return c.cat.StandIn.LastID
}

// MayUseSchema checks that a role may name the objects in a schema.
func MayUseSchema(cat *catalog.Catalog, role, schema string) error {
	if s := cat.Schema(schema); s != nil && !cat.Authority(role).May("USAGE", &s.Object) {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for schema %s", schema)
	}
	return nil
}
