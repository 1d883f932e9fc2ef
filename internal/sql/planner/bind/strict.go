package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A strict function gives NULL for a NULL argument. But PostgreSQL expands one whose body is strict
// throughout, and a cast to a domain counts as strict there although it may reject NULL.

// strictness is what a body's own text has shown of that.
type strictness struct {
	// lax is set by a construct or a callee that is not strict.
	lax          bool
	checksDomain bool
	uses         map[*column]int
}

// noteConstruct is for each node of a body.
func (r *routine) noteConstruct(node *pg.Node) {
	if r == nil || !r.Strict {
		return
	}
	switch node.GetNode().(type) {
	case *pg.Node_AConst, *pg.Node_ColumnRef, *pg.Node_ParamRef, *pg.Node_TypeCast, *pg.Node_FuncCall, *pg.Node_CollateClause:
	default:
		r.lax = r.lax || node.GetAExpr().GetKind() != pg.A_Expr_Kind_AEXPR_OP
	}
}

func (r *routine) noteStrict(strict bool) {
	if r != nil && !strict {
		r.lax = true
	}
}

// countUses notes from now on how often the body reads each argument.
func (r *routine) countUses() {
	r.uses = map[*column]int{}
	for _, c := range r.variables {
		c.onUse = func() { r.uses[c]++ }
	}
}

// staysStrictCall reports whether PostgreSQL surely does not expand a strict function, and so computes none of its constants for NULL.
func (s *scope) staysStrictCall() bool {
	r := s.routine
	return r.Strict && (!s.selectsExpression() || r.lax || slices.ContainsFunc(r.variables, func(c *column) bool { return r.uses[c] == 0 }))
}

// skipped is the result of a strict function for a NULL argument.
func (s *scope) skipped(body expr) expr {
	r := s.routine
	if !triesExpanding(r.Function) || !s.selectsExpression() {
		return logical.Null
	}
	if r.ResultDomain != "" && len(s.guards(s.result(), "", r.ResultDomain)) > 0 {
		return logical.Raise(sqlerr.New(sqlerr.FeatureNotSupported, "a NULL argument of the strict function %s, whose result's domain forbids NULL, is not supported", r.Name))
	}
	if r.lax || !r.checksDomain || slices.ContainsFunc(r.variables, func(c *column) bool {
		_, isColumn := c.expr.(*logical.Var)
		return isNullConstant(c.operand) || r.uses[c] == 0 || r.uses[c] > 1 && !isColumn
	}) {
		return logical.Null
	}
	s.reuse(1, body)
	return body
}
