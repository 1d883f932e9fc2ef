package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file takes rows apart, and makes a table's rows of others. PostGraphile does both around its computed columns.

// nullRowOf gives NULL as a type with its fields, if that is a composite one.
func (s *scope) nullRowOf(t value.Type) (operand, bool) {
	if !t.Composite || t.Array {
		return operand{}, false
	}
	// Such text is not described again when the table loses a column that it does not read.
	schema, name, _ := strings.Cut(t.Name, ".")
	refuseIf(s.printed() && s.catalog.Type(schema, name) == nil, "making a row of "+name+" in a view, a policy or a BEGIN ATOMIC body")
	return s.fieldsOf(s.database.identify(t, ""))
}

// asRowOf casts a ROW, a literal or the whole row of a subquery, to a composite type, field by field. It leaves anything else as it is.
func (s *scope) asRowOf(o operand, t value.Type, context builtin.CastContext) operand {
	literal, _ := logical.Constant(o.expr)
	written := o.typ == unknownType && !literal.IsNull()
	if !written && (!o.listed || o.rowType != "") {
		return o
	}
	row, known := s.nullRowOf(t)
	if !known {
		return o
	} else if written {
		return s.readRow(o, row)
	}
	fields := s.expand(o)
	if len(fields) != len(row.shape) {
		fail(cannotCoerce, "cannot cast type record to %s: it has %d fields", t, len(fields))
	}
	for i, want := range row.shape {
		given := fields[i].operand
		if fields[i].untyped {
			given.typ = unknownType
		}
		converted := s.asRowOf(given, want.typ, context)
		if context == builtin.Explicit {
			converted = s.cast(converted, want.typ)
		} else {
			converted = s.coerce(converted, want.typ, context)
		}
		fields[i] = &column{name: want.name, operand: want.as(s.toDomain(converted, given.domain, want.domain).expr)}
	}
	if slices.ContainsFunc(exprsOf(fields), func(e expr) bool { return logical.Summarize(e).Plain() && s.mayFail(e) }) {
		return row.as(s.wholeOf(fields).expr)
	}
	return row.as(record(fields).expr)
}

// spread writes an item (row).* of a select list as one for each field. It leaves any other as it is.
func (s *scope) spread(item *pg.ResTarget) []*pg.ResTarget {
	written := item.GetVal().GetAIndirection()
	steps := written.GetIndirection()
	last := len(steps) - 1
	if last < 0 || steps[last].GetAStar() == nil {
		return []*pg.ResTarget{item}
	}
	ending := func(field ...*pg.Node) *pg.Node {
		if last+len(field) == 0 {
			return written.GetArg()
		}
		return &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: written.GetArg(), Indirection: slices.Concat(steps[:last], field)}}}
	}
	whole := s.opened(s.unphrased(ending()))
	if whole.typ.Array || whole.typ != recordType && !whole.typ.Composite {
		fail(wrongObjectType, "type %s is not composite", whole.typ)
	}
	refuseIf(len(whole.shape) == 0 || last > 0 && whole.rowType == "", "(...).* of a value whose fields are not known,")
	if parts := names(written.GetArg().GetColumnRef().GetFields()); len(parts) > 0 {
		from := s.entryNamed(parts[:1])
		refuseIf(from != nil && from.fields != nil, "(...).* of a table whose columns have aliases")
	}
	named := map[string]bool{}
	return logical.Each(whole.shape, func(c *column) *pg.ResTarget {
		refuseIf(c.untyped || named[c.name], "(...).* of a row that repeats a name, or has a literal without a type,")
		named[c.name] = true
		return &pg.ResTarget{Name: c.name, Val: ending(pg.MakeStrNode(c.name))}
	})
}
