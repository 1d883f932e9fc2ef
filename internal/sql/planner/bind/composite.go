package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A table holds a composite value, or an array of them, as its text. This file reads that where a query looks inside,
// and prints a computed row where it has to stand beside such a value.

// fieldsOf gives NULL as a composite type or a relation's row, with its fields.
func (b *Binder) fieldsOf(id resolve.Type) (null operand, known bool) {
	if b.rules.Info(id).Kind != resolve.Composite {
		return operand{}, false
	}
	for _, n := range readings(id) {
		if t := b.catalog.Type(n.Schema, n.Name); t != nil {
			null = b.nullRow(string(id), t.Fields)
		} else if table := b.catalog.TableNamed(n.Schema, n.Name); table != nil {
			b.catalog.NoteWholeRow(table.Name)
			null = b.nullRow(string(id), table.Columns)
		} else if view := b.catalog.View(n.Schema, n.Name); view != nil {
			null = b.nullRow(string(id), view.Columns)
		}
		if null.shape != nil {
			return null, true
		}
	}
	return operand{}, false
}

func (b *Binder) nullRow(rowType string, columns []*catalog.Column) operand {
	b.budget.Spend(len(columns))
	null := operand{expr: logical.Null, typ: recordType, rowType: rowType}
	for _, c := range columns {
		if !c.Dropped {
			null.shape = append(null.shape, b.declaredColumn(catalog.Argument{Name: c.Name, Type: c.Type, Domain: c.Domain, Collation: c.Collation}))
		}
	}
	return null
}

// opened gives a composite value as a record with its fields, and an array of them as an array. It leaves anything else as it is.
func (b *Binder) opened(o operand) operand {
	o = b.listed(o)
	if o.shape != nil || o.typ.Array || o.typ != recordType && !o.typ.Composite {
		return o
	}
	row, known := b.fieldsOf(b.rules.Base(b.typeOf(o)))
	if !known {
		return o
	}
	if o.typ.Composite {
		o.expr = call(builtin.ReadRow(o.typ, logical.Each(row.shape, b.storedField)), o.expr)
	}
	o.typ, o.shape, o.rowType, o.inner = recordType, row.shape, row.rowType, nil
	return o
}

// listed reads an array that a table holds as its text, if its elements are composite or can be compared.
func (b *Binder) listed(o operand) operand {
	list := b.listedType(o.typ)
	if element, isArray := strings.CutPrefix(o.typ.Name, systemSchema+"._"); isArray && !o.typ.Array && !o.typ.Nondeterministic {
		each := value.Type{Base: value.BaseOpaque, Name: systemSchema + "." + element}
		if builtin.CheckEquality(each) == nil && element != "money" { // Only under the name of the array is its text known to depend on a locale.
			list = each.ArrayOf()
		}
	}
	if list != o.typ {
		o.expr, o.typ = call(builtin.ReadStored(list), o.expr), list
	}
	return o
}

// listedType turns the opaque type of an array of composite values into an array's.
func (b *Binder) listedType(t value.Type) value.Type {
	if t.Base != value.BaseOpaque || !t.Structured || t.Composite || t.Array {
		return t
	}
	if element, isArray := b.database.identify(t, "").Element(); isArray && b.rules.Info(element).Kind == resolve.Composite {
		list := b.usuallyHeld(element).ArrayOf()
		list.Naming = t.Naming
		return list
	}
	return t
}

func (b *Binder) storedField(c *column) builtin.RowField {
	f := builtin.RowField{Name: c.name, Type: c.typ}
	if read, ok := b.storedValue(logical.Null, c.typ).(*plan.Call); ok {
		f.Finish = read.Func
	}
	return f
}

// deepReader gives the function that opens a composite value, or an array of them, at every depth, and the types
// that it then holds. It is nil for any other type.
func (b *Binder) deepReader(t value.Type) (read *builtin.Func, inner []value.Type) {
	list := b.listedType(t)
	if !list.Composite {
		return nil, nil
	}
	row, known := b.fieldsOf(b.database.identify(list.Element(), ""))
	if !known {
		return nil, nil
	}
	read = builtin.ReadRow(list, logical.Each(row.shape, func(c *column) builtin.RowField {
		f := b.storedField(c)
		if nested, held := b.deepReader(c.typ); nested != nil {
			f.Finish, inner = nested, append(inner, held...)
		} else if !slices.Contains(inner, c.typ) {
			inner = append(inner, c.typ)
		}
		return f
	}))
	if list != t {
		read = builtin.ReadRows(read)
	}
	return read, inner
}

// asHeld converts between the ways in which values of one composite type, or arrays of them, are held.
func (b *Binder) asHeld(o operand, to value.Type) (operand, bool) {
	switch {
	case to == recordType && o.typ.Composite:
		o = b.opened(o)
		return o, o.typ == to
	case !b.listedType(to).Composite && !b.heldBothWays(o.typ, to) || b.typeOf(o) != b.database.identify(to, ""):
		return o, false
	case !to.Array:
		return operand{expr: call(builtin.Store(o.typ, to), o.expr), typ: to}, true
	}
	return operand{expr: call(builtin.ReadStored(to), call(builtin.Store(o.typ, textType), o.expr)), typ: to}, true
}

// heldBothWays reports whether one type is that of an array's text, and the other that of the array.
func (b *Binder) heldBothWays(one, other value.Type) bool {
	return one.Base == value.BaseOpaque && one.Array != other.Array && b.listed(operand{typ: one}).typ == b.listed(operand{typ: other}).typ
}

// readRow reads a text as a row, as its type's input function does.
func (s *scope) readRow(text, row operand) operand {
	text = s.coerce(text, textType, builtin.Explicit)
	s.reuse(2*len(row.shape), text.expr)
	texts := call(builtin.SplitRow(len(row.shape)), text.expr)
	fields := make([]*column, len(row.shape))
	for i, want := range row.shape {
		refuseIf(isUnreadable(want), "reading the field "+want.name+" of type "+want.typ.String()+" from a text")
		read := s.coerce(operand{expr: field(texts, i), typ: textType}, want.typ.Unmodified(), builtin.Explicit)
		fields[i] = &column{name: want.name, operand: want.as(s.toDomain(s.coerce(read, want.typ, builtin.Assignment), "", want.domain).expr)}
	}
	return row.as(logical.If(&plan.IsNull{Value: text.expr}, logical.Null, s.wholeOf(fields).expr))
}

func isUnreadable(field *column) bool {
	return field.typ.Base == value.BaseOpaque || field.typ.Base == value.BaseInterval && field.typ.Mod != 0
}
