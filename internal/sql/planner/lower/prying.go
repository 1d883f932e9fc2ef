package lower

import "github.com/fanlight/fanlight/internal/sql/planner/logical"

// failureSearch looks for a part of a query, outside definers' functions, that may fail on a row
// that is no part of the result. Which rows a probe fetches then shows in the query's errors.
type failureSearch struct {
	*Lowerer
	found bool
}

func (l *Lowerer) failsOnRows(q *logical.Query) bool {
	s := &failureSearch{Lowerer: l}
	s.rel(q.Rel)
	for _, output := range q.Outputs { // One is computed for the result's rows only, but its subqueries have probes.
		s.withoutSubqueries(output, func(*logical.Subquery) {})
	}
	for _, key := range q.Order {
		s.expr(key.Expr)
	}
	return s.found
}

func (s *failureSearch) rel(r logical.Rel) logical.Rel {
	if _, ok := r.(*logical.Recursive); ok {
		s.found = true // It fails if it goes too deep.
	}
	logical.Rebuild(r, s.rel, s.expr)
	return r
}

func (s *failureSearch) expr(e expr) expr {
	rest := s.withoutSubqueries(e, func(sub *logical.Subquery) {
		if sub.Result != nil && !s.single(sub.Rel, nil) {
			s.found = true // It fails if it has several rows.
		}
	})
	if logical.Summarize(rest).Fallible {
		s.found = true
	}
	return e
}

// withoutSubqueries searches the subqueries of e, shows each to visit, and gives the rest of e.
func (s *failureSearch) withoutSubqueries(e expr, visit func(*logical.Subquery)) expr {
	return logical.Replace(e, func(e expr) expr {
		sub, ok := e.(*logical.Subquery)
		if !ok {
			return nil
		}
		if !sub.OfDefiner && !s.found {
			s.rel(sub.Rel)
			s.expr(sub.Result)
			visit(sub)
		}
		return logical.Null
	})
}
