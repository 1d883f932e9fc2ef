package logical

import (
	"maps"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A call such as title || '!' fails only if its result passes a limit on size. PostgreSQL would not
// fail there, so no row is read just to find that out.

// failsOnlyOnSize matches the everyday calls that take any values.
func failsOnlyOnSize(e *plan.Call) bool {
	name, _, _ := strings.Cut(strings.TrimPrefix(e.Func.Name, "explicit "), " ")
	switch name {
	case "||", "cast":
		return e.Func.Result.Base == value.BaseText && !e.Func.Result.Array
	case "json_build_object", "jsonb_build_object":
		for i := 0; i < len(e.Args); i += 2 {
			if key, _ := Constant(e.Args[i]); key.Kind() != value.KindText {
				return false
			}
		}
		return len(e.Args)%2 == 0
	case "upper", "lower", "initcap", "concat", "concat_ws", "replace", "to_json", "to_jsonb", "row_to_json", "json_build_array", "jsonb_build_array":
		return true
	default:
		return false
	}
}

// onlyOverflows matches the aggregates that fail only if a total leaves the range of its type.
func onlyOverflows(function string) bool {
	name, _, _ := strings.Cut(function, " ")
	return name == "sum" || name == "avg" || strings.HasPrefix(name, "stddev") || strings.HasPrefix(name, "var")
}

// withoutOverflows gives a copy of a group or a window in which those count as safe.
func withoutOverflows(r Rel) Rel {
	switch r := r.(type) {
	case *Group:
		return &Group{Input: r.Input, Keys: r.Keys, Veil: r.Veil, Aggregates: Each(r.Aggregates, func(a Aggregate) Aggregate {
			a.Func = new(*a.Func)
			a.Func.Infallible = a.Func.Infallible || onlyOverflows(a.Func.Name)
			return a
		})}
	case *Window:
		w := *r
		w.Calls = Each(r.Calls, func(c plan.WindowCall) plan.WindowCall {
			c.Infallible = c.Infallible || onlyOverflows(c.Name)
			return c
		})
		return &w
	default:
		return r
	}
}

// withoutOverflowsIn does that throughout r, but where a user has chosen what is added up.
func withoutOverflowsIn(r Rel, chosen func(Expr) bool) Rel {
	var summed []Expr
	switch r := r.(type) {
	case *Group:
		summed = slices.Concat(Each(r.Aggregates, func(a Aggregate) []Expr { return a.Args })...)
	case *Window:
		summed = slices.Concat(Each(r.Calls, func(c plan.WindowCall) []Expr { return c.Args })...)
	}
	if !slices.ContainsFunc(summed, chosen) {
		r = withoutOverflows(r)
	}
	return Rebuild(r, func(input Rel) Rel { return withoutOverflowsIn(input, chosen) }, func(e Expr) Expr {
		return Replace(e, func(e Expr) Expr {
			if sub, ok := e.(*Subquery); ok {
				return &Subquery{Rel: withoutOverflowsIn(sub.Rel, chosen), Result: sub.Result}
			}
			return nil
		})
	})
}

// WithoutSizeFailures gives a copy of r to ask about, and not to run. It lacks the calls that fail only on size, and the checks of those.
// If sizes are secret, it keeps those that may run on a row that r withholds, which is all but those of its result's columns.
// It also keeps those with a value that may be from outside r, by which a user could measure the other operands.
func WithoutSizeFailures(r Rel, secret bool, mayFail func(Expr) bool) Rel {
	stored := storedIn(r)
	chosen := func(e Expr) bool {
		if v, ok := Constant(e); ok && plan.Fixed(v) == plan.Large {
			return true
		}
		sum := Summarize(e)
		return sum.Input || sum.Session || !sum.Reads.Within(stored)
	}
	dropped := failsOnlyOnSize
	r = withoutOverflowsIn(r, func(e Expr) bool { return secret && chosen(e) })
	if secret {
		r = replaceInResult(r, dropping(func(call *plan.Call) bool { return failsOnlyOnSize(call) && !slices.ContainsFunc(call.Args, chosen) }, mayFail))
		dropped = func(*plan.Call) bool { return false }
	}
	return Replace(&Subquery{Rel: r}, dropping(dropped, mayFail)).(*Subquery).Rel
}

// dropping gives a replacement that takes out some calls, and the checks that are then left with nothing that may fail.
func dropping(dropped func(*plan.Call) bool, mayFail func(Expr) bool) (without func(Expr) Expr) {
	return func(e Expr) Expr {
		call, ok := e.(*plan.Call)
		if !ok || !IsForce(call) && !dropped(call) {
			return nil
		}
		args := Each(call.Args, func(arg Expr) Expr { return Replace(arg, without) })
		if IsForce(call) && slices.ContainsFunc(args, mayFail) {
			return Force(args...)
		}
		return &plan.Coalesce{Terms: args}
	}
}

// replaceInResult replaces only in the columns that are computed after r has chosen its rows, and in their checks.
func replaceInResult(r Rel, replace func(Expr) Expr) Rel {
	switch r := r.(type) {
	case *Compute:
		defs := slices.Clone(r.Defs)
		for i := range defs {
			defs[i].Expr = Replace(defs[i].Expr, replace)
		}
		return &Compute{Input: replaceInResult(r.Input, replace), Defs: defs, Barrier: r.Barrier, View: r.View, Guard: r.Guard}
	case *Select:
		replaced := &Select{Items: slices.Clone(r.Items), Where: Each(r.Where, func(condition Expr) Expr {
			if ChoosesRows(condition) {
				return condition
			}
			return Replace(condition, replace)
		})}
		if len(r.Items) == 1 && !slices.ContainsFunc(r.Where, ChoosesRows) {
			replaced.Items[0].Rel = replaceInResult(r.Items[0].Rel, replace)
		}
		return replaced
	}
	return r
}

// ChoosesRows is false for a condition that only forces values, and so holds for every row.
func ChoosesRows(condition Expr) bool {
	not, ok := condition.(*plan.Not)
	if !ok {
		return true
	}
	call, ok := not.Value.(*plan.Call)
	return !ok || !IsForce(call)
}

// storedIn gives the columns of the tables that r reads, also in subqueries.
func storedIn(r Rel) Set {
	stored := Set{}
	var walk parts
	walk.rel = func(r Rel) {
		if scan, ok := r.(*Scan); ok {
			maps.Copy(stored, SetOf(scan.Vars))
		}
		walk.visit(r)
	}
	walk.expr = func(e Expr) {
		Replace(e, func(e Expr) Expr {
			sub, ok := e.(*Subquery)
			if !ok {
				return nil
			}
			walk.rel(sub.Rel)
			walk.expr(sub.Result)
			return e
		})
	}
	walk.rel(r)
	return stored
}
