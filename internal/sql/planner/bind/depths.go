package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A recursion's rows come round by round. The round is safe to show if a column shows it. Otherwise it must be decided by stored links, as
// in a tree, or by nothing hidden at all. The recursion's counters are then like the values of any list.

func (p *placing) roundsRank(l *list, r *logical.Recursive) bool {
	if p.showsDepth(l, r) {
		return false
	}
	counters := p.counters(r)
	links, others := p.stepsBy(l, r, counters)
	if others || !links && !p.isSingle(r.Seed.Rel) && anyIn(varsOf(logical.Summarize(r.Seed.Exprs...).Reads), p.hidden) {
		return true
	}
	return p.meetsHidden(l, append(counters, l.place), p.stops(l)) || p.measuresPaths(l, r) || p.countsFromHidden(r, counters)
}

// countsFromHidden reports whether a counter that starts from the values of many hidden rows is put to use, as in a test for its end.
func (p *placing) countsFromHidden(r *logical.Recursive, counters []*logical.Var) bool {
	ofMany := p.spread(slices.Concat(p.ofManyRows(), p.counts))
	fromHidden := slices.DeleteFunc(slices.Clone(counters), func(v *logical.Var) bool {
		return p.isSingle(r.Seed.Rel) || !logical.Summarize(r.Seed.Exprs[slices.Index(r.Vars, v)]).Reads.Meets(ofMany)
	})
	counted := p.spread(fromHidden)
	return slices.ContainsFunc(p.meetings, func(m meeting) bool {
		return m.expr != nil && !slices.Contains(fromHidden, m.adds) && anyIn(m.reads, counted)
	})
}

// measuresPaths reports whether a column that gathers stored values meets a hidden one other than as a link. Its length counts the rounds.
func (p *placing) measuresPaths(l *list, r *logical.Recursive) bool {
	paths := slices.DeleteFunc(slices.Clone(r.Vars), func(v *logical.Var) bool { return !p.merged[v] })
	return slices.ContainsFunc(p.meetingsWithHidden(l, paths, p.stops(l)), func(m meeting) bool { return m.expr != nil && !p.isLink(m.expr) })
}

// counters lists the columns that are computed from the row before.
func (p *placing) counters(r *logical.Recursive) (vars []*logical.Var) {
	fromBefore := p.spread(r.Previous, logical.SetOf(r.Vars), p.paddings)
	for i, e := range r.Step.Exprs {
		handsOn := i < len(r.Previous) && e == expr(r.Previous[i])
		if !handsOn && logical.Summarize(e).Reads.Meets(fromBefore) && !p.isLinkedBy(e) {
			vars = append(vars, r.Vars[i])
		}
	}
	return vars
}

// isLinkedBy reports whether the value of e is stored, or is a list of stored values, in all rounds but the first.
func (p *placing) isLinkedBy(e expr) bool {
	s := sources{flow: p.flow, seen: map[*logical.Var]sourcing{}}
	for _, l := range p.lists {
		if r, ok := l.rel.(*logical.Recursive); ok {
			s.starts = append(s.starts, r.Seed.Exprs...)
		}
	}
	return s.of(e) == asStored
}

// stepsBy reports whether a step finds hidden rows by stored links from the row before, and whether in any other way.
func (p *placing) stepsBy(l *list, r *logical.Recursive, counters []*logical.Var) (links, others bool) {
	own := logical.SetOf(r.Vars)
	before, found := p.spread(r.Previous, own, p.paddings), p.spread(l.found, own)
	adds := false
	for _, m := range l.step {
		switch read := slices.DeleteFunc(slices.Clone(m.reads), func(v *logical.Var) bool { return !before[v] }); {
		case len(read) == 0 || !anyIn(m.reads, found):
		case m.expr == nil: // A subquery has its own meetings.
			others = others || slices.ContainsFunc(read, func(v *logical.Var) bool { return !p.totals[v] && !p.isLinkedBy(v) })
		case p.isLink(m.expr):
			links = true
		case slices.Contains(counters, m.adds) && all(read, func(v *logical.Var) bool { return slices.Index(r.Previous, v) == slices.Index(r.Vars, m.adds) }):
			adds = true
		default:
			others = true
		}
	}
	return links, others || adds && !links
}

