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

// isHazardous reports whether e can fail on what is withheld of a row, or on what it finds from that.
func isHazardous(e expr, row logical.Set) bool { return len(logical.HazardsOn(e, row)) > 0 }

// mayQuoteWithheld reports whether a condition can fail on a withheld column of the join.
// A join's key that fails only on size does not count.
func (g *graph) mayQuoteWithheld(e expr, sum logical.Summary) bool {
	if !sum.Fallible || isHint(e) {
		return false
	}
	withheld := sum.Reads.Withheld()
	maps.DeleteFunc(withheld, func(v *logical.Var, _ bool) bool { return !g.own[v] })
	isKey := func(m *member) bool { _, _, joins := g.joinKey(e, m.vars); return joins }
	return len(withheld) > 0 && (isHazardous(e, g.own) || logical.FailsOn(e, withheld) && !slices.ContainsFunc(g.members, isKey))
}

// isLateralCall matches the check that stands for a function in FROM that gives one row, if that can fail on a withheld value.
func isLateralCall(e expr, row logical.Set) bool {
	return !logical.ChoosesRows(e) && isHazardous(e, row)
}

// checksLast moves those behind the other conditions, which PostgreSQL tests before it calls the function.
// One that may test the user's rights stays ahead of the hazards that follow it.
func checksLast(conditions []expr, row logical.Set) (ordered []expr) {
	var guards, checks []expr
	for _, e := range conditions {
		switch {
		case !isLateralCall(e, row):
			if len(guards) > 0 && isHazardous(e, row) {
				ordered, guards = append(ordered, guards...), nil
			}
			ordered = append(ordered, e)
		case logical.Summarize(e).Explicit:
			guards = append(guards, e)
		default:
			checks = append(checks, e)
		}
	}
	return slices.Concat(ordered, guards, checks)
}

var forNow = &builtin.Func{Name: "for now", Infallible: true, Eval: func(args []value.Value) (value.Value, error) { return args[0], nil }}

