package bind

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// source is a bound item of a FROM clause.
type source struct {
	rel logical.Rel
	namespace
	// order is that of its subqueries. PostgreSQL keeps it in practice, and generated SQL
	// such as json_agg over an ordered subquery relies on that.
	order []logical.Sort
}

// from binds a FROM clause. Its lateral items also see the relations in before.
func (s *scope) from(items []*pg.Node, before namespace) source {
	var all source
	var rels []logical.Rel
	for i, node := range items {
		item := s.fromItem(node, before.beside(all.namespace))
		if i == 0 {
			all.order = item.order
		} else if len(item.order) > 0 {
			all.rel = logical.Join(rels...)
			all.order = s.carriedOrder(all, item)
		}
		rels, all.namespace = append(rels, item.rel), all.and(item.namespace)
	}
	all.rel = logical.Join(rels...)
	if len(rels) == 1 {
		all.rel = rels[0]
	}
	return all
}

func (s *scope) fromItem(node *pg.Node, before namespace) source {
	s.budget.Spend(8 + len(before.entries) + len(before.columns)/8)
	switch n := node.GetNode().(type) {
	case *pg.Node_RangeVar:
		return s.rangeVar(n.RangeVar)
	case *pg.Node_RangeSubselect:
		if n.RangeSubselect.GetAlias() == nil && s.before(16) {
			fail(sqlerr.SyntaxError, "subquery in FROM must have an alias")
		}
		if !n.RangeSubselect.GetLateral() {
			before = namespace{}
		}
		q := s.seeing(before, "").prunable(n.RangeSubselect.GetSubquery().GetSelectStmt())
		if n.RangeSubselect.GetLateral() && s.mode == Writing {
			q = correlated(q)
		}
		return derived(s.checked(q, volatileColumn), &entry{}, n.RangeSubselect.GetAlias())
	case *pg.Node_RangeFunction:
		return s.seeing(before, "functions in FROM").rangeFunction(n.RangeFunction)
	case *pg.Node_JsonTable:
		return s.seeing(before, "functions in FROM").jsonTable(n.JsonTable)
	case *pg.Node_JoinExpr:
		return s.join(n.JoinExpr, before)
	}
	refuseNode(node)
	return source{}
}

func derived(q *query, e *entry, alias *pg.Alias) source {
	e.columns = q.columns
	for _, c := range e.columns {
		c.operand = c.exported()
	}
	e.rename(alias)
	return source{rel: q.Rel, namespace: e.namespace(), order: q.Order}
}

func (e *entry) rename(alias *pg.Alias) {
	if alias != nil {
		e.name, e.schema, e.relabeled = alias.GetAliasname(), "", len(alias.GetColnames()) > 0
		if e.rowType != "" && e.relabeled {
			e.fields = logical.Each(e.columns, func(c *column) string { return c.name })
		}
		renameColumns(e.name, e.columns, alias.GetColnames())
	}
}

func renameColumns(relation string, columns []*column, labels []*pg.Node) {
	if len(labels) > len(columns) {
		fail(invalidColumnReference, "table %q has %d columns available but %d columns specified", relation, len(columns), len(labels))
	}
	for i, label := range names(labels) {
		columns[i].name = label
	}
}

