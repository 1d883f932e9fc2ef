package lower

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// split sorts conditions into those that r or its input can apply, rewritten for that input, and
// those that stay above r.
func (l *Lowerer) split(r logical.Rel, conditions []expr) (pushed, kept []expr) {
	if _, isSelect := r.(*logical.Select); isSelect || len(conditions) == 0 {
		return conditions, nil
	}
	own := logical.SetOf(r.Exposed())
	l.budget.Spend(len(own) / 8)
	for _, condition := range conditions {
		if below := l.push(r, own, condition); below != nil {
			if slices.ContainsFunc(kept, func(e expr) bool { return !isHint(e) }) && !isHint(condition) && isHazardous(condition, own) {
				below, kept = meanwhile(below), append(kept, condition)
			}
			pushed = append(pushed, logical.Conjuncts(logical.Truth(below))...)
			continue
		}
		kept = append(kept, condition)
		if view, ok := r.(*logical.Compute); ok && view.View && !isHint(condition) {
			pushed = append(pushed, l.standIns(view, condition, own)...)
		}
	}
	return pushed, kept
}

// push gives a condition as r's input is to apply it, or nil if it must stay above r.
func (l *Lowerer) push(r logical.Rel, own logical.Set, condition expr) expr {
	sum := l.summarize(condition)
	if sum.Volatile {
		return nil
	}
	switch r := r.(type) {
	case *logical.Scan:
		if !isHint(condition) && l.scanTakes(own, condition, sum) && (r.Policy == nil || l.harmless(condition, own)) {
			return condition
		}
	case *logical.Union:
		return condition
	case *logical.Compute:
		below := l.inline(condition, r.Defs, r.Input)
		if below != nil && (!r.Barrier || r.View && isHint(below) && !l.reads(below, l.queried(r.Input)) || l.passes(r, below, own)) {
			return below
		}
	case *logical.Group:
		if len(r.Keys) > 0 && !l.reads(l.withoutKeys(condition, keyVars(r.Keys), r), own) {
			return l.inline(condition, r.Keys, r.Input)
		}
	case *logical.Window:
		if !l.reads(l.withoutKeys(condition, r.By, r), own) {
			return condition
		}
	}
	return nil
}

// scanTakes reports whether a condition belongs in Scan.Where, which cannot fail. An equality
// may compare with a value that fails, because a probe evaluates that before any row is read.
func (l *Lowerer) scanTakes(own logical.Set, condition expr, sum logical.Summary) bool {
	if inner, _, ok := l.joinKey(condition, own); ok {
		if _, isColumn := inner.(*logical.Var); !isColumn && !l.derivable(inner, own) {
			return false // It is left for a Lookup.
		}
	}
	_, _, isKey := l.equality(condition, own)
	return isKey || sum.Plain() && !sum.Fallible
}

// inline puts definitions in place of their Vars. It gives nil if one must not be computed twice, or before the input has a row.
func (l *Lowerer) inline(e expr, defs []logical.Def, input logical.Rel) expr {
	reads := l.summarize(e).Reads
	values := map[*logical.Var]expr{}
	for _, def := range defs {
		if reads[def.Var] {
			if !l.summarize(def.Expr).Plain() || l.waitsForRow(e, def, logical.SetOf(input.Exposed())) {
				return nil
			}
			values[def.Var] = def.Expr
		}
	}
	return logical.Substitute(e, values)
}

// forBranch rewrites conditions on a union for one of its branches.
func forBranch(r *logical.Union, branch logical.Branch, conditions []expr) []expr {
	values := make(map[*logical.Var]expr, len(r.Vars))
	for i, v := range r.Vars {
		values[v] = branch.Exprs[i]
	}
	return logical.Each(conditions, func(e expr) expr { return logical.Substitute(e, values) })
}

// joinKey matches an equality between an expression of own and a value from an outer row.
func (l *Lowerer) joinKey(condition expr, own logical.Set) (inner, outer expr, ok bool) {
	compare, ok := cmp.Or(postponedIn(condition), condition).(*plan.Compare)
	if !ok || compare.Op != plan.Equal {
		return nil, nil, false
	}
	inner, outer = compare.Left, compare.Right
	if !l.reads(inner, own) {
		inner, outer = outer, inner
	}
	in, out := l.summarize(inner), l.summarize(outer)
	ok = in.Plain() && out.Plain() && len(in.Reads) > 0 && in.Reads.Within(own) && len(out.Reads) > 0 && !out.Reads.Meets(own)
	return inner, outer, ok
}
