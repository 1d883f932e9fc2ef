package logical

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Guarded gives the rows of r if a condition that reads none of them is true, and otherwise does not run it.
func Guarded(condition Expr, r Rel) Rel {
	if condition = Truth(condition); Is(condition, value.True) {
		return r
	}
	return &Compute{Input: r, Guard: condition}
}

// InTurn is the conjunction of conditions, of which none fails unless all before it are true. An AND would go on after a NULL.
func InTurn(conditions ...Expr) Expr {
	for i := len(conditions) - 1; i > 0; i-- {
		if MayFail(conditions[i]) {
			return And(slices.Concat(Each(conditions[:i], neverNull), conditions[i:])...)
		}
	}
	return And(conditions...)
}

func neverNull(condition Expr) Expr {
	if sub, ok := condition.(*Subquery); ok && sub.Result == nil || !ChoosesRows(condition) {
		return condition
	}
	return IsTrue(condition)
}

// IsUnit reports whether r is the one row of a SELECT without FROM and WHERE.
func IsUnit(r Rel) bool {
	join, ok := r.(*Select)
	return ok && len(join.Items)+len(join.Where) == 0
}
