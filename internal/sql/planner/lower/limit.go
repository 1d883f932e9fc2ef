package lower

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (s *scope) limit(r *logical.Limit, want request) stream {
	if r.Count != nil && !r.Spare {
		limit := *r
		limit.Input = s.withoutLateChecks(r.Input)
		r = &limit
	}
	single := s.single
	if r.Spare {
		single = s.seemsSingle
	}
	if r.Count == logical.One && r.Offset == nil && single(r.Input, nil) {
		return s.relation(r.Input, request{need: want.need, identified: want.identified})
	}
	limit := *r
	limit.Order = withoutLifted(r.Order)
	r = s.limitGroups(s.limitRanks(&limit))
	if lifted := cmp.Or(s.liftTotals(r), s.liftAbove(r)); lifted != nil {
		return s.relation(lifted, request{need: want.need, identified: want.identified})
	}
	r = s.limitBranches(r)
	order := s.guarded(r)
	anyTie := r.AnyTie && !s.failsOnHiddenRow(r.Input)
	in := s.relation(r.Input, request{need: want.need.With(logical.Keys(order)...), identified: true, limited: r.Count != nil, order: order, anyTie: anyTie})
	order = breakTies(order, in.identity)
	in = s.provide(in, want.need, logical.Keys(order))
	f := s.over(nil)
	in.node = &plan.Limit{
		Input: in.node, Order: orderOver(in.layout, order),
		Count: f.expr(r.Count), Offset: f.expr(r.Offset), Streamed: in.streamed,
	}
	in.streamed = false
	if !want.identified {
		in.identity = nil
	}
	return in
}

// liftAbove moves the items of a limited join that add one row to each row, and do not affect the
// order, to after the limit. It gives nil if there are none.
func (l *Lowerer) liftAbove(r *logical.Limit) logical.Rel {
	input, ok := r.Input.(*logical.Select)
	if !ok || len(input.Items) < 2 {
		return nil
	}
	used := l.summarize(slices.Concat(input.Where, logical.Keys(r.Order))...).Reads.With()
	var below, above []logical.Item
	for i, item := range slices.Backward(input.Items) {
		group, isGroup := item.Rel.(*logical.Group)
		addsOne := isGroup && len(group.Keys) == 0 || item.Outer && l.single(item.Rel, nil)
		if i > 0 && addsOne && !used.Meets(logical.SetOf(item.Rel.Exposed())) {
			above = append(above, item)
		} else {
			below = append(below, item)
			used = used.With(&logical.Subquery{Rel: item.Rel})
		}
	}
	if len(above) == 0 {
		return nil
	}
	slices.Reverse(below)
	limit := *r
	limit.Input = &logical.Select{Items: below, Where: input.Where}
	above = append(above, logical.Item{Rel: &limit})
	slices.Reverse(above)
	return &logical.Select{Items: above}
}

// throughOffset is the number of rows up to the end of a slice, from its count and offset.
var throughOffset = &builtin.Func{Name: "through offset", Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
	count, offset := args[0].Int(), max(args[1].Int(), 0)
	if args[0].IsNull() || count < 0 || count > math.MaxInt64-offset {
		return args[0], nil
	}
	return value.Int(count + offset), nil
}}

func rowsUpToEnd(r *logical.Limit) expr {
	if r.Offset == nil {
		return r.Count
	}
	return &plan.Call{Func: throughOffset, Args: []expr{r.Count, r.Offset}}
}

// limitBranches repeats a limit over a union in each of its branches, where it can be streamed.
// A partitioned table is such a union.
func (l *Lowerer) limitBranches(r *logical.Limit) *logical.Limit {
	input := logical.Join(r.Input)
	if r.Count == nil || len(input.Items) != 1 || input.Items[0].Outer {
		return r
	}
	union, ok := input.Items[0].Rel.(*logical.Union)
	if !ok || union.Places.Hides() || l.summarizeRel(r).Volatile {
		return r
	}
	guards, where := l.aboveBranches(union, input.Where)
	count, limited := rowsUpToEnd(r), *r
	limited.Input = union.With(func(b logical.Branch) logical.Branch {
		b = l.tiedBranch(union, b, where)
		order := slices.Clone(r.Order)
		for i, key := range forBranch(union, b, logical.Keys(order)) {
			order[i].Expr = key
		}
		b.Rel = &logical.Limit{Input: logical.Filter(b.Rel, forBranch(union, b, where)...), Order: withoutConstants(order), Count: count, AnyTie: r.AnyTie}
		return b
	})
	if len(guards) > 0 {
		limited.Input = logical.Filter(limited.Input, guards...)
	}
	return &limited
}

// withoutConstants leaves out the keys that order nothing and would keep a scan from giving the order.
// A last one stays if it sets the direction of ties.
func withoutConstants(order []logical.Sort) []logical.Sort {
	_, kept := partition(order, func(key logical.Sort) bool { _, isConstant := key.Expr.(*plan.Const); return isConstant })
	if logical.Descends(kept) != logical.Descends(order) {
		kept = append(kept, order[len(order)-1])
	}
	return kept
}

// extremeRow gives the input of a group that only takes a column's least or greatest value, cut
// down to the one row that has it. It gives any other group's input as it is.
func extremeRow(r *logical.Group, aggregates []logical.Aggregate) logical.Rel {
	if len(r.Keys) > 0 || len(aggregates) != 1 || !isExtreme(aggregates[0]) {
		return r.Input
	}
	a := aggregates[0]
	greatest := a.Func.Name == "max"
	order := []logical.Sort{{Expr: a.Args[0], Descending: greatest, NullsFirst: greatest}}
	return &logical.Limit{Input: logical.Filter(r.Input, logical.NotNull(a.Args[0])), Order: order, Count: logical.One, AnyTie: true}
}

func isExtreme(a logical.Aggregate) bool {
	if a.Func.Name != "min" && a.Func.Name != "max" || a.Filter != nil {
		return false
	}
	_, isColumn := a.Args[0].(*logical.Var)
	return isColumn
}

// maxExtremes bounds the groups that splitExtremes makes.
const maxExtremes = 4

// splitExtremes gives each of several least and greatest values a group of its own, which
// extremeRow then cuts down. It gives nil for any other group.
func (l *Lowerer) splitExtremes(r *logical.Group, aggregates []logical.Aggregate) logical.Rel {
	extremes, others := partition(aggregates, isExtreme)
	if !l.live || len(r.Keys)+len(others) > 0 || len(extremes) < 2 || len(extremes) > maxExtremes {
		return nil
	}
	return logical.Join(logical.Each(extremes, func(a logical.Aggregate) logical.Rel {
		return &logical.Group{Input: r.Input, Aggregates: []logical.Aggregate{a}}
	})...)
}
