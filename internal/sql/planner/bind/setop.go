package bind

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (s *scope) setOperation(stmt *pg.SelectStmt) *query {
	word := strings.TrimPrefix(stmt.GetOp().String(), "SETOP_")
	refuseIf(len(stmt.GetLockingClause()) > 0, "FOR UPDATE with "+word)
	left, right := s.prunableSides(stmt)
	if len(left.columns) != len(right.columns) {
		fail(sqlerr.SyntaxError, "each %s query must have the same number of columns", word)
	}
	q := s.unionAll(s.checked(left, volatileColumn), s.checked(right, volatileColumn))
	s.passDenials(stmt, q, left, right)
	switch {
	case stmt.GetOp() != pg.SetOperation_SETOP_UNION:
		q.Rel = fenced(s.countSides(q, stmt))
	case !stmt.GetAll():
		q.Rel = s.groupBy(q.Rel, q.columns)
	case s.own.scans > 0 && logical.SummarizeRel(q.Rel).Volatile: // Sorting again would compute all rows before the first is written.
	default:
		s.orderSides(q, []*query{left, right})
	}
	for _, c := range q.columns {
		c.operand = c.exported()
	}
	return q
}

func (s *scope) unionAll(parts ...*query) *query {
	union := &logical.Union{Vars: logical.NewVars(len(parts[0].columns))}
	union.Branches = logical.Each(parts, func(part *query) logical.Branch { return logical.Branch{Rel: part.Rel} })
	q := &query{}
	for i, v := range union.Vars {
		exprs, common := s.unify(logical.Each(parts, func(part *query) operand { return part.columns[i].operand }))
		for j, e := range exprs {
			union.Branches[j].Exprs = append(union.Branches[j].Exprs, e)
		}
		for _, part := range parts {
			common.constants = append(common.constants, part.columns[i].constants...)
		}
		s.standFor(v, exprs...).Name = parts[0].columns[i].name
		q.columns = append(q.columns, &column{name: v.Name, operand: common.as(v)})
	}
	q.Rel = union
	if s.encloses() && isList(union) {
		union.Places = s.places(writtenList)
	}
	return q
}

// countSides makes INTERSECT or EXCEPT from a union, by counting each row's copies on either side.
func (s *scope) countSides(q *query, stmt *pg.SelectStmt) logical.Rel {
	union, isLeft := q.Rel.(*logical.Union), &logical.Var{}
	union.Vars = append(union.Vars, isLeft)
	group := s.groupBy(union, q.columns)
	var counts []operand
	for i, side := range []expr{logical.True, logical.False} {
		union.Branches[i].Exprs = append(union.Branches[i].Exprs, side)
		count, o := s.newAggregate("count", nil)
		count.Filter = logical.Equals(isLeft, side)
		group.Aggregates, counts = append(group.Aggregates, count), append(counts, o)
	}
	one := operand{expr: logical.One, typ: int8Type}
	least := func(a, b operand) operand { return a.as(call(extreme(false, nil), a.expr, b.expr)) }
	var copies operand
	switch {
	case stmt.GetOp() == pg.SetOperation_SETOP_INTERSECT:
		copies = least(counts[0], counts[1])
	case stmt.GetAll():
		copies = s.builtin("-", counts[0], counts[1])
	default:
		copies = s.builtin("-", least(counts[0], one), counts[1])
	}
	if stmt.GetAll() {
		return logical.Join(group, s.setFunction("generate_series", []operand{one, copies}).Rel)
	}
	return logical.Filter(group, &plan.Compare{Op: plan.GreaterOrEqual, Left: copies.expr, Right: logical.One})
}

// valuesRows binds the rows of VALUES, each item with a function that is told its position.
func (s *scope) valuesRows(lists []*pg.Node, item func(s *scope, position int, node *pg.Node) operand) [][]operand {
	inner := s.seeing(namespace{}, "VALUES")
	return logical.Each(lists, func(list *pg.Node) []operand {
		nodes := list.GetList().GetItems()
		if len(nodes) != len(lists[0].GetList().GetItems()) {
			fail(sqlerr.SyntaxError, "VALUES lists must all be the same length")
		}
		row := make([]operand, len(nodes))
		for i, node := range nodes {
			row[i] = item(inner, i, node)
		}
		return row
	})
}

func (s *scope) valuesList(lists []*pg.Node) *query {
	calls := s.volatileCalls
	q := s.values(s.valuesRows(lists, func(s *scope, _ int, node *pg.Node) operand { return s.item(node).operand }))
	if len(lists) > 1 {
		s.computeAll(q.columns)
	}
	for _, c := range q.columns {
		c.volatile = s.volatileCalls > calls
	}
	return q
}

func (s *scope) values(rows [][]operand) *query {
	single := func(row []operand) *query {
		q := &query{}
		for i, o := range row {
			q.columns = append(q.columns, &column{name: "column" + strconv.Itoa(i+1), operand: o})
		}
		q.Rel = &logical.Select{}
		return q
	}
	if len(rows) == 1 {
		return single(logical.Each(rows[0], s.resolve))
	}
	q := s.unionAll(logical.Each(rows, single)...)
	union := q.Rel.(*logical.Union)
	exprs := logical.Each(union.Branches, func(branch logical.Branch) []expr { return branch.Exprs })
	if !logical.Summarize(slices.Concat(exprs...)...).Subquery {
		q.Rel = &logical.Values{Vars: union.Vars, Rows: exprs, Places: union.Places}
	}
	return q
}
