package bind

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds the bodies of functions in SQL.

var void = &plan.Const{Value: value.Text("")}

func (s *scope) sqlStatement() *pg.Node {
	refuseIf(s.routine.Language != "sql", "language "+s.routine.Language)
	if !s.routine.HasStandardBody() {
		return s.statement(s.routine.Body)
	}
	s.stored, s.bindings = true, s.routine.Bindings
	body := s.routine.Body
	if s.printed() {
		body = s.routine.printedBody()
	}
	node := s.statement("CREATE FUNCTION f() RETURNS int " + body).GetCreateFunctionStmt().GetSqlBody()
	if node.GetList() != nil {
		stmts := node.GetList().GetItems()[0].GetList().GetItems()
		refuseIf(len(stmts) != 1, "a body with several statements")
		node = stmts[0]
	}
	if ret := node.GetReturnStmt(); ret != nil {
		return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(ret.GetReturnval(), 0)}}}}
	}
	return node
}

func (s *scope) bodyQuery(node *pg.Node) *query { return s.query(selectOf(node)) }

func selectOf(node *pg.Node) *pg.SelectStmt {
	if node.GetSelectStmt() == nil {
		refuseNode(node)
	}
	return node.GetSelectStmt()
}

// expandable reports whether PostgreSQL's planner may put the body in place of the call. It then
// computes only the arguments and columns that are used.
func expandable(f *catalog.Function) bool { return triesExpanding(f) && !f.Strict }

// triesExpanding reports whether the planner reads the body, which then fails even where a strict
// function would not be called. It expands a strict one only if the body is strict too.
func triesExpanding(f *catalog.Function) bool {
	return f.Language == "sql" && !f.SecurityDefiner && len(f.Settings) == 0
}

// isSubquery reports whether PostgreSQL takes a function that returns a set as a subquery.
func (s *scope) isSubquery() bool { return takenAsSubquery(s.routine.Function) }

func takenAsSubquery(f *catalog.Function) bool { return expandable(f) && f.Volatility != "volatile" }

// isExpression reports whether PostgreSQL takes a function as the expression that it selects.
func (s *scope) isExpression() bool { return expandable(s.routine.Function) && s.selectsExpression() }

func (s *scope) selectsExpression() bool {
	if s.routine.Result == recordType {
		return false
	}
	stmt := s.sqlStatement().GetSelectStmt()
	if len(stmt.GetTargetList()) != 1 || unread(stmt, "target_list", "limit_option", "op") != "" {
		return false
	}
	// A subquery has one of these words, which spares most bodies the walk.
	return !queryWords.MatchString(strings.TrimSpace(s.routine.Body)) || !holds[*pg.SubLink](s.Binder, stmt)
}

var queryWords = regexp.MustCompile(`(?is).(select|values|table)`)

// expansion is the value of a function that isExpression. An argument is checked where it is used.
func (s *scope) expansion(guards [][]expr) (e expr) {
	s.routine.expanded = true
	var checked []*plan.Case
	for i, c := range s.routine.variables {
		c.expr = logical.After(guards[i], c.expr)
		if len(guards[i]) > 0 {
			checked = append(checked, c.expr.(*plan.Case))
		}
	}
	if err := s.whenRun(func() { e = s.sqlValue() }); err != nil {
		s.constants = append(s.constants, logical.Raise(err))
		return logical.Raise(err)
	}
	// A check that comes first anyway moves to the front, and leaves a value that can be probed.
	var front []expr
	for _, arg := range checked {
		if !s.startsWith(e, arg) {
			continue
		}
		front = append(front, logical.Operands(arg.Conditions[0])...)
		e = logical.Replace(e, func(e expr) expr {
			if e == arg {
				return arg.Else
			}
			return nil
		})
	}
	return logical.After(front, e)
}

func (s *scope) sqlValue() expr {
	q := s.bodyQuery(s.sqlStatement())
	if r := s.routine; r.returnsVoid() {
		refuseIf(logical.SummarizeRel(q.Rel).Volatile, "a volatile query")
		if s.isExpression() && q.columns[0].typ == r.Result {
			return q.columns[0].expr
		}
		return s.after([]expr{s.runThrough(q)}, logical.Null)
	}
	switch result := s.result(); {
	case result.typ != recordType:
		q.columns = s.returned(q.columns)
	case isWholeResult(q, result):
		q.columns[0].expr = s.returnedRow(q.columns[0].operand, result).expr
	default:
		refuseIf(result.shape == nil, "a function that returns record, with several columns and no OUT parameters,")
		q.columns = []*column{{operand: s.wholeOf(s.returned(q.columns))}}
	}
	return s.firstRow(q)[0].expr
}

