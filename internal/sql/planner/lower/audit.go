package lower

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// audit checks each finished plan of a query, whichever rewrites made it. It follows the plan in the order in which that
// is run. Nothing that can fail may meet a row before its policy, or a withheld value before a test that is written ahead of it.
type audit struct {
	needs map[expr]map[mark]bool
	// origins has what each of the plan's expressions and lookups was lowered from.
	origins  map[any]expr
	subplans map[*plan.Subplan]*trail
}

// note records an origin, unless nothing needs any.
func (a *audit) note(lowered any, origin expr) {
	if len(a.needs) == 0 {
		return
	}
	if a.origins == nil {
		a.origins = map[any]expr{}
	}
	a.origins[lowered] = origin
}

// check refuses a plan that breaks the rule.
func (a *audit) check(q *plan.Query) {
	defer func() { a.origins, a.subplans = nil, nil }()
	for _, scan := range q.Scans {
		if scan.Policy != nil && slices.ContainsFunc(scan.Where, failsOnRow) {
			logical.Fail(sqlerr.New(sqlerr.FeatureNotSupported, "a condition that could fail on a row which a policy of %s hides is not supported", scan.Table.Name))
		}
	}
	if len(a.needs) == 0 {
		return
	}
	a.subplans = map[*plan.Subplan]*trail{}
	if len(a.subplan(q.Root).open) > 0 {
		logical.Fail(sqlerr.New(sqlerr.FeatureNotSupported,
			"an expression that could fail on a row which a view or a function hides is not supported here: put the joins and conditions before it in a subquery with OFFSET 0"))
	}
}

// failsOnRow reports whether a lowered condition calls anything that can fail. What reads no column is an argument by then.
func failsOnRow(e plan.Expr) bool {
	switch e := e.(type) {
	case *plan.TrueOrFails:
		return false
	case *plan.Subquery:
		return true
	case *plan.Call:
		if !e.Func.Infallible {
			return true
		}
	}
	return slices.ContainsFunc(logical.Operands(e), failsOnRow)
}

// debt is a mark that has not been tested before a hazard that needs it.
type debt struct {
	hazard expr
	mark   mark
}

// These marks settle any debt: that of a hazard which is known not to fail, and all where no row gets.
type (
	tried     struct{ hazard expr }
	unreached struct{}
)

// trail is what a part of a plan has tested, and what it needs tested before it starts.
type trail struct {
	tested map[mark]bool
	open   map[debt]bool
}

func newTrail() *trail { return &trail{map[mark]bool{}, map[debt]bool{}} }

func (t *trail) owe(d debt) {
	if !t.tested[d.mark] && !t.tested[tried{d.hazard}] && !t.tested[unreached{}] {
		t.open[d] = true
	}
}

// run adds a part that drops none of t's rows.
func (t *trail) run(part *trail) {
	for d := range part.open {
		t.owe(d)
	}
}

// pass adds a part whose tests the rows pass.
func (t *trail) pass(part *trail) {
	t.run(part)
	for m, tested := range part.tested {
		t.tested[m] = t.tested[m] || tested
	}
}

// anyOf is the trail of rows that have come by any of several.
func anyOf(ways []*trail) *trail {
	t := newTrail()
	for _, way := range ways {
		maps.Copy(t.open, way.open)
	}
	if open := slices.DeleteFunc(ways, func(way *trail) bool { return way.tested[unreached{}] }); len(open) == 0 {
		t.tested[unreached{}] = true
	} else {
		for m := range open[0].tested {
			t.tested[m] = !slices.ContainsFunc(open, func(way *trail) bool { return !way.tested[m] })
		}
	}
	return t
}

func (a *audit) subplan(sub *plan.Subplan) *trail {
	if a.subplans[sub] == nil {
		a.subplans[sub] = a.node(sub.Node)
	}
	return a.subplans[sub]
}

func (a *audit) node(node plan.Node) *trail {
	t := newTrail()
	switch n := node.(type) {
	case *plan.Scan:
		t = anyOf(logical.Each(n.Probes, a.probe))
		a.test(t, slices.Concat(n.Where, n.Filter)...)
	case *plan.Values:
		a.compute(t, slices.Concat(n.Rows...)...)
	case *plan.Clock:
		a.compute(t, n.Reached)
	case *plan.Map:
		t = a.node(n.Input)
		a.test(t, n.Where)
		a.compute(t, n.Columns...)
	case *plan.Join:
		t = a.node(n.Left)
		if n.Outer {
			t.run(a.subplan(n.Right.Plan))
		} else {
			t.pass(a.subplan(n.Right.Plan))
		}
	case *plan.Lookup:
		a.compute(t, n.Values...)
		t.pass(a.subplan(n.From.Plan))
		t.learn(a.origins[n])
	case *plan.Union:
		branches := logical.Each(n.Inputs, a.node)
		for _, branch := range branches {
			maps.Copy(t.open, branch.open)
			maps.Copy(t.tested, branch.tested)
		}
		t.tested[unreached{}] = !slices.ContainsFunc(branches, func(branch *trail) bool { return !branch.tested[unreached{}] })
	case *plan.Recurse:
		t = a.node(n.Seed)
		t.run(a.subplan(n.Step.Plan))
	default:
		return a.operator(node)
	}
	return t
}