func (s *scope) rangeFunction(r *pg.RangeFunction) source {
	refuseIf(len(r.GetFunctions()) != 1, "ROWS FROM with several functions")
	parts := r.GetFunctions()[0].GetList().GetItems()
	name, _ := s.columnName(parts[0])
	var q *query
	var o operand
	if c := parts[0].GetFuncCall(); c != nil && unread(c, "funcname", "args", "func_variadic", "funcformat") == "" && !builtin.IsAggregate(name) {
		in := s.invocation(c)
		s.outputName, in.definitions = "", definitionsOf(r, parts)
		q, o = s.invoke(in)
	} else {
		refuseIf(definitionsOf(r, parts) != nil, "a column definition list")
		o, s.outputName = s.expr(parts[0]), ""
	}
	if q == nil {
		q = &query{columns: []*column{{name: cmp.Or(s.outputName, name), operand: s.resolve(o)}}, ordinality: logical.One}
		q.Rel = computeVolatile(&logical.Select{}, q.columns)
		if s.mayFail(q.columns[0].expr) {
			q.Rel = logical.Filter(q.Rel, logical.Not(logical.Force(q.columns[0].expr)))
		}
	}
	if len(q.columns) == 1 && !q.composite {
		if row := s.opened(q.columns[0].operand); row.shape != nil {
			q.columns, q.composite, q.rowType = s.expand(row), true, row.rowType
		}
	}
	for _, c := range q.columns {
		refuseIf(!q.composite && (c.typ == recordType || c.typ.Composite), "a function in FROM that returns rows whose fields are not known")
	}
	// A function's only column takes the alias, unless the function gives it a name of its own.
	single := len(q.columns) == 1 && !q.composite
	e := &entry{name: name, scalar: single && !r.GetOrdinality(), function: q.function}
	if single && q.columns[0].name == name && r.GetAlias() != nil {
		q.columns[0].name = r.GetAlias().GetAliasname()
	}
	if !r.GetOrdinality() {
		e.rowType = q.rowType
	}
	if r.GetOrdinality() {
		refuseIf(q.ordinality == nil, "WITH ORDINALITY on a user's function")
		if number, ok := q.ordinality.(*logical.Var); ok {
			number.Name = ordinalityName
		}
		q.columns = append(q.columns, &column{name: ordinalityName, operand: operand{expr: q.ordinality, typ: int8Type}})
	}
	return derived(q, e, r.GetAlias())
}

func (s *scope) join(j *pg.JoinExpr, before namespace) source {
	kind := j.GetJointype()
	left := s.fromItem(j.GetLarg(), before)
	right := s.fromItem(j.GetRarg(), before.beside(left.namespace))
	if kind == pg.JoinType_JOIN_RIGHT || kind == pg.JoinType_JOIN_FULL {
		if s.reuse(1, append(exprsOf(right.columns), &logical.Subquery{Rel: right.rel})...).Reads.Meets(logical.SetOf(left.rel.Exposed())) {
			fail(invalidColumnReference, "the combining JOIN type must be INNER or LEFT for a LATERAL reference")
		}
	}
	joined := source{namespace: left.and(right.namespace)}

	pairs := s.usingPairs(j, left, right)
	on := logical.And(logical.Each(pairs, func(p [2]*column) expr { return s.compare(plan.Equal, s.use(p[0]), s.use(p[1])) })...)
	if j.GetQuals() != nil {
		on = s.seeing(joined.namespace, "JOIN conditions").estimated(j.GetQuals(), "JOIN/ON")
	}
	switch kind {
	case pg.JoinType_JOIN_INNER:
		joined.rel, joined.order = logical.Filter(logical.Join(left.rel, right.rel), on), s.carriedOrder(left, right)
	case pg.JoinType_JOIN_LEFT:
		joined.rel = leftJoin(left.rel, s.nullable(right), on)
		joined.order = s.carriedOrder(left, s.padded(right))
	case pg.JoinType_JOIN_RIGHT:
		joined.rel = leftJoin(right.rel, s.nullable(left), on)
		joined.order = right.order
	default:
		joined.rel = s.fullJoin(s.nullable(left), s.nullable(right), on, joined.namespace)
	}
	s.mergeColumns(&joined.namespace, pairs, j)
	if alias := j.GetAlias(); alias != nil {
		e := &entry{hidden: joined.entries, columns: logical.Each(joined.columns, func(c *column) *column { return new(*c) })}
		if len(alias.GetColnames()) > 0 { // They go by place.
			s.noteWholeRows(e)
		}
		e.rename(alias)
		joined.namespace = e.namespace()
	}
	return joined
}

// usingPairs lists the columns that USING or NATURAL equates.
func (s *scope) usingPairs(j *pg.JoinExpr, left, right source) [][2]*column {
	common := names(j.GetUsingClause())
	if j.GetIsNatural() {
		s.noteWholeRows(slices.Concat(left.entries, right.entries)...)
		for _, c := range left.columns {
			if s.lookUpColumn(right.columns, c.name) != nil {
				common = append(common, c.name)
			}
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(common)))) < len(common) {
		fail(duplicateColumn, "a column name appears more than once in USING clause")
	}
	return logical.Each(common, func(name string) [2]*column {
		pair := [2]*column{s.lookUpColumn(left.columns, name), s.lookUpColumn(right.columns, name)}
		if slices.Contains(pair[:], nil) {
			fail(sqlerr.UndefinedColumn, "column %q specified in USING clause does not exist in both tables", name)
		}
		return pair
	})
}

