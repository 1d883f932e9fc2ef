package planner

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// tokenTimes are the claims that change whenever a token is refreshed.
var tokenTimes = []string{"exp", "iat", "nbf", "jti"}

func readTokenTimes(exprs []plan.Expr) bool { return slices.ContainsFunc(exprs, readsTokenTimes) }

// readsTokenTimes reports whether the value of e may depend on one of tokenTimes. Any use of the
// claims does, unless it picks out another claim by name or tests that there are claims at all.
func readsTokenTimes(e plan.Expr) bool {
	switch e := e.(type) {
	case *plan.Setting:
		name, isConstant := logical.Constant(e.Name)
		return !isConstant || name.Str() == plan.ClaimsSetting
	case *plan.IsNull:
		if isClaims(e.Value) {
			return false
		}
	case *plan.Compare:
		if logical.Is(e.Right, value.Text("")) && isClaims(e.Left) {
			return false
		}
	case *plan.Call:
		if logical.IsForce(e) {
			return slices.ContainsFunc(e.Args, func(e plan.Expr) bool { return !isClaims(e) && readsTokenTimes(e) })
		}
		if name, ok := claimName(e); ok && isClaims(e.Args[0]) {
			return slices.Contains(tokenTimes, strings.ToLower(name)) || readTokenTimes(e.Args[1:])
		}
	}
	return readTokenTimes(logical.Operands(e))
}

// claimName gives the top-level key that a call picks out of its first argument.
func claimName(e *plan.Call) (name string, ok bool) {
	picks := slices.Contains([]string{"->", "->>", "#>", "#>>", "?", "subscript"}, e.Func.Name) || strings.Contains(e.Func.Name, "_extract_path") ||
		e.Func == builtin.Claim || e.Func == builtin.ClaimInAnyCase
	if !picks || len(e.Args) < 2 {
		return "", false
	}
	key, _ := logical.Constant(e.Args[1])
	if key.Kind() == value.KindArray && key.Len() > 0 {
		key = key.Elements()[0]
	}
	return key.Str(), key.Kind() == value.KindText
}

// isClaims reports whether e is the whole claims, as text or as JSON, or a stand-in for none.
func isClaims(e plan.Expr) bool {
	other := func(e plan.Expr) bool { return !isClaims(e) && readsTokenTimes(e) }
	switch e := e.(type) {
	case *plan.Setting:
		return true
	case *plan.Call:
		parses := e.Func.Result == value.Of(value.BaseJSON) || e.Func.Result == value.Of(value.BaseJSONB)
		return parses && strings.HasPrefix(e.Func.Name, "cast") && isClaims(e.Args[0])
	case *plan.Coalesce:
		return !slices.ContainsFunc(e.Terms, other)
	case *plan.Case:
		return !readTokenTimes(e.Conditions) && !slices.ContainsFunc(e.Results, other) && !other(e.Else)
	default:
		return false
	}
}
