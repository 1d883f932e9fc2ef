package logical

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Sealed has the value of e, which is computed from what the user may not read. No rewriting splits it, and no probe looks into it.
func Sealed(e Expr, t value.Type) Expr {
	same := func(args []value.Value) (value.Value, error) { return args[0], nil }
	return &plan.Call{Func: &builtin.Func{Name: plan.Sealed, Result: t, Infallible: true, Eval: same}, Args: []Expr{e}}
}

// Unsealed gives what Sealed made e of, or nil.
func Unsealed(e Expr) Expr {
	if call, ok := e.(*plan.Call); ok && call.Func.Name == plan.Sealed {
		return call.Args[0]
	}
	return nil
}

// HasSecret reports whether any of the columns is Secret.
func (s Set) HasSecret() bool {
	for v := range s {
		if v.Secret {
			return true
		}
	}
	return false
}
