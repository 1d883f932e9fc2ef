package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// rounds is what a loop goes through.
type rounds struct {
	// over and args give the items, unless over is nil. Each is the value of the only one of items, or if packed a tuple of all.
	over   *builtin.SetFunc
	args   []expr
	items  []*logical.Var
	packed bool
	// any is true if there is an item.
	any expr
	// rows, if set, has the items as its columns.
	rows *query
	// start is what each round begins with, and take what its takeMark does.
	start []parse.Statement
	take  func()
}

var takesItem = []parse.Statement{{takeMark: {}}}

// rounds evaluates the head of a loop.
func (in *interpreter) rounds(kind string, st parse.Parts, protected bool) rounds {
	switch kind {
	case "while":
		return rounds{start: []parse.Statement{{"if": {Cond: st.Cond, Else: []parse.Statement{{"exit": {IsExit: true}}}}}}}
	case "fori":
		return in.overRange(st)
	case "fors":
		return in.overQuery(st, protected)
	case "foreach_a":
		return in.overArray(st)
	default:
		return rounds{}
	}
}

func (in *interpreter) overRange(st parse.Parts) rounds {
	integer := in.ofType(int4Type, "")
	bound := func(f parse.Fragment, what string) operand {
		if f.Expr.Query == "" {
			return integer.as(logical.One)
		}
		o := in.convert(in.evaluate(f.Expr.Query), integer)
		in.requireValue(o, what+" of FOR loop cannot be null")
		return o
	}
	first, last, step := bound(st.Lower, "lower bound"), bound(st.Upper, "upper bound"), bound(st.Step, "BY value")
	if v, isConstant := logical.Constant(step.expr); !isConstant || v.Int() <= 0 {
		err := sqlerr.New(sqlerr.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
		in.checks = append(in.checks, logical.If(&plan.Compare{Op: plan.Less, Left: step.expr, Right: logical.One}, logical.Raise(err), logical.Null))
	}
	r := rounds{items: logical.NewVars(1), start: takesItem, any: &plan.Compare{Op: plan.LessOrEqual, Left: first.expr, Right: last.expr}}
	if st.Reverse {
		r.any = &plan.Compare{Op: plan.GreaterOrEqual, Left: first.expr, Right: last.expr}
		step.expr = total("negated", func(a []value.Value) value.Value { return value.Int(-a[0].Int()) }, step.expr)
	}
	r.over, r.args = logical.Must(builtin.LookupSetFunc("generate_series", []value.Type{int8Type, int8Type, int8Type})), []expr{first.expr, last.expr, step.expr}
	counter := st.Declared[0]
	r.take = func() {
		in.declarations[counter].name, in.declarations[counter].operand, in.routine.labels[counter] = in.variables[counter].Scalar.Name, integer, st.Label
		in.replace(counter, integer.as(r.items[0]))
	}
	return r
}

// requireValue checks that a value is not NULL.
func (in *interpreter) requireValue(o operand, message string) {
	if v, isConstant := logical.Constant(o.expr); !isConstant || v.IsNull() {
		in.checks = append(in.checks, logical.If(&plan.IsNull{Value: o.expr}, logical.Raise(sqlerr.New(nullNotAllowed, "%s", message)), logical.Null))
	}
}

func (in *interpreter) overArray(st parse.Parts) rounds {
	array := in.opened(in.resolve(in.evaluate(st.Expr.Expr.Query)))
	refuseIf(in.variables[st.Variable].Row != nil, "FOREACH with several variables")
	in.checks = append(in.checks, array.expr)
	if in.requireValue(array, "FOREACH expression must not be null"); !array.typ.Array {
		_, isArray := in.rules.Base(in.typeOf(array)).Element()
		refuseIf(isArray, "FOREACH over type "+array.typ.String())
		in.checks = append(in.checks, logical.Raise(sqlerr.New(sqlerr.DatatypeMismatch, "FOREACH expression must yield an array, not type %s", array.typ)))
		array = in.ofType(textType.ArrayOf(), "")
	}
	if d := in.declarationOf(st.Variable); d.typ.Array && d.domain == "" {
		in.checks = append(in.checks, logical.Raise(sqlerr.New(sqlerr.DatatypeMismatch, "FOREACH loop variable must not be of an array type")))
	}
	r := rounds{over: logical.Elements, args: []expr{array.expr}, items: logical.NewVars(1), start: takesItem}
	r.any = total("has elements", func(a []value.Value) value.Value { return value.Bool(a[0].Len() > 0) }, array.expr)
	rows := in.setFunction("unnest", []operand{array})
	if sum := logical.Summarize(array.expr); sum.Subquery || len(sum.Reads) > 0 || in.inPolicy {
		r.rows = rows
	}
	r.take = func() { in.set(st.Variable, rows.columns[0].as(r.items[0])) }
	return r
}

func (in *interpreter) overQuery(st parse.Parts, protected bool) rounds {
	q := in.queryOf(st)
	refuseIf(logical.SummarizeRel(q.Rel).Volatile, "a volatile query")
	in.computeAll(q.columns)
	list := in.listOf(q)
	if protected {
		in.checks = append(in.checks, in.amidRows(q, list), list)
	}
	r := rounds{over: logical.Elements, args: []expr{list}, items: logical.NewVars(len(q.columns)), packed: true, any: exists(q.Rel), rows: q, start: takesItem}
	assign := func(found expr, value func(i int) expr) {
		values := make([]operand, len(q.columns))
		for i, c := range q.columns {
			values[i] = c.exported().as(value(i))
		}
		in.setRow(targetsOf(st.Items), q.columns, values, found)
	}
	// Without a row, the variables are set to NULL. With one, nothing sees that they were.
	earlier := in.takeChecks()
	assign(logical.False, func(int) expr { return logical.Null })
	if nulls := slices.DeleteFunc(in.takeChecks(), failsNever); len(nulls) > 0 {
		earlier = append(earlier, logical.If(r.any, logical.Null, logical.Force(nulls...)))
	}
	for _, number := range targetsOf(st.Items) {
		if c := in.routine.variables[number]; c.typ != recordType {
			in.replace(number, c.as(logical.Null))
		} else {
			in.replace(number, c.as(nullRow(c.shape)))
		}
	}
	in.checks, r.take = earlier, func() { assign(nil, func(i int) expr { return r.items[i] }) }
	return r
}

// failsNever reports whether a check passes, as far as can be told now.
func failsNever(check expr) bool {
	return !logical.MayFail(check) || alwaysHolds(logical.Not(logical.Force(check)))
}

func nullRow(shape []*column) expr {
	row := record(logical.Each(shape, func(c *column) *column { return &column{name: c.name, operand: c.as(logical.Null)} })).expr
	return &plan.Const{Value: logical.Must(row.Eval(&plan.Env{}))}
}
