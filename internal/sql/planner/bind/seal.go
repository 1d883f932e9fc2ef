package bind

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// This file keeps a caller's conditions from deciding whether a definer's set function fails.

// mustSeal reports whether no condition of the caller's may enter the body of a definer's function, because
// whether that then fails would tell of rows that it withholds. No user writes the conditions of a policy,
// so those may enter unless a guard or a row decides.
func (s *scope) mustSeal(r logical.Rel) bool {
	if !s.inPolicy && logical.SummarizeRel(r).Repeats {
		return true
	}
	r = logical.WithoutSizeFailures(r, true, s.mayFail)
	risk := s.riskOf(&logical.Subquery{Rel: r})
	return risk == mayRaise || risk == failsOnData && (!s.inPolicy || logical.MayFailOnSomeRows(r))
}

// sealed keeps all conditions out of r. If the call itself fails, it does so whatever rows r has.
func (b *Binder) sealed(r logical.Rel, called expr) logical.Rel {
	r = onlyIf(called, r)
	if b.mayFail(called) {
		r = forcing(called, r)
	}
	return fenced(&logical.Limit{Input: r})
}

// maxPlannedTwice bounds the body that sealedIfFailing copies, since calls within calls would grow exponentially.
const maxPlannedTwice = 2000

// sealedIfFailing is sealed, unless all that can fail in r reads none of its rows, as auth.uid() does.
// Then r is sealed only for a user for whom such a value does fail, and others keep their probes.
func (b *Binder) sealedIfFailing(r logical.Rel, called expr) logical.Rel {
	body := &logical.Subquery{Rel: onlyIf(called, r)}
	if sum := b.reuse(1, body); sum.Size > maxPlannedTwice || sum.Volatile || sum.Repeats {
		return b.sealed(r, called)
	}
	failing, rest := b.apartFromFixed(body.Rel, true)
	if b.mayFail(&logical.Subquery{Rel: rest}) {
		return b.sealed(r, called)
	}
	vars := r.Exposed()
	return &logical.Union{Vars: vars, Branches: []logical.Branch{
		{Rel: fenced(onlyIf(logical.If(failing, logical.False, called), r)), Exprs: logical.Exprs(vars)},
		{Rel: b.sealed(r, logical.If(failing, called, logical.False)), Exprs: logical.Exprs(vars)},
	}}
}

// apartFromFixed gives a condition that holds if one of the values in r that read none of its rows fails.
// The rest is a copy of r without those, as logical.WithoutSizeFailures gives it.
func (b *Binder) apartFromFixed(r logical.Rel, secret bool) (failing expr, rest logical.Rel) {
	outer := logical.SummarizeRel(r).Reads
	var risky []expr
	rest = logical.Replace(&logical.Subquery{Rel: r}, func(e expr) expr {
		if sum := logical.Summarize(e); !sum.Plain() || !sum.Reads.Within(outer) {
			return nil
		}
		if c, ok := e.(*plan.Call); ok && logical.IsRaise(c) || !b.mayFail(e) {
			return e
		}
		risky = append(risky, e)
		return &plan.Param{} // Like that, the user may have chosen it.
	}).(*logical.Subquery).Rel
	failing = logical.False
	if len(risky) > 0 {
		failing = &plan.TrueOrFails{Value: logical.Force(risky...)}
	}
	return failing, logical.WithoutSizeFailures(rest, secret, b.mayFail)
}

// onlyIf gives the rows of r if a condition that reads none of them is true.
func onlyIf(condition expr, r logical.Rel) logical.Rel {
	return eachPart(r, func(r logical.Rel) logical.Rel { return logical.Guarded(condition, r) })
}
