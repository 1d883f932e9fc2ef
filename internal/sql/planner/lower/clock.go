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

var microsecond = &plan.Const{Value: value.Interval(value.Span{Micros: 1})}

// everyCommit is the step of a clock that is never behind.
const everyCommit = time.Microsecond

// clocked rewrites an expression that holds now() to read a Clock. It gives nil if that is left to
// its operands. The value is always that for the commit's own time, and only the cost differs.
//
// A direct comparison asks whether a moment has been reached, so it wakes its reader once. Any other
// use is wrapped whole, as far as it is independent of the row, so that a reader of current_date wakes
// once a day. That is computed each second, or at each commit if it can change within one.
func (f *frame) clocked(e expr, independent bool) expr {
	switch compare, _ := e.(*plan.Compare); {
	case comparesTime(e) && isShiftedTime(compare.Right):
		return f.exactly(compare.Left, compare.Op, compare.Right)
	case comparesTime(e):
		return f.exactly(compare.Right, compare.Op.Flipped(), compare.Left)
	case flipsOnce(e):
		// What is the same at both ends of the second holds throughout it.
		first, last, now := f.at(e, startOfSecond), f.at(e, endOfSecond), f.at(e, atCommit)
		return logical.If(&plan.Compare{Op: plan.NotEqual, Left: first, Right: last}, now, first)
	case !independent || holdsComparison(e) || !f.plainButForTime(e):
		return nil
	case trendOf(e) == level:
		return startOfSecond(e)
	default:
		return atCommit(e)
	}
}

func (l *Lowerer) plainButForTime(e expr) bool { return l.summarize(startOfSecond(e).Result).Plain() }

// at has each part of e that holds the time, and is independent of the row, read it in some way.
func (f *frame) at(e expr, read func(expr) *logical.Subquery) expr {
	return logical.Replace(e, func(e expr) expr {
		switch sum := f.summarize(e); {
		case !sum.Time:
			return e
		case !sum.Reads.Meets(f.local) && f.plainButForTime(e):
			return read(e)
		default:
			return nil
		}
	})
}

func startOfSecond(e expr) *logical.Subquery { return overClock(e, &logical.Clock{}) }

func atCommit(e expr) *logical.Subquery { return overClock(e, &logical.Clock{Step: everyCommit}) }

func endOfSecond(e expr) *logical.Subquery {
	rest := &plan.Const{Value: value.Interval(value.Span{Micros: value.Second - 1})}
	return startOfSecond(logical.Replace(e, func(e expr) expr {
		if _, isTime := e.(*logical.Time); isTime {
			return shifted(e, "+", rest)
		}
		return nil
	}))
}

// flipsOnce matches an inequality that may change within a second, but at most once.
func flipsOnce(e expr) bool {
	compare, ok := e.(*plan.Compare)
	if !ok || compare.Op == plan.Equal || compare.Op == plan.NotEqual {
		return false
	}
	left, right := trendOf(compare.Left), trendOf(compare.Right)
	return min(left, right) == level && max(left, right) != level && max(left, right) != erratic
}

func overClock(e expr, clock *logical.Clock) *logical.Subquery {
	clock.Vars = logical.NewVars(1)
	return &logical.Subquery{Rel: clock, Result: logical.Replace(e, func(e expr) expr {
		if _, isTime := e.(*logical.Time); isTime {
			return clock.Vars[0]
		}
		return nil
	})}
}

// holdsComparison reports whether e holds a comparison that clocked treats by itself.
func holdsComparison(e expr) bool {
	if let, ok := e.(*logical.Let); ok {
		return holdsComparison(let.Value) || holdsComparison(let.Body)
	}
	return comparesTime(e) || flipsOnce(e) || slices.ContainsFunc(logical.Operands(e), holdsComparison)
}

// comparesTime matches a comparison of the time, perhaps shifted, with something else.
func comparesTime(e expr) bool {
	compare, ok := e.(*plan.Compare)
	if !ok {
		return false
	}
	return isShiftedTime(compare.Right) && !logical.Summarize(compare.Left).Time || isShiftedTime(compare.Left) && !logical.Summarize(compare.Right).Time
}

// isShiftedTime matches now(), plus or minus constant intervals that have no months.
func isShiftedTime(e expr) bool {
	if call, ok := e.(*plan.Call); ok && signOf(call) != "" {
		shift, _ := logical.Constant(call.Args[1])
		return shift.Kind() == value.KindInterval && shift.Span().Months == 0 && isShiftedTime(call.Args[0])
	}
	_, isTime := e.(*logical.Time)
	return isTime
}

// signOf is "+" or "-" for a sum or a difference, in whichever zone, and otherwise empty.
func signOf(call *plan.Call) string {
	if name, _, _ := strings.Cut(call.Func.Name, " "); len(call.Args) == 2 && (name == "+" || name == "-") {
		return name
	}
	return ""
}

