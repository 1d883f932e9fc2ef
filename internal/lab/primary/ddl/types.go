package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (c *change) enum(n name) *catalog.Enum {
	return c.cat.Enum(n.schema, n.name)
}

func (c *change) domain(n name) *catalog.Domain {
	return c.cat.Domain(n.schema, n.name)
}

func (c *change) newType(n name) error {
	if c.enum(n) != nil || c.domain(n) != nil {
		return sqlerr.New(duplicateObject, "type %q already exists", n.name)
	}
	_, err := c.newObject(n, "type")
	return err
}

// ownType checks a type that is about to change. The catalog records no owner for a type, so it
// belongs to the owner of its schema.
func (c *change) ownType(n name, exists bool) error {
	if !exists {
		return sqlerr.New(sqlerr.UndefinedObject, "type %q does not exist", n.name)
	}
	schema, err := c.findSchema(n.schema)
	if err != nil {
		return err
	}
	return c.mustOwn(&schema.Object, "schema")
}

func (c *change) createEnum(s *pg.CreateEnumStmt) error {
	n := dottedName(s.TypeName)
	if err := c.newType(n); err != nil {
		return err
	}
	e := &catalog.Enum{Schema: n.schema, Name: n.name, Labels: []string{}}
	c.cat.Enums = append(c.cat.Enums, e)
	for _, label := range words(s.Vals) {
		if err := addLabel(e, len(e.Labels), label); err != nil {
			return err
		}
	}
	return nil
}

func addLabel(e *catalog.Enum, place int, label string) error {
	if slices.Contains(e.Labels, label) {
		return sqlerr.New(duplicateObject, "enum label %q already exists", label)
	}
	e.Labels = slices.Insert(e.Labels, place, label)
	return nil
}

func (c *change) alterEnum(s *pg.AlterEnumStmt) error {
	n := dottedName(s.TypeName)
	e := c.enum(n)
	if err := c.ownType(n, e != nil); err != nil {
		return err
	}
	place := len(e.Labels)
	switch {
	case s.OldVal != "":
		return sqlerr.Unsupported("RENAME VALUE, on the stand-in,")
	case s.SkipIfNewValExists && slices.Contains(e.Labels, s.NewVal):
		return nil
	case s.NewValNeighbor != "":
		if place = slices.Index(e.Labels, s.NewValNeighbor); place < 0 {
			return sqlerr.New(sqlerr.InvalidParameterValue, "%q is not an existing enum label", s.NewValNeighbor)
		}
		if s.NewValIsAfter {
			place++
		}
	}
	return addLabel(e, place, s.NewVal)
}

func (c *change) createDomain(s *pg.CreateDomainStmt) (err error) {
	n := dottedName(s.Domainname)
	if err := c.newType(n); err != nil {
		return err
	}
	if s.CollClause != nil || c.domain(dottedName(s.TypeName.Names)) != nil {
		return sqlerr.Unsupported("a domain with COLLATE, or over another domain,")
	}
	d := &catalog.Domain{Schema: n.schema, Name: n.name}
	if d.Type, err = planner.ResolveType(c.cat, c.role.Name, s.TypeName); err != nil {
		return err
	}
	c.cat.Domains = append(c.cat.Domains, d)
	for _, node := range s.Constraints {
		if err := constrainDomain(d, node.GetConstraint()); err != nil {
			return err
		}
	}
	return nil
}

func constrainDomain(d *catalog.Domain, con *pg.Constraint) error {
	switch con.Contype {
	case pg.ConstrType_CONSTR_NULL, pg.ConstrType_CONSTR_NOTNULL:
		d.NotNull = con.Contype == pg.ConstrType_CONSTR_NOTNULL
		return nil
	case pg.ConstrType_CONSTR_CHECK:
		check := &catalog.Check{Name: cmp.Or(con.Conname, d.Name+"_check")}
		if con.Conname == "" && len(d.Checks) > 0 {
			check.Name += strconv.Itoa(len(d.Checks))
		}
		d.Checks = append(d.Checks, check)
		var err error
		check.Expr, err = rowExprText(con.RawExpr)
		return err
	default:
		return sqlerr.Unsupported("%s on a domain", strings.TrimPrefix(con.Contype.String(), "CONSTR_"))
	}
}

func (c *change) alterDomain(s *pg.AlterDomainStmt) error {
	n := dottedName(s.TypeName)
	d := c.domain(n)
	if err := c.ownType(n, d != nil); err != nil {
		return err
	}
	switch s.Subtype {
	case "N", "O": // DROP and SET NOT NULL
		d.NotNull = s.Subtype == "O"
	case "C":
		if err := constrainDomain(d, s.Def.GetConstraint()); err != nil {
			return err
		}
	case "X":
		check := find(d.Checks, func(c *catalog.Check) bool { return c.Name == s.Name })
		if check == nil && !s.MissingOk {
			return sqlerr.New(sqlerr.UndefinedObject, "constraint %q of domain %q does not exist", s.Name, d.Name)
		}
		d.Checks = without(d.Checks, check)
	default:
		return sqlerr.Unsupported("this form of ALTER DOMAIN")
	}
	for _, t := range c.cat.Tables {
		if find(t.Columns, func(c *catalog.Column) bool { return c.Domain == n.String() }) != nil {
			c.step(t, nil)
		}
	}
	return nil
}

func (c *change) createSchema(s *pg.CreateSchemaStmt) (err error) {
	if len(s.SchemaElts) > 0 {
		return sqlerr.Unsupported("CREATE SCHEMA with statements inside")
	}
	if err := c.mustBeSuperuser("create a schema"); err != nil {
		return err
	}
	owner := c.role
	if s.Authrole != nil {
		if owner, err = c.roleOf(s.Authrole); err != nil {
			return err
		}
	}
	name := cmp.Or(s.Schemaname, owner.Name)
	if _, err := c.findSchema(name); err == nil {
		if s.IfNotExists {
			return nil
		}
		return sqlerr.New(duplicateSchema, "schema %q already exists", name)
	}
	c.cat.Schemas = append(c.cat.Schemas, &catalog.Schema{Object: catalog.Object{Name: name, Owner: owner.Name, Grants: c.firstGrants("schema", "", owner.Name)}})
	return nil
}

// createExtension accepts the extensions that schemas load only for what is built in here.
func createExtension(s *pg.CreateExtensionStmt) error {
	if !slices.Contains([]string{"citext", "pg_trgm", "pgcrypto", "unaccent", "uuid-ossp", "plpgsql"}, s.Extname) {
		return sqlerr.Unsupported("the extension %q", s.Extname)
	}
	return nil
}
