package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// calls collects the calls in a SELECT that make nodes of their own. A Var stands for each.
type calls struct {
	aggregates []logical.Aggregate
	groupings  []groupingCall
	windows    []*logical.Window
	// set is the rows of all the set-returning functions in sets.
	set  *query
	sets []setCall
	// definitions is the WINDOW clause, and named has them once they are needed.
	definitions []*pg.Node
	named       windowDefs
	// order is that in which the rows come, if it is known.
	order []logical.Sort
	// denial is that of the whole query.
	denial *denial
	// phrases are what it computes from its groups, if it has any. The latest is of any clause.
	phrases []*phrase
	latest  *phrase
}

func (c *calls) count() int { return len(c.aggregates) + c.windowCount() }

func (s *scope) newAggregate(name string, args []operand) (logical.Aggregate, operand) {
	f := s.aggregateFunc(name, args)
	a := logical.Aggregate{Var: &logical.Var{Name: name}, Func: f, Args: s.coerceAll(args, f.Args), Sequenced: f.Ordered}
	return a, result(a.Var, f.Result, args...)
}

func (s *scope) aggregateFunc(name string, args []operand) *builtin.Aggregate {
	f := logical.Must(logical.Must(builtin.LookupAggregate(name, typesOf(args))).In(s.style))
	if f.Prints() {
		s.checkHeldText(args)
	}
	if name == "min" || name == "max" {
		return f.Keyed(s.sortKey(result(nil, f.Result, args...)))
	}
	return f
}

// groupCall resolves the call of an aggregate or a window function, and casts its arguments.
func (s *scope) groupCall(c *pg.FuncCall, kinds ...string) (chosen *callee, args []operand, returns resolve.Type) {
	return s.groupInvocation(c, s.invocation(c), kinds...)
}

func (s *scope) groupInvocation(c *pg.FuncCall, in invocation, kinds ...string) (chosen *callee, args []operand, returns resolve.Type) {
	choice := s.chooseFunction(in)
	s.requireKind(choice, kinds...)
	if choice.Of.kind == resolve.Aggregate && len(in.args) == 0 && !c.GetAggStar() {
		fail(wrongObjectType, "%s(*) must be used to call a parameterless aggregate function", in.name)
	}
	args, returns = s.systemArgs(choice, in.args)
	refuseIf(choice.Places != nil, "a named argument of "+in.name)
	return choice.Of, args, returns
}

func (s *scope) aggregateCall(c *pg.FuncCall) operand {
	own, all := s.resolved, s.resolvedAnywhere()
	var a logical.Aggregate
	fold := func(o operand) operand { return o }
	o := within(s, "the arguments of an aggregate", func() (o operand) {
		in := s.invocation(c)
		var args []operand
		if chosen := s.chooseFunction(in); chosen.Of.aggregate != nil && chosen.Of.kind == resolve.Aggregate {
			args, fold = s.ownAggregate(chosen, in.args, c.GetAggDistinct())
			a, o = s.newAggregate("array_agg", args)
		} else {
			f, cast, returns := s.groupInvocation(c, in, resolve.Aggregate)
			a, o = s.newAggregate(f.Name.Name, cast)
			o, args = s.returning(o, returns, cast), cast
		}
		if len(c.GetAggOrder()) > 0 || c.GetAggDistinct() || s.calls != nil && len(s.calls.order) > 0 {
			a.Func = a.Func.InOrder()
			a.Sequenced = a.Func.Ordered
		}
		if a.Distinct = c.GetAggDistinct(); a.Distinct {
			a.Order = s.distinctOrder(a, args, c.GetAggOrder())
		} else {
			a.Order = s.sortList(c.GetAggOrder())
		}
		if c.GetAggFilter() != nil {
			a.Filter = logical.Truth(s.condition(c.GetAggFilter(), "FILTER"))
		}
		if !a.Sequenced {
			s.dropOrder(&a)
		}
		return o
	})
	refuseIf(s.resolved == own && s.resolvedAnywhere() > all, "an aggregate over only the columns of an outer query")
	if s.calls == nil || s.clause != "" {
		fail(groupingError, "aggregate functions are not allowed in %s", s.clause)
	}
	if a.Sequenced && !a.Distinct && len(a.Order) == 0 {
		a.Order = s.calls.order
		s.reuse(1, logical.Keys(a.Order)...)
	}
	s.noteWritten(a, c)
	s.filterAhead(&a)
	s.standFor(a.Var, logical.Each(slices.Concat(a.Args, logical.Keys(a.Order), []expr{a.Filter}), s.actual)...)
	s.budget.Spend(len(s.calls.aggregates) / 8)
	if i := slices.IndexFunc(s.calls.aggregates, func(old logical.Aggregate) bool { return s.sameAggregate(old, a) }); i >= 0 {
		return fold(o.as(s.calls.aggregates[i].Var))
	}
	s.calls.aggregates = append(s.calls.aggregates, a)
	return fold(o)
}

