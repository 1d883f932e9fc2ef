package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL runs some functions whose values nothing needs, and so meets the denials and guards in their bodies.

// checkCallsArguments has q raise the errors of the guards that its aggregates and window functions take alike for all rows.
func (s *scope) checkCallsArguments(q *query, r logical.Rel) {
	var args []expr
	var input logical.Rel
	switch r := r.(type) {
	case *logical.Limit:
		s.checkCallsArguments(q, r.Input)
	case *logical.Select:
		if len(r.Items) == 1 {
			s.checkCallsArguments(q, r.Items[0].Rel)
		}
	case *logical.Window:
		input, args = r.Input, slices.Concat(logical.Each(r.Calls, func(c plan.WindowCall) []expr { return c.Args })...)
	case *logical.Group:
		input = r.Input
		for _, a := range r.Aggregates {
			if a.Filter == nil {
				args = append(args, a.Args...)
			}
		}
	}
	args = slices.DeleteFunc(s.guardsAmong(args), func(e expr) bool { return s.reuse(1, e).Reads.Meets(logical.SetOf(input.Exposed())) })
	if len(args) > 0 && !logical.SummarizeRel(q.Rel).Volatile {
		check := logical.If(logical.And(exists(q.Rel), exists(input)), logical.Force(args...), logical.Null)
		s.reuse(1, check)
		q.Rel = onlyIf(logical.After([]expr{check}, logical.True), q.Rel)
	}
}

// estimated binds a WHERE or an ON. To estimate its rows, PostgreSQL computes each stable value that it compares a column with.
func (s *scope) estimated(node *pg.Node, clause string) expr {
	volatile := s.volatileCalls
	condition := s.condition(node, clause)
	// The bound condition does not show whether a call stood in a subquery, which is not computed.
	if s.fromUser && s.volatileCalls == volatile && logical.Summarize(condition).Raises {
		if err := s.deniedInEstimate(s.settled(condition)); err != nil && !holds[*pg.SubLink](s.Binder, node) {
			s.constants = append(s.constants, logical.Raise(err))
		}
	}
	return condition
}

func (s *scope) deniedInEstimate(condition expr) error {
	operands := logical.Operands(condition)
	for _, operand := range operands {
		var err error
		switch condition.(type) {
		case *plan.And, *plan.Or, *plan.Not:
			err = s.deniedInEstimate(operand)
		case *plan.Compare, *plan.Quantified:
			if logical.Summarize(operand).Raises && len(logical.Summarize(operands...).Reads) == 1 {
				_, err = s.fold(operand)
			}
		}
		if err != nil && sqlerr.From(err).Code == sqlerr.InsufficientPrivilege {
			return err
		}
	}
	return nil
}

// expanded is the value of a call whose body isExpression. PostgreSQL calls the function after all, and so computes even the
// arguments that it does not read, if the body breaks the function's label or would repeat a subquery.
func (s *scope) expanded(body *scope, args []operand, guards [][]expr) expr {
	r, before := body.routine, s.mutable
	defer func() { s.mutable = s.mutable || before }()
	s.mutable = false
	r.countUses()
	e := body.expansion(guards)
	if body.volatileCalls > 0 && r.Volatility != "volatile" {
		checks, _ := entering(r.Function, args, guards)
		return s.after(checks, e)
	}
	called := r.Volatility == "immutable" && (s.mutable || r.callsMutable)
	var unread []expr
	for i, c := range r.variables {
		if uses := r.uses[c]; uses == 0 {
			unread = append(append(unread, args[i].expr), guards[i]...)
		} else if uses > 1 && args[i].subquery {
			called = true
		}
	}
	if !called {
		return e
	}
	return s.after(unread, e)
}