// mergeColumns puts one column first in place of each pair.
func (s *scope) mergeColumns(joined *namespace, pairs [][2]*column, j *pg.JoinExpr) {
	merged := logical.Each(pairs, func(pair [2]*column) *column {
		joined.columns = slices.DeleteFunc(joined.columns, func(c *column) bool { return c == pair[0] || c == pair[1] })
		sides, common := s.unify([]operand{s.use(pair[0]), s.use(pair[1])})
		asItIs := func(c *column) bool { return c.typ == common.typ && c.domain == common.domain }
		switch kind := j.GetJointype(); {
		case kind == pg.JoinType_JOIN_RIGHT, kind == pg.JoinType_JOIN_INNER && !asItIs(pair[0]) && asItIs(pair[1]):
			common.expr = sides[1]
		case kind == pg.JoinType_JOIN_FULL:
			common.expr = &plan.Coalesce{Terms: sides}
		default:
			common.expr = sides[0]
		}
		remerged := slices.ContainsFunc(pair[:], func(c *column) bool { return c.eitherSide || c.remerged })
		return &column{name: pair[0].name, operand: common, eitherSide: j.GetJointype() == pg.JoinType_JOIN_FULL, remerged: remerged}
	})
	joined.columns = slices.Concat(merged, joined.columns)
	if alias := j.GetJoinUsingAlias(); alias != nil {
		*joined = joined.and(namespace{entries: []*entry{{name: alias.GetAliasname(), columns: merged, merged: true}}})
	}
}

func leftJoin(left, right logical.Rel, on expr) logical.Rel {
	joined := logical.Join(left)
	joined.Items = append(joined.Items, logical.Item{Rel: logical.Filter(right, on), Outer: true})
	return joined
}

// slots lists where a namespace holds expressions, so that they can be replaced.
func (n namespace) slots() []*expr {
	var slots []*expr
	seen := map[*column]bool{}
	add := func(columns []*column) {
		for _, c := range columns {
			if !seen[c] {
				seen[c], slots = true, append(slots, &c.expr)
			}
		}
	}
	add(n.columns)
	for _, e := range n.entries {
		add(e.columns)
		slots = append(slots, &e.present)
	}
	return slots
}

// nullable prepares the side of an outer join that is padded. Its expressions must be computed
// below the join, or they would not become NULL.
func (b *Binder) nullable(side source) logical.Rel {
	for _, e := range side.entries {
		e.nullable = true
		if e.present == nil {
			e.present = logical.True
		}
	}
	own := logical.SetOf(side.rel.Exposed())
	var defs []logical.Def
	for _, slot := range side.slots() {
		if v, _ := (*slot).(*logical.Var); !own[v] {
			defs = append(defs, logical.Def{Var: b.standFor(&logical.Var{}, *slot), Expr: *slot})
			*slot = defs[len(defs)-1].Var
		}
	}
	if defs == nil {
		return side.rel
	}
	return &logical.Compute{Input: side.rel, Defs: defs}
}

// fullJoin is the left join, and the rows on the right that have no match.
func (s *scope) fullJoin(left, right logical.Rel, on expr, visible namespace) logical.Rel {
	matched := logical.Branch{Rel: leftJoin(left, right, on)}
	unmatched := logical.Branch{Rel: logical.Filter(right, logical.Not(exists(logical.Filter(left, on))))}
	s.reuse(1, &logical.Subquery{Rel: unmatched.Rel})
	union, onRight := &logical.Union{}, logical.SetOf(right.Exposed())
	renamed := map[*logical.Var]*logical.Var{}
	for _, slot := range visible.slots() {
		v := (*slot).(*logical.Var)
		if renamed[v] == nil {
			renamed[v] = s.standFor(&logical.Var{Name: v.Name}, v)
			union.Vars, matched.Exprs = append(union.Vars, renamed[v]), append(matched.Exprs, v)
			unmatched.Exprs = append(unmatched.Exprs, logical.Null)
			if onRight[v] {
				unmatched.Exprs[len(unmatched.Exprs)-1] = v
			}
		}
		*slot = renamed[v]
	}
	for _, e := range withHidden(visible.entries) {
		e.row = logical.Each(e.row, func(v *logical.Var) *logical.Var { return renamed[v] })
	}
	union.Branches = []logical.Branch{matched, unmatched}
	return union
}
