package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file finds the parts that PostgreSQL drops as it plans, which then need no privileges.

// pruning says which privileges a column of a query needs only if it is read.
type pruning uint8

const (
	pruneNothing pruning = iota
	pruneCalls
	pruneAll
)

// prunable binds a subquery in FROM.
func (s *scope) prunable(stmt *pg.SelectStmt) *query {
	s.notePruned(stmt, pruneAll)
	outer := s.unread.err
	s.unread.err = nil
	q := s.query(stmt)
	if !q.plain || !isBare(stmt) || len(stmt.GetGroupClause())+len(stmt.GetDistinctClause()) > 0 || stmt.GetHavingClause() != nil || stmt.GetLarg() != nil {
		s.unplanned.add(s.unread.err)
	}
	s.unread.add(outer)
	return q
}

func (b *Binder) notePruned(stmt *pg.SelectStmt, how pruning) {
	b.pruned[stmt] = how
	if len(stmt.GetDistinctClause())+len(stmt.GetLockingClause()) > 0 {
		b.pruned[stmt] = pruneNothing
	}
}

// pruningOf is for an item of a select list. PostgreSQL plans the subqueries of a merged side before it drops any.
func (b *Binder) pruningOf(stmt *pg.SelectStmt, item *pg.Node) pruning {
	if b.merged[stmt] && holds[*pg.SubLink](b, item) {
		return pruneNothing
	}
	return b.pruned[stmt]
}

// prunableColumn binds a column of a select list.
func (s *scope) prunableColumn(how pruning, bind func() *column) (c *column) {
	if how == pruneNothing {
		return bind()
	}
	before := s.calls.count()
	err := s.apart(func() { c = bind() })
	demand := func() { s.denial.add(err) }
	switch {
	case err == nil:
	case c.expands || len(s.steps) > 0:
		demand()
	case onlyCalls(err):
		c.onUse = demand
	case how < pruneAll || c.volatile || s.calls.count() > before:
		demand()
	default:
		c.expr, c.onUse = logical.Raise(err), demand
		s.unread.add(err)
	}
	return c
}

// noteFilter notes whether PostgreSQL may find a condition false as it plans. It then plans no subquery
// below that, so it drops none of their columns, and checks the tables in all of them.
func (s *scope) noteFilter(condition expr) expr {
	s.filtersAll = s.filtersAll || s.isRefuted(condition)
	return condition
}

func (s *scope) isRefuted(condition expr) bool {
	switch e := condition.(type) {
	case *plan.And:
		return slices.ContainsFunc(e.Terms, s.isRefuted)
	case *plan.Or:
		defer func(outer map[*logical.Var]value.Value) { s.equalTo = outer }(s.equalTo)
		return !slices.ContainsFunc(e.Terms, func(term expr) bool { s.equalTo = nil; return !s.isRefuted(term) })
	case *plan.Compare:
		if hasConstant(e, value.Value.IsNull) || e.Op == plan.Equal && (s.contradicts(e.Left, e.Right) || s.contradicts(e.Right, e.Left)) {
			return true
		}
	}
	if sum := s.reuse(1, condition); len(sum.Reads) > 0 || !sum.Plain() || sum.Session {
		return false
	}
	v, err := s.fold(condition)
	return err == nil && !v.IsTrue()
}

// contradicts notes that a column must equal a constant, and reports whether it must also equal another.
func (s *scope) contradicts(column, constant expr) bool {
	v, isColumn := column.(*logical.Var)
	wanted, isConstant := logical.Constant(constant)
	if !isColumn || !isConstant {
		return false
	}
	if s.equalTo == nil {
		s.equalTo = map[*logical.Var]value.Value{}
	}
	earlier, known := s.equalTo[v]
	s.equalTo[v] = wanted
	return known && value.Compare(earlier, wanted) != 0
}

// isBare reports whether a query has no clause that applies to all the rows of a set operation.
func isBare(stmt *pg.SelectStmt) bool {
	return len(stmt.GetSortClause()) == 0 && stmt.GetLimitCount() == nil && stmt.GetLimitOffset() == nil && stmt.GetWithClause() == nil
}

// prunableSides binds the sides of a set operation. PostgreSQL drops the unread columns only of a bare UNION ALL.
func (s *scope) prunableSides(stmt *pg.SelectStmt) (left, right *query) {
	if stmt.GetOp() != pg.SetOperation_SETOP_UNION || !stmt.GetAll() || !isBare(stmt) {
		s.pruned[stmt] = pruneNothing
	}
	how := min(s.pruned[stmt], pruneCalls)
	side := func(side *pg.SelectStmt) *query {
		s.notePruned(side, how)
		from := side.GetFromClause()
		s.merged[side] = how != pruneNothing && isBare(side) && side.GetWhereClause() == nil && len(side.GetGroupClause()) == 0 &&
			(len(from) == 0 || len(from) == 1 && from[0].GetJoinExpr() == nil)
		q := s.untypedQuery(side)
		if s.merged[side] && q.plain && side.GetLarg() == nil { // Its constants and subqueries are planned before any is dropped.
			s.computeAll(q.columns)
			for _, c := range q.columns {
				if c.onUse != nil && s.reuse(1, c.expr).Subquery {
					c.demand()
				}
			}
		}
		if side.GetLarg() != nil && isBare(side) && s.pruned[side] == pruneNothing { // It is part of this operation.
			s.pruned[stmt] = pruneNothing
		}
		return q
	}
	return side(stmt.GetLarg()), side(stmt.GetRarg())
}

