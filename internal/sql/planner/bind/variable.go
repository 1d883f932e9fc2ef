package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

func (in *interpreter) declare(v parse.Variable) {
	c := &column{operand: operand{expr: logical.Null}}
	switch {
	case v.Record != nil:
		c.name, c.typ = v.Record.Name, recordType
	case v.Scalar == nil:
	case len(in.routine.locals) == 0:
		c.name, c.operand = "found", boolean(logical.False)
	default:
		c.name, c.operand = v.Scalar.Name, in.declared(strings.TrimSpace(v.Scalar.Type.Type.Name))
		if initial := v.Scalar.Default.Expr.Query; initial != "" {
			c.operand = in.check(in.convert(in.evaluate(initial), c.operand))
		}
	}
	in.routine.locals = append(in.routine.locals, c)
}

// declared gives NULL as a named type, as a column's type or as a table's row.
func (in *interpreter) declared(name string) operand {
	reference, suffix, copied := strings.Cut(name, "%")
	if reference == `pg_catalog."integer"` { // The parser gives this to the subject of a CASE.
		reference = "pg_catalog.int4"
	}
	var null operand
	if !copied {
		if null = in.expr(in.expression("NULL::" + reference)); !null.typ.Composite || null.typ.Array {
			return null
		}
		refuseIf(in.catalog.Type(qualified(strings.SplitN(null.typ.Name, ".", 2))) != nil, "a variable of the composite type "+name)
	}
	parts := names(in.expression(reference).GetColumnRef().GetFields())
	var field string
	if strings.EqualFold(suffix, "type") && len(parts) > 0 {
		parts, field = parts[:len(parts)-1], parts[len(parts)-1]
	}
	refuseIf(len(parts) == 0, "the type "+name)
	schema, table := qualified(parts)
	t, _ := in.lookup(&pg.RangeVar{Schemaname: schema, Relname: table})
	refuseIf(t == nil, "the type "+name)
	null = record(in.rowEntry(t, newRow(t)).columns).as(logical.Null)
	if field != "" {
		return fieldNamed(null, field)
	}
	return null
}

// convert assigns to a variable like `to` as PL/pgSQL does: a row field by field, and other values
// through text if there is no cast.
func (in *interpreter) convert(o, to operand) operand {
	switch {
	case to.typ == recordType && o.expr == logical.Null:
		return to.as(logical.Null)
	case to.typ == recordType && to.shape == nil:
		return o
	case to.typ == recordType:
		refuseIf(len(o.shape) != len(to.shape), "assigning a row of another shape")
		fields := in.expand(o)
		for i, c := range to.shape {
			fields[i] = &column{name: c.name, operand: in.convert(fields[i].operand, c.operand)}
		}
		row := record(fields)
		if isRowCall(o.expr) {
			return row
		}
		return row.as(logical.If(&plan.IsNull{Value: o.expr}, logical.Null, row.expr))
	case !in.converts(o, to.typ, builtin.Assignment):
		return in.coerce(in.coerce(o, textType, builtin.Explicit), to.typ, builtin.Explicit)
	default:
		return in.coerce(o, to.typ, builtin.Assignment)
	}
}

// check has a value computed even if it is never used, in case it raises an error.
func (in *interpreter) check(o operand) operand {
	if in.reuse(2, o.expr).Raises {
		in.checks = append(in.checks, logical.Force(o.expr))
	}
	return o
}

// set replaces a variable in a copy of the routine, which leaves other branches their own.
func (in *interpreter) set(number int, o operand) {
	r := *in.routine
	all := slices.Concat(r.args, r.locals)
	all[number] = &column{name: all[number].name, operand: in.check(in.convert(o, in.declarations[number].operand))}
	r.args, r.locals = all[:len(r.args)], all[len(r.args):]
	in.routine = &r
}