// operator is node for those that test nothing themselves.
func (a *audit) operator(node plan.Node) *trail {
	t := newTrail()
	switch n := node.(type) {
	case *plan.Expand:
		t = a.node(n.Input)
		a.compute(t, n.Args...)
	case *plan.Group:
		t = a.node(n.Input)
		a.compute(t, n.Keys...)
		for _, aggregate := range n.Aggregates {
			a.compute(t, append(slices.Clip(aggregate.Inputs), aggregate.Filter)...)
		}
	case *plan.Partition:
		t = a.node(n.Input)
		for _, call := range n.Calls {
			a.compute(t, call.Args...)
		}
	case *plan.Limit:
		a.compute(t, n.Count, n.Offset)
		t.pass(a.node(n.Input))
	case *plan.Attempt:
		// It catches whatever fails inside it, and drops no row.
	default:
		logical.Fail(sqlerr.New(sqlerr.FeatureNotSupported, "a plan with %T cannot be checked for errors on hidden rows", node))
	}
	return t
}

func (a *audit) probe(p plan.Probe) *trail {
	t := newTrail()
	a.test(t, p.When)
	for _, given := range p.Given {
		if t.pass(a.subplan(given.Plan)); given.Plan.Fingerprint == rowIfTrue().Fingerprint {
			a.test(t, given.Args...)
		}
	}
	for _, k := range p.Keys {
		if a.compute(t, append(slices.Clip(k.Values), k.Array)...); k.From != nil {
			t.run(a.subplan(k.From.Plan))
		}
	}
	if p.Span != nil {
		a.compute(t, p.Span.Low, p.Span.High)
	}
	return t
}

// test adds conditions in turn. Some may be nil.
func (a *audit) test(t *trail, conditions ...expr) {
	for _, e := range conditions {
		a.compute(t, e)
		a.learn(t, e)
		if logical.Is(e, value.False) {
			t.tested[unreached{}] = true
		}
	}
}

// learn adds the marks of a lowered condition. Its top may have been put together after lowering.
func (a *audit) learn(t *trail, e expr) {
	if origin := a.origins[e]; origin != nil {
		t.learn(origin)
		plan.EachSubquery(e, func(sub *plan.Subquery) {
			reached := !t.tested[unreached{}] // A subquery without rows may be what the condition wants.
			t.pass(&trail{tested: a.subplan(sub.Plan).tested})
			t.tested[unreached{}] = !reached
		})
		return
	}
	switch e.(type) {
	case *plan.And, *plan.Or, *plan.Case:
		for _, operand := range logical.Operands(e) {
			a.learn(t, operand)
		}
	default:
		t.learn(e)
	}
}

func (t *trail) learn(condition expr) {
	for _, m := range marksOf(condition) {
		t.tested[m] = true
	}
	logical.Replace(condition, func(e expr) expr {
		var attempted expr
		switch e := e.(type) {
		case *plan.Caught:
			attempted = e.Value
		case *plan.TrueOrFails:
			if !logical.IsForce(e.Value) {
				return nil
			}
			attempted = e.Value
		case *logical.Subquery:
		default:
			return nil
		}
		for _, hazard := range logical.Hazards(attempted) {
			t.tested[tried{hazard}] = true
		}
		return e
	})
}

// compute adds the debts of some expressions. An argument fails where it is read, so its origin counts there.
func (a *audit) compute(t *trail, exprs ...expr) {
	for _, e := range exprs {
		switch e.(type) {
		case nil, *plan.Column, *plan.TrueOrFails, *plan.Caught:
		case *plan.Arg:
			a.compute(t, a.origins[e])
		default:
			origin := cmp.Or(a.origins[e], e)
			for m := range a.needs[origin] {
				t.owe(debt{origin, m})
			}
			a.computeOperands(t, e)
		}
	}
}

func (a *audit) computeOperands(t *trail, e expr) {
	switch e := e.(type) {
	case *plan.Subquery:
		t.run(a.subplan(e.Plan))
	case *logical.Let:
		a.compute(t, e.Value, e.Body)
	case *plan.And:
		inner := newTrail()
		a.test(inner, e.Terms...)
		t.run(inner)
	case *plan.Case:
		inner := newTrail()
		for i, condition := range e.Conditions {
			a.compute(inner, condition)
			a.learn(inner, condition)
			a.compute(inner, e.Results[i])
		}
		a.compute(inner, e.Else)
		t.run(inner)
	case *plan.Or:
		a.computeOperands(t, &plan.Case{Conditions: e.Terms, Results: make([]expr, len(e.Terms))})
	default:
		a.compute(t, logical.Operands(e)...)
	}
}
