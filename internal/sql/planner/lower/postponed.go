package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A view or a definer's function may join a table with the user's own rows, and then cast one of its columns. Were the
// cast tested as early as it can be, it would fail on another user's row, and quote it. So it waits for the join.

func withheldAmong(reads, own logical.Set) logical.Set {
	withheld := maps.Clone(reads)
	maps.DeleteFunc(withheld, func(v *logical.Var, _ bool) bool { return !v.Withheld || !own[v] })
	return withheld
}

// mayQuoteWithheld reports whether a condition can fail on a withheld column of the join.
func (g *graph) mayQuoteWithheld(e expr, sum logical.Summary) bool {
	if !sum.Fallible || isHint(e) || !logical.FailsOn(e, withheldAmong(sum.Reads, g.own)) {
		return false
	}
	// A join cannot wait for itself.
	return !slices.ContainsFunc(g.members, func(m *member) bool { _, _, joins := g.joinKey(e, m.vars); return joins })
}

var forNow = &builtin.Func{Name: "for now", Infallible: true, Eval: func(args []value.Value) (value.Value, error) { return args[0], nil }}

// meanwhile stands in a postponed condition's place. It gives the same probes, and unless
// that takes a subquery it drops the same rows, but for those on which the condition fails.
func meanwhile(condition expr, sum logical.Summary) expr {
	if sum.Subquery {
		return asHint(condition)
	}
	return &plan.Call{Func: forNow, Args: []expr{&plan.TrueOrFails{Value: condition}}}
}

// postponedIn gives the condition that e stands in for, or nil.
func postponedIn(e expr) expr {
	if call, ok := e.(*plan.Call); ok && call.Func == forNow {
		if test, ok := call.Args[0].(*plan.TrueOrFails); ok {
			return test.Value
		}
	}
	return nil
}

// postponeFunctions has each lateral item that can fail on a withheld column wait for the earlier items that are joined to that column's.
func (g *graph) postponeFunctions() {
	for i, m := range g.members {
		withheld := withheldAmong(m.reads, g.own)
		if i < 2 || len(withheld) == 0 || !logical.FailsOn(&logical.Subquery{Rel: m.Rel}, withheld) {
			continue
		}
		awaited, waiting := partition(g.members[:i], func(earlier *member) bool { return earlier.vars.Meets(withheld) })
		for ; len(awaited) > 0; awaited = awaited[1:] {
			var joined []*member
			joined, waiting = partition(waiting, func(other *member) bool { return g.linked(awaited[0], other) })
			m.awaits, awaited = append(m.awaits, joined...), append(awaited, joined...)
		}
	}
}

// linked reports whether an equality joins two items, or the second reads the first.
func (g *graph) linked(a, b *member) bool {
	g.budget.Spend(1 + len(g.classes))
	has := func(c *class, m *member) bool {
		return slices.ContainsFunc(c.vars, func(v *logical.Var) bool { return m.vars[v] })
	}
	return b.reads.Meets(a.vars) || slices.ContainsFunc(g.classes, func(c *class) bool { return has(c, a) && has(c, b) })
}
