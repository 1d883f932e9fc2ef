package catalog

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

func find[T any](items []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(items, matches); i >= 0 {
		return items[i]
	}
	return nil
}

func filter[T any](items []*T, matches func(*T) bool) (found []*T) {
	for _, item := range items {
		if matches(item) {
			found = append(found, item)
		}
	}
	return found
}

// Is reports whether the object has this schema and name.
func (o *Object) Is(schema, name string) bool { return o.Name == name && o.Schema == schema }

// Schema finds a schema, or returns nil.
func (c *Catalog) Schema(name string) *Schema {
	c.consult(name)
	return find(c.Schemas, func(s *Schema) bool { return s.Name == name })
}

// Role finds a role, or returns nil.
func (c *Catalog) Role(name string) *Role {
	c.consultRole(name)
	return find(c.Roles, func(r *Role) bool { return r.Name == name })
}

// TableNamed finds a table, or returns nil.
func (c *Catalog) TableNamed(schema, name string) *Table {
	c.consultRelation(schema, name)
	return find(c.Tables, func(t *Table) bool { return t.Is(schema, name) })
}

// View finds a view, or returns nil.
func (c *Catalog) View(schema, name string) *View {
	c.consultRelation(schema, name)
	return find(c.Views, func(v *View) bool { return v.Is(schema, name) })
}

// Enum finds an enumerated type, or returns nil.
func (c *Catalog) Enum(schema, name string) *Enum {
	c.consultObject(schema, name)
	return find(c.Enums, func(e *Enum) bool { return e.Schema == schema && e.Name == name })
}

// EnumOf finds an enumerated type by its qualified name, or returns nil.
func (c *Catalog) EnumOf(qualified string) *Enum {
	c.consultQualified(qualified)
	return find(c.Enums, func(e *Enum) bool { return e.Schema+"."+e.Name == qualified })
}

// Domain finds a domain, or returns nil.
func (c *Catalog) Domain(schema, name string) *Domain {
	c.consultObject(schema, name)
	return find(c.Domains, func(d *Domain) bool { return d.Schema == schema && d.Name == name })
}

// DomainOf finds the domain that is written "schema.name", or "schema.name[]" for an array of it.
// It returns nil if there is none.
func (c *Catalog) DomainOf(written string) (domain *Domain, array bool) {
	name, array := strings.CutSuffix(written, "[]")
	for i := range len(name) {
		if name[i] == '.' && domain == nil { // Either part may hold a dot.
			domain = c.Domain(name[:i], name[i+1:])
		}
	}
	return domain, array
}

// Overloads lists the functions with one name. Each has a copy of the fields of its ResultRow, so that counts as looked up too.
func (c *Catalog) Overloads(schema, name string) []*Function {
	c.consultObject(schema, name)
	found := filter(c.Functions, func(f *Function) bool { return f.Is(schema, name) })
	for _, f := range found {
		c.consultRowType(f.ResultRow)
	}
	return found
}

// Function finds the function that a reference points to, or returns nil if its body is not described.
func (c *Catalog) Function(r Reference) *Function {
	return find(c.Overloads(r.Schema, r.Name), func(f *Function) bool { return f.ID == r.ID })
}

// SignaturesOf lists the signatures with one name.
func (c *Catalog) SignaturesOf(schema, name string) []*Signature {
	c.consultObject(schema, name)
	return filter(c.Signatures, func(s *Signature) bool { return s.Is(schema, name) })
}

// ExtensionSchemas lists the schemas in which an extension has a routine with this name.
func (c *Catalog) ExtensionSchemas(name string) (schemas []string) {
	c.consultExtensions(name)
	for _, s := range c.Signatures {
		if s.Name == name && s.isExtensions() && !slices.Contains(schemas, s.Schema) {
			schemas = append(schemas, s.Schema)
		}
	}
	return schemas
}

func (s *Signature) isExtensions() bool { return s.Origin != "" && s.Origin != BuiltIn }

// CastsFrom lists the casts from a type.
func (c *Catalog) CastsFrom(typ string) []*Cast {
	c.consult(typ)
	return filter(c.Casts, func(cast *Cast) bool { return cast.Name == typ })
}

// AnyOrder stands, in a doubt, for an operator class whose type is not known.
const AnyOrder = "any order"

// FixedOrders lists common types that can be given no other order: they come with default classes, which cannot be dropped.
var FixedOrders = []string{
	"bool", "bpchar", "bytea", "date", "float4", "float8", "int2", "int4", "int8", "interval", "jsonb", "numeric",
	"text", "time", "timestamp", "timestamptz", "uuid",
}

// OrderOf finds the operator class that a type was given, or returns nil.
func (c *Catalog) OrderOf(typ string) *Order {
	if c.consult(typ); !slices.Contains(FixedOrders, typ) {
		c.consult(AnyOrder)
	}
	return cmp.Or(c.alteredOrder(typ), find(c.Orders, func(o *Order) bool { return o.Name == typ }))
}

// CollationNamed finds one of Collations, or returns nil.
func (c *Catalog) CollationNamed(schema, name string) *NamedCollation {
	c.consult(name)
	return find(c.Collations, func(n *NamedCollation) bool { return n.Name == name && n.Schema == schema })
}

// LacksBuiltinCollation reports whether the server is known not to have come with a collation, or to have lost it.
func (c *Catalog) LacksBuiltinCollation(name string) bool {
	_, found := slices.BinarySearch(c.BuiltinCollations, name)
	return !found && len(c.BuiltinCollations) > 0
}

// Type finds one of Types, or returns nil.
func (c *Catalog) Type(schema, name string) *Type {
	c.consultObject(schema, name)
	return find(c.Types, func(t *Type) bool { return t.Name == name && t.Schema == schema })
}

// Relation finds one of Relations, or returns nil.
func (c *Catalog) Relation(schema, name string) *Relation {
	c.consultRelation(schema, name)
	return find(c.Relations, func(r *Relation) bool { return r.Name == name && r.Schema == schema })
}

// OperatorsNamed lists the operators with one name, in all schemas.
func (c *Catalog) OperatorsNamed(name string) []*Operator {
	c.consult(name)
	return filter(c.Operators, func(op *Operator) bool { return op.Name == name })
}

// ColumnIndex finds a column that is not dropped, or returns -1.
func (t *Table) ColumnIndex(name string) int {
	return slices.IndexFunc(t.Columns, func(c *Column) bool { return c.Name == name && !c.Dropped })
}

// Clone makes a deep copy, which may be changed until it is shared.
func (c *Catalog) Clone() *Catalog {
	var clone Catalog
	document, err := c.Encode()
	if err == nil {
		err = json.Unmarshal(document, &clone)
	}
	if err != nil {
		panic(err) // A catalog holds only strings, integers and booleans.
	}
	return &clone
}
