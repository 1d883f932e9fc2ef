package lower

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// trend is how an expression's value moves between the first and the last moment of a second.
// Zones change their clocks only between seconds.
type trend uint8

const (
	// level does not move, as current_date does not.
	level trend = iota
	// aligned is a moment that has the fraction of a second of now().
	aligned
	rising
	falling
	erratic
)

func (t trend) reversed() trend {
	return [...]trend{level, falling, falling, rising, erratic}[t]
}

// loosened is the trend of a function that never falls while its argument rises.
func (t trend) loosened() trend { return t.reversed().reversed() }

// trendOf leaves out subqueries, which read the time for themselves.
func trendOf(e expr) trend {
	operands := logical.Operands(e)
	switch e := e.(type) {
	case *logical.Time:
		return aligned
	case *logical.Let:
		operands = []expr{e.Value, e.Body}
	}
	trends := logical.Each(operands, trendOf)
	moves := func(t trend) bool { return t != level }
	at := slices.IndexFunc(trends, moves)
	if at < 0 {
		return level
	}
	if call, ok := e.(*plan.Call); ok && !slices.ContainsFunc(trends[at+1:], moves) && trends[at] != erratic {
		return trendOfCall(call, at, trends[at])
	}
	return erratic
}

// trendOfCall is trendOf for a call of which one argument moves.
func trendOfCall(call *plan.Call, at int, t trend) trend {
	name, _, _ := strings.Cut(strings.TrimPrefix(call.Func.Name, "explicit "), " ")
	if at >= len(call.Func.Args) {
		return erratic
	}
	from, to := call.Func.Args[at], call.Func.Result
	var other value.Value
	if len(call.Args) > 1 {
		other = constantIn(call.Args[1-min(at, 1)])
	}
	unary, last := len(call.Args) == 1, at == len(call.Args)-1
	switch {
	case name == "+", name == "-":
		return trendOfSum(call, name, at, t, other)
	case name == "*" || name == "/" && at == 0:
		if isNumber(from) && isPositive(other) {
			return t
		}
	case name == "cast" && isNumber(from) && isNumber(to), unary && isNumber(from) && slices.Contains([]string{"floor", "ceil", "round", "trunc"}, name):
		return t
	case name == "cast" && isMoment(from) && isMoment(to) && to.Mod != 0 && (t == aligned || from.Base == to.Base):
		return t.loosened()
	case t == aligned && (name == "cast" && isMoment(to) && to.Mod == 0 || name == "timezone" && last && isMoment(from)):
		return aligned
	case isMoment(from) && (unary && to.Kind() == value.KindDate && (name == "cast" || name == "date") || name == "date_trunc" && at == 1):
		if t == aligned && (unary || isWholeUnit(other)) {
			return level
		}
		return t.loosened()
	case name == "extract" || name == "date_part":
		return trendOfField(other, t)
	case name == "to_char" && t == aligned && other.Kind() == value.KindText:
		template := strings.ToUpper(other.Str())
		if !slices.ContainsFunc([]string{"MS", "US", "FF"}, func(field string) bool { return strings.Contains(template, field) }) {
			return level
		}
	}
	return erratic
}

func trendOfField(field value.Value, t trend) trend {
	switch name := strings.ToLower(field.Str()); {
	case name == "epoch":
		return t.loosened()
	case t == aligned && isWholeUnit(field) && !strings.HasPrefix(name, "second"): // That field has the fraction.
		return level
	default:
		return erratic
	}
}

func trendOfSum(call *plan.Call, sign string, at int, t trend, other value.Value) trend {
	from, to := call.Func.Args[at], call.Func.Result
	switch {
	case isMoment(from) && isMoment(to):
		by := other.Kind() == value.KindInterval
		if t == aligned && by && other.Span().Micros%value.Second == 0 {
			return aligned
		}
		// Days and months follow the calendar, which only an aligned moment is known to stay in place in.
		if t != aligned && (!by || other.Span().Months != 0 || other.Span().Days != 0) {
			return erratic
		}
	case isNumber(from) && isNumber(to), to.Kind() == value.KindInterval && (isMoment(from) || from == to):
	default:
		return erratic
	}
	if sign == "-" && at == len(call.Args)-1 {
		return t.reversed()
	}
	return t.loosened()
}

// constantIn gives the value of a constant, which may be an integer that is cast to another number. Anything else gives NULL.
func constantIn(e expr) value.Value {
	if cast, ok := e.(*plan.Call); ok && cast.Func.Name == "cast" && cast.Func.Args[0].Kind() == value.KindInt && isNumber(cast.Func.Result) {
		e = cast.Args[0]
	}
	v, _ := logical.Constant(e)
	return v
}

func isMoment(t value.Type) bool {
	return t.Kind() == value.KindTimestamp || t.Kind() == value.KindTimestampTZ
}

func isNumber(t value.Type) bool {
	return t.Kind() == value.KindInt || t.Kind() == value.KindNumeric || t.Base == value.BaseFloat8 && !t.Array
}

func isPositive(v value.Value) bool {
	if v.IsNull() {
		return false
	}
	text := v.String()
	return strings.Trim(text, "0.123456789") == "" && strings.Trim(text, "0.") != ""
}

// isWholeUnit matches the names of a second and of longer units, and of fields that follow from the date.
func isWholeUnit(name value.Value) bool {
	units := strings.Fields("second minute hour day week month quarter year decade century millennium dow isodow doy isoyear timezone")
	return name.Kind() == value.KindText && slices.Contains(units, strings.TrimSuffix(strings.ToLower(name.Str()), "s"))
}
