package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// carriedOrder gives the order of a join, which is that of its left side. But PostgREST and PostGraphile
// put a relation that only spells out arguments before the function or subquery whose order they want.
// Then the rows come in that order for each set of arguments in turn.
func carriedOrder(left, right source) []logical.Sort {
	turns, ok := argumentTurns(left.rel)
	if !ok || len(right.order) == 0 {
		return left.order
	}
	return slices.Concat(left.order, turns, right.order)
}

// argumentTurns gives an order in which no two rows of r tie, if r joins only single rows and those of built-in functions.
func argumentTurns(r logical.Rel) (turns []logical.Sort, ok bool) {
	switch r := r.(type) {
	case *logical.Select:
		for _, item := range r.Items {
			own, ok := argumentTurns(item.Rel)
			if !ok {
				return nil, false
			}
			turns = append(turns, own...)
		}
		return turns, true
	case *logical.Compute:
		return argumentTurns(r.Input)
	case *logical.Limit:
		return argumentTurns(r.Input)
	case *logical.Expand:
		return []logical.Sort{{Expr: r.Vars[len(r.Vars)-1]}}, true
	}
	return nil, false
}
