package logical

import (
	"crypto/sha256"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Sealed has the value of e, which is computed from what the user may not read. No rewriting splits it, and no probe looks into it.
func Sealed(e Expr, t value.Type) Expr {
	same := func(args []value.Value) (value.Value, error) { return args[0], nil }
	return &plan.Call{Func: &builtin.Func{Name: plan.Sealed, Result: t, Infallible: true, Eval: same}, Args: []Expr{e}}
}

// Scrambled is a hash of some values. As a sort key it keeps equal ones together, and ranks none.
func Scrambled(values ...Expr) Expr { return &plan.Call{Func: scrambled, Args: values} }

var scrambled = &builtin.Func{Name: "scrambled", Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
	sum := sha256.Sum256([]byte(value.NewRow(args...)))
	return value.Bytes(string(sum[:16])), nil
}}

// Unsealed gives what Sealed made e of, or nil.
func Unsealed(e Expr) Expr {
	if call, ok := e.(*plan.Call); ok && call.Func.Name == plan.Sealed {
		return call.Args[0]
	}
	return nil
}

// Disclose settles which Vars of a view or a function are Secret to the user who reads it: whatever
// it computes from a secret is one too, unless it is among the columns that the user may read. It gives
// those of the columns that are expressions of secrets.
func Disclose(r Rel, readable []Expr) (computed []Expr) {
	conceal(r)
	for _, e := range readable {
		if v, ok := e.(*Var); ok {
			reveal(r, v)
		}
	}
	for _, e := range readable {
		if sum := Summarize(e); sum.Reads.HasSecret() && !sum.Volatile {
			computed = append(computed, e)
		}
	}
	return computed
}

// HasSecret reports whether any of the columns is Secret.
func (s Set) HasSecret() bool {
	for v := range s {
		if v.Secret {
			return true
		}
	}
	return false
}

func conceal(r Rel) {
	define := func(v *Var, from ...Expr) { v.Secret = v.Secret || Summarize(from...).Reads.HasSecret() }
	parts{rel: conceal, expr: func(Expr) {}}.visit(r)
	switch r := r.(type) {
	case *Compute:
		for _, d := range r.Defs {
			define(d.Var, d.Expr)
		}
	case *Group:
		for _, d := range r.Keys {
			define(d.Var, d.Expr)
		}
		for _, a := range r.Aggregates {
			define(a.Var, a.Args...)
		}
	case *Recursive:
		// A step may move a value to any column, so one secret among them makes each a secret.
		for _, v := range r.Vars[:len(r.Previous)] {
			define(v, slices.Concat(r.Seed.Exprs, r.Step.Exprs)...)
		}
	case *Union:
		for _, branch := range r.Branches {
			for i, v := range r.Vars {
				define(v, branch.Exprs[i])
			}
		}
	}
}

// reveal clears the mark of v, and of the columns that it is a copy of.
func reveal(r Rel, v *Var) {
	v.Secret = false
	union, ok := r.(*Union)
	if !ok {
		parts{rel: func(input Rel) { reveal(input, v) }, expr: func(Expr) {}}.visit(r)
	} else if i := slices.Index(union.Vars, v); i >= 0 {
		for _, branch := range union.Branches {
			if origin, ok := branch.Exprs[i].(*Var); ok {
				reveal(branch.Rel, origin)
			}
		}
	}
}
