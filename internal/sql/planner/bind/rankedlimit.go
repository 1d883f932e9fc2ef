package bind

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// limitByRank applies the limits that logical.Limit cannot: one WITH TIES, and one that a subquery computes.
// It numbers the rows as a window function does.
func (s *selection) limitByRank(q *query, count, offset expr, withTies bool) logical.Rel {
	count, offset = cmp.Or(count, logical.Null), cmp.Or(offset, logical.Null)
	s.reuse(3, count, offset)
	s.reuse(1, logical.Keys(q.Order)...)
	window := &logical.Window{Input: q.Rel, Order: q.Order, Peers: withTies}
	numbered := func(function string) expr {
		f := logical.Must(builtin.LookupWindow(function, nil, builtin.DefaultFrame))
		return s.addCall(window, plan.WindowCall{Name: f.Name, Eval: f.Eval, Infallible: f.Infallible})
	}
	last, ranking := call(builtin.LastWanted, count, offset), "row_number"
	if withTies {
		ranking = "rank"
	}
	var wanted expr = &plan.Compare{Op: plan.LessOrEqual, Left: numbered(ranking), Right: last}
	if offset != logical.Null {
		wanted = logical.And(wanted, logical.Not(logical.IsTrue(&plan.Compare{Op: plan.LessOrEqual, Left: numbered("row_number"), Right: offset})))
	}
	return onlyIf(logical.NotNull(last), logical.Filter(window, wanted)) // A negative bound fails without any row too.
}
