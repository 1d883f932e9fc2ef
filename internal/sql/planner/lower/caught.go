package lower

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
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
		sub = inner.subplanOf(node, 1)
		subplans[own] = sub
	}
	return &plan.Subquery{Apply: f.pass(sub)}
}

// succeeds is true unless computing e raises an error.
func succeeds(e expr) expr { return &plan.IsNull{Value: &plan.Caught{Value: e}} }

// unlessFailing keeps probes from raising an error, for a part of the query that stands behind a branch or a check.
// If one would, all rows are read instead, and those that get as far raise it.
func (p prober) unlessFailing(c choice) (safe choice) {
	for _, one := range c {
		values, _ := partition(one.operands(), logical.MayFail)
		queries := slices.Clone(one.given)
		for _, k := range one.keys {
			if k.from != nil {
				queries = append(queries, k.from.runThrough())
			}
		}
		queries, _ = partition(queries, func(query expr) bool { return logical.MayFail(p.withoutRiskyInputs(query, &values)) })
		if len(values) > 0 {
			failing := &plan.TrueOrFails{Value: logical.Force(values...)}
			safe = append(safe, probe{when: append(slices.Clip(one.when), failing)})
			one.when = append(slices.Clip(one.when), logical.Not(failing))
		}
		if len(queries) > 0 {
			sound := succeeds(logical.Force(queries...))
			one.given, safe = slices.Concat([]expr{sound}, one.given), append(safe, probe{when: one.when, given: []expr{logical.Not(sound)}})
		}
		safe = append(safe, one)
	}
	return safe
}

// withoutRiskyInputs moves to a list the values in a subquery that read none of its rows and may fail, such as the
// cast of a claim. Those are cheaper to try than the subquery is.
func (p prober) withoutRiskyInputs(query expr, risky *[]expr) expr {
	outer := p.summarize(query).Reads
	return logical.Replace(query, func(e expr) expr {
		sum := p.summarize(e)
		if !sum.Plain() || !sum.Reads.Within(outer) {
			return nil
		}
		if sum.Explicit || !logical.MayFail(e) {
			return e
		}
		if !slices.ContainsFunc(*risky, func(known expr) bool { return p.same(known, e) }) {
			*risky = append(*risky, e)
		}
		return &plan.Param{}
	})
}

// runThrough computes all of a source's values, and holds none.
func (s *source) runThrough() expr {
	count := logical.Must(builtin.LookupAggregate("count", []value.Type{value.Of(value.BaseBool)}))
	all := logical.Aggregate{Var: &logical.Var{}, Func: count, Args: []expr{logical.Force(s.result)}}
	return &logical.Subquery{Rel: &logical.Group{Input: s.rel, Aggregates: []logical.Aggregate{all}}, Result: all.Var}
}
