package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// arms follows an expression that stops at the first arm that decides it, as CASE and AND do.
// PostgreSQL folds no constant in an arm that another constant rules out.
type arms struct {
	scope *scope
	// late is the scope's at the start of the arm.
	late  int
	stops []stop
}

// stop rules out the constants from a place in the list on, if its condition is known to be true.
type stop struct {
	from      int
	condition expr
}

func (s *scope) newArms() *arms { return &arms{scope: s, late: s.late} }

// decisive is true if a term decides an OR, or else an AND.
func decisive(or bool, term expr) expr {
	if or {
		return term
	}
	return &plan.Not{Value: term}
}

// stopAt ends an arm, after which no other is reached if the condition is true.
func (a *arms) stopAt(condition expr) {
	if a.late == a.scope.late {
		a.stops = append(a.stops, stop{len(a.scope.constants), condition})
	}
	a.late = a.scope.late
}

// when binds the result of an arm of CASE.
func (a *arms) when(condition expr, bind func()) {
	mayBeKnown, from := a.late == a.scope.late, len(a.scope.constants)
	bind()
	a.late = a.scope.late
	if mayBeKnown {
		a.skip(stop{from, logical.Not(&plan.Coalesce{Terms: []expr{condition, logical.False}})})
		a.stopAt(condition)
	}
}

func (a *arms) end() {
	for _, s := range slices.Backward(a.stops) {
		a.skip(s)
	}
}

func (a *arms) skip(at stop) {
	s := a.scope
	if len(s.constants) == at.from {
		return
	}
	if condition, known := closed(s.settled(at.condition)); known {
		ruled := logical.Force(slices.Clone(s.constants[at.from:])...)
		s.constants = append(s.constants[:at.from], logical.If(condition, logical.Null, ruled))
	} else if s.routine != nil && !s.routine.expanded { // A body may be planned with the values of its variables.
		s.constants = s.constants[:at.from]
	}
}

// settled replaces the parts of a condition that one literal operand decides, whatever the others are.
func (f *folding) settled(e expr) expr {
	e = plan.Rewrite(e, f.settled)
	operands := logical.Operands(e)
	has := func(want value.Value) bool {
		return slices.ContainsFunc(operands, func(e expr) bool { v, ok := logical.Constant(e); return ok && v == want })
	}
	c, isCall := e.(*plan.Call)
	_, isCompare := e.(*plan.Compare)
	_, isAnd := e.(*plan.And)
	_, isOr := e.(*plan.Or)
	switch {
	case isAnd && has(value.False):
		return logical.False
	case isOr && has(value.True):
		return logical.True
	case (isCompare || isCall && c.Func.Strict) && has(value.Null):
		return logical.Null
	case len(operands) > 0 && !slices.ContainsFunc(operands, func(e expr) bool { _, ok := logical.Constant(e); return !ok }):
		if v, err := f.fold(e); err == nil {
			return &plan.Const{Value: v}
		}
	}
	return e
}

// knownFirst moves the constant terms of AND or OR ahead of any that may fail. PostgreSQL drops all others
// if one of those decides.
func (b *Binder) knownFirst(terms []operand) []expr {
	var first, rest []expr
	failing, tested := false, 0
	for _, term := range terms {
		if term.isKnown() && !failing {
			failing, tested = slices.ContainsFunc(rest[tested:], b.mayFail), len(rest)
		}
		if term.isKnown() && failing {
			first = append(first, term.expr)
		} else {
			rest = append(rest, term.expr)
		}
	}
	return append(first, rest...)
}
