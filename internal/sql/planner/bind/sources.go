package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// sourcing says how much of a value, and of the order of its elements, the definition has left as it came.
type sourcing int

const (
	computed sourcing = iota
	// byValue is for values that an aggregate with DISTINCT has put in their own order, though no ORDER BY says so.
	byValue
	// inOrder is for computed values that an aggregate has gathered. Its order is hashed or written out.
	inOrder
	// asStored is for what a table holds or the caller passes.
	asStored
)

// sourceOf takes all that it does not know for computed.
func (f *flow) sourceOf(exprs ...expr) sourcing {
	return sources{flow: f, seen: map[*logical.Var]sourcing{}}.of(exprs...)
}

type sources struct {
	*flow
	seen map[*logical.Var]sourcing
	// starts count as stored, whatever they are.
	starts []expr
}

func (s sources) of(exprs ...expr) sourcing {
	least := asStored
	for _, e := range exprs {
		s.budget.Spend(1)
		if !slices.Contains(s.starts, e) {
			least = min(least, s.ofOne(e))
		}
	}
	return least
}

func (s sources) ofOne(e expr) sourcing {
	switch e := e.(type) {
	case nil, *logical.Literal, *plan.Param, *plan.Setting:
		return asStored
	case *plan.Const:
		if e.Value.IsNull() || e.Value.Size() < 64 && slices.Contains([]string{"", "{}", "[]"}, e.Value.String()) {
			return asStored
		}
	case *logical.Var:
		if _, ok := s.seen[e]; !ok {
			s.seen[e] = asStored // A recursion's column is as stored if all that goes into it is.
			s.seen[e] = s.ofVar(e)
		}
		return s.seen[e]
	case *logical.Subquery:
		if e.Result != nil {
			return s.of(e.Result)
		}
	case *logical.Let:
		return s.of(e.Body)
	case *plan.Case:
		return min(s.of(e.Results...), s.of(e.Else))
	case *plan.Coalesce, *plan.Deferred:
		return s.of(logical.Operands(e)...)
	case *plan.Call:
		switch {
		case isNamed(e, "cast", "to_json", "to_jsonb", "array_to_json", "array", "||", "array_cat", "array_append", "array_prepend", plan.Sealed) || isRowCall(e):
			return s.of(e.Args...)
		case isNamed(e, "->", "->>", "#>", "#>>", "subscript", "slice", "string_to_array", "regexp_split_to_array", "array_remove", "array_reverse"):
			return s.of(e.Args[0])
		}
	}
	return computed
}

func (s sources) ofVar(v *logical.Var) sourcing {
	o := s.origins[v]
	if o == nil {
		return asStored
	}
	switch r := o.rel.(type) {
	case *logical.Scan:
		return asStored
	case *logical.Expand:
		if !v.Ordinal && !counts(r) && (s.of(r.Args[0]) == asStored || givesElements(r)) {
			return s.of(listArgs(r)...)
		}
	case *logical.Group:
		if name := o.aggregate.Func.Name; strings.Contains(name, "agg") && !strings.Contains(name, "object") && !strings.Contains(name, "range") {
			if o.aggregate.Distinct && len(o.aggregate.Order) == 1 {
				return byValue
			}
			return max(inOrder, s.of(o.aggregate.Args[0]))
		}
	default:
		if len(o.copies) > 0 {
			return s.of(o.copies...)
		}
	}
	return computed
}

func isNamed(e expr, names ...string) bool {
	call, ok := e.(*plan.Call)
	if !ok {
		return false
	}
	name, _, _ := strings.Cut(call.Func.Name, " ")
	return slices.Contains(names, name) || slices.Contains(names, call.Func.Name)
}

// isElement reports whether e takes an element of its first argument by its number.
func isElement(e expr) bool {
	return isNamed(e, "subscript", "->", "->>") && len(e.(*plan.Call).Func.Args) > 1 && e.(*plan.Call).Func.Args[1] == int4Type
}

// counts reports whether some values of a function are its places in another form.
func counts(r *logical.Expand) bool {
	return strings.Contains(r.Func.Name, "generate_") || len(r.Args) == 0
}

// givesElements reports whether a function gives the parts of an array or a text in turn. Others may sort theirs, as jsonb_each does.
func givesElements(r *logical.Expand) bool {
	if r.Func == logical.Elements {
		return true
	}
	for name := range strings.SplitSeq(r.Func.Name, " beside ") {
		isOf := func(part string) bool { return strings.Contains(name, part) }
		if !isOf("_array_elements") && !isOf("_to_table") && !isOf("regexp_matches") && (!isOf("unnest") || !all(r.Func.Args, func(t value.Type) bool { return t.Array })) {
			return false
		}
	}
	return true
}

// listArgs leaves out a function's separators, patterns and paths.
func listArgs(r *logical.Expand) []expr {
	if strings.Contains(r.Func.Name, "unnest") || strings.Contains(r.Func.Name, " beside ") {
		return r.Args
	}
	return r.Args[:1]
}

// onlyPacks reports whether an operation only sets its operands side by side, or hands on one of them.
func onlyPacks(e expr) bool {
	switch e := e.(type) {
	case *plan.Deferred:
		return true
	case *plan.Case:
		return all(e.Conditions, logical.IsForce)
	case *plan.Coalesce:
		return all(e.Terms[1:], isConstant)
	case *plan.Call:
		return keepsArguments(e)
	}
	return false
}

func isConstant(e expr) bool {
	_, ok := e.(*plan.Const)
	return ok
}

// keepsArguments reports whether a call's value, unless it is NULL, holds all of its arguments.
func keepsArguments(e *plan.Call) bool {
	f := e.Func
	isJSON := func(t value.Type) bool { return t == jsonType || t == jsonbType }
	switch name, _, _ := strings.Cut(f.Name, " "); {
	case name == "json_build_object" && len(e.Args) == 2:
		return true
	case name == "jsonb_build_object", name == "json_build_object": // As jsonb, an object keeps only the last value of a key.
		keys := map[value.Value]bool{}
		for pair := range slices.Chunk(e.Args, 2) {
			key, ok := logical.Constant(pair[0])
			if !ok || key.Kind() != value.KindText || keys[key] {
				return false
			}
			keys[key] = true
		}
		return true
	case isRowCall(e):
		return !repeatsLabel(e)
	case strings.Contains(name, "_build_"), slices.Contains([]string{plan.Sealed, "array", "concat", "concat_ws"}, name):
		return true
	case name == "cast" && len(f.Args) == 1 && (isJSON(f.Args[0]) || f.Args[0].Array), name == "||":
		return f.Result == textType || name == "cast" && isJSON(f.Result)
	default:
		return len(e.Args) == 1 && isJSON(f.Result) && strings.Contains(name, "to_json")
	}
}
