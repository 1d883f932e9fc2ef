package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL checks a grouped query before it simplifies anything. So a column must be grouped even where it cannot
// matter, and an expression is no key for having the value of one. The bound tree does not show either, and phrases do.

func failUngrouped(column string) {
	fail(groupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", column)
}

// phraseCheck finds the columns that a query names outside its keys and aggregates.
type phraseCheck struct {
	*grouping
	ownColumns map[*column]bool
}

func (g *grouping) phraseCheck() phraseCheck {
	trial := *g
	trial.keys = slices.Clip(g.keys)
	check := phraseCheck{grouping: &trial, ownColumns: map[*column]bool{}}
	for _, e := range append([]*entry{{columns: g.columns}}, g.entries...) {
		for _, c := range e.columns {
			check.ownColumns[c] = true
		}
	}
	return check
}

func (g *grouping) checkPhrases() {
	if g.stored { // PostgreSQL has checked it.
		return
	}
	check := g.phraseCheck()
	for _, p := range g.calls.phrases {
		if name := check.ungrouped(p, false); name != "" {
			failUngrouped(name)
		}
		check.checkComputed(p)
	}
	check.checkTwins()
}

// ungrouped gives the name of such a column in p, or "". In a subquery, only a column or a row can be a key.
func (k phraseCheck) ungrouped(p *phrase, nested bool) (name string) {
	switch {
	case p.column != nil:
		if k.ownColumns[p.column] && !k.isGrouped(p, nested) {
			return p.column.name
		}
		return ""
	case p.row != nil && p.row.hidden == nil && !p.row.merged:
		if slices.Contains(k.entries, p.row) && !k.isKey(p) && slices.ContainsFunc(p.parts, func(c *phrase) bool { return !k.follows(c.expr) }) {
			return p.row.name + ".*"
		}
		return ""
	}
	nested = nested || p.node != nil && p.level != k.calls
	if !nested && k.isWrittenAsKey(p) {
		return ""
	}
	var failing []*phrase
	for _, part := range p.parts {
		if part.aggregated && !nested {
			continue
		}
		if column := k.ungrouped(part, nested); column != "" {
			failing = append(failing, part)
			if name == "" {
				name = column
			}
		}
	}
	if name != "" && ((!nested || p.row != nil) && k.isKey(p) || !nested && k.impliesKeys(p, failing)) {
		k.checkRespelled(p)
		return ""
	}
	return name
}

// isGrouped judges a column. One that FULL JOIN merges is an expression, so a subquery needs both of its sides.
func (k phraseCheck) isGrouped(p *phrase, nested bool) bool {
	if nested && p.column.remerged {
		refuseRemergedKey(p.column.name)
	}
	if nested && p.column.eitherSide {
		merged, named := p.column.expr.(*plan.Coalesce) // A join's alias hides the sides.
		return named && !slices.ContainsFunc(merged.Terms, func(side expr) bool { return !k.rewrites(side) })
	}
	return k.isKey(p) || k.follows(p.expr)
}

// follows reports whether a column that is no key has one value in each group: by a primary key, or as USING merges others.
func (k phraseCheck) follows(column expr) bool {
	if v, ok := column.(*logical.Var); ok {
		return k.passes(func() bool { return k.determined(v) })
	}
	return k.standIns != nil && k.keyFor(column) == nil && k.rewrites(column)
}

func (k phraseCheck) rewrites(e expr) bool {
	return k.passes(func() bool { return k.rewrite(e) != nil })
}

// passes runs a test on what may have been dropped, which gives no cause for a refusal.
func (phraseCheck) passes(test func() bool) bool {
	ok, err := logical.Catch(test)
	if err != nil {
		return sqlerr.From(err).Code != groupingError
	}
	return ok
}

// impliesKeys reports whether the failing parts are in keys that p has without showing them, such as the cast
// in x + 1.5, or the comparisons of BETWEEN.
func (k phraseCheck) impliesKeys(p *phrase, failing []*phrase) bool {
	return !slices.ContainsFunc(failing, func(part *phrase) bool {
		return !k.castsToKey(p, part) && (p.mark(true) != nil || k.rewrites(part.expr) || k.keyFor(p.expr) != nil)
	}) && k.rewrites(p.expr)
}

// castsToKey reports whether p converts its part as a key does in so many words.
func (k phraseCheck) castsToKey(p, part *phrase) bool {
	return slices.ContainsFunc(k.keyPhrases, func(key *phrase) bool {
		return (key.node.GetTypeCast() != nil || key.node.GetFuncCall() != nil && key.function == nil) && len(key.parts) == 1 &&
			len(key.casts) > 0 && p.converts(part, key.typ) && k.same(key.parts[0], part)
	})
}

func (k phraseCheck) isWrittenAsKey(p *phrase) bool {
	if k.standIns == nil || len(k.standIns.keys) == 0 || p.node == nil {
		return false
	}
	_, isKey := k.standIns.keys[k.form(p.node, true)]
	return isKey
}

func (k phraseCheck) isKey(p *phrase) bool {
	return slices.ContainsFunc(k.keyPhrases, func(key *phrase) bool { return p == key || p.column != nil && p.expr == key.expr && key.named() != nil }) ||
		slices.ContainsFunc(k.keyPhrases, func(key *phrase) bool { return k.same(p, key) })
}

// same reports whether two phrases are one expression to PostgreSQL, however they are spelled.
func (k phraseCheck) same(a, b *phrase) bool {
	if a.node != nil && b.node != nil && a.level == k.calls && b.level == k.calls && k.form(a.node, true) == k.form(b.node, true) {
		return true
	}
	if a.listsValues() && b.listsValues() && a.node.GetAExpr().GetKind() != b.node.GetAExpr().GetKind() {
		return slices.EqualFunc(k.reads(a), k.reads(b), k.budget.Equal)
	}
	return a.typ == b.typ && a.domain == b.domain && k.budget.Equal(k.unfolded(a.expr), k.unfolded(b.expr)) && k.sameMarks(a, b)
}

// sameMarks compares what binding may have dissolved in two phrases.
func (k phraseCheck) sameMarks(a, b *phrase) bool {
	junctions := !a.hidesJunction() && !b.hidesJunction()
	return slices.EqualFunc(a.marked(junctions), b.marked(junctions), func(a, b *phrase) bool {
		return a.mark(junctions) == b.mark(junctions) && slices.EqualFunc(a.parts, b.parts, func(a, b *phrase) bool {
			k.budget.Spend(1)
			if a.level != k.calls && a.node != nil || a.typ != b.typ || a.domain != b.domain { // One is in a subquery, or spells a cast out.
				return k.sameMarks(a, b) && slices.EqualFunc(k.reads(a), k.reads(b), k.budget.Equal)
			}
			return k.same(a, b)
		})
	})
}

// reads lists the query's columns in p.
func (k phraseCheck) reads(p *phrase) (columns []expr) {
	if k.ownColumns[p.column] {
		return []expr{p.expr}
	}
	for _, part := range p.parts {
		columns = append(columns, k.reads(part)...)
	}
	return slices.Compact(columns)
}

// unfolded puts back the keys in e, and leaves the columns told apart.
func (g *grouping) unfolded(e expr) expr {
	return logical.Replace(e, func(e expr) expr {
		g.budget.Spend(1)
		v, _ := e.(*logical.Var)
		if column := g.standIns.nested[v]; column != nil {
			return column
		} else if key := g.written[v]; key != nil {
			return g.unfolded(key)
		}
		return nil
	})
}

// converts reports whether p gives its part a type. A cast of ARRAY[...] is one of each element.
func (p *phrase) converts(part *phrase, t value.Type) bool {
	return p.node.GetTypeCast().GetArg().GetAArrayExpr() != nil ||
		slices.ContainsFunc(p.casts, func(to operand) bool { return to.expr == part.expr && to.typ.Unmodified() == t.Unmodified() })
}

// listsValues reports whether p is x IN (...) or x = ANY (ARRAY[...]), which are bound to different forms.
func (p *phrase) listsValues() bool {
	e := p.node.GetAExpr()
	return e.GetKind() == pg.A_Expr_Kind_AEXPR_IN || e.GetKind() != pg.A_Expr_Kind_AEXPR_OP && e.GetRexpr().GetAArrayExpr() != nil
}

// has reports whether a test holds for p or a part of it outside subqueries.
func (p *phrase) has(test func(*phrase) bool) bool {
	return test(p) || slices.ContainsFunc(p.parts, func(part *phrase) bool { return part.level == p.level && part.has(test) })
}

// mark tells apart the constructs of which binding may leave no trace, and is nil for any other. AND and OR
// count if junctions do, or if they have a constant.
func (p *phrase) mark(junctions bool) any {
	logic := p.node.GetBoolExpr()
	switch {
	case p.function != nil:
		labels := logical.Each(p.node.GetFuncCall().GetArgs(), func(arg *pg.Node) string { return arg.GetNamedArgExpr().GetName() })
		return [2]any{p.function, strings.TrimLeft(strings.Join(labels, " "), " ")}
	case p.node.GetCaseExpr().GetArg() != nil:
		return "CASE"
	case p.node.GetSubLink() != nil:
		return p.node.GetSubLink().GetSubLinkType()
	case p.node.GetBooleanTest() != nil:
		return p.node.GetBooleanTest().GetBooltesttype()
	case p.node.GetCollateClause() != nil:
		return "COLLATE"
	case p.node.GetAIndirection().GetArg().GetRowExpr() != nil:
		return "field"
	case logic == nil:
	case logic.GetBoolop() == pg.BoolExprType_NOT_EXPR:
		if logic.GetArgs()[0].GetAExpr().GetKind() != pg.A_Expr_Kind_AEXPR_DISTINCT { // That is IS NOT DISTINCT FROM.
			return logic.GetBoolop()
		}
	case junctions || slices.ContainsFunc(p.parts, func(term *phrase) bool { _, ok := logical.Constant(term.expr); return ok }):
		return logic.GetBoolop()
	}
	return nil
}

// marked lists the outermost phrases in p that have a mark.
func (p *phrase) marked(junctions bool) (found []*phrase) {
	if p.mark(junctions) != nil {
		return []*phrase{p}
	}
	for _, part := range p.parts {
		found = append(found, part.marked(junctions)...)
	}
	return found
}

// hidesJunction reports whether p has what PostgreSQL may write as AND or OR: BETWEEN, IN or a comparison of rows.
func (p *phrase) hidesJunction() bool {
	e := p.node.GetAExpr()
	return e != nil && (e.GetRexpr().GetList() != nil || e.GetLexpr().GetRowExpr() != nil) || slices.ContainsFunc(p.parts, (*phrase).hidesJunction)
}
