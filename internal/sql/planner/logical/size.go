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

// WithoutSizeFailures gives a copy of r to ask about, and not to run. It lacks the calls that fail only on size, and the checks of those.
// If sizes are secret, it keeps those with a value that may be from outside r, by which a user could measure the other operands.
func WithoutSizeFailures(r Rel, secret bool, mayFail func(Expr) bool) Rel {
	stored := storedIn(r)
	chosen := func(e Expr) bool {
		if v, ok := Constant(e); ok && plan.Fixed(v) == plan.Large {
			return true
		}
		sum := Summarize(e)
		return sum.Input || sum.Session || !sum.Reads.Within(stored)
	}
	var without func(e Expr) Expr
	without = func(e Expr) Expr {
		call, ok := e.(*plan.Call)
		if !ok || !IsForce(call) && (!failsOnlyOnSize(call) || secret && slices.ContainsFunc(call.Args, chosen)) {
			return nil
		}
		args := Each(call.Args, func(arg Expr) Expr { return Replace(arg, without) })
		if IsForce(call) && slices.ContainsFunc(args, mayFail) {
			return Force(args...)
		}
		return &plan.Coalesce{Terms: args}
	}
	return Replace(&Subquery{Rel: r}, without).(*Subquery).Rel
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
