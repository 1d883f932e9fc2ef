package logical

import (
	"fmt"
	"slices"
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

// MayFail reports whether evaluating e can raise an error. Unlike Summary.Fallible, it looks into
// subqueries and their policies, and does not count what only a limit can end.
func MayFail(e Expr) bool { return failures{known: map[*Subquery]bool{}}.expr(e) }

// FailsByRow is MayFail, apart from what reads no row, such as the cast of a claim.
func FailsByRow(e Expr) bool { return failures{known: map[*Subquery]bool{}, byRow: true}.expr(e) }

// MayFailOnSomeRows reports whether r can raise an error on one row after it has given another.
func MayFailOnSomeRows(r Rel) bool {
	outer, found := SummarizeRel(r).Reads, false
	var test func(e Expr)
	test = func(e Expr) {
		switch e.(type) {
		case *plan.And, *plan.Or, *plan.Not, *plan.Compare, *plan.In:
			for _, operand := range Operands(e) {
				test(operand)
			}
		default:
			found = found || !Summarize(e).Reads.Within(outer) && MayFail(e)
		}
	}
	var visit func(r Rel)
	visit = func(r Rel) {
		switch r := r.(type) {
		case *Scan:
			test(r.Policy)
		case *Expand:
			found = found || r.mayFail()
		}
		parts{rel: visit, expr: test}.visit(r)
	}
	visit(r)
	return found
}

func (r *Expand) mayFail() bool { return r.Func.Name != "unnest" && r.Func != Elements }

// failures is a search for what may fail.
type failures struct {
	// known holds the subqueries that were found not to.
	known map[*Subquery]bool
	byRow bool
}

// counts reports whether an expression that may fail is one that the search is for.
func (safe failures) counts(e Expr) bool {
	if !safe.byRow {
		return true
	}
	sum := Summarize(e)
	return !sum.Plain() || len(sum.Reads) > 0 || sum.Explicit
}

func (safe failures) expr(e Expr) bool {
	switch e := e.(type) {
	case *plan.Setting:
		if optional, _ := Constant(e.Optional); !optional.IsTrue() {
			return safe.counts(e)
		}
	case *plan.Call:
		if !e.Func.Infallible && !shiftsTime(e) {
			return safe.counts(e)
		}
	case *plan.Quantified:
		if e.Func != nil && !e.Func.Infallible {
			return safe.counts(e)
		}
	case *plan.Caught:
		return false
	case *Let:
		return safe.expr(e.Value) || safe.expr(e.Body)
	case *Subquery:
		if !safe.known[e] && (e.Result != nil && !atMostOne(e.Rel) || safe.expr(e.Result) || safe.rel(e.Rel)) {
			return true
		}
		safe.known[e] = true
	}
	return slices.ContainsFunc(Operands(e), safe.expr)
}

// shiftsTime matches the likes of now() - interval '7 days'. To evaluate one for its own sake would
// make a subscription compute it every second.
func shiftsTime(e *plan.Call) bool {
	if kind := e.Func.Result.Kind(); kind != value.KindTimestampTZ && kind != value.KindTimestamp && kind != value.KindDate {
		return false
	}
	foreign := func(arg Expr) bool {
		switch arg := arg.(type) {
		case *Time, *plan.Const:
			return false
		case *plan.Call:
			return !shiftsTime(arg)
		default:
			return true
		}
	}
	sum := Summarize(e)
	return !slices.ContainsFunc(e.Args, foreign) && sum.Time && !sum.Input && !sum.Session && len(sum.Reads) == 0
}

func (safe failures) rel(r Rel) (found bool) {
	switch r := r.(type) {
	case *Scan:
		return safe.expr(r.Policy)
	case *Expand:
		found = r.mayFail()
	}
	parts{rel: func(r Rel) { found = found || safe.rel(r) }, expr: func(e Expr) { found = found || safe.expr(e) }}.visit(r)
	return found
}

func atMostOne(r Rel) bool {
	switch r := r.(type) {
	case *Limit:
		return r.Count == One
	case *Group:
		return len(r.Keys) == 0
	default:
		return false
	}
}
