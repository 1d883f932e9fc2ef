package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// markSecrets marks the columns in a row of t that the statement's own role may not read, whoever reads them for it.
func (b *Binder) markSecrets(t *catalog.Table, row []*logical.Var) {
	user := b.authority(b.options.Role)
	if user.May("SELECT", &t.Object) {
		return
	}
	for i, c := range t.Columns {
		if !c.Dropped && !user.MayColumn("SELECT", &t.Object, c) {
			row[i].Secret = true
		}
	}
}

// disclose notes which columns of a view or a function the reader may read, if that is the statement's own role.
func (s *scope) disclose(q *query, readable func(column int) bool) {
	if s.reader.Name != s.options.Role {
		return
	}
	var shown []expr
	for i, c := range q.columns {
		if readable(i) && c.expr != nil {
			shown = append(shown, c.expr)
		}
	}
	s.disclosed = append(s.disclosed, logical.Disclose(q.Rel, shown)...)
}

// withholdInColumns marks the subqueries in the columns of q, which a subscriber's conditions take in.
func withholdInColumns(q *query) {
	withhold(exprsOf(q.columns))
	withholdInUnions(q.Rel)
}

// withholdInUnions does that for the branches of unions, whose columns are put into a condition too.
func withholdInUnions(r logical.Rel) logical.Rel {
	if union, ok := r.(*logical.Union); ok {
		for _, branch := range union.Branches {
			withhold(branch.Exprs)
		}
	}
	logical.Rebuild(r, withholdInUnions, func(e expr) expr { return e })
	return r
}

func withhold(columns []expr) {
	for _, column := range columns {
		logical.Replace(column, func(e expr) expr {
			if sub, ok := e.(*logical.Subquery); ok {
				sub.Withholds = true
			}
			return nil
		})
	}
}

// markDefinersSubqueries marks the subqueries in the value of a definer's function. The arguments stand
// in them, so one that can fail on a row has them withhold whatever the rest of the query does.
func (b *Binder) markDefinersSubqueries(result expr, args []operand) {
	risky := slices.ContainsFunc(args, func(arg operand) bool {
		sum := b.reuse(1, arg.expr)
		return sum.Fallible && (len(sum.Reads) > 0 || sum.Subquery)
	})
	logical.Replace(result, func(e expr) expr {
		if slices.ContainsFunc(args, func(arg operand) bool { return arg.expr == e }) {
			return e // It is the caller's.
		}
		if sub, ok := e.(*logical.Subquery); ok {
			sub.OfDefiner, sub.Withholds = true, sub.Withholds || risky
		}
		return nil
	})
}

// tieToRows makes a Var of each column that holds a subquery and reads none of q's rows. A condition
// on it could otherwise be tested ahead of q, and quote a value that no row of q shows.
func (b *Binder) tieToRows(q *query) {
	if condition, _ := conditionOf(q.Rel); condition == logical.True {
		return
	}
	own := logical.SetOf(q.Rel.Exposed())
	var defs []logical.Def
	for _, c := range q.columns {
		if sum := b.reuse(1, c.expr); sum.Subquery && !sum.Reads.Meets(own) {
			defs = append(defs, logical.Def{Var: b.standFor(&logical.Var{Name: c.name}, c.expr), Expr: c.expr})
			c.expr = defs[len(defs)-1].Var
		}
	}
	if len(defs) > 0 {
		q.Rel = &logical.Compute{Input: q.Rel, Defs: defs}
	}
}
