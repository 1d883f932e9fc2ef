package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// lookupKeys pairs expressions of a relation's rows with the values that they must have.
type lookupKeys struct{ inner, outer []expr }

func (k lookupKeys) and(inner, outer expr) lookupKeys {
	return lookupKeys{append(slices.Clip(k.inner), inner), append(slices.Clip(k.outer), outer)}
}

// lookup serves join keys that could not be pushed into r from one computation of all its rows.
// That pays only if nothing else in r depends on the outer row.
func (s *scope) lookup(r logical.Rel, want request, kept []expr) (stream, bool) {
	own := logical.SetOf(r.Exposed())
	keys, shared, rest := s.sortForLookup(r, own, kept)
	if len(keys) == 0 || len(s.summarizeRel(r).Reads) > 0 || !s.summarize(want.where...).Reads.Within(own) {
		return stream{}, false
	}
	ways := s.waysToLookUp(keys, own)
	inner := slices.Concat(logical.Each(ways, func(k lookupKeys) []expr { return k.inner })...)
	need := want.need.With(rest...)
	f := s.over(nil)
	from, rows := f.apply(func(s *scope) stream {
		all := s.node(r, request{where: want.where, hints: shared, need: need.With(inner...).With(shared...), identified: want.identified})
		return s.narrow(s.filter(all, shared), need, inner...)
	})
	lookups := logical.Each(ways, func(k lookupKeys) plan.Node {
		return &plan.Lookup{From: from, Columns: positions(rows.layout, k.inner), Values: f.exprs(k.outer)}
	})
	s.audit.note(lookups[0], logical.And(keys...))
	rows.node = lookups[0]
	if len(lookups) > 1 {
		rows.node = &plan.Union{Inputs: lookups}
	}
	return s.filter(rows, rest), true
}

// sortForLookup gives the conditions that are keys, those that are tested once on all rows of r, and the rest.
func (l *Lowerer) sortForLookup(r logical.Rel, own logical.Set, conditions []expr) (keys, shared, rest []expr) {
	_, isScan := r.(*logical.Scan)
	for i, e := range conditions {
		if i > 0 && isHazardous(e, own) {
			if rest, e = append(rest, e), meanwhile(e); isHint(e) {
				continue
			}
		}
		inner, _, isKey := l.joinKey(e, own)
		_, isColumn := inner.(*logical.Var)
		switch {
		case isKey && postponedIn(e) == nil:
			keys = append(keys, e)
		case isKey && (!isScan || !isColumn):
			keys, rest = append(keys, e), append(rest, e)
		case logical.Summarize(e).Reads.Within(own):
			shared = append(shared, e)
		default:
			rest = append(rest, e)
		}
	}
	return keys, shared, rest
}

// waysToLookUp gives keys that find each row once. A postponed key also finds the rows on which
// its inner side fails, and all others if its outer side does.
func (l *Lowerer) waysToLookUp(conditions []expr, own logical.Set) []lookupKeys {
	var strict, postponed, all lookupKeys
	orNull := func(e expr) expr {
		if !logical.MayFail(e) {
			return e
		}
		return logical.If(fails(e), logical.Null, e)
	}
	for _, e := range conditions {
		if inner, outer, _ := l.joinKey(e, own); postponedIn(e) == nil {
			strict, all = strict.and(inner, outer), all.and(inner, outer)
		} else {
			postponed, all = postponed.and(inner, outer), all.and(orNull(inner), orNull(outer))
		}
	}
	ways, innerFails := []lookupKeys{all}, fails(postponed.inner...)
	if slices.ContainsFunc(postponed.inner, logical.MayFail) {
		ways = append(ways, strict.and(innerFails, logical.True))
	}
	if slices.ContainsFunc(postponed.outer, logical.MayFail) {
		ways = append(ways, strict.and(innerFails, logical.If(fails(postponed.outer...), logical.False, logical.Null)))
	}
	return ways
}
