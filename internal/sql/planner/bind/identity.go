package bind

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file translates between how a value is held, which is a value.Type, and which of PostgreSQL's
// types it has, which is a resolve.Type. Only the second decides what a name means.

// database tells the rules of a catalog's types and casts.
type database struct {
	catalog *catalog.Catalog
	types   map[resolve.Type]resolve.Info
	casts   map[resolve.Type][]*catalog.Cast
}

func newDatabase(cat *catalog.Catalog) *database {
	return &database{cat, map[resolve.Type]resolve.Info{}, map[resolve.Type][]*catalog.Cast{}}
}

// typeID names a type that is found in a schema.
func typeID(schema, name string) resolve.Type {
	if schema == systemSchema {
		return resolve.Type(name)
	}
	return resolve.Type(schema + "." + name)
}

// readings lists the schemas and names that a type's may be made of, since either can hold a dot.
func readings(t resolve.Type) []resolve.Name {
	all := []resolve.Name{{Schema: systemSchema, Name: string(t)}}
	for i := range len(t) {
		if t[i] == '.' {
			all = append(all, resolve.Name{Schema: string(t[:i]), Name: string(t[i+1:])})
		}
	}
	slices.Reverse(all)
	return all
}

func (d *database) Type(t resolve.Type) (resolve.Info, bool) {
	info, known := d.types[t]
	if !known {
		for _, n := range readings(t) {
			if info = d.typeIn(n.Schema, n.Name); info.Kind != 0 {
				break
			}
		}
		d.types[t] = info
	}
	return info, info.Kind != 0
}

// typeIn describes a type that is not built in. The result is zero if there is none.
func (d *database) typeIn(schema, name string) resolve.Info {
	if d.catalog.Enum(schema, name) != nil {
		return resolve.Info{Kind: resolve.Enum, Category: 'E'}
	} else if domain := d.catalog.Domain(schema, name); domain != nil {
		return resolve.Info{Kind: resolve.Domain, Over: d.identify(domain.Type, domain.Over)}
	} else if t := d.catalog.Type(schema, name); t != nil {
		return resolve.Info{Kind: resolve.Kind(t.Kind[0]), Category: resolve.Category(t.Category[0]), Preferred: t.Preferred, Over: resolve.Type(t.Over)}
	} else if d.catalog.TableNamed(schema, name) != nil || d.catalog.View(schema, name) != nil {
		return resolve.Info{Kind: resolve.Composite, Category: 'C'}
	}
	return resolve.Info{}
}

func (d *database) Cast(from, to resolve.Type) (resolve.Cast, bool) {
	if c := d.ownCast(from, to); c != nil {
		cast := resolve.Cast{Context: resolve.ContextOf(c.Context), Method: resolve.Method(c.Method[0]), Own: true}
		if c.Calls.ID < firstOwnID {
			cast.Function = c.Calls.Name
		}
		return cast, true
	}
	return resolve.Cast{}, false
}

func (d *database) Replaces(from, to resolve.Type) bool {
	return len(d.catalog.Edited) > 0 && slices.Contains(d.catalog.Edited, string(from+"::"+to))
}

// withoutCasts is a database before the application made its casts.
type withoutCasts struct{ *database }

func (withoutCasts) Cast(_, _ resolve.Type) (resolve.Cast, bool) { return resolve.Cast{}, false }
func (withoutCasts) Replaces(_, _ resolve.Type) bool             { return false }

func (d *database) ownCast(from, to resolve.Type) *catalog.Cast {
	casts, known := d.casts[from]
	if !known {
		casts = d.catalog.CastsFrom(string(from))
		d.casts[from] = casts
	}
	for _, c := range casts {
		if resolve.Type(c.Target) == to {
			return c
		}
	}
	return nil
}

func (d *database) Inherits(child, parent resolve.Type) bool {
	for _, n := range readings(parent) {
		if t := d.catalog.TableNamed(n.Schema, n.Name); t != nil {
			return slices.ContainsFunc(t.Children, func(id catalog.TableID) bool {
				c := d.catalog.Table(id)
				return c != nil && (typeID(c.Schema, c.Name) == child || d.Inherits(child, typeID(c.Schema, c.Name)))
			})
		}
	}
	return false
}

