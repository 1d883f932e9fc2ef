package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// setCall is a call of a set-returning function in a select list.
type setCall struct {
	invocation
	rows *query
}

// joinSet joins the rows of a function in the select list to the query's own, and gives its value.
func (s *scope) joinSet(in invocation, q *query) operand {
	s.setCalls++
	earlier := -1
	if s.calls != nil && (s.clause == "" || s.clause == "GROUP BY") {
		s.budget.Spend(len(s.calls.sets))
		earlier = slices.IndexFunc(s.calls.sets, func(c setCall) bool { return s.sameCall(in, c.invocation) })
	}
	switch {
	case earlier >= 0:
		q = s.calls.sets[earlier].rows
	case s.calls == nil || s.clause != "":
		refuse("a set-returning function in %s", s.clause)
	default:
		s.calls.set, s.calls.sets = s.inLockstep(s.calls.set, q), append(s.calls.sets, setCall{in, q})
	}
	if q.isExpansion() && len(q.columns) > 1 {
		q.present = q.columns[0].expr // It is a key, so it is NULL only once the function has ended.
	}
	return s.wholeRow(&entry{
		columns: q.columns, scalar: len(q.columns) == 1 && !q.composite, rowType: q.rowType, nullable: q.present != nil, present: q.present,
	})
}

// isExpansion reports whether q is only the rows of built-in set functions.
func (q *query) isExpansion() bool { return q.ordinality != nil && !q.composite }

// inLockstep adds a function to those of a select list. They run in lockstep, but one that reads another's value
// runs for each row of that, with the others that are nested as deeply.
func (b *Binder) inLockstep(earlier, q *query) *query {
	if earlier == nil {
		return q
	}
	refuseIf(!q.isExpansion() || !earlier.isExpansion(), "a set-returning function of yours, or one that fills rows from JSON, beside another in a select list")
	added := q.Rel.(*logical.Expand)
	levels, reads, depth := logical.Join(earlier.Rel), b.reuse(1, added.Args...).Reads, 0
	for i, level := range levels.Items {
		if reads.Meets(logical.SetOf(level.Rel.Exposed())) {
			depth = i + 1
		}
	}
	if depth == len(levels.Items) {
		levels = logical.Join(levels, added)
	} else {
		others := levels.Items[depth].Rel.(*logical.Expand)
		b.budget.Spend(len(others.Func.Name) / 64) // Each pair's name spells out all that it holds.
		levels.Items[depth].Rel = &logical.Expand{
			Func: builtin.Lockstep(others.Func, added.Func), Args: slices.Concat(others.Args, added.Args), Vars: slices.Concat(others.Vars[:len(others.Vars)-1], added.Vars),
			Places: added.Places,
		}
	}
	return &query{Query: logical.Query{Rel: levels}, ordinality: q.ordinality}
}

// withoutSets binds a construct in which PostgreSQL allows no set-returning function.
func (s *scope) withoutSets(construct string, bind func() operand) operand {
	before := s.setCalls
	o := bind()
	refuseIf(s.setCalls > before, "a set-returning function in "+construct)
	return o
}

// requireNoSet fails if a condition has called a set-returning function since there were so many calls.
func (s *scope) requireNoSet(calls int, construct string) {
	if s.setCalls > calls {
		fail(sqlerr.DatatypeMismatch, "argument of %s must not return a set", construct)
	}
}
