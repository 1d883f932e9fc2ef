package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// This file holds how parameters come by their types, apart from a plain cast.

// inferDomain notes that a parameter is of a domain, if this use is the one that decides its type.
func (b *Binder) inferDomain(o operand, t resolve.Type) {
	if param, ok := o.expr.(*plan.Param); ok && b.params[param.Index] == unknownType {
		b.paramDomains[param.Index] = b.typed(o, t).domain
	}
}

// inferred gives a parameter the type that it has been found to have since it was read.
func (b *Binder) inferred(o operand) operand {
	if param, ok := o.expr.(*plan.Param); ok && o.typ == unknownType {
		o.typ, o.domain = b.params[param.Index], b.paramDomains[param.Index]
	}
	return o
}

// leaveUntyped notes a use that takes any type, and so gives none to a parameter that needs one.
func (b *Binder) leaveUntyped(o operand) {
	if param, ok := o.expr.(*plan.Param); ok && o.typ == unknownType && b.untyped == nil {
		b.untyped = sqlerr.New(indeterminateType, "could not determine data type of parameter $%d: cast it, as in $%[1]d::text", param.Index+1)
	}
}

// canonicalParam reads a parameter of a type that is held as its text, and prints it as PostgreSQL does.
// It leaves as it is one that needs no such reading, or has a field that cannot be read.
func (b *Binder) canonicalParam(o operand) operand {
	if builtin.IsBits(o.typ) {
		return o.as(call(builtin.ReadBits, o.expr))
	}
	if builtin.IsAddress(o.typ) {
		return o.as(call(builtin.OpaqueCheck(o.typ), o.expr))
	}
	if !o.typ.Composite || o.typ.Array {
		return b.canonicalRange(o)
	}
	row, known := b.fieldsOf(b.database.identify(o.typ, ""))
	if !known || slices.ContainsFunc(row.shape, isUnreadable) {
		return o
	}
	return o.as(call(builtin.Store(recordType, o.typ), b.top().readRow(operand{expr: o.expr, typ: textType}, row).expr))
}
