package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (c *change) drop(s *pg.DropStmt) error {
	for _, object := range s.Objects {
		if err := ignoreMissing(c.dropObject(s, object), s.MissingOk); err != nil {
			return err
		}
	}
	return c.settleDependents(s.Behavior)
}

func (c *change) dropObject(s *pg.DropStmt, object *pg.Node) error {
	path := object.GetList().GetItems()
	switch s.RemoveType {
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE:
		n, kind := dottedName(path), strings.ToLower(objectWord(s.RemoveType))
		isKind := map[string]bool{"table": c.table(n) != nil, "view": c.view(n) != nil, "sequence": c.sequence(n) != nil}
		if err := c.ownRelation(n, isKind[kind], kind); err != nil {
			return err
		}
		if q := c.sequence(n); q != nil && q.Table != 0 && c.cat.Table(q.Table).Columns[q.Column].Identity != "" {
			return sqlerr.New(dependentObjects, "cannot drop sequence %s because an identity column requires it", n.name)
		}
		c.removeRelations(func(o *catalog.Object) bool { return nameOf(o) == n })
	case pg.ObjectType_OBJECT_INDEX:
		return c.dropIndex(dottedName(path))
	case pg.ObjectType_OBJECT_POLICY:
		t, p, err := c.ownPolicy(dottedName(path[:len(path)-1]), words(path)[len(path)-1])
		if err != nil {
			return err
		}
		t.Policies = without(t.Policies, p)
	case pg.ObjectType_OBJECT_FUNCTION:
		f, err := c.findFunction(object.GetObjectWithArgs())
		if err != nil {
			return err
		}
		f.Unsupported = sought // Were it gone at once, its callers might find another of its name.
		return c.mustOwn(&f.Object, "function")
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		n := dottedName(object.GetTypeName().Names)
		e, d := c.enum(n), c.domain(n)
		c.cat.Enums, c.cat.Domains = without(c.cat.Enums, e), without(c.cat.Domains, d)
		return c.ownType(n, e != nil || d != nil)
	case pg.ObjectType_OBJECT_SCHEMA:
		return c.dropSchema(object.GetString_().GetSval(), s.Behavior)
	default:
		return sqlerr.Unsupported("DROP %s, on the stand-in,", objectWord(s.RemoveType))
	}
	return nil
}

func (c *change) dropIndex(n name) error {
	t, err := c.ownIndex(n)
	if err != nil {
		return err
	}
	switch originOf(t, n.name) {
	case catalog.ByConstraint:
		return sqlerr.New(dependentObjects, "cannot drop index %s because constraint %[1]s on table %s requires it", n.name, t.Name)
	case catalog.ByEither:
		return sqlerr.New(sqlerr.FeatureNotSupported,
			"an earlier release did not store whether index %s is a constraint's. Drop it with ALTER TABLE %s DROP CONSTRAINT %[1]s", Quote(n.name), Quote(t.Name))
	default:
		removeIndex(t, n.name)
		return nil
	}
}

func (c *change) removeRelations(match func(*catalog.Object) bool) {
	cat := c.cat
	cat.Tables = slices.DeleteFunc(cat.Tables, func(t *catalog.Table) bool { return match(&t.Object) })
	cat.Views = slices.DeleteFunc(cat.Views, func(v *catalog.View) bool { return match(&v.Object) })
	cat.StandIn.Sequences = slices.DeleteFunc(cat.StandIn.Sequences, func(s *catalog.Sequence) bool {
		return match(&s.Object) || s.Table != 0 && cat.Table(s.Table) == nil
	})
}

func (c *change) dropSchema(name string, behavior pg.DropBehavior) error {
	schema, err := c.findSchema(name)
	if err != nil {
		return err
	}
	cat := c.cat
	count := func() int { return len(c.securables()) + len(cat.Enums) + len(cat.Domains) }
	before := count()
	c.removeRelations(func(o *catalog.Object) bool { return o.Schema == name })
	cat.Functions = slices.DeleteFunc(cat.Functions, func(f *catalog.Function) bool { return f.Schema == name })
	cat.Enums = slices.DeleteFunc(cat.Enums, func(e *catalog.Enum) bool { return e.Schema == name })
	cat.Domains = slices.DeleteFunc(cat.Domains, func(d *catalog.Domain) bool { return d.Schema == name })
	if count() < before && behavior != pg.DropBehavior_DROP_CASCADE {
		return sqlerr.New(dependentObjects, "cannot drop schema %s because other objects depend on it", name)
	}
	cat.StandIn.DefaultGrants = slices.DeleteFunc(cat.StandIn.DefaultGrants, func(d *catalog.DefaultGrant) bool { return d.Schema == name })
	cat.Schemas = without(cat.Schemas, schema)
	return c.mustOwn(&schema.Object, "schema")
}
