package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file refuses what would depend on more than Fanlight knows of a type: the text of an opaque one,
// and the built-in order and JSON form of any other.

// typesInside lists the types of values and of all that they hold.
func typesInside(operands ...operand) (types []value.Type) {
	for _, o := range operands {
		held := append([]value.Type{o.typ}, o.inner...)
		for _, field := range o.shape {
			held = append(held, typesInside(field.operand)...)
		}
		for _, t := range held {
			if !slices.Contains(types, t) {
				types = append(types, t)
			}
		}
	}
	return types
}

// refuseOpaque fails if a result would depend on more than the text of its inputs.
func (o operand) refuseOpaque(inputs []operand) {
	isArray := o.typ.Structured && !o.typ.Composite && (o.typ.Nondeterministic || strings.Contains(o.typ.Name, "._"))
	if o.typ.Array && isArray {
		refuse("adding a dimension to a value of type %s", o.typ.Element())
	}
	if name := o.typ.Understood(); o.typ.Array && (name == value.GeometryType || name == value.GeographyType) {
		refuse("an array of type %s", o.typ.Element()) // Its text has colons for commas.
	}
	isJSON := o.typ.Base == value.BaseJSON || o.typ.Base == value.BaseJSONB
	for _, in := range inputs {
		if in.typ.Base != value.BaseOpaque && in.typ.Base != value.BaseRecord {
			continue
		}
		if in.typ.Nondeterministic && o.collatable() {
			refuse("an expression on %s, which is nondeterministic,", in.typ)
		}
		if isJSON || o.collatable() {
			in.refuseNames()
		}
		for _, t := range typesInside(in) {
			refuseIf(isJSON && t.Structured, "a value of type "+t.String()+" inside JSON")
		}
	}
}

// refuseNames fails if the text of a value is wanted, and holds the names of objects.
func (o operand) refuseNames() {
	for _, t := range typesInside(o) {
		if t.Naming {
			refuse("the text of type %s, which changes with the names of objects,", t)
		}
	}
}

// refuseOwnJSON fails if a cast of the application's decides how a value appears in JSON.
func (b *Binder) refuseOwnJSON(args []operand) {
	for _, t := range typesInside(args...) {
		if t.Base == value.BaseEnum || t.Base == value.BaseCIText {
			if cast, _ := b.database.Cast(b.database.identify(t.Element(), ""), "json"); cast.Method == resolve.ByFunction {
				refuse("the cast from %s to json", t.Element())
			}
		}
	}
}

// refuseOwnOrder fails if an operator class that is not built in sorts or groups a type.
func (b *Binder) refuseOwnOrder(t value.Type) {
	for _, t := range []value.Type{t, t.Element()} {
		if order := b.catalog.OrderOf(string(b.database.identify(t, ""))); order != nil && !isLTreeOrder(t, order.Class) {
			refuse("sorting or grouping %s by the operator class %s", t, order.Class)
		}
	}
}

func isLTreeOrder(t value.Type, class string) bool {
	return t.Understood() == value.LTreeType && (class == "ltree_ops" || class == "hash_ltree_ops")
}

// requireEquality fails unless values can be grouped.
func (b *Binder) requireEquality(o operand) {
	for _, t := range typesInside(o) {
		b.refuseOwnOrder(t)
		if err := builtin.CheckEquality(t); err != nil {
			logical.Fail(err)
		}
	}
}

// requireComparable fails unless the fields or elements of the sides of a comparison can be compared.
func (b *Binder) requireComparable(sides ...operand) {
	for _, o := range sides {
		if o.typ.Base == value.BaseRecord || o.typ.Array {
			b.requireEquality(o)
		}
	}
}

// requireOrder fails unless a sort key can put values in order.
func (b *Binder) requireOrder(o operand) {
	b.refuseOwnOrder(o.typ)
	refuseIf(o.rowType != "" && b.catalog.OrderOf(o.rowType) != nil, "sorting "+o.rowType+" by an operator class of its own")
	for _, t := range o.inner {
		b.requireEquality(operand{typ: t})
		refuseIf(t.Base == value.BaseEnum || t.Base == value.BaseOpaque || t.Base.HeldAsPrinted(), "ordering rows that hold type "+t.String()+" and whose fields are not known")
	}
}

// alreadyOpaque reports whether a value needs no conversion to an opaque type, and gives it as one.
func (b *Binder) alreadyOpaque(o operand, to value.Type) (operand, bool) {
	id, from := b.database.identify(to, ""), b.typeOf(o)
	text, isConstant := logical.Constant(o.expr)
	if isConstant && text.IsNull() && (from == resolve.Unknown || from == id) {
		return operand{expr: logical.Null, typ: to}, true
	}
	if isConstant && from == resolve.Unknown && !to.Array {
		// These are printed as they are written, whatever the type holds.
		_, isArray := id.Element()
		kind := b.rules.Info(id).Kind
		return operand{expr: o.expr, typ: to}, text.Str() == "{}" && (isArray || kind == resolve.Multirange) || text.Str() == "empty" && kind == resolve.Range
	}
	o.typ = o.typ.Unmodified()
	return o, from == id && o.typ.Base == value.BaseOpaque && o.typ.Array == to.Array
}
