package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL checks privileges on the finished plan. So it reports every other error first, and asks
// for none on what it has dropped by then.

// denial is the first privilege that a part of a statement lacks.
type denial struct {
	err error
	// outer is that of the part around this one.
	outer *denial
}

func (d *denial) add(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *denial) require(granted bool, kind, name string) {
	if !granted {
		d.add(sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for %s %s", kind, name))
	}
}

// stands reports whether this part will be either denied or dropped.
func (d *denial) stands() bool { return d != nil && (d.err != nil || d.outer.stands()) }

func (b *Binder) require(granted bool, kind, name string) { b.denial.require(granted, kind, name) }

// apart binds a part that may be dropped, and gives its denial. The caller adds that if it keeps the part.
func (b *Binder) apart(bind func()) error {
	own := &denial{outer: b.denial}
	b.denial = own
	defer func() { b.denial = own.outer }()
	bind()
	return own.err
}

// droppable is apart for a part of an expression. If that is denied and then dropped, the caller
// leaves it out of the plan, and calls drop to leave out what its aggregates and window functions read.
func (s *scope) droppable(bind func()) (drop func(), err error) {
	before := s.calls.mark()
	if err = s.apart(bind); err == nil {
		return nil, nil
	}
	after := s.calls.mark()
	return func() { s.calls.empty(before, after) }, err
}

// callMark counts a query's aggregates, and the calls of each of its windows.
type callMark struct {
	aggregates int
	windows    []int
}

func (c *calls) mark() callMark {
	if c == nil {
		return callMark{}
	}
	return callMark{len(c.aggregates), logical.Each(c.windows, func(w *logical.Window) int { return len(w.Calls) })}
}

// empty makes the calls between two marks read nothing. They stay, since an aggregate still groups its query.
func (c *calls) empty(from, to callMark) {
	nulls := func(args []expr) []expr { return slices.Repeat([]expr{logical.Null}, len(args)) }
	for i := from.aggregates; i < to.aggregates; i++ {
		a := &c.aggregates[i]
		a.Args, a.Order, a.Filter, a.Distinct = nulls(a.Args), nil, logical.False, false
	}
	for i, end := range to.windows {
		w, start := c.windows[i], 0
		if i < len(from.windows) {
			start = from.windows[i]
		}
		for j := start; j < end; j++ {
			w.Calls[j].Args = nulls(w.Calls[j].Args)
		}
	}
}

// prunable binds a subquery whose columns need their privileges only if they are read.
func (s *scope) prunable(stmt *pg.SelectStmt) *query {
	s.notePrunable(stmt)
	return s.query(stmt)
}

func (b *Binder) notePrunable(stmt *pg.SelectStmt) {
	b.pruned[stmt] = len(stmt.GetDistinctClause())+len(stmt.GetLockingClause()) == 0
}

// mayDrop reports whether PostgreSQL drops an item of a select list if nothing reads it. It plans a merged side's subqueries first.
func (b *Binder) mayDrop(stmt *pg.SelectStmt, item *pg.Node) bool {
	return b.pruned[stmt] && (!b.merged[stmt] || !holds[*pg.SubLink](item))
}

// prunableColumn binds the column of such an item.
func (s *scope) prunableColumn(bind func() *column) (c *column) {
	switch drop, err := s.droppable(func() { c = bind() }); {
	case err == nil:
	case c.expands || len(s.steps) > 0:
		s.denial.add(err)
	default:
		drop()
		c.expr, c.onUse = logical.Raise(err), func() { s.denial.add(err) }
	}
	return c
}

// isBare reports whether a query has no clause that applies to all the rows of a set operation.
func isBare(stmt *pg.SelectStmt) bool {
	return len(stmt.GetSortClause()) == 0 && stmt.GetLimitCount() == nil && stmt.GetLimitOffset() == nil && stmt.GetWithClause() == nil
}

// prunableSides binds the sides of a set operation. PostgreSQL drops the unread columns only of a bare UNION ALL.
func (s *scope) prunableSides(stmt *pg.SelectStmt) (left, right *query) {
	s.pruned[stmt] = s.pruned[stmt] && stmt.GetOp() == pg.SetOperation_SETOP_UNION && stmt.GetAll() && isBare(stmt)
	pruned := s.pruned[stmt]
	side := func(side *pg.SelectStmt) *query {
		if s.notePrunable(side); !pruned {
			s.pruned[side] = false
		}
		from := side.GetFromClause()
		s.merged[side] = isBare(side) && side.GetWhereClause() == nil && len(side.GetGroupClause()) == 0 &&
			(len(from) == 0 || len(from) == 1 && from[0].GetJoinExpr() == nil)
		q := s.untypedQuery(side)
		if side.GetLarg() != nil && isBare(side) && !s.pruned[side] { // It is part of this operation.
			s.pruned[stmt] = false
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
				s.pruned[stmt] = false
			}
		}
	}
	for i, c := range q.columns {
		c.onUse = func() {
			for _, side := range sides {
				side.columns[i].demand()
			}
		}
		if !s.pruned[stmt] {
			c.demand()
		}
	}
}

// forExists binds the query of EXISTS. PostgreSQL drops its select list, unless that or another clause may decide whether it has rows.
func (s *scope) forExists(stmt *pg.SelectStmt) *query {
	limit := stmt.GetLimitCount()
	s.pruned[stmt] = stmt.GetLarg() == nil && stmt.GetHavingClause() == nil && stmt.GetLimitOffset() == nil &&
		(limit == nil || limit.GetAConst().GetIval().GetIval() > 0) && len(stmt.GetDistinctClause())+len(stmt.GetLockingClause()) == 0
	q := s.query(stmt)
	if !q.plain {
		for _, c := range q.columns {
			c.demand()
		}
	}
	return q
}

// literalOf is nil unless a node is a literal, perhaps with a cast.
func literalOf(n *pg.Node) *pg.A_Const { return cmp.Or(n.GetTypeCast().GetArg(), n).GetAConst() }

// unlessDecided binds an expression. A strict call with a literal NULL needs no privilege, and nor do its other arguments.
func (s *scope) unlessDecided(node *pg.Node) (o operand) {
	args, e := node.GetFuncCall().GetArgs(), node.GetAExpr()
	if e.GetKind() == pg.A_Expr_Kind_AEXPR_OP {
		args = []*pg.Node{e.GetLexpr(), e.GetRexpr()}
	}
	if literalOf(e.GetLexpr()) != nil && slices.ContainsFunc(e.GetRexpr().GetList().GetItems(), func(n *pg.Node) bool { return literalOf(n) != nil }) {
		if err := s.apart(func() { o = s.byKind(node) }); err != nil { // Those two may decide it.
			s.denial.add(sqlerr.Unsupported("IN or BETWEEN with literals on both sides, where a privilege is missing,"))
		}
		return o
	}
	if !slices.ContainsFunc(args, func(n *pg.Node) bool { return literalOf(n).GetIsnull() }) {
		return s.byKind(node)
	}
	drop, err := s.droppable(func() { o = s.byKind(node) })
	if err != nil && (isStrict(o.expr) || o.expr == s.dropped || o.expr == s.strictCall) {
		drop()
		return o.as(logical.Null)
	}
	s.denial.add(err)
	return o
}

// demand checks the privileges of a column that is computed.
func (c *column) demand() {
	if c.onUse != nil {
		c.onUse()
	}
}