// earliestTime is before any commit.
var earliestTime = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// timeShift relates a shifted time in a zone whose days vary to the same shifts in UTC.
type timeShift struct {
	// plain has days of 24 hours.
	plain expr
	// days bounds how far the shifts reach.
	days int
	// The true time is at most leeway from plain, and the difference changes only when now() is a
	// multiple of step. Both are in microseconds.
	leeway, step int64
}

func inUTC(e expr) timeShift {
	call, ok := e.(*plan.Call)
	if !ok {
		return timeShift{plain: e, step: value.Hour}
	}
	t := inUTC(call.Args[0])
	by, _ := logical.Constant(call.Args[1])
	span := by.Span()
	t.plain = shifted(t.plain, signOf(call), call.Args[1])
	t.days += int(max(int64(span.Days), -int64(span.Days))+max(span.Micros, -span.Micros)/value.Day) + 1
	if span.Days != 0 && call.Func.Style != nil {
		zone, since := call.Func.Style.Zone, earliestTime.AddDate(0, 0, -t.days)
		t.leeway += zone.SpreadSince(since)
		t.step = zone.StepSince(since, t.step)
	}
	if span.Micros%t.step != 0 {
		t.step = value.Second
	}
	return t
}

func shifted(moment expr, sign string, by expr) expr {
	f := logical.Must(builtin.Function(sign, []value.Type{value.Of(value.BaseTimestampTZ), value.Of(value.BaseInterval)}))
	return &plan.Call{Func: f, Args: []expr{moment, by}}
}

// saturated is shifted for a row's moment, by an interval without months. Past either end of time it is infinite.
func saturated(moment expr, sign string, by expr) expr {
	call := shifted(moment, sign, by).(*plan.Call)
	shift, f := call.Func, *call.Func
	f.Name, f.Eval = sign+" or infinity", func(args []value.Value) (value.Value, error) {
		if v, err := shift.Eval(args); err == nil {
			return v, nil
		}
		span := args[1].Span()
		if forward := float64(span.Days)*float64(value.Day)+float64(span.Micros) > 0; forward == (sign == "+") {
			return value.Infinity(value.KindTimestampTZ, 1), nil
		}
		return value.Infinity(value.KindTimestampTZ, -1), nil
	}
	call.Func = &f
	return call
}

// exactly is `moment op now`, where now passes isShiftedTime.
func (l *Lowerer) exactly(moment expr, op plan.Operator, now expr) expr {
	shift := inUTC(now)
	plain := shift.plain
	if shift.leeway != 0 {
		instant := value.Of(value.BaseTimestampTZ)
		difference := &plan.Call{Func: logical.Must(builtin.Function("-", []value.Type{instant, instant})), Args: []expr{now, plain}}
		moment = saturated(moment, "-", overClock(difference, &logical.Clock{Step: time.Duration(shift.step) * time.Microsecond}))
	}
	if l.summarize(moment).Subquery {
		v := &logical.Var{}
		computed := &logical.Compute{Input: &logical.Select{}, Defs: []logical.Def{{Var: v, Expr: moment}}}
		return &logical.Subquery{Rel: computed, Result: l.exactly(v, op, plain)}
	}
	due := moment
	for call, ok := plain.(*plan.Call); ok; call, ok = call.Args[0].(*plan.Call) {
		due = saturated(due, map[string]string{"+": "-", "-": "+"}[call.Func.Name], call.Args[1])
	}
	reached := &logical.Subquery{Rel: &logical.Clock{Reached: due}}
	passed := &logical.Subquery{Rel: &logical.Clock{Reached: saturated(due, "+", microsecond)}}
	holds := map[plan.Operator]expr{
		plan.Less: passed, plan.LessOrEqual: reached, plan.Equal: logical.And(reached, logical.Not(passed)),
	}
	if op&plan.Greater != 0 {
		return logical.If(&plan.IsNull{Value: moment}, logical.Null, logical.Not(holds[op.Negated()]))
	}
	return logical.If(&plan.IsNull{Value: moment}, logical.Null, holds[op])
}

// looseBound gives the end of a span for `column op end`, or nil if there can be none. An exact
// time would move the span at every commit, so the end is as wide as it gets within the second.
// For a direct comparison, a lower bound lags further, and an upper one is left open.
func (l *Lowerer) looseBound(op plan.Operator, end expr) expr {
	lower, t := op&plan.Greater != 0, trendOf(end)
	switch {
	case t == level:
		return end
	case !isShiftedTime(end) && (t == erratic || !l.plainButForTime(end)):
		return nil
	case !isShiftedTime(end) && lower == (t == falling):
		return endOfSecond(end)
	case !isShiftedTime(end):
		return startOfSecond(end)
	case lower:
		shift := inUTC(end)
		if shift.leeway != 0 {
			shift.plain = shifted(shift.plain, "-", &plan.Const{Value: value.Interval(value.Span{Micros: shift.leeway})})
		}
		return overClock(shift.plain, &logical.Clock{Loose: true})
	default:
		return nil
	}
}
