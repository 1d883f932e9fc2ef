package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A probe by one part of a sealed condition would fetch rows by what the user may not read. Probes that
// fetch just the rows for which the whole holds tell nothing that the condition does not.

// exactProbes gives such probes, if there are any.
func (p prober) exactProbes(e expr) (_ choice, ok bool) {
	if !p.reads(e, p.own) {
		return p.implied(e), true
	}
	switch e := e.(type) {
	case *plan.Or:
		return p.implied(e), !slices.ContainsFunc(e.Terms, func(term expr) bool { return p.reads(term, p.own) && !p.probesExactly(term) })
	case *plan.And:
		ofRow, fixed := partition(e.Terms, func(term expr) bool { return p.reads(term, p.own) })
		if len(ofRow) > 1 {
			return nil, false
		}
		return p.exactBranches([]expr{logical.And(fixed...)}, []expr{ofRow[0], logical.False})
	case *plan.Case:
		return p.exactBranches(e.Conditions, append(slices.Clip(e.Results), e.Else))
	default:
		return p.implied(e), p.probesExactly(e)
	}
}

// probesExactly matches a test of one column against values that read no row, and EXISTS, which gives keys only if they are exact.
func (p prober) probesExactly(e expr) bool {
	if sub, ok := e.(*logical.Subquery); ok {
		return sub.Result == nil && (sub.Withholds || p.pries(sub))
	}
	v, k := membership(e, p.own)
	return v != nil && !p.summarize(k.operands()...).Reads.Meets(p.own)
}

// exactBranches is exactProbes for a CASE. The last result is its ELSE.
func (p prober) exactBranches(conditions, results []expr) (_ choice, ok bool) {
	sum := p.summarize(conditions...)
	if sum.Reads.Meets(p.own) {
		return nil, false
	}
	reached := func(branch int) expr {
		taken := slices.Repeat([]expr{logical.False}, len(results))
		taken[branch] = logical.True
		return &plan.Case{Conditions: conditions, Results: taken[:len(conditions)], Else: taken[len(conditions)]}
	}
	var all choice
	if sum.Fallible { // If the choice fails, a row must get to it.
		all = p.unlessFailing(p.implied(logical.Force(reached(0))))
	}
	for i, result := range results {
		found, ok := p.exactProbes(result)
		if !ok || found.trivial() && p.reads(result, p.own) {
			return nil, false
		}
		// Each is tried by itself. What fails in a branch that is not taken must fetch no row.
		for _, way := range p.unlessFailing(p.implied(reached(i))) {
			all = append(all, logical.Each(p.unlessFailing(found), func(one probe) probe { return p.merge(way, one) })...)
		}
	}
	return p.any([]choice{all}), true
}
