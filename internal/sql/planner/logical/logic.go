package logical

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// And is the conjunction of terms, flattened and without constants that decide nothing.
func And(terms ...Expr) Expr {
	var kept []Expr
	for _, term := range terms {
		if Is(term, value.False) {
			return False
		}
		kept = append(kept, Conjuncts(term)...)
	}
	switch len(kept) {
	case 0:
		return True
	case 1:
		return kept[0]
	default:
		return &plan.And{Terms: kept}
	}
}

// Or is the disjunction of terms, flattened and without constants that decide nothing.
func Or(terms ...Expr) Expr {
	var kept []Expr
	for _, term := range terms {
		or, nested := term.(*plan.Or)
		switch {
		case nested:
			kept = append(kept, or.Terms...)
		case Is(term, value.True):
			return True
		case !Is(term, value.False):
			kept = append(kept, term)
		}
	}
	switch len(kept) {
	case 0:
		return False
	case 1:
		return kept[0]
	default:
		return &plan.Or{Terms: kept}
	}
}

// Not negates e, and moves the negation inward, where it leaves comparisons that can be probed.
func Not(e Expr) Expr {
	switch e := e.(type) {
	case *plan.Const:
		if e.Value.IsNull() {
			return e
		}
		return &plan.Const{Value: value.Bool(!e.Value.IsTrue())}
	case *plan.Not:
		return e.Value
	case *plan.Compare:
		return &plan.Compare{Op: e.Op.Negated(), Left: e.Left, Right: e.Right}
	case *plan.And:
		return Or(Each(e.Terms, Not)...)
	case *plan.Or:
		return And(Each(e.Terms, Not)...)
	case *plan.Case:
		return &plan.Case{Conditions: e.Conditions, Results: Each(e.Results, Not), Else: Not(e.Else)}
	default:
		return &plan.Not{Value: e}
	}
}

// IsTrue is e IS TRUE.
func IsTrue(e Expr) Expr { return &plan.Coalesce{Terms: []Expr{Truth(e), False}} }

// NotNull is e IS NOT NULL.
func NotNull(e Expr) Expr { return &plan.Not{Value: &plan.IsNull{Value: e}} }

// Equals is left = right.
func Equals(left, right Expr) Expr { return &plan.Compare{Op: plan.Equal, Left: left, Right: right} }

// If is CASE WHEN condition THEN then ELSE otherwise END.
func If(condition, then, otherwise Expr) Expr {
	return &plan.Case{Conditions: []Expr{Truth(condition)}, Results: []Expr{then}, Else: otherwise}
}

// Is reports whether e is the plan.Const v.
func Is(e Expr, v value.Value) bool {
	c, ok := e.(*plan.Const)
	return ok && c.Value == v
}

// Conjuncts lists the terms that must all be true for e to be.
func Conjuncts(e Expr) []Expr {
	if and, ok := e.(*plan.And); ok {
		return and.Terms
	}
	if Is(e, value.True) {
		return nil
	}
	return []Expr{e}
}

// Truth simplifies a condition for a place where NULL counts as false.
func Truth(e Expr) Expr {
	switch e := e.(type) {
	case *plan.Const:
		if e.Value.IsNull() {
			return False
		}
	case *Var:
		return Equals(e, True)
	case *plan.Not:
		if v, ok := e.Value.(*Var); ok {
			return Equals(v, False)
		}
	case *plan.And:
		return And(Each(e.Terms, Truth)...)
	case *plan.Or:
		return Or(Each(e.Terms, Truth)...)
	case *plan.Coalesce:
		if last, ok := Constant(e.Terms[len(e.Terms)-1]); ok && len(e.Terms) == 2 && !last.IsTrue() {
			return Truth(e.Terms[0])
		}
	case *plan.Case:
		return caseTruth(e)
	}
	return e
}

func caseTruth(e *plan.Case) Expr {
	results, otherwise := Each(e.Results, Truth), Truth(e.Else)
	if Is(otherwise, value.False) {
		for len(results) > 0 && Is(results[len(results)-1], value.False) && !IsForce(e.Conditions[len(results)-1]) {
			results = results[:len(results)-1]
		}
	}
	switch {
	case len(results) == 0:
		return otherwise
	case len(results) == 1 && Is(results[0], value.True) && !guards(e.Conditions[0], otherwise) && !IsHandles(e.Conditions[0]):
		return Or(Truth(e.Conditions[0]), otherwise)
	default:
		return &plan.Case{Conditions: e.Conditions[:len(results)], Results: results, Else: otherwise}
	}
}

// guards reports whether a row's condition may be what keeps a plain expression from failing. An OR would not.
func guards(condition, e Expr) bool {
	return Summarize(e).Plain() && MayFail(e) && len(Summarize(condition).Reads) > 0
}

// Each maps a list.
func Each[From, To any](list []From, f func(From) To) []To {
	mapped := make([]To, len(list))
	for i, item := range list {
		mapped[i] = f(item)
	}
	return mapped
}

// IsDistinct is the name of the function behind IS DISTINCT FROM.
const IsDistinct = plan.IsDistinct
