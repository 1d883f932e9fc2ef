package logical

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var computedLast = &builtin.Func{Name: "computed", Infallible: true, Eval: func([]value.Value) (value.Value, error) { return value.True, nil }}

// Lastly computes values that nothing reads, for their errors. Unlike a check behind a barrier, it
// waits for all other conditions of its join, also those that come from around it, and costs them no probe.
func Lastly(r Rel, values []Expr) Rel {
	if len(values) == 0 {
		return r
	}
	return Filter(r, &plan.Call{Func: computedLast, Args: values})
}

// IsLate reports whether Lastly made a condition. Such a one is never false.
func IsLate(e Expr) bool {
	call, ok := e.(*plan.Call)
	return ok && call.Func == computedLast
}
