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

// Unscrambled gives what Scrambled made e of, or nil.
func Unscrambled(e Expr) []Expr {
	if call, ok := e.(*plan.Call); ok && call.Func == scrambled {
		return call.Args
	}
	return nil
}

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

// Disclose settles which Vars of a view or a function are Secret to the user who may read some of its columns.
// It gives those of the columns that are expressions of secrets.
func Disclose(r Rel, readable []Expr) (computed []Expr) {
	own := SetOf(r.Exposed())
	for _, e := range readable {
		if v, ok := e.(*Var); ok && own[v] {
			reveal(r, v)
		}
	}
	conceal(r)
	Conceal(readable...)
	for _, e := range readable {
		if sum := Summarize(e); sum.Reads.HasSecret() && !sum.Volatile {
			computed = append(computed, e)
		}
	}
	return append(computed, inBranches(r, readable)...)
}

// maxRestated bounds the size of what inBranches gives.
const maxRestated = 200

// inBranches restates what is shown of the unions in r for each of their branches, where a limit may be repeated.
func inBranches(r Rel, shown []Expr) (computed []Expr) {
	union, ok := r.(*Union)
	if !ok || throughCopies(r) != r {
		parts{rel: func(input Rel) { computed = append(computed, inBranches(input, shown)...) }, expr: func(Expr) {}}.visit(throughCopies(r))
		return computed
	}
	own := SetOf(union.Vars)
	for _, branch := range union.Branches {
		values := map[*Var]Expr{}
		for i, v := range union.Vars {
			values[v] = branch.Exprs[i]
		}
		var restated []Expr
		for _, e := range shown {
			if !Summarize(e).Reads.Within(own) {
				continue
			}
			e = Substitute(e, values)
			if sum := Summarize(e); sum.Plain() && sum.Reads.HasSecret() && sum.Size <= maxRestated {
				restated = append(restated, e)
			}
		}
		computed = slices.Concat(computed, restated, inBranches(branch.Rel, restated))
	}
	return computed
}

// Reveal notes that the user may read v.
func (v *Var) Reveal() { v.Secret, v.Shown = false, true }

// HasSecret reports whether any of the columns is Secret.
func (s Set) HasSecret() bool {
	for v := range s {
		if v.Secret {
			return true
		}
	}
	return false
}

// Conceal settles which columns of the subqueries in exprs are Secret, and reports whether their values may be.
func Conceal(exprs ...Expr) (secret bool) {
	for _, e := range exprs {
		Replace(e, func(e Expr) Expr {
			switch e := e.(type) {
			case *Var:
				secret = secret || e.Secret
			case *Let:
				e.Var.Secret = Conceal(e.Value) || e.Loop != nil && e.Var.Withheld
				secret = Conceal(e.Body) || e.Var.Secret || secret
			case *Subquery:
				withholds := conceal(e.Rel)
				secret = Conceal(e.Result) || withholds || secret
			default:
				return nil
			}
			return e
		})
	}
	return secret
}

// conceal takes each column that r computes for a secret, unless it is shown or a function of one row's columns that are none.
// It reports whether r reads anything that is withheld.
func conceal(r Rel) (withholds bool) {
	if scan, ok := r.(*Scan); ok {
		return slices.ContainsFunc(scan.Vars, func(v *Var) bool { return v.Withheld })
	}
	secrets, anySecret := map[Expr]bool{}, false
	parts{rel: func(input Rel) { withholds = conceal(input) || withholds }, expr: func(Expr) {}}.visit(r)
	parts{rel: func(Rel) {}, expr: func(e Expr) { secrets[e] = Conceal(e); anySecret = anySecret || secrets[e] }}.visit(r)
	withholds = withholds || anySecret
	define := func(secret bool, vars ...*Var) {
		for _, v := range vars {
			if !v.Ordinal {
				v.Secret = secret && !v.Shown
			}
		}
	}
	var defs []Def
	switch r := r.(type) {
	case *Select:
		concealJoined(r)
	case *Compute:
		defs = r.Defs
	case *Group:
		for _, a := range r.Aggregates {
			define(a.Var.Withheld || anySecret, a.Var)
		}
		defs = r.Keys
	case *Union:
		for i, v := range r.Vars {
			define(slices.ContainsFunc(r.Branches, func(b Branch) bool { return secrets[b.Exprs[i]] }), v)
		}
	case *Recursive:
		// A step may move a value to any column, so one secret among them makes each a secret.
		known := SetOf(r.Previous).HasSecret()
		if define(anySecret, r.defined()...); anySecret && !known {
			conceal(r.Step.Rel)
		}
	case *Values, *Expand:
		define(anySecret, r.Exposed()...)
	default:
		for _, v := range ownVars(r) {
			define(v.Withheld || anySecret, v)
		}
	}
	for _, d := range defs {
		define(secrets[d.Expr], d.Var)
	}
	return withholds
}

// concealJoined hides which row of a table, a list or a function a secret is joined with, since the order of those rows would rank it.
// Not so if some of that row is shown, unless the join is on a key that is not. One that the caller supplies tells them nothing that single calls would not.
// Tables that only their policies hide are left alone, or most pages of their views would read the whole join.
func concealJoined(r *Select) {
	if len(r.Items) < 2 || !HasUngranted(r) {
		return
	}
	conditions := slices.Clone(r.Where)
	for _, item := range r.Items {
		if item.Outer {
			conditions = append(conditions, Join(item.Rel).Where...)
		}
	}
	links := slices.DeleteFunc(Each(conditions, func(e Expr) Set { return Summarize(e).Reads }), func(reads Set) bool { return !reads.HasSecret() })
	for _, item := range r.Items {
		columns := item.Rel.Exposed()
		own := SetOf(columns)
		joinedOn := own
		if slices.ContainsFunc(columns, func(v *Var) bool { return v.Shown }) {
			joinedOn = unshownKey(item.Rel)
		}
		if !slices.ContainsFunc(links, func(reads Set) bool { return reads.Meets(joinedOn) && hasSecretBeside(reads, own) }) {
			continue
		}
		sum := SummarizeRel(item.Rel)
		fixed := !sum.Input && len(sum.Reads) == 0 && !anyScan(item.Rel, func(*Scan) bool { return true })
		for _, v := range columns {
			v.Secret = v.Secret || !v.Shown && (fixed || v.Withheld && !v.Ordinal)
		}
	}
}

func unshownKey(r Rel) Set {
	key := Set{}
	if scan, ok := r.(*Scan); ok {
		for _, i := range scan.Table.Key {
			if v := scan.Vars[i]; !v.Shown {
				key[v] = true
			}
		}
	}
	return key
}

func hasSecretBeside(reads, own Set) bool {
	for v := range reads {
		if v.Secret && !own[v] {
			return true
		}
	}
	return false
}

// reveal notes that v is shown, and so are the columns that it is a copy of.
func reveal(r Rel, v *Var) {
	v.Reveal()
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
