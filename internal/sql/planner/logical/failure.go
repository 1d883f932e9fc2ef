package logical

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file says what can raise an error. Anything can, unless it is marked or listed as safe.

// MayFail reports whether evaluating e can raise an error. Unlike Summary.Fallible, it looks into
// subqueries and their policies, and does not count what only a limit can end.
func MayFail(e Expr) bool { return failures{known: map[*Subquery]bool{}}.expr(e) }

// FailsByRow is MayFail, apart from what reads no row, such as the cast of a claim.
func FailsByRow(e Expr) bool { return failures{known: map[*Subquery]bool{}, byRow: true}.expr(e) }

// FailsOn reports whether e passes one of some columns to a function that can fail, and so quote it.
func FailsOn(e Expr, columns Set) (found bool) {
	Replace(e, func(e Expr) Expr {
		if sum := Summarize(e); found || !sum.Fallible || !sum.Reads.Meets(columns) {
			return e
		}
		switch e := e.(type) {
		case *plan.Caught, *plan.TrueOrFails:
			return e
		case *plan.Call:
			found = !e.Func.Infallible
		case *plan.Quantified:
			found = e.Func != nil && !e.Func.Infallible
		case *plan.Setting:
			found = true
		case *Let:
			found = MayFail(e)
		case *Subquery:
			found = operatorFailsOn(e.Rel, columns)
		}
		return nil
	})
	return found
}

func operatorFailsOn(r Rel, columns Set) (found bool) {
	fails := FailsItself(r)
	parts{
		rel:  func(input Rel) { found = found || operatorFailsOn(input, columns) },
		expr: func(e Expr) { found = found || fails && Summarize(e).Reads.Meets(columns) },
	}.visit(r)
	return found
}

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
		if scan, ok := r.(*Scan); ok {
			test(scan.Policy)
		}
		if limit, ok := r.(*Limit); !ok || !Summarize(limit.Count, limit.Offset).Reads.Within(outer) {
			found = found || FailsItself(r)
		}
		parts{rel: visit, expr: test}.visit(r)
	}
	visit(r)
	return found
}

// FailsItself reports whether r can raise an error, apart from its inputs, its expressions and Fanlight's limits.
// What is not listed can.
func FailsItself(r Rel) bool {
	switch r := r.(type) {
	case *Scan, *Values, *Select, *Compute, *Union, *Clock, *Recursive:
		return false
	case *Expand:
		return !r.Func.Infallible
	case *Limit:
		return mayBeNegative(r.Count) || mayBeNegative(r.Offset)
	case *Group:
		return slices.ContainsFunc(r.Aggregates, func(a Aggregate) bool { return !a.Func.Infallible })
	case *Window:
		return slices.ContainsFunc(r.Calls, func(c plan.WindowCall) bool { return !c.Infallible })
	default:
		return true
	}
}

func mayBeNegative(e Expr) bool {
	v, known := Constant(e)
	return e != nil && (!known || !v.IsNull() && v.Int() < 0)
}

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
	if scan, ok := r.(*Scan); ok {
		return safe.expr(scan.Policy)
	}
	found = FailsItself(r)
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
