package logical

import (
	"fmt"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Nothing in a plan is computed unless its value is needed. This file holds the expressions that are
// there only to fail, and what keeps them in the plan.

const raisePrefix = "raise "

// Raise is an expression that fails.
func Raise(err error) Expr {
	e := sqlerr.From(err)
	return RaiseWith(fmt.Sprintf("%s %q", e.Code, e.Message), func([]value.Value) error { return err })
}

// RaiseWith is an expression that fails with an error made from its arguments. Two with one name must fail alike.
func RaiseWith(name string, fail func([]value.Value) error, args ...Expr) Expr {
	eval := func(args []value.Value) (value.Value, error) { return value.Null, fail(args) }
	return &plan.Call{Func: &builtin.Func{Name: raisePrefix + name, Eval: eval}, Args: args}
}

// IsRaise reports whether a call always fails.
func IsRaise(e *plan.Call) bool { return strings.HasPrefix(e.Func.Name, raisePrefix) }

// Evaluated is the function behind Force.
var Evaluated = &builtin.Func{Name: "evaluated", Infallible: true, Eval: func([]value.Value) (value.Value, error) { return value.False, nil }}

// Force is a condition that evaluates some expressions in order, and is then false.
func Force(exprs ...Expr) Expr {
	if len(exprs) == 0 {
		return False
	}
	return &plan.Call{Func: Evaluated, Args: exprs}
}

// IsForce reports whether Force made e.
func IsForce(e Expr) bool {
	call, ok := e.(*plan.Call)
	return ok && call.Func == Evaluated
}

// After is the value of e, once the checks have been evaluated. No simplification drops them.
func After(checks []Expr, e Expr) Expr {
	if len(checks) == 0 {
		return e
	}
	return &plan.Case{Conditions: []Expr{Force(checks...)}, Results: []Expr{Null}, Else: e}
}
