package lower

import (
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// failureSearch looks for a part of a query, outside definers' functions, that may fail on a row
// that is no part of the result. Which rows a probe fetches then shows in the query's errors.
type failureSearch struct {
	*Lowerer
	found bool
	// stored is set inside a view or a sealed value. No user can make what reads no row there fail, such as auth.uid().
	stored bool
}

// FailsOnRows reports whether the query has such a part.
func (l *Lowerer) FailsOnRows(q *logical.Query) bool {
	s := &failureSearch{Lowerer: l}
	s.result(q.Rel)
	for _, output := range q.Outputs { // One is computed for the result's rows only, but its subqueries have probes.
		s.withoutSubqueries(output, func(*logical.Subquery) {})
	}
	for _, key := range q.Order {
		s.expr(key.Expr)
	}
	return s.found
}

// result leaves out the query's own limit, aggregates and window functions. They meet only rows that have passed all its conditions.
func (s *failureSearch) result(r logical.Rel) logical.Rel {
	switch r.(type) {
	case *logical.Limit, *logical.Group, *logical.Window:
		return logical.Rebuild(r, s.result, s.expr)
	default:
		return s.rel(r)
	}
}

func (s *failureSearch) rel(r logical.Rel) logical.Rel {
	if _, recursive := r.(*logical.Recursive); recursive || logical.FailsItself(r) {
		s.found = true // A recursion fails if it goes too deep.
	}
	if view, ok := r.(*logical.Compute); ok && view.View {
		defer s.enterStored()()
	}
	logical.Rebuild(r, s.rel, s.expr)
	return r
}

func (s *failureSearch) enterStored() (leave func()) {
	before := s.stored
	s.stored = true
	return func() { s.stored = before }
}

func (s *failureSearch) expr(e expr) expr {
	rest := logical.Replace(e, func(e expr) expr {
		inside := logical.Unsealed(e)
		if inside == nil {
			if _, ok := e.(*logical.Subquery); ok {
				return e
			}
			return nil
		}
		defer s.enterStored()()
		s.expr(inside)
		return &logical.Var{}
	})
	rest = s.withoutSubqueries(rest, func(sub *logical.Subquery) {
		if sub.Result != nil && !s.single(sub.Rel, nil) {
			s.found = true // It fails if it has several rows.
		}
	})
	if sum := s.summarize(rest); sum.Fallible && (!s.stored || sum.Input || sum.Loop || logical.FailsByRow(rest)) {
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
		return &logical.Var{}
	})
}
