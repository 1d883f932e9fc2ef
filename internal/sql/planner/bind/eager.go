package bind

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A plan computes a value where it is used. PostgreSQL computes a function's arguments and a
// variable's value whether they are used or not, and their errors guard what follows. So each that
// may fail becomes a check, unless what follows starts by computing it anyway.

// after gives e once the checks have been evaluated.
func (b *Binder) after(checks []expr, e expr) expr {
	var kept []expr
	for _, check := range slices.Backward(checks) {
		if b.mayFail(check) && !b.startsWith(logical.After(kept, e), check) {
			kept = slices.Insert(kept, 0, check)
		}
	}
	return logical.After(kept, e)
}

func (b *Binder) mayFail(e expr) bool { return b.reuse(1, e).Fallible && logical.MayFail(e) }

// startsWith reports whether e always evaluates part, and nothing that may fail before that.
func (b *Binder) startsWith(e, part expr) bool {
	b.budget.Spend(1)
	operands := logical.Operands(e)
	switch e := e.(type) {
	case *logical.Subquery:
		anyRow, ok := part.(*logical.Subquery)
		return e == part || ok && anyRow.Result == nil && readsAlike(e.Rel, anyRow.Rel)
	case *plan.Call:
		if isRowCall(e) { // Only the fields that are read will be left of it.
			operands = nil
		}
	case *plan.Caught:
		return false
	case *plan.Compare, *plan.IsNull, *plan.Not, *plan.Quantified:
	default:
		operands = operands[:min(len(operands), 1)]
	}
	for _, operand := range operands {
		if b.startsWith(operand, part) {
			return true
		} else if logical.MayFail(operand) {
			break
		}
	}
	return e == part
}

// readsAlike reports whether r is rows, or the first of them.
func readsAlike(r, rows logical.Rel) bool {
	limit, ok := r.(*logical.Limit)
	return r == rows || ok && limit.Count == logical.One && limit.Offset == nil && readsAlike(limit.Input, rows)
}

// runThrough is a check that computes every column of every row of q.
func (s *scope) runThrough(q *query) expr {
	s.computeAll(q.columns)
	columns := slices.DeleteFunc(exprsOf(q.columns), func(e expr) bool { return !s.mayFail(e) })
	if condition, simple := conditionOf(q.Rel); simple {
		return logical.If(condition, logical.Force(columns...), logical.Null)
	}
	if len(columns) == 0 && !logical.MayFailOnSomeRows(q.Rel) {
		return exists(q.Rel)
	}
	count, total := s.newAggregate("count", []operand{boolean(logical.Force(columns...))})
	return scalar(&logical.Group{Input: q.Rel, Aggregates: []logical.Aggregate{count}}, total).expr
}

// checked makes q evaluate some columns even if nothing reads them, since `FROM assert_member(org), secrets`
// is a way to guard rows. It spares the subqueries that hold no guard.
func (s *scope) checked(q *query, computed func(*column) bool) *query {
	for _, c := range q.columns {
		if !computed(c) {
			continue
		}
		c.operand = s.computed(c.operand)
		if sum := s.reuse(2, c.expr); sum.Raises || sum.Plain() && s.mayFail(c.expr) {
			q.Rel = logical.Filter(q.Rel, logical.Not(logical.Force(c.expr)))
		}
	}
	return q
}

// whole is checked for a query that PostgreSQL runs by itself, before any condition around it. If a column may
// fail, a count goes through all rows. That holds none of them, and leaves the query its probes.
func (s *scope) whole(q *query) *query {
	before := q.Rel
	q = s.checked(q, everyColumn)
	if _, simple := conditionOf(q.Rel); !simple && q.Rel != before && logical.MayFailOnSomeRows(q.Rel) {
		all := s.runThrough(&query{Query: logical.Query{Rel: q.Rel}})
		s.reuse(1, all)
		q.Rel = logical.Join(logical.Filter(&logical.Select{}, logical.After([]expr{all}, logical.True)), q.Rel)
	}
	return q
}

// PostgreSQL computes all columns of a query that it runs by itself, and only the volatile ones of
// a subquery whose other columns nothing reads.
func everyColumn(*column) bool      { return true }
func volatileColumn(c *column) bool { return c.volatile }

// whenRun binds code that PostgreSQL analyzes only when it is run. It gives the error that it would
// then fail with. A refusal is not put off.
func (b *Binder) whenRun(bind func()) error {
	earlier := b.denial
	b.denial = nil
	defer func() { b.denial = earlier }()
	constants, err := logical.Catch(func() []expr { return b.withheld(bind) })
	if err == nil {
		return cmp.Or(b.firstFailure(constants), b.denial)
	}
	if code := sqlerr.From(err).Code; !slices.Contains(analysisErrors, code) && code[:2] != "22" && code[:2] != "23" {
		logical.Fail(err)
	}
	return err
}

var analysisErrors = []sqlerr.Code{
	sqlerr.SyntaxError, sqlerr.InsufficientPrivilege, sqlerr.DatatypeMismatch, sqlerr.UndefinedColumn, ambiguousColumn, ambiguousAlias,
	duplicateAlias, duplicateColumn, groupingError, windowingError, invalidColumnReference, invalidDefinition, collationMismatch,
	undefinedParameter, notAssigned, ambiguousFunction, cannotCoerce, wrongObjectType,
	sqlerr.UndefinedFunction, sqlerr.UndefinedObject, sqlerr.UndefinedTable, invalidSchemaName,
}