// meanwhile stands in a postponed condition's place. It gives the same probes, and unless
// that takes a subquery it drops the same rows, but for those on which the condition fails.
func meanwhile(condition expr) expr {
	if logical.Summarize(condition).Subquery {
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

// meanwhileProbes gives the probes of a postponed condition. If its key fails for an outer row, all rows are read.
func (p prober) meanwhileProbes(condition expr) choice {
	found := p.implied(condition)
	if !slices.ContainsFunc(found, func(one probe) bool {
		return len(logical.Hazards(logical.Force(append(one.operands(), one.when...)...))) > 0
	}) {
		return found
	}
	safe := p.any([]choice{p.unlessFailing(found)})
	if len(found) == 1 && len(safe) == 2 {
		safe[0].fallback = true
	}
	return safe
}

// postponeItems has each item that can fail on a withheld row wait for the items that may drop that row.
func (g *graph) postponeItems() {
	if len(g.members) < 2 {
		return
	}
	for _, m := range g.members {
		m.hazardous = m.reads.Withheld().Meets(g.own) && isHazardous(&logical.Subquery{Rel: m.Rel}, g.own)
	}
	for i, m := range g.members {
		if m.hazardous {
			m.awaits = g.sieves(i)
		}
	}
}

// sieves lists the items that may drop a row before an item is run for it. Those are joined to the ones that it reads
// without its help, or they guard all rows, as a list of administrators does.
func (g *graph) sieves(i int) []*member {
	m, links := g.members[i], g.links()
	joins := func(a, b logical.Set) bool {
		g.budget.Spend(1 + len(links)/8)
		return slices.ContainsFunc(links, func(link logical.Set) bool { return link.Meets(a) && link.Meets(b) })
	}
	free, after := slices.Clone(g.members[:i]), maps.Clone(m.vars)
	for _, later := range g.members[i+1:] {
		if later.hazardous || joins(later.vars, after) {
			maps.Copy(after, later.vars)
		} else {
			free = append(free, later)
		}
	}
	grow := func(starts func(*member) bool) (reached []*member) {
		reached, free = partition(free, starts)
		for at := 0; at < len(reached); at++ {
			var more []*member
			more, free = partition(free, func(other *member) bool { return joins(reached[at].vars, other.vars) })
			reached = append(reached, more...)
		}
		return reached
	}
	awaited := grow(func(other *member) bool { return other.vars.Meets(m.reads) || g.isUsersRow(other) })
	grow(func(other *member) bool { return joins(other.vars, after) || other.reads.Meets(after) })
	return append(awaited, free...)
}

// links gives the columns that each equality, condition and lateral item brings together.
func (g *graph) links() []logical.Set {
	return slices.Concat(
		logical.Each(g.classes, func(c *class) logical.Set { return logical.SetOf(c.vars) }),
		logical.Each(g.conditions, func(c condition) logical.Set { return c.reads }),
		logical.Each(g.members, func(m *member) logical.Set {
			link := maps.Clone(m.vars)
			maps.Copy(link, m.reads)
			return link
		}))
}

// isUsersRow reports whether the claims alone pick one row of an item.
func (g *graph) isUsersRow(m *member) bool {
	where := g.step(m, nil, false, nil).where
	return g.summarize(where...).Session && g.seemsSingle(m.Rel, where)
}

// due counts the postponed conditions that can be applied to the placed columns, since all that are written before them are.
func (g *graph) due(placed logical.Set) (count int) {
	for _, e := range g.where {
		if !isHint(e) && !logical.IsLate(e) && !g.available(g.summarize(e).Reads, placed, nil) {
			break
		}
		if count < len(g.postponed) && e == g.postponed[count] {
			count++
		}
	}
	return count
}

// droppingFirst orders the postponed conditions that are due. One without a subquery has dropped its rows meanwhile, and has
// only its errors left. So it goes last, unless it may test the user's rights. Those that are not yet due may only drop rows.
func (g *graph) droppingFirst(due, later []expr, placed logical.Set) []expr {
	goesFirst := func(e expr) bool { sum := logical.Summarize(e); return sum.Subquery || sum.Explicit }
	first, last := partition(due, goesFirst)
	later, _ = partition(later, goesFirst)
	tried := g.mayDropAhead(slices.Concat(first, later), placed)
	if len(g.members) < 2 {
		tried = nil
	} else if len(tried) > 0 && slices.Index(first, tried[0]) == 0 { // It is applied before any other can fail.
		tried = tried[1:]
	}
	return slices.Concat(logical.Each(tried, g.trial), first, last)
}

// mayDropAhead lists the conditions with a subquery that drop their rows before any other fails, since an ON may hide a row
// from the WHERE, or the WHERE from an ON. One passes a test of the user's rights only if that needs another item, as in PostgreSQL.
func (g *graph) mayDropAhead(conditions []expr, placed logical.Set) (found []expr) {
	for i, e := range conditions {
		sum, items := logical.Summarize(e), logical.Set{}
		if !sum.Subquery || !logical.ChoosesRows(e) || !g.available(sum.Reads, placed, nil) {
			continue
		}
		for _, m := range g.members {
			if m.vars.Meets(sum.Reads) {
				maps.Copy(items, m.vars)
			}
		}
		if !slices.ContainsFunc(conditions[:i], func(earlier expr) bool {
			guard := g.summarize(earlier)
			return guard.Explicit && g.available(guard.Reads, items, nil)
		}) {
			found = append(found, e)
		}
	}
	return found
}

// trial is plan.TrueOrFails for a condition with a subquery. To catch its error takes a subplan for each row,
// so subqueries that read no row of the join are tried once, by themselves.
func (g *graph) trial(condition expr) expr {
	eachRow := logical.If(succeeds(condition), condition, logical.True)
	var fixed []logical.Def
	rest := logical.Replace(condition, func(e expr) expr {
		switch e.(type) {
		case *logical.Let:
			return e
		case *logical.Subquery:
			if sum := g.summarize(e); sum.Volatile || sum.Reads.Meets(g.own) {
				return e
			}
			fixed = append(fixed, logical.Def{Var: &logical.Var{}, Expr: e})
			return fixed[len(fixed)-1].Var
		}
		return nil
	})
	if !g.summarize(rest).Plain() {
		return eachRow
	}
	rest = &plan.TrueOrFails{Value: rest}
	for _, d := range fixed {
		rest = &logical.Let{Var: d.Var, Value: d.Expr, Body: rest}
	}
	return logical.If(succeeds(logical.Force(definitions(fixed)...)), rest, eachRow)
}
