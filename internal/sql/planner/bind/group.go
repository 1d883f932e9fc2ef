package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// group applies GROUP BY and HAVING, and makes all that is computed later read the groups.
func (s *selection) group() {
	having := logical.True
	if node := s.stmt.GetHavingClause(); node != nil {
		windows := s.calls.windowCount()
		having = s.noteFilter(s.asCondition(s.withoutSets("HAVING", func() operand { return s.expr(node) }), "HAVING"))
		if s.calls.windowCount() > windows {
			fail(windowingError, "window functions are not allowed in HAVING")
		}
	} else if len(s.stmt.GetGroupClause())+len(s.calls.aggregates)+len(s.calls.groupings) == 0 {
		return
	}
	targets := len(s.targets)
	sets := s.groupingSets(s.stmt.GetGroupClause())
	keys := slices.Concat(sets...)
	if set := s.calls.set; set != nil && slices.ContainsFunc(keys, func(c *column) bool { return c.expands }) {
		// Grouping by a function's rows expands them first.
		refuseIf(len(s.calls.windows) > 0, "a window function together with grouping by a set-returning function")
		refuseIf(len(s.calls.sets) > 1, "grouping by one of several set-returning functions")
		s.rel, s.calls.set = logical.Join(s.rel, s.actualRel(set.Rel)), nil
		for _, c := range s.targets {
			c.expands = false
		}
	}
	g := &grouping{selection: s, node: s.newGroup(s.rel), own: logical.SetOf(s.rel.Exposed()), sets: sets, vars: map[*column]*logical.Var{}}
	if s.standIns != nil {
		g.actuals, g.written = s.standIns.actuals, s.standIns.written
	}
	for v := range g.actuals {
		g.own[v] = true
	}
	for _, c := range s.targets {
		if slices.Contains(keys, c) {
			g.add(c)
		}
	}
	g.unlessDoubtful(func() {
		g.rewriteClauses()
		having = s.withoutRuledOut(g.rewrite(having))
		g.checkPhrases()
	})
	g.checkQuotedKeys()
	// A key that is not selected or sorted by is no target any longer.
	s.targets = s.targets[:targets]
	g.node.Keys = logical.Each(g.keys, func(key groupKey) logical.Def { return logical.Def{Var: key.Var, Expr: s.actual(key.Expr)} })
	g.node.Aggregates = s.actualRel(&logical.Group{Input: &logical.Select{}, Aggregates: s.calls.aggregates}).(*logical.Group).Aggregates
	s.rel, s.calls.order = g.node, nil
	if len(sets) > 1 || len(s.calls.groupings) > 0 {
		s.rel = g.union()
	}
	if having != logical.True {
		s.rel = logical.Filter(s.rel, having)
	}
}

// rewriteClauses makes the targets, the windows and the set function read the groups.
func (g *grouping) rewriteClauses() {
	for _, c := range g.targets {
		if v := g.vars[c]; v != nil {
			c.expr = v
		} else {
			c.expr = g.rewrite(c.expr)
		}
	}
	for _, w := range g.calls.windows {
		w.Input = &logical.Select{}
		*w = *g.rewriteRel(w).(*logical.Window)
	}
	if set := g.calls.set; set != nil {
		set.Rel = g.rewriteRel(set.Rel)
	}
}

// groupKeys gives the targets that are keys. As in PostgreSQL, two are different keys even if they are written alike.
func (s *selection) groupKeys(list []*pg.Node) []*column {
	var keys []*column
	for _, node := range list {
		if isKeyList(node) {
			keys = append(keys, s.groupKeys(node.GetRowExpr().GetArgs())...)
			continue
		}
		// Unlike in ORDER BY, the name of an input column comes before that of an output.
		var c *column
		if parts := names(node.GetColumnRef().GetFields()); len(parts) != 1 || s.lookUpColumn(s.columns, parts[0]) == nil {
			c = s.listed(node, "GROUP BY")
		}
		written := c
		if c == nil {
			written = within(s.scope, "GROUP BY", func() *column { return s.item(node) })
			c = s.listedAs(written)
		}
		s.keyPhrases = append(s.keyPhrases, written.phrase)
		c.demand()
		c.operand = s.groupable(c.operand)
		if written.phrase.has(func(p *phrase) bool { return p.aggregate || p.node.GetGroupingFunc() != nil }) {
			fail(groupingError, "aggregate functions are not allowed in GROUP BY")
		} else if written.phrase.has(func(p *phrase) bool { return p.node.GetFuncCall().GetOver() != nil }) {
			fail(windowingError, "window functions are not allowed in GROUP BY")
		}
		keys = append(keys, c)
	}
	return keys
}

