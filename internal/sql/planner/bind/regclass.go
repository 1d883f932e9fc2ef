package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// On the stand-in a regclass is a relation's name, as text. It compares by the relation's oid.

// namingRelation looks up the result of a cast, if that is to regclass.
func (s *scope) namingRelation(to *pg.TypeName, o operand) operand {
	if s.options.Function == nil || o.typ != textType {
		return o
	}
	if s.findType(qualified(names(to.GetNames()))) != "regclass" {
		return asPlainText(o)
	}
	if f := s.options.Function(plan.RelationName, []value.Type{textType}); f != nil {
		return s.apply(f, o)
	}
	return o
}

// asWritten gives the text that was cast to a regclass, for functions that look it up by themselves. Any other operand stays.
func asWritten(o operand) operand {
	if lookup, ok := o.expr.(*plan.Call); ok && lookup.Func.Name == plan.RelationName {
		return o.as(lookup.Args[0])
	}
	return o
}

// asPlainText makes a regclass count as only its text. Any other operand stays.
func asPlainText(o operand) operand {
	lookup, ok := o.expr.(*plan.Call)
	if !ok || lookup.Func.Name != plan.RelationName {
		return o
	}
	plain := *lookup.Func
	plain.Name += " as text"
	return o.as(&plan.Call{Func: &plain, Args: lookup.Args})
}

// isPlainText is also true of a regclass that has passed through a column, which then compares by its name.
func isPlainText(o operand) bool { return o.typ == textType && asWritten(o).expr == o.expr }

// asOID gives the oid of a regclass. Any other operand stays.
func (s *scope) asOID(o operand) operand {
	if name := asWritten(o); name.expr != o.expr {
		return s.apply(s.options.Function(plan.RelationOID, []value.Type{textType}), name)
	}
	return o
}
