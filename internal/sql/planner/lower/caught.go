package lower

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// attempt lowers a Caught that holds a subquery. Whether that fails may depend on how its rows are found,
// and here a failure is an answer. So all of a query's plans run it alike.
func (f *frame) attempt(e *plan.Caught) plan.Expr {
	own := source{result: e}
	sub, known := f.subplans[own]
	if !known {
		asksUntil, subplans := f.asksUntil, f.subplans
		f.asksUntil, f.subplans = math.MaxInt, map[source]subplan{}
		defer func() { f.asksUntil, f.subplans = asksUntil, subplans }()
		inner := f.newScope()
		node := &plan.Attempt{Caught: &plan.Caught{Value: inner.over(nil).expr(e.Value)}}
		sub = subplan{plan: plan.NewSubplan(node, 1), args: inner.args}
		subplans[own] = sub
	}
	return &plan.Subquery{Apply: f.pass(sub)}
}

// unlessCaught is unlessFailing for what an EXCEPTION block protects. There not even a subquery may raise its error.
func (p prober) unlessCaught(c choice) (safe choice) {
	for _, one := range p.unlessFailing(c, true) {
		risky := slices.Clone(one.given)
		for _, k := range one.keys {
			if k.from != nil {
				risky = append(risky, &logical.Subquery{Rel: logical.Filter(k.from.rel, logical.Force(k.from.result))})
			}
		}
		if risky, _ = partition(risky, logical.MayFail); len(risky) > 0 {
			succeeds := &plan.IsNull{Value: &plan.Caught{Value: logical.Force(risky...)}}
			one.given, safe = slices.Concat([]expr{succeeds}, one.given), append(safe, probe{when: one.when, given: []expr{logical.Not(succeeds)}})
		}
		safe = append(safe, one)
	}
	return safe
}
