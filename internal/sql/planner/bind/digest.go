package bind

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// Copies must tie by all that any of them reads, and none may raise an error that only another would.

// inPlaceOfFailing lists some columns of r. For one whose computation may fail it gives others that determine it.
func (b *Binder) inPlaceOfFailing(r logical.Rel, columns logical.Set) []*logical.Var {
	s := &basisSearch{Binder: b, found: maps.Clone(columns)}
	s.rel(r)
	return slices.DeleteFunc(slices.Clone(r.Exposed()), func(v *logical.Var) bool { return !s.found[v] })
}

type basisSearch struct {
	*Binder
	found logical.Set
}

func (s *basisSearch) replace(v *logical.Var, by ...expr) {
	if s.found[v] && s.mayFail(v) {
		s.found = s.found.With(by...)
		delete(s.found, v)
	}
}

func (s *basisSearch) rel(r logical.Rel) {
	s.budget.Spend(1)
	switch r := r.(type) {
	case *logical.Compute:
		for _, d := range r.Defs {
			s.replace(d.Var, d.Expr)
		}
		s.rel(r.Input)
	case *logical.Select:
		for _, item := range slices.Backward(r.Items) {
			s.rel(item.Rel)
		}
	case *logical.Limit:
		s.rel(r.Input)
	case *logical.Window:
		for _, v := range r.Vars {
			s.replace(v, slices.Concat(r.By, logical.Keys(r.Order), windowArguments(r))...)
		}
		s.rel(r.Input)
	case *logical.Group:
		for _, a := range r.Aggregates {
			s.replace(a.Var, keyOf(r, nil)...)
		}
	case *logical.Union:
		s.union(r)
	}
}

func (s *basisSearch) union(r *logical.Union) {
	failing := slices.DeleteFunc(slices.Clone(r.Vars), func(v *logical.Var) bool { return !s.found[v] || !s.mayFail(v) })
	if len(failing) == 0 {
		return
	}
	maps.Copy(s.found, logical.SummarizeRel(r).Reads) // A digest has none of the row before a lateral union.
	if !slices.Contains(r.Branches[0].Rel.Exposed(), failing[0]) && s.digests[failing[0]] != nil {
		for _, v := range failing {
			s.replace(v, s.digests[v])
		}
		return
	}
	for _, branch := range r.Branches { // Grouping sets, and the copies of a sealed body, give their branches' own columns.
		s.rel(branch.Rel)
	}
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
