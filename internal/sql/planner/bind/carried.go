package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// carriedOrder gives the order of a join from those of its sides. As in a nested loop, the rows of a
// lateral right side come in their order for each row of the left in turn.
func (s *scope) carriedOrder(left, right source) []logical.Sort {
	if limit, ok := right.rel.(*logical.Limit); len(right.order) == 0 || ok && limit.Count == logical.One {
		return left.order
	}
	turns := ordinals(left.rel)
	if reads := s.reuse(1, &logical.Subquery{Rel: right.rel}).Reads; reads.Meets(logical.SetOf(left.rel.Exposed())) {
		descending := len(left.order) > 0 && left.order[len(left.order)-1].Descending
		for _, e := range left.entries {
			for _, key := range s.turnKeys(e, reads) {
				turns = append(turns, logical.Sort{Expr: key, Descending: descending, NullsFirst: descending})
			}
		}
	}
	return slices.Concat(left.order, turns, right.order)
}

// ordinals is the order of the rows of the built-in functions that r starts with.
func ordinals(r logical.Rel) (order []logical.Sort) {
	for _, item := range logical.Join(r).Items {
		rows, ok := item.Rel.(*logical.Expand)
		if !ok {
			break
		}
		order = append(order, logical.Sort{Expr: rows.Vars[len(rows.Vars)-1]})
	}
	return order
}

// turnKeys tell apart the rows of an entry: by its key if the user may read that, or else by the
// columns that the lateral side reads.
func (s *scope) turnKeys(e *entry, reads logical.Set) (keys []expr) {
	if t := e.table; t != nil && len(t.Key) > 0 && !slices.ContainsFunc(t.Key, func(i int) bool {
		return e.row[i] == nil || !s.reader.MayColumn("SELECT", &t.Object, t.Columns[i])
	}) {
		return logical.Each(t.Key, func(i int) expr { return e.row[i] })
	}
	for _, c := range e.columns {
		if v, _ := c.expr.(*logical.Var); reads[v] {
			keys = append(keys, v)
		}
	}
	return keys
}

// padded is the nullable side of a left join, with an order that does not fail on its padding.
func (b *Binder) padded(side source) source {
	side.order = logical.Each(side.order, func(key logical.Sort) logical.Sort {
		if b.mayFail(key.Expr) {
			key.Expr = logical.If(&plan.IsNull{Value: side.entries[0].present}, logical.Null, key.Expr)
		}
		return key
	})
	return side
}
