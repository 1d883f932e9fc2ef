package bind

import "github.com/fanlight/fanlight/internal/sql/sqlerr"

// joinSet joins the rows of a function in the select list to the query's own, and gives its value.
func (s *scope) joinSet(in invocation, q *query) operand {
	switch s.setCalls++; {
	case s.calls != nil && (s.clause == "" || s.clause == "GROUP BY") && s.sameCall(in, s.calls.setCall):
		q = s.calls.set
	case s.calls == nil || s.clause != "":
		refuse("a set-returning function in %s", s.clause)
	case s.calls.set != nil:
		refuse("more than one set-returning function in a select list")
	default:
		s.calls.set, s.calls.setCall = q, in
	}
	return s.wholeRow(&entry{
		columns: q.columns, scalar: len(q.columns) == 1 && !q.composite, rowType: q.rowType, nullable: q.present != nil, present: q.present,
	})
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
