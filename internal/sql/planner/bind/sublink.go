package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (s *scope) subLink(link *pg.SubLink) operand {
	switch kind := link.GetSubLinkType(); kind {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return boolean(exists(s.subquery(link).Rel))
	case pg.SubLinkType_EXPR_SUBLINK:
		q := s.subquery(link)
		o := onlyColumn(q)
		s.scalarNames[link] = q.columns[0].name
		return scalar(q.Rel, o)
	case pg.SubLinkType_ARRAY_SUBLINK:
		q := s.subquery(link)
		gather, array := s.newAggregate("array_agg", []operand{onlyColumn(q)})
		gather.Order = q.Order
		s.noteWritten(gather, link)
		refuseIf(onlyColumn(q).typ.Array && !s.isPlainArray(onlyColumn(q)), "an array of a domain over an array")
		each, _ := s.typeOf(onlyColumn(q)).Element()
		array = s.typed(array, each.Array())
		array = scalar(&logical.Group{Input: q.Rel, Aggregates: []logical.Aggregate{gather}}, array)
		return array.as(&plan.Coalesce{Terms: []expr{array.expr, &plan.Const{Value: value.Array(nil)}}})
	default:
		schema, name := "", "="
		if parts := names(link.GetOperName()); len(parts) > 0 {
			schema, name = qualified(parts)
		}
		return s.onceEach(s.row(link.GetTestexpr()), func(left []operand) operand {
			q := s.subquery(link)
			test := s.qualifiedBy(schema).rowOperator(name, left, columnsFor(left, q)).expr
			if kind == pg.SubLinkType_ALL_SUBLINK {
				return boolean(logical.Not(s.anyRow(q.Rel, logical.Not(test))))
			}
			return boolean(s.anyRow(q.Rel, test))
		})
	}
}

func (s *scope) subquery(link *pg.SubLink) *query {
	if s.reentered {
		fail(invalidRecursion, "infinite recursion detected in policy for relation %q", s.expanding[len(s.expanding)-1].Name)
	}
	if link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
		return s.forExists(link.GetSubselect().GetSelectStmt())
	}
	q := s.query(link.GetSubselect().GetSelectStmt())
	s.computeAll(q.columns)
	return s.sortChecked(q, failsOnData, mayRaise)
}

func onlyColumn(q *query) operand {
	if len(q.columns) != 1 {
		fail(sqlerr.SyntaxError, "subquery must return only one column")
	}
	return q.columns[0].exported()
}

func columnsFor(left []operand, q *query) []operand {
	switch {
	case len(q.columns) > len(left):
		fail(sqlerr.SyntaxError, "subquery has too many columns")
	case len(q.columns) < len(left):
		fail(sqlerr.SyntaxError, "subquery has too few columns")
	}
	return logical.Each(q.columns, func(c *column) operand { return c.exported() })
}

func (s *scope) rowSubquery(schema, name string, left []operand, link *pg.SubLink) operand {
	q := s.subquery(link)
	return scalar(q.Rel, s.qualifiedBy(schema).rowOperator(name, left, columnsFor(left, q)))
}

// conditionOf gives the condition of a SELECT without FROM, which needs no subplan.
func conditionOf(r logical.Rel) (condition expr, ok bool) {
	if sel, ok := r.(*logical.Select); ok && len(sel.Items) == 0 {
		return logical.InTurn(sel.Where...), true
	}
	return nil, false
}

// scalar is the value of o in the only row of r.
func scalar(r logical.Rel, o operand) operand {
	switch condition, ok := conditionOf(r); {
	case !ok:
		return o.as(&logical.Subquery{Rel: r, Result: o.expr})
	case condition == logical.True:
		return o
	default:
		return o.as(logical.If(condition, o.expr, logical.Null))
	}
}

func exists(r logical.Rel) expr {
	if limit, ok := r.(*logical.Limit); ok && limit.Offset == nil {
		if count, ok := logical.Constant(limit.Count); ok && (count.IsNull() || count.Int() > 0) {
			r = limit.Input
		}
	}
	if condition, ok := conditionOf(r); ok {
		return logical.IsTrue(condition)
	}
	return &logical.Subquery{Rel: r}
}

// anyRow is true if test is for some row of r, else NULL if it is for some row, and else false.
// Where NULL counts as false, logical.Truth reduces it to one EXISTS with the test pushed in.
func (s *scope) anyRow(r logical.Rel, test expr) expr {
	s.reuse(3, test, &logical.Subquery{Rel: r})
	var unknown expr
	if c, ok := test.(*plan.Compare); ok && !logical.Summarize(c.Left).Reads.Meets(logical.SetOf(r.Exposed())) {
		// Neither half depends on the left side's value, so each is computed once for all rows.
		unknown = logical.And(&plan.IsNull{Value: c.Left}, exists(r))
		if !neverNull(r, c.Right) {
			unknown = logical.Or(unknown, exists(logical.Filter(r, &plan.IsNull{Value: c.Right})))
		}
	} else {
		unknown = exists(logical.Filter(r, &plan.IsNull{Value: test}))
	}
	return &plan.Case{
		Conditions: []expr{exists(logical.Filter(r, test)), unknown}, Results: []expr{logical.True, logical.Null}, Else: logical.False,
	}
}

// neverNull reports whether e is a NOT NULL column of a table that r joins without padding.
func neverNull(r logical.Rel, e expr) bool {
	v, _ := e.(*logical.Var)
	switch r := r.(type) {
	case *logical.Scan:
		i := slices.Index(r.Vars, v)
		return i >= 0 && r.Table.Columns[i].NotNull
	case *logical.Select:
		return slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !item.Outer && neverNull(item.Rel, e) })
	case *logical.Compute:
		return r.View && neverNull(r.Input, e)
	default:
		return false
	}
}
