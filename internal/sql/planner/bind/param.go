package bind

import (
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