// otherThanText has the built-in types that take a collation, by the names that PostgreSQL prints for them.
var otherThanText = map[string]resolve.Type{"character varying": "varchar", "character": "bpchar", "name": "name"}

// identify names the type of a declaration, which may be a domain over t.
func (d *database) identify(t value.Type, domain string) resolve.Type {
	id := resolve.Type(t.Base)
	switch {
	case domain != "":
		return resolve.Type(domain)
	case t.Nondeterministic:
		id = cmp.Or(otherThanText[strings.TrimSuffix(t.ColumnName(), "[]")], resolve.Text)
		t.Array = t.Array || t.Structured
	case t.Base == value.BaseEnum:
		id = resolve.Type(t.Name)
	case t.Base == value.BaseOpaque:
		id = resolve.Type(strings.TrimPrefix(t.Name, systemSchema+"."))
		// An array of an opaque type is opaque itself, under its own name, which begins with _.
		if schema, name, _ := strings.Cut(t.Name, "._"); name != "" && t.Structured && !t.Composite {
			if _, listed := d.Type(id); !listed {
				id, t.Array = typeID(schema, name), true
			}
		}
	}
	if t.Array {
		return id.Array()
	}
	return id
}

func (b *Binder) typeOf(o operand) resolve.Type {
	switch {
	case o.domain != "" || o.typ.Base != value.BaseRecord || o.rowType == "":
		return b.database.identify(o.typ, o.domain)
	case o.typ.Array:
		return resolve.Type(o.rowType).Array()
	default:
		return resolve.Type(o.rowType)
	}
}

func (b *Binder) identities(operands []operand) []resolve.Type {
	return logical.Each(operands, b.typeOf)
}

// typed notes which domain or row type a value has.
func (b *Binder) typed(o operand, t resolve.Type) operand {
	o.domain = ""
	if element, _ := t.Element(); b.rules.Info(element).Kind == resolve.Domain {
		o.domain = string(t)
	} else if o.typ.Base == value.BaseRecord && element != resolve.Record {
		o.rowType = string(element)
	}
	return o
}

// held is how to hold values of a type. That is as those of the models that have it are held.
func (b *Binder) held(t resolve.Type, models ...operand) value.Type {
	t = b.rules.Base(t)
	var like value.Type
	best := -1
	for _, o := range models {
		// A column says more of an opaque type than a cast to it does, and that more than NULL.
		rank := 1
		if o.expr == logical.Null {
			rank = 0
		} else if o.typ.Structured || o.typ.Naming {
			rank = 2
		}
		if rank > best && b.rules.Base(b.typeOf(o)) == t {
			like, best = o.typ.Unmodified(), rank
		}
	}
	return cmp.Or(like, b.usuallyHeld(t))
}

func (b *Binder) usuallyHeld(t resolve.Type) value.Type {
	t = b.rules.Base(t)
	if element, isArray := t.Element(); isArray {
		if each := b.usuallyHeld(element); !each.Array {
			return each.ArrayOf()
		}
	} else if base := value.Base(t); base.Known() {
		return value.Of(base)
	} else if held := builtin.OperandType(t); held.Base != "" {
		return held
	}
	kind, name := b.rules.Info(t).Kind, string(t)
	if !strings.Contains(name, ".") {
		name = systemSchema + "." + name
	}
	if kind == resolve.Enum {
		return value.Type{Base: value.BaseEnum, Name: name}
	}
	held := value.Type{Base: value.BaseOpaque, Name: name, Composite: kind == resolve.Composite}
	held.Structured = held.Composite || held.Understood() != "" && b.database.ownCast(t, "json") != nil
	return held
}

// spell is a type's name as PostgreSQL's messages give it.
func (b *Binder) spell(t resolve.Type) string {
	if element, isArray := t.Element(); isArray {
		return b.spell(element) + "[]"
	} else if base := value.Base(t); base.Known() {
		return value.Of(base).String()
	}
	return strings.TrimPrefix(string(t), "public.")
}

// isRowOf reports whether t is the type of the table's or view's row that o is.
func (o operand) isRowOf(t value.Type) bool {
	return o.typ == recordType && t.Composite && !t.Array && t.Name == o.rowType
}

// isPlainArray reports whether o is an array, and not of a domain over one.
func (b *Binder) isPlainArray(o operand) bool {
	_, isArray := b.typeOf(o).Element()
	return isArray
}