// isLink reports whether a condition only asks which stored values are equal, as a join or a test for cycles does.
func (p *placing) isLink(e expr) bool {
	switch e := e.(type) {
	case *plan.And, *plan.Or, *plan.Not:
		return all(logical.Operands(e), p.isLink)
	case *plan.Compare:
		return (e.Op == plan.Equal || e.Op == plan.NotEqual) && p.isLinkedBy(e.Left) && p.isLinkedBy(e.Right)
	case *plan.Quantified:
		return (e.Op == plan.Equal || e.Op == plan.NotEqual) && p.isLinkedBy(e.Value) && p.isLinkedBy(e.Array)
	case *plan.Case:
		return all(e.Conditions, p.isLink) && all(e.Results, isConstant) && isConstant(e.Else)
	case *plan.In, *plan.IsNull:
		return all(logical.Operands(e), p.isLinkedBy)
	}
	return p.isLinkedBy(e)
}

// showsDepth reports whether a shown column moves by a fixed step, from a start that tells no hidden rows apart.
func (p *placing) showsDepth(l *list, r *logical.Recursive) bool {
	for i, previous := range r.Previous {
		startsAlike := p.isSingle(r.Seed.Rel) || !logical.Summarize(r.Seed.Exprs[i]).Reads.Meets(p.hidden) && isPure(r.Seed.Exprs[i])
		if p.stops(l)[r.Vars[i]] && startsAlike && advances(r.Step.Exprs[i], previous) && p.neverRepeats(r, i) {
			return true
		}
	}
	return false
}

// neverRepeats rules out a column that a step leaves as it was, as it does NULL or infinity, or brings round, as it does a time of day.
// If nothing else decides whether the recursion goes on, such a column would make it endless, and there is no result.
func (p *placing) neverRepeats(r *logical.Recursive, column int) bool {
	if call, _ := r.Step.Exprs[column].(*plan.Call); isInteger(call.Func.Result) && p.neverNull(r.Seed.Exprs[column]) {
		return true
	}
	deciding := logical.SummarizeRel(r.Step.Rel).Reads
	for i, previous := range r.Previous {
		if i != column && r.Step.Exprs[i] != expr(previous) && (r.Distinct || deciding[previous]) {
			return false
		}
	}
	return true
}

// advances reports whether e is v with a constant added or subtracted, which changes it.
func advances(e expr, v *logical.Var) bool {
	toDate := isNamed(e, "cast") && e.(*plan.Call).Func.Result.Base == value.BaseDate
	if toDate {
		e = e.(*plan.Call).Args[0]
	}
	call, _ := e.(*plan.Call)
	if !isNamed(e, "+", "-") || len(call.Args) != 2 || call.Func.Result.Base == value.BaseFloat4 || call.Func.Result.Base == value.BaseFloat8 {
		return false
	}
	from, by := call.Args[0], call.Args[1]
	if isNamed(e, "+") && isConstant(from) {
		from, by = by, from
	}
	step, ok := fixed(by)
	if toDate && isNamed(from, "cast") {
		from = from.(*plan.Call).Args[0]
	}
	return ok && from == expr(v) && strings.ContainsAny(step.String(), "123456789") && (!toDate || !strings.Contains(step.String(), ":"))
}

// isSingle reports whether a relation plainly has one row at most.
func (p *placing) isSingle(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Scan:
		return len(r.Vars) > 0 && r.Vars[0].Hidden != nil && !slices.Contains(p.ofManyRows(), r.Vars[0])
	case *logical.Limit:
		return r.Count == logical.One || p.isSingle(r.Input)
	case *logical.Compute:
		return p.isSingle(r.Input)
	case *logical.Select:
		return all(r.Items, func(item logical.Item) bool { return p.isSingle(item.Rel) })
	}
	return hasOneRow(r)
}