// dropOrder takes away an order that cannot change the result. Its keys may still fail.
func (s *scope) dropOrder(a *logical.Aggregate) {
	if keys := s.failing(logical.Each(logical.Keys(a.Order), s.actual)...); len(keys) > 0 {
		a.Filter = logical.If(cmp.Or(a.Filter, logical.True), logical.Not(logical.Force(keys...)), logical.False)
	}
	a.Order = nil
}

// filterAhead puts an aggregate's filter before the inputs that hold a subquery. A plan computes those
// ahead of the group, for every row.
func (s *scope) filterAhead(a *logical.Aggregate) {
	if a.Filter == nil {
		return
	}
	filtered := map[expr]expr{} // DISTINCT sorts by the very arguments.
	guard := func(e expr) expr {
		if filtered[e] == nil {
			filtered[e] = e
			if s.reuse(1, s.actual(e)).Subquery {
				filtered[e] = s.onlyIf(a.Filter, e)
			}
		}
		return filtered[e]
	}
	a.Args = logical.Each(a.Args, guard)
	a.Order = logical.Each(a.Order, func(key logical.Sort) logical.Sort { key.Expr = guard(key.Expr); return key })
}

// onlyIf keeps an input from failing for a row that a filter leaves out.
func (s *scope) onlyIf(filter, input expr) expr {
	if !s.mayFail(s.actual(input)) || s.reuse(1, filter).Volatile {
		return input
	}
	return logical.If(filter, input, logical.Null)
}

func (s *scope) resolvedAnywhere() (count int) {
	for level := s; level != nil; level = level.parent {
		count += level.resolved
	}
	return count
}

// distinctOrder sorts by the given keys and then by the arguments, as PostgreSQL does to find
// the duplicates.
func (s *scope) distinctOrder(a logical.Aggregate, args []operand, list []*pg.Node) []logical.Sort {
	for i, arg := range args {
		args[i] = s.groupable(result(a.Args[i], a.Func.Args[i], arg))
	}
	if !a.Sequenced {
		return nil
	}
	order := logical.Each(list, func(n *pg.Node) logical.Sort {
		o := s.resolve(s.expr(n.GetSortBy().GetNode()))
		i := slices.IndexFunc(args, func(arg operand) bool { return s.budget.Equal(arg.expr, o.expr) })
		if i < 0 {
			fail(invalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		return s.sort(o.as(args[i].expr), n.GetSortBy())
	})
	return append(order, s.sort(args[0], nil))
}

func (s *scope) sameAggregate(a, b logical.Aggregate) bool {
	return a.Func.Name == b.Func.Name && a.Func.Result == b.Func.Result && a.Distinct == b.Distinct &&
		slices.EqualFunc(a.Args, b.Args, s.budget.Equal) && s.budget.Equal(a.Filter, b.Filter) && s.sameOrder(a.Order, b.Order)
}

func (s *scope) sameOrder(a, b []logical.Sort) bool {
	return slices.EqualFunc(a, b, func(a, b logical.Sort) bool {
		return a.Descending == b.Descending && a.NullsFirst == b.NullsFirst && s.budget.Equal(a.Expr, b.Expr)
	})
}
