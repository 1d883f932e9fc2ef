package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// group applies GROUP BY and HAVING, and makes all that is computed later read the groups.
func (s *selection) group() {
	having := logical.True
	if node := s.stmt.GetHavingClause(); node != nil {
		windows, allowed := s.calls.windowCount(), s.withoutSets("HAVING")
		o := s.expr(node)
		allowed()
		having = s.asCondition(o, "HAVING")
		if s.calls.windowCount() > windows {
			fail(windowingError, "window functions are not allowed in HAVING")
		}
	} else if len(s.stmt.GetGroupClause())+len(s.calls.aggregates)+len(s.calls.groupings) == 0 {
		return
	}
	sets := s.groupingSets(s.stmt.GetGroupClause())
	keys := slices.Concat(sets...)
	if set := s.calls.set; set != nil && logical.Summarize(keys...).Reads.Meets(logical.SetOf(set.Rel.Exposed())) {
		// Grouping by a function's rows expands them first.
		refuseIf(len(s.calls.windows) > 0, "a window function together with grouping by a set-returning function")
		s.rel, s.calls.set = logical.Join(s.rel, set.Rel), nil
	}
	g := grouping{selection: s, node: &logical.Group{Input: s.rel, Aggregates: s.calls.aggregates}, own: logical.SetOf(s.rel.Exposed()), several: len(sets) > 1}
	for _, key := range keys {
		s.addKey(g.node, g.own, key)
	}
	for _, c := range s.targets {
		c.expr = g.rewrite(c.expr)
	}
	for _, w := range s.calls.windows {
		w.Input = &logical.Select{}
		*w = *g.rewriteRel(w).(*logical.Window)
	}
	if set := s.calls.set; set != nil {
		set.Rel = g.rewriteRel(set.Rel)
	}
	having = g.rewrite(having)
	if s.rel, s.calls.order = g.node, nil; g.several || len(s.calls.groupings) > 0 {
		s.rel = g.union(sets)
	}
	if having != logical.True {
		s.rel = logical.Filter(s.rel, having)
	}
}

func (s *selection) groupKeys(list []*pg.Node) []expr {
	var keys []expr
	for _, node := range list {
		if row := node.GetRowExpr(); row.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST {
			keys = append(keys, s.groupKeys(row.GetArgs())...)
			continue
		}
		// Unlike in ORDER BY, the name of an input column comes before that of an output.
		var c *column
		if parts := names(node.GetColumnRef().GetFields()); len(parts) != 1 || findColumn(s.columns, parts[0]) == nil {
			c = s.listed(node, "GROUP BY")
		}
		if c == nil {
			c = &column{operand: within(s.scope, "GROUP BY", func() operand { return s.expr(node) })}
		}
		c.operand = s.groupable(c.operand)
		if reads := s.reuse(1, c.expr).Reads; slices.ContainsFunc(s.calls.aggregates, func(a logical.Aggregate) bool { return reads[a.Var] }) {
			fail(groupingError, "aggregate functions are not allowed in GROUP BY")
		} else if slices.ContainsFunc(s.calls.windows, func(w *logical.Window) bool { return reads.Meets(logical.SetOf(w.Vars)) }) {
			fail(windowingError, "window functions are not allowed in GROUP BY")
		}
		keys = append(keys, c.expr)
	}
	return keys
}

// grouping rewrites expressions over rows into expressions over groups.
type grouping struct {
	*selection
	node *logical.Group
	own  logical.Set
	// several is set if there are several grouping sets, of whose keys node has all.
	several bool
}

func (g grouping) rewriteRel(r logical.Rel) logical.Rel {
	return g.rewrite(&logical.Subquery{Rel: r}).(*logical.Subquery).Rel
}

func (g grouping) rewrite(e expr) expr {
	return logical.Replace(e, func(e expr) expr {
		if _, isConstant := logical.Constant(e); isConstant {
			return e
		}
		if i := slices.IndexFunc(g.node.Keys, func(key logical.Def) bool { return g.budget.Equal(key.Expr, e) }); i >= 0 {
			return g.node.Keys[i].Var
		}
		v, _ := e.(*logical.Var)
		if !g.own[v] {
			return nil
		}
		if g.several || !g.determined(v) {
			fail(groupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", v.Name)
		}
		return g.addKey(g.node, g.own, v)
	})
}

// determined reports whether v belongs to a table whose primary key is among the keys.
func (g grouping) determined(v *logical.Var) bool {
	return slices.ContainsFunc(g.entries, func(e *entry) bool {
		ungrouped := func(column int) bool {
			return !slices.ContainsFunc(g.node.Keys, func(key logical.Def) bool { return key.Expr == e.row[column] })
		}
		mine := slices.Contains(e.row, v) || e.present == v || slices.ContainsFunc(e.columns, func(c *column) bool { return c.expr == v })
		return e.table != nil && mine && len(e.table.Key) > 0 && !slices.ContainsFunc(e.table.Key, ungrouped)
	})
}