// grouping rewrites expressions over rows into expressions over groups.
type grouping struct {
	*selection
	// node has the keys of all the sets.
	node *logical.Group
	own  logical.Set
	sets [][]*column
	keys []groupKey
	vars map[*column]*logical.Var
	// These are those of the stand-ins, if there are any.
	actuals, written map[*logical.Var]expr
}

// groupKey is a key of at least one grouping set. Without a target, a primary key in each of them determines it.
type groupKey struct {
	logical.Def
	target *column
}

// add makes a target a key.
func (g *grouping) add(c *column) {
	i := g.find(c.expr)
	if i >= 0 && len(g.sets) == 1 {
		g.vars[c] = g.keys[i].Var
		return
	}
	v, _ := c.expr.(*logical.Var)
	if !g.own[v] || g.actuals[v] != nil || i >= 0 {
		v = g.standFor(&logical.Var{}, g.actual(c.expr))
	}
	g.vars[c], g.keys = v, append(g.keys, groupKey{Def: logical.Def{Var: v, Expr: c.expr}, target: c})
}

func (g *grouping) find(e expr) int {
	return slices.IndexFunc(g.keys, func(key groupKey) bool { return g.budget.Equal(key.Expr, e) })
}

// keyFor finds the first key that e is, or gives nil. It may be spelled in another way, as with a
// function's schema, unless it can be computed from other keys.
func (g *grouping) keyFor(e expr) *groupKey {
	if i := g.find(e); i >= 0 {
		return &g.keys[i]
	}
	i := slices.IndexFunc(g.keys, func(key groupKey) bool {
		v, _ := key.Expr.(*logical.Var)
		return g.written[v] != nil && g.budget.Equal(g.written[v], e)
	})
	if i < 0 {
		return nil
	}
	for v := range g.reuse(1, e).Reads {
		if g.own[v] && g.find(v) < 0 {
			return &g.keys[i]
		}
	}
	return nil
}

func (g *grouping) rewriteRel(r logical.Rel) logical.Rel {
	return g.rewrite(&logical.Subquery{Rel: r}).(*logical.Subquery).Rel
}

func (g *grouping) rewrite(e expr) expr {
	return logical.Replace(e, func(e expr) expr {
		if _, isConstant := logical.Constant(e); isConstant {
			return e
		}
		if v, ok := e.(*logical.Var); ok && g.standIns != nil && g.standIns.nested[v] != nil {
			return g.rewrite(g.standIns.nested[v])
		}
		if key := g.keyFor(e); key != nil {
			g.checkFolded(*key)
			return key.Var
		}
		if pushed := g.pushedNot(e); pushed != nil {
			return pushed
		}
		v, _ := e.(*logical.Var)
		if !g.own[v] {
			return nil
		}
		if !g.determined(v) {
			failUngrouped(v.Name)
		}
		key := logical.Def{Var: v, Expr: v}
		if g.actuals[v] != nil {
			key.Var = &logical.Var{}
		}
		g.keys = append(g.keys, groupKey{Def: key})
		return key.Var
	})
}

// pushedNot rewrites NOT of a key as PostgreSQL before 18 does, which moves it inward before it looks
// for keys. It gives nil for anything else.
func (g *grouping) pushedNot(e expr) expr {
	not, ok := e.(*plan.Not)
	if !ok || len(g.sets) == 1 || !g.before(18) {
		return nil
	}
	key, _ := not.Value.(*logical.Var)
	if g.written[key] == nil {
		return nil
	}
	inward := logical.Not(g.written[key])
	if _, stays := inward.(*plan.Not); stays {
		return nil
	}
	pushed, _ := logical.Catch(func() expr { return g.rewrite(inward) })
	return pushed
}

// determined reports whether v belongs to a table whose primary key is among the keys of every set.
func (g *grouping) determined(v *logical.Var) bool {
	return slices.ContainsFunc(withHidden(g.entries), func(e *entry) bool {
		ungrouped := func(column int) bool {
			stored := g.cell(e.table, e.row, column)
			return !slices.ContainsFunc(g.keys, func(key groupKey) bool { return g.budget.Equal(g.actual(key.Expr), stored) && g.inEverySet(key) })
		}
		mine := slices.Contains(e.row, v) || e.present == v || slices.ContainsFunc(e.columns, func(c *column) bool { return c.expr == v })
		keyed := e.table != nil && mine && len(e.table.PrimaryKey()) > 0 && !slices.ContainsFunc(e.table.PrimaryKey(), ungrouped)
		if keyed && e.hasHeirs() {
			refuse("the column %s outside GROUP BY, where tables that inherit from %s may repeat its key,", v.Name, e.table.Name)
		}
		return keyed
	})
}

func (g *grouping) inEverySet(key groupKey) bool {
	return !slices.ContainsFunc(g.sets, func(set []*column) bool { return !key.in(set) })
}

func (key groupKey) in(set []*column) bool {
	return key.target == nil || slices.Contains(set, key.target)
}
