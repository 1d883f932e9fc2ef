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

// limitWindow rewrites a limit over a window without partitions, so that the window's input can be streamed.
func (l *Lowerer) limitWindow(r *logical.Limit) *logical.Limit {
	input := logical.Join(r.Input)
	if r.Count == nil || len(input.Items) != 1 || input.Items[0].Outer || len(input.Where) > 0 {
		return r
	}
	w, ok := input.Items[0].Rel.(*logical.Window)
	if !ok || len(w.By) > 0 || l.summarizeRel(r).Volatile {
		return r
	}
	limit := *r
	if len(w.Totals) == len(w.Calls) {
		totals := &logical.Group{Input: w.Input}
		for i, call := range w.Calls {
			totals.Aggregates = append(totals.Aggregates, logical.Aggregate{Var: w.Vars[i], Func: w.Totals[i], Args: call.Args})
		}
		limit.Input = logical.Join(w.Input, totals)
	} else if order := l.rankedOrder(w, r.Order); order != nil {
		ranked := *w
		ranked.Input = &logical.Limit{Input: w.Input, Order: order, Count: rowsUpToEnd(r)}
		limit.Input = &ranked
	}
	return &limit
}

// rankedOrder restates an order of a window's rows as one of its input. It gives nil unless the
// first rows in that order get the same ranks by themselves as among all.
func (l *Lowerer) rankedOrder(w *logical.Window, order []logical.Sort) []logical.Sort {
	if len(order) == 0 || len(w.Order) == 0 || !onlyRanks(w.Calls) {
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
