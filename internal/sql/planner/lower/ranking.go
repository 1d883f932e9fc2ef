package lower

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A window function costs its whole partition. These rewrites spare most of that where only the
// first rows are wanted.

func isCall(call plan.WindowCall, names ...string) bool {
	name, _, _ := strings.Cut(call.Name, " ")
	return slices.Contains(names, name)
}

// onlyRanks reports whether each call depends only on the rows before its own, and is at least the
// number of its group of peers.
func onlyRanks(calls []plan.WindowCall) bool {
	return !slices.ContainsFunc(calls, func(call plan.WindowCall) bool { return !isCall(call, "row_number", "rank", "dense_rank") })
}

// top gives Partition.Top, if one of the conditions above a window keeps only its first ranks.
func (l *Lowerer) top(r *logical.Window, calls []plan.WindowCall, conditions []expr) expr {
	ranks, own := logical.SetOf(r.Vars), logical.SetOf(r.Exposed())
	for _, e := range conditions {
		if v, op, other := comparison(e, ranks); v != nil && op&plan.Greater == 0 && l.fixed(other, own) && onlyRanks(calls) {
			return other
		}
	}
	return nil
}

// windowUnder gives the window without partitions that a limit takes its rows from, or nil.
func (l *Lowerer) windowUnder(r *logical.Limit) *logical.Window {
	w, ok := soleItem(r.Input).(*logical.Window)
	if !ok || r.Count == nil || len(w.By) > 0 || l.summarizeRel(r).Volatile {
		return nil
	}
	return w
}

// liftTotals turns aggregates over all rows, such as count(*) OVER (), into subqueries after the
// limit. It gives nil if there are none, or if the order needs them.
func (l *Lowerer) liftTotals(r *logical.Limit) logical.Rel {
	w := l.windowUnder(r)
	if w == nil || len(w.Totals) != len(w.Calls) || l.summarize(logical.Keys(r.Order)...).Reads.Meets(logical.SetOf(w.Vars)) {
		return nil
	}
	limit := *r
	limit.Input = w.Input
	lifted := &logical.Compute{Input: &limit}
	for i, call := range w.Calls {
		// The input's Vars now have two definitions, and only a subquery keeps its own apart.
		total := logical.Aggregate{Var: &logical.Var{}, Func: w.Totals[i], Args: call.Args}
		group := &logical.Group{Input: w.Input, Aggregates: []logical.Aggregate{total}}
		lifted.Defs = append(lifted.Defs, logical.Def{Var: w.Vars[i], Expr: &logical.Subquery{Rel: group, Result: total.Var}})
	}
	return lifted
}

// limitRanks repeats a limit below a window that ranks rows in the limit's order.
func (l *Lowerer) limitRanks(r *logical.Limit) *logical.Limit {
	w := l.windowUnder(r)
	if w == nil {
		return r
	}
	ranked := *w
	ranked.Order = withoutLifted(w.Order)
	order := l.rankedOrder(&ranked, r.Order)
	if order == nil {
		return r
	}
	limit := *r
	limit.Input, ranked.Input = &ranked, &logical.Limit{Input: w.Input, Order: order, Count: rowsUpToEnd(r)}
	return &limit
}

// rankedOrder restates an order of a window's rows as one of its input. It gives nil unless the
// first rows in that order get the same ranks by themselves as among all.
func (l *Lowerer) rankedOrder(w *logical.Window, order []logical.Sort) []logical.Sort {
	if len(order) == 0 || len(w.Order) == 0 || w.AllPeers || !onlyRanks(w.Calls) {
		return nil
	}
	numbers := slices.ContainsFunc(w.Calls, func(call plan.WindowCall) bool { return isCall(call, "row_number") })
	if v, _ := order[0].Expr.(*logical.Var); slices.Contains(w.Vars, v) && !order[0].Descending {
		switch {
		case numbers:
			order = w.Order
		case len(order) > 1:
			order = slices.Concat(w.Order, order[1:])
		}
	}
	sameKey := func(a, b logical.Sort) bool {
		return a.Descending == b.Descending && a.NullsFirst == b.NullsFirst && l.same(a.Expr, b.Expr)
	}
	switch {
	case len(order) < len(w.Order) || !slices.EqualFunc(order[:len(w.Order)], w.Order, sameKey),
		numbers && (w.Peers || len(order) > len(w.Order)), // The two would break ties differently.
		l.summarize(logical.Keys(order)...).Reads.Meets(logical.SetOf(w.Vars)):
		return nil
	}
	return order
}
