package bind

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// limitVolatile sorts and limits q, and computes its volatile columns where PostgreSQL does: after the
// sort, and also for the rows that the offset skips. Without a limit, a subquery comes before the sort.
func (s *scope) limitVolatile(q *query, count, offset expr) *query {
	limit := func(count, offset expr) {
		q.Rel = &logical.Limit{Input: q.Rel, Order: q.Order, Count: count, Offset: offset}
	}
	volatile := logical.Summarize(exprsOf(q.columns)...).Volatile
	switch sort := lastSort(q.Rel, q.Order); {
	case count == nil && offset == nil:
		if volatile && len(q.Order) > 0 {
			q.Rel = computeVolatile(q.Rel, slices.DeleteFunc(slices.Clone(q.columns), func(c *column) bool { return callsVolatile(c.expr) }))
			limit(nil, nil)
		}
	case offset == nil && sort != nil && sort.Count == nil && isUnfiltered(q.Rel, sort): // Sorting again would compute all rows at once.
		sort.Count = count
	case offset != nil && s.own.scans == 0 && !s.reuse(2, offset).Volatile:
		if count != nil {
			limit(call(rowsUpTo, count, offset), nil)
		} else if len(q.Order) > 0 {
			limit(nil, nil)
		}
		q.Rel = computeVolatile(q.Rel, q.columns)
		limit(nil, offset)
	default:
		limit(count, offset)
	}
	q.Rel = computeVolatile(q.Rel, q.columns)
	return q
}

// rowsUpTo adds an offset to a count. It leaves a bad one of either to the limit that takes it.
var rowsUpTo = &builtin.Func{
	Name: "rows up to", Args: []value.Type{value.Of(value.BaseInt8), value.Of(value.BaseInt8)}, Result: value.Of(value.BaseInt8), Infallible: true,
	Eval: func(args []value.Value) (value.Value, error) {
		count, offset := args[0], args[1]
		if count.IsNull() || count.Int() <= 0 || offset.IsNull() || offset.Int() < 0 {
			return count, nil
		}
		return value.Int(count.Int() + min(offset.Int(), math.MaxInt64-count.Int())), nil
	},
}

// callsVolatile reports whether e calls a volatile function outside its subqueries.
func callsVolatile(e expr) bool {
	switch e := e.(type) {
	case *logical.Subquery:
		return false
	case *logical.Let:
		return callsVolatile(e.Value) || callsVolatile(e.Body)
	}
	c, isCall := e.(*plan.Call)
	return isCall && c.Func.Volatile || slices.ContainsFunc(logical.Operands(e), callsVolatile)
}

// lastSort finds the limit from which a run of r yields its rows in an order, or returns nil.
func lastSort(r logical.Rel, order []logical.Sort) *logical.Limit {
	switch r := r.(type) {
	case *logical.Limit:
		if slices.Equal(r.Order, order) {
			return r
		}
	case *logical.Compute:
		return lastSort(r.Input, order)
	case *logical.Select:
		if len(r.Items) == 1 {
			return lastSort(r.Items[0].Rel, order)
		}
	}
	return nil
}

// isUnfiltered reports whether r has each row of its lastSort.
func isUnfiltered(r logical.Rel, sort *logical.Limit) bool {
	switch r := r.(type) {
	case *logical.Compute:
		return isUnfiltered(r.Input, sort)
	case *logical.Select:
		return len(r.Where) == 0 && !r.Items[0].Outer && isUnfiltered(r.Items[0].Rel, sort)
	}
	return r == sort
}

// correlated makes a volatile lateral subquery depend on what its columns read, and so run for each outer row.
func correlated(q *query) *query {
	if logical.SummarizeRel(q.Rel).Volatile {
		q.Rel = &logical.Compute{Input: q.Rel, Defs: logical.Each(q.columns, func(c *column) logical.Def { return logical.Def{Var: &logical.Var{}, Expr: c.expr} })}
	}
	return q
}

// computedLater runs a step that returns only what the columns of q read, and computes those as its rows are taken.
func (s *scope) computedLater(q *query, step *logical.Step) *query {
	reads := logical.Summarize(exprsOf(q.columns)...).Reads
	vars := slices.DeleteFunc(slices.Clone(step.Source.Exposed()), func(v *logical.Var) bool { return !reads[v] })
	inputs := &query{Query: q.Query, columns: logical.Each(vars, func(v *logical.Var) *column { return &column{operand: operand{expr: v}} })}
	inputs.columns = append(inputs.columns, &column{operand: operand{expr: call(s.options.Function(plan.Moment, nil))}})
	rows := s.output(s.addStep(step, inputs), inputs)()
	if len(rows.Order) > 0 {
		rows.Rel = &logical.Limit{Input: rows.Rel, Order: rows.Order}
	}
	named := &logical.Compute{Input: rows.Rel}
	for i, v := range vars {
		named.Defs = append(named.Defs, logical.Def{Var: v, Expr: rows.columns[i].expr})
	}
	readAt := s.options.Function(plan.ReadAt, []value.Type{value.Of(value.BaseInt8)})
	begin, end := call(readAt, rows.columns[len(vars)].expr), call(readAt, &plan.Const{Value: value.Int(0)})
	for _, c := range q.columns {
		if logical.Summarize(c.expr).Volatile {
			result := &logical.Var{}
			c.expr = logical.After([]expr{begin}, &logical.Let{Var: result, Value: c.expr, Body: logical.After([]expr{end}, result)})
		}
	}
	rows.Rel, rows.columns = computeVolatile(named, q.columns), q.columns
	return rows
}
