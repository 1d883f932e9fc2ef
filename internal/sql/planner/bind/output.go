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

// This file binds the rows that a PL/pgSQL function returns. Outside loops each RETURN NEXT and
// RETURN QUERY is a part of a union. Inside one it adds to a list of tuples, which is such a part.

// setProcedure gives the rows of a body, which is run only if called is true.
func (s *scope) setProcedure(called expr) *query {
	in := &interpreter{scope: s, called: called}
	outcome := in.body()
	whenCalled := func(e expr) expr {
		if logical.Is(called, value.True) {
			return e
		}
		return logical.If(called, e, logical.False)
	}
	// A body that may fail is run before anything else can rule its rows out.
	fails := s.mayFail(outcome)
	for i, part := range in.parts {
		if guard := in.reached[i]; fails {
			s.reuse(1, outcome, called)
			part.Rel = logical.Guarded(whenCalled(logical.After([]expr{outcome}, guard)), part.Rel)
		} else {
			part.Rel = logical.Guarded(guard, part.Rel)
		}
	}
	sum := logical.Summarize(outcome, called)
	if !fails || !sum.Explicit && len(in.parts) > 0 {
		return in.allParts()
	}
	// It must fail even if there is no row.
	run := whenCalled(logical.Force(outcome))
	if len(sum.Reads) == 0 && len(in.parts) > 0 {
		q := in.allParts()
		q.Rel = logical.Join(&logical.Limit{Input: logical.Filter(&logical.Select{}, logical.Not(run))}, q.Rel)
		return q
	}
	// A join might leave out the rows that it reads first, so it is a part of its own that has no rows.
	none := &query{columns: in.resultColumns()}
	none.Rel = &logical.Limit{Input: logical.Filter(&logical.Select{}, run)}
	in.parts = append(in.parts, none)
	return in.allParts()
}

// allParts gives the rows of each part in turn.
func (in *interpreter) allParts() *query {
	if len(in.parts) == 1 {
		return in.parts[0]
	}
	q := &query{columns: in.resultColumns()}
	union := &logical.Union{Vars: logical.NewVars(len(q.columns))}
	for i, c := range q.columns {
		c.expr = in.standFor(union.Vars[i], logical.Each(in.parts, func(part *query) expr { return part.columns[i].expr })...)
	}
	q.Rel = union
	if len(in.parts) == 0 {
		q.Rel = &logical.Values{Vars: union.Vars}
	}
	for _, part := range in.parts {
		union.Branches = append(union.Branches, logical.Branch{Rel: part.Rel, Exprs: exprsOf(part.columns)})
	}
	q.Order = in.inTurn(union, in.parts, len(in.parts) > 0)
	return q
}

// outputColumns is resultColumns for a statement that returns rows.
func (in *interpreter) outputColumns() []*column {
	declared := in.resultColumns()
	refuseIf(declared[0].typ == recordType, "a function that returns record and has no OUT parameters")
	return declared
}

var errStructure = sqlerr.New(sqlerr.DatatypeMismatch, "structure of query does not match function result type")

// returnQuery gives the rows of a RETURN QUERY, or nil if it fails.
func (in *interpreter) returnQuery(st parse.Parts, protected bool) *query {
	q := in.queryOf(st)
	in.computeAll(q.columns)
	in.noteFound(q)
	declared := in.outputColumns()
	if !sameFields(q.columns, declared) {
		in.checks = append(in.checks, logical.Raise(errStructure))
		return nil
	}
	if protected {
		all := in.runThrough(q)
		in.checks = append(in.checks, in.amidRows(q, all), all)
	}
	for i, c := range declared {
		c.expr = q.columns[i].expr
	}
	q.columns = declared
	return q
}

// returnNext gives the row of a RETURN NEXT.
func (in *interpreter) returnNext(st parse.Parts) *query {
	q := &query{columns: in.outputColumns()}
	var values []expr
	switch sql, result := st.Expr.Expr.Query, in.scope.result(); {
	case len(in.outputs) > 0:
		values = logical.Each(in.outputs, func(number int) expr { return in.use(in.routine.variables[number]).expr })
	case sql == "":
		fail(sqlerr.SyntaxError, "RETURN NEXT must have a parameter")
	case result.typ != recordType:
		values = []expr{in.convert(in.evaluate(sql), result).expr}
	default:
		o := in.opened(in.evaluate(sql))
		if o.expr != logical.Null {
			refuseIf(o.typ != recordType, "RETURN NEXT of a value whose fields are not known, where a row is wanted,")
			o = in.sameRow(o, result)
		}
		values = exprsOf(in.expand(result.as(o.expr)))
		in.checks = append(in.checks, values...)
	}
	for i, c := range q.columns {
		c.expr = values[i]
	}
	q.Rel = &logical.Select{}
	return q
}

// emit adds rows to the result, if guard is true.
func (in *interpreter) emit(q *query, guard expr) {
	if in.loop != nil {
		in.emitList(in.listOf(q), guard)
		return
	}
	in.reuse(1, guard)
	in.parts, in.reached = append(in.parts, q), append(in.reached, logical.InTurn(logical.Conjuncts(guard)...))
}

// emitList is emit for a list of tuples.
func (in *interpreter) emitList(list, guard expr) {
	if in.loop == nil {
		for _, condition := range []expr{guard, in.called} { // The list may be computed before its rows are filtered.
			if !logical.Is(condition, value.True) && in.mayFail(list) {
				in.reuse(1, condition)
				list = logical.If(condition, list, logical.Null)
			}
		}
		in.emit(in.listRows(list), guard)
		return
	}
	if earlier := in.routine.variables[in.output].expr; earlier != logical.Null {
		list = &plan.Call{Func: concatenation, Args: []expr{earlier, list}}
	}
	in.put(in.output, &column{operand: operand{expr: list}})
}

var (
	singleton     = &builtin.Func{Name: "list", Infallible: true, Eval: func(args []value.Value) (value.Value, error) { return value.Array(args), nil }}
	concatenation = &builtin.Func{Name: "lists", Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		return value.Array(slices.Concat(args[0].Elements(), args[1].Elements())), nil
	}}
)

// listOf gives the rows of a query as a list of tuples, or NULL if there are none.
func (in *interpreter) listOf(q *query) expr {
	row := tuple(exprsOf(q.columns)...)
	if condition, simple := conditionOf(q.Rel); simple && condition == logical.True {
		return call(singleton, row)
	}
	gather, list := in.newAggregate("array_agg", []operand{{expr: row, typ: recordType}})
	gather.Order = q.Order
	return scalar(&logical.Group{Input: q.Rel, Aggregates: []logical.Aggregate{gather}}, list).expr
}

// onlyRow gives the tuple of a list that is known to have one, or nil.
func onlyRow(list expr) expr {
	if c, ok := list.(*plan.Call); ok && c.Func == singleton {
		return c.Args[0]
	}
	return nil
}

// listRows gives a list of tuples as rows of the result.
func (in *interpreter) listRows(list expr) *query {
	rows := &logical.Expand{Func: logical.Elements, Args: []expr{list}, Vars: []*logical.Var{{}, {Ordinal: true}}}
	q := &query{columns: in.outputColumns()}
	for i, c := range q.columns {
		c.expr = slot(rows.Vars[0], i)
	}
	q.Rel, q.Order = rows, []logical.Sort{{Expr: rows.Vars[1]}}
	return q
}