// wholeOf makes a row that fails if any field does, even if only another is read.
func (s *scope) wholeOf(fields []*column) operand {
	row := record(fields)
	return row.as(s.after(row.expr.(*plan.Call).Args, row.expr))
}

// isWholeResult reports whether a body's only column is the row that it returns, and not a field of that.
func isWholeResult(q *query, result operand) bool {
	return len(q.columns) == 1 && (q.columns[0].typ == recordType || q.columns[0].typ.Composite && len(result.shape) != 1)
}

// returnedRow makes a row the function's result. One of a named type is cast field by field.
func (s *scope) returnedRow(o, result operand) operand {
	switch {
	case result.shape == nil, o.rowType != "" && o.rowType == result.rowType && o.shape != nil:
		return result.as(o.expr)
	case result.rowType == "" || o.shape == nil:
		return s.sameRow(o, result)
	case isRowCall(o.expr):
		return result.as(s.wholeOf(s.returned(s.expand(o))).expr)
	default:
		return result.as(logical.If(&plan.IsNull{Value: o.expr}, logical.Null, s.wholeOf(s.returned(s.expand(o))).expr))
	}
}

func (s *scope) sqlRows() *query {
	stmt := selectOf(s.sqlStatement())
	if s.isSubquery() {
		s.notePruned(stmt, pruneCalls)
	}
	q, result := s.query(stmt), s.result()
	refuseIf(result.typ == recordType && result.shape == nil, "a function that returns record and has no OUT parameters")
	if result.shape != nil && isWholeResult(q, result) {
		q.columns[0].demand()
		row := s.returnedRow(q.columns[0].operand, result)
		q.columns = s.expand(row)
		if !isRowCall(row.expr) {
			q.present = row.expr
		}
		return q
	}
	inner := q.columns
	q.columns = s.returned(inner)
	for i, c := range q.columns {
		c.volatile, c.onUse = inner[i].volatile, inner[i].onUse
		if s.isSubquery() && c.typ == inner[i].typ && c.collatable() && s.isPlainSelect() {
			c.sortedAs = &inner[i].operand
		}
	}
	return q
}

// isPlainSelect reports whether PostgreSQL merges a function that isSubquery into the query around it.
func (s *scope) isPlainSelect() bool {
	stmt := s.sqlStatement().GetSelectStmt()
	plain := unread(stmt, "target_list", "from_clause", "where_clause", "limit_option", "op") == ""
	for _, target := range stmt.GetTargetList() {
		s.walk(target, func(node proto.Message) {
			if c, ok := node.(*pg.FuncCall); ok {
				_, name := qualified(names(c.GetFuncname()))
				plain = plain && c.GetOver() == nil && !builtin.IsAggregate(name) && !builtin.IsSetFunc(name)
			}
		})
	}
	return plain
}

// returned casts a query's columns to the names and types that the function declares.
func (s *scope) returned(columns []*column) []*column {
	declared := s.resultColumns()
	if len(declared) != len(columns) {
		fail(invalidDefinition, "return type mismatch in function %s", s.routine.Name)
	}
	for i, c := range declared {
		o := columns[i].operand
		if !s.converts(o, c.typ, builtin.Assignment) {
			fail(invalidDefinition, "return type mismatch in function %s: %s is not %s", s.routine.Name, o.typ, c.typ)
		}
		var converted operand
		c.constants = slices.Concat(o.constants, s.withheld(func() {
			converted = s.convertedAhead(o, func(o operand) operand { return s.assign(o, c.typ, "the function's result") })
		}))
		c.expr = s.toDomain(converted, o.domain, c.domain).expr
	}
	return declared
}

// firstRow gives the columns of a query's first row, or NULLs if it has none.
func (s *scope) firstRow(q *query) []operand {
	s.computeAll(q.columns)
	r := q.Rel
	// The body of a volatile function runs for each call, where a subquery would run once.
	if compute, ok := r.(*logical.Compute); ok && len(q.columns) == 1 && len(compute.Defs) == 1 && compute.Defs[0].Var == q.columns[0].expr {
		if condition, _ := conditionOf(compute.Input); condition == logical.True {
			return []operand{q.columns[0].as(compute.Defs[0].Expr)}
		}
	}
	refuseIf(logical.SummarizeRel(r).Volatile, "a volatile query")
	if _, simple := conditionOf(r); !simple {
		r = &logical.Limit{Input: r, Order: q.Order, Count: logical.One}
	}
	s.reuse(max(len(q.columns)-1, 0), &logical.Subquery{Rel: r})
	return logical.Each(q.columns, func(c *column) operand { return scalar(r, c.operand) })
}