// passDenials makes the columns of a set operation need the privileges of its sides'. PostgreSQL drops none if it converts one.
func (s *scope) passDenials(stmt *pg.SelectStmt, q *query, sides ...*query) {
	for _, side := range sides {
		for i, c := range side.columns {
			if c.typ != unknownType && s.typeOf(c.operand) != s.typeOf(q.columns[i].operand) {
				s.pruned[stmt] = pruneNothing
			}
		}
	}
	for i, c := range q.columns {
		err := s.callsApart(func() {
			for _, side := range sides {
				side.columns[i].demand()
			}
		})
		if s.pruned[stmt] == pruneNothing {
			s.denial.add(err)
		} else if err != nil {
			c.onUse = func() { s.denial.add(err) }
		}
	}
}

// forExists binds the query of EXISTS. PostgreSQL drops its select list, unless that or another clause may decide
// whether it has rows. It then computes the list, and so the guards in it.
func (s *scope) forExists(stmt *pg.SelectStmt) *query {
	s.notePruned(stmt, pruneCalls)
	q := s.query(stmt)
	dropped := q.plain && stmt.GetLarg() == nil && stmt.GetHavingClause() == nil && stmt.GetLimitOffset() == nil && !hasGroupingSets(stmt)
	if limit := stmt.GetLimitCount(); !dropped || limit != nil && limit.GetAConst().GetIval().GetIval() <= 0 {
		for _, c := range q.columns {
			c.demand()
		}
	}
	if dropped {
		if list, ok := q.Rel.(*logical.Compute); ok && len(list.Defs) > 0 && logical.Summarize(list.Defs[0].Expr).Volatile {
			q.Rel = list.Input
		}
		return q
	}
	if !q.plain {
		defer s.checkCallsArguments(q, q.Rel)
	}
	// Only the first row is computed, and another plan may start with another.
	own := logical.SetOf(q.Rel.Exposed())
	isGuard := func(c *column) bool { return s.riskOf(c.expr) == mayRaise && !s.reuse(1, c.expr).Reads.Meets(own) }
	if !slices.ContainsFunc(q.columns, isGuard) {
		return q
	}
	return s.checked(q, isGuard)
}

// arm is an operand of a construct that may stop ahead of it.
type arm struct {
	operand
	constant bool
	denied   error
	// mutableBefore is the binder's mutable as it was ahead of the arm.
	mutableBefore bool
}

func (s *scope) arm(bind func() operand) (a arm) {
	before, sets := s.varying, s.setCalls
	a.mutableBefore = s.mutable
	a.denied = s.callsApart(func() { a.operand = bind() })
	a.constant = s.varying == before
	if s.setCalls > sets { // Its rows are joined to the query's.
		s.denial.add(a.denied)
	}
	return a
}

// is reports whether PostgreSQL finds as it plans that the arm's value passes a test.
func (f *folding) is(a arm, test func(value.Value) bool) bool {
	if !a.constant {
		return false
	}
	v, err := f.fold(a.expr)
	return err == nil && test(v)
}

// anyIs is for arms of which one may decide the construct.
func (f *folding) anyIs(arms []arm, test func(value.Value) bool) bool {
	return slices.ContainsFunc(arms, func(a arm) bool { return f.is(a, test) })
}

// decided reports whether a constant gives AND or OR a value. The user's literals stay arguments of the plan, unless a privilege depends on them.
func (f *folding) decided(terms []arm, by value.Value) bool {
	if slices.ContainsFunc(terms, func(a arm) bool { return a.denied != nil }) {
		return f.anyIs(terms, func(v value.Value) bool { return v == by })
	}
	return slices.ContainsFunc(terms, func(a arm) bool { return a.constant && logical.Is(a.expr, by) })
}

func notTrue(v value.Value) bool { return !v.IsTrue() }
func notNull(v value.Value) bool { return !v.IsNull() }

// reached gives an arm's value. If it is denied and ruled out, that is NULL. It stays in the tree until GROUP BY has checked it.
func (s *scope) reached(a arm, ruledOut func() bool) operand {
	s.doubtIf(ruledOut)
	if s.mutable != a.mutableBefore && ruledOut() {
		s.restoreMutable(a.mutableBefore)
	}
	if a.denied != nil && ruledOut() {
		s.ruledOut = true
		return a.as(logical.If(logical.True, logical.Null, a.expr))
	}
	s.denial.add(a.denied)
	return a.operand
}

// withoutRuledOut takes such arms out of e, since their aggregates and window functions would be computed.
func (s *scope) withoutRuledOut(e expr) expr {
	if !s.ruledOut {
		return e
	}
	s.reuse(1, e)
	return logical.Replace(e, func(e expr) expr {
		if c, ok := e.(*plan.Case); ok && len(c.Conditions) == 1 && c.Conditions[0] == logical.True && c.Results[0] == logical.Null {
			return logical.Null
		}
		return nil
	})
}

// unlessNulled binds a call or an operator. If it is strict and an argument is the constant NULL, it needs no
// privilege, and nor do the calls in its other arguments.
func (s *scope) unlessNulled(bind func() operand) operand {
	a := s.arm(bind)
	nulled := a.expr == s.dropped || a.expr == s.nulled
	s.nulled = nil
	if a.denied == nil || !nulled {
		s.denial.add(a.denied)
		return a.operand
	}
	s.dropped = logical.Null
	return a.as(logical.Null)
}
