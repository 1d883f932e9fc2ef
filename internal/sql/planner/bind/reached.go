package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A plan computes each expression as soon as it has the columns that it reads. This file makes what
// PostgreSQL computes only for a relation's rows read a column of those.

// mergesWithJoin reports whether PostgreSQL too may put a subquery's columns into the conditions around it.
func mergesWithJoin(r logical.Rel) bool {
	switch r.(type) {
	case *logical.Select, *logical.Scan:
		return true
	default:
		return false
	}
}

// tieToRows makes a Var of each column that reads none of q's rows, if it passes a test.
func (b *Binder) tieToRows(q *query, test func(*column) bool) {
	if group, ok := q.Rel.(*logical.Group); logical.IsUnit(q.Rel) || ok && len(group.Keys) == 0 {
		return
	}
	own := logical.SetOf(q.Rel.Exposed())
	var defs []logical.Def
	for _, c := range q.columns {
		if c.expr != nil && !logical.Is(c.expr, value.Null) && !b.reuse(1, c.expr).Reads.Meets(own) && test(c) {
			defs = append(defs, logical.Def{Var: b.standFor(&logical.Var{Name: c.name}, c.expr), Expr: c.expr})
			c.expr = defs[len(defs)-1].Var
		}
	}
	if len(defs) == 0 {
		return
	}
	q.Rel = eachPart(q.Rel, func(r logical.Rel) logical.Rel { return &logical.Compute{Input: r, Defs: defs} })
	if union, ok := q.Rel.(*logical.Union); ok {
		added := logical.Each(defs, func(d logical.Def) *logical.Var { return d.Var })
		union.Vars = slices.Concat(union.Vars, added)
		for i, branch := range union.Branches {
			union.Branches[i].Exprs = slices.Concat(branch.Exprs, logical.Exprs(added))
		}
	}
}

// forEachRow joins the rows of a function to those that it is called for. If it can fail, it runs for no others.
func (b *Binder) forEachRow(rows, function logical.Rel) logical.Rel {
	items, calls := logical.Join(rows).Items, logical.Join(function).Items
	if len(items) == 0 || !b.mayFail(&logical.Subquery{Rel: function}) {
		return logical.Join(rows, function)
	}
	if len(calls) != 1 || !b.reuse(1, &logical.Subquery{Rel: calls[0].Rel}).Reads.Meets(logical.SetOf(rows.Exposed())) {
		present := &logical.Var{Name: "present"}
		return logical.Join(&logical.Compute{Input: rows, Defs: []logical.Def{{Var: present, Expr: logical.True}}}, logical.Guarded(present, function))
	}
	if len(items) > 1 {
		rows = &logical.Compute{Input: rows} // As one item, all its joins come first.
	}
	return logical.Join(rows, function)
}
