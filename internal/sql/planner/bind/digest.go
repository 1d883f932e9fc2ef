package bind

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// Copies must tie by all that any of them reads, and none may raise an error that only another would.

// inPlaceOfFailing lists some columns of r. For one whose computation may fail it gives others that determine it.
func (b *Binder) inPlaceOfFailing(r logical.Rel, columns logical.Set) []*logical.Var {
	found := maps.Clone(columns)
	var visit func(r logical.Rel)
	visit = func(r logical.Rel) {
		replace := func(v *logical.Var, by ...expr) {
			if found[v] && b.mayFail(v) {
				found = found.With(by...)
				delete(found, v)
			}
		}
		b.budget.Spend(1)
		switch r := r.(type) {
		case *logical.Compute:
			for _, d := range r.Defs {
				replace(d.Var, d.Expr)
			}
			visit(r.Input)
		case *logical.Select:
			for _, item := range slices.Backward(r.Items) {
				visit(item.Rel)
			}
		case *logical.Limit:
			visit(r.Input)
		case *logical.Window:
			for _, v := range r.Vars {
				replace(v)
			}
			visit(r.Input)
		case *logical.Group:
			for _, a := range r.Aggregates {
				replace(a.Var, keyOf(r, nil)...)
			}
		case *logical.Union:
			for _, branch := range r.Branches {
				if slices.ContainsFunc(r.Vars, func(v *logical.Var) bool { return found[v] && slices.Contains(branch.Exprs, expr(v)) }) {
					visit(branch.Rel) // Grouping sets give the columns of their groups.
				}
			}
			for _, v := range r.Vars {
				replace(v, b.digests[v])
			}
		}
	}
	visit(r)
	return slices.DeleteFunc(slices.Clone(r.Exposed()), func(v *logical.Var) bool { return !found[v] })
}

// addDigest gives a union a column that cannot fail, and differs wherever those that can do.
func (b *Binder) addDigest(union *logical.Union) {
	digest := &logical.Var{Secret: true}
	var failing []int
	for i, v := range union.Vars {
		if b.mayFail(v) {
			failing, b.digests[v] = append(failing, i), digest
		}
	}
	if failing == nil {
		return
	}
	union.Vars = append(slices.Clip(union.Vars), digest)
	for i, branch := range union.Branches {
		reads := logical.Summarize(logical.Each(failing, func(i int) expr { return branch.Exprs[i] })...).Reads
		values := append(logical.Exprs(b.inPlaceOfFailing(branch.Rel, reads)), position(i))
		union.Branches[i].Exprs = append(slices.Clip(branch.Exprs), logical.Scrambled(values...))
	}
}
