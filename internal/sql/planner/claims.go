package planner

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/base/claimpath"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// tokenTimes are the claims that change whenever a token is refreshed.
var tokenTimes = []string{"exp", "iat", "nbf", "jti"}

func readTokenTimes(exprs []plan.Expr) bool {
	return claimSet(func(name string) bool { return slices.Contains(tokenTimes, strings.ToLower(name)) }).readByAny(exprs)
}

// ClaimsRead names the only top-level claims, in any case, on which a query's rows or errors may depend.
// It is not ok if they may depend on any.
func ClaimsRead(q *plan.Query) (names []string, ok bool) {
	all := claimSet(func(name string) bool {
		names = append(names, name)
		return false
	}).readByAny(slices.Concat(q.Args, q.Checks))
	return names, !all
}

// claimSet tells whether a name is in it.
type claimSet func(name string) bool

func (set claimSet) readByAny(exprs []plan.Expr) bool { return slices.ContainsFunc(exprs, set.readBy) }

// readBy reports whether the value of e may depend on one of the set. Any use of the
// claims does, unless it names other claims or tests that there are claims at all.
func (set claimSet) readBy(e plan.Expr) bool {
	switch e := e.(type) {
	case *plan.Setting:
		name, isConstant := logical.Constant(e.Name)
		return !isConstant || name.Str() == plan.ClaimsSetting
	case *plan.IsNull:
		if set.isClaims(e.Value) {
			return false
		}
	case *plan.Compare:
		if logical.Is(e.Right, value.Text("")) && set.isClaims(e.Left) {
			return false
		}
		// Claims always have a role, so they are never empty.
		if isEmptyObject(e.Right) && set.isClaims(e.Left) || isEmptyObject(e.Left) && set.isClaims(e.Right) {
			return false
		}
	case *plan.Call:
		if (e.Func.Name == "jsonb_typeof" || e.Func.Name == "json_typeof") && set.isClaims(e.Args[0]) {
			return false
		}
		if logical.IsForce(e) {
			return slices.ContainsFunc(e.Args, func(e plan.Expr) bool { return !set.isClaims(e) && set.readBy(e) })
		}
		args := e.Args
		if e.Func.Name == "<@" {
			args = []plan.Expr{args[1], args[0]}
		}
		if names, ok := claimNames(e.Func, args); ok && set.isClaims(args[0]) {
			return slices.ContainsFunc(names, set) || set.readByAny(args[1:])
		}
	}
	return set.readByAny(logical.Operands(e))
}

// claimNames gives the only top-level keys of its first argument that a call looks at.
func claimNames(f *builtin.Func, args []plan.Expr) (names []string, ok bool) {
	if len(args) < 2 {
		return nil, false
	}
	keys := constantsOf(args[1])
	switch {
	case f == builtin.OnlyMembers:
		keys = slices.Concat(logical.Each(args[1:], constantsOf)...)
	case len(keys) == 0 || keys[0].IsNull():
		return nil, false
	case f.Name == "@>" || f.Name == "<@":
		var members map[string]json.RawMessage
		err := json.Unmarshal([]byte(keys[0].String()), &members)
		return slices.Collect(maps.Keys(members)), err == nil
	case f == builtin.Claim:
		for key := range claimpath.Stored(keys[0].Str()).Steps() {
			names = append(names, key)
		}
		return names, true
	case slices.Contains([]string{"?|", "?&", "jsonb_exists_any", "jsonb_exists_all"}, f.Name):
	case slices.Contains([]string{"->", "->>", "#>", "#>>", "?", "jsonb_exists", "subscript"}, f.Name),
		strings.Contains(f.Name, "_extract_path"), f == builtin.ClaimInAnyCase:
		keys = keys[:1] // The rest of a path is inside that claim.
	default:
		return nil, false
	}
	for _, key := range keys {
		if key.Kind() != value.KindText {
			return nil, false
		}
		names = append(names, key.Str())
	}
	return names, true
}

func isEmptyObject(e plan.Expr) bool {
	v, _ := logical.Constant(e)
	return v.Kind() == value.KindJSONB && v.String() == "{}"
}

// constantsOf gives a constant, or the elements of an array. Whatever is not constant is NULL.
func constantsOf(e plan.Expr) []value.Value {
	constant := func(e plan.Expr) value.Value {
		v, _ := logical.Constant(e)
		return v
	}
	if call, ok := e.(*plan.Call); ok && call.Func.Name == "array" {
		return logical.Each(call.Args, constant)
	}
	if v := constant(e); v.Kind() == value.KindArray {
		return v.Elements()
	}
	return []value.Value{constant(e)}
}

// isClaims reports whether e is the whole claims, as text or as JSON, or a stand-in for none.
func (set claimSet) isClaims(e plan.Expr) bool {
	other := func(e plan.Expr) bool { return !set.isClaims(e) && set.readBy(e) }
	switch e := e.(type) {
	case *plan.Setting:
		return true
	case *plan.Call:
		parses := e.Func.Result == value.Of(value.BaseJSON) || e.Func.Result == value.Of(value.BaseJSONB)
		return parses && strings.HasPrefix(e.Func.Name, "cast") && set.isClaims(e.Args[0])
	case *plan.Coalesce:
		return !slices.ContainsFunc(e.Terms, other)
	case *plan.Case:
		return !set.readByAny(e.Conditions) && !slices.ContainsFunc(e.Results, other) && !other(e.Else)
	default:
		return false
	}
}
