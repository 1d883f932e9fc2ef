package lower

import (
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A condition that stays above a view's barrier still narrows the scans below it. It goes down as a
// hint: that is placed and rated like the condition, and gives the same probes, but is never evaluated.

// hinted marks a hint among conditions.
var hinted = &builtin.Func{Name: "hint", Infallible: true, Eval: func([]value.Value) (value.Value, error) { return value.True, nil }}

func asHint(condition expr) expr { return &plan.Call{Func: hinted, Args: []expr{condition}} }

// hintIn gives the condition that e is a hint of, or nil.
func hintIn(e expr) expr {
	if call, ok := e.(*plan.Call); ok && call.Func == hinted {
		return call.Args[0]
	}
	return nil
}

func isHint(e expr) bool { return hintIn(e) != nil }

func withoutHints(r *logical.Select) *logical.Select {
	_, where := partition(r.Where, isHint)
	return &logical.Select{Items: r.Items, Where: where}
}

// standIns gives what goes below a view's barrier in place of a condition that must stay above it.
func (l *Lowerer) standIns(r *logical.Compute, condition expr, own logical.Set) (below []expr) {
	if _, isTest := condition.(*plan.TrueOrFails); isTest || l.summarize(condition).Volatile || l.reads(condition, l.queried(r.Input)) {
		return nil
	}
	hint := asHint(condition)
	if _, _, ok := l.joinKey(condition, own); ok && l.rate(r.Input, []expr{hint}) < selective {
		return nil // It is left for a Lookup.
	}
	if test := l.lenient(condition, own); test != nil && !l.reads(condition, l.fragile(r.Input)) {
		below = append(below, test)
	}
	return append(below, hint)
}

// lenient restates a condition for rows that the user may not see, so that it lets through those on
// which it fails. It gives nil unless that is harmless.
func (l *Lowerer) lenient(condition expr, own logical.Set) expr {
	switch {
	case !l.reads(condition, own):
		return nil
	case l.harmless(condition, own):
		return &plan.TrueOrFails{Value: condition}
	default:
		return l.lenientSearch(condition, own)
	}
}

// withoutRiskyHints is for an item that is not the first of its join. A hidden row may decide whether
// its probes are computed at all, so they must be unable to fail.
func (l *Lowerer) withoutRiskyHints(conditions []expr, own logical.Set) []expr {
	_, kept := partition(conditions, func(e expr) bool { return isHint(e) && l.mayFailAhead(hintIn(e), own) })
	return kept
}

// mayFailAhead reports whether a probe that a condition implies can fail. The functions of a row
// cannot, as a derived column keeps its errors.
func (l *Lowerer) mayFailAhead(e expr, own logical.Set) bool {
	if sum := l.summarize(e); !sum.Reads.Meets(own) {
		return (sum.Fallible || sum.Subquery) && !isTameTime(e)
	}
	switch e := e.(type) {
	case *logical.Subquery, *logical.Let:
		return true
	case *plan.Call:
		if plan.IsSearch(e.Func) { // Its probe folds the pattern.
			return true
		}
	}
	return slices.ContainsFunc(logical.Operands(e), func(operand expr) bool { return l.mayFailAhead(operand, own) })
}

// isTameTime matches the time, shifted and rounded by constants such that it fails at no commit.
func isTameTime(e expr) bool {
	_, early := timeAt(e, earliestTime)
	_, late := timeAt(e, earliestTime.AddDate(1000, 0, 0))
	return early && late
}

// timeAt computes such a time. It never falls as the clock rises, so it can fail only past either end of a range.
func timeAt(e expr, now time.Time) (_ value.Value, ok bool) {
	if _, isTime := e.(*logical.Time); isTime {
		return value.TimestampTZ(now), true
	}
	call, isCall := e.(*plan.Call)
	if !isCall {
		return logical.Constant(e)
	}
	name, _, _ := strings.Cut(call.Func.Name, " ")
	moments := []value.Kind{value.KindDate, value.KindTimestamp, value.KindTimestampTZ}
	if !slices.Contains([]string{"+", "-", "cast", "date", "date_trunc", "timezone"}, name) || !slices.Contains(moments, call.Func.Result.Kind()) {
		return value.Null, false
	}
	known := &plan.Call{Func: call.Func}
	for _, arg := range call.Args {
		v, ok := timeAt(arg, now)
		if !ok {
			return value.Null, false
		}
		known.Args = append(known.Args, &plan.Const{Value: v})
	}
	v, err := known.Eval(&plan.Env{})
	return v, err == nil
}
