package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// harmless reports whether a condition may be tested on rows of own that the user may not see.
func (l *Lowerer) harmless(condition expr, own logical.Set) bool {
	// An array that reads no row is searched, and not walked.
	condition = logical.Replace(condition, func(e expr) expr {
		if q, ok := e.(*plan.Quantified); ok && searchesArray(q) && l.fixed(q.Array, own) {
			return logical.Equals(q.Value, q.Array)
		}
		return nil
	})
	return plan.Leaves(func(e expr) plan.Leaf {
		if v, ok := logical.Constant(e); ok {
			return plan.Fixed(v)
		}
		switch e := e.(type) {
		case *logical.Var:
			if own[e] {
				return plan.OfRow
			}
			return plan.Large
		case *plan.Param:
			return plan.Large
		case *plan.And, *plan.Or, *plan.Not, *plan.Compare, *plan.In:
			return plan.Compound // Those that are fixed are as harmless as their operands.
		}
		if sum := logical.Summarize(e); sum.Plain() && !sum.Reads.Meets(own) {
			return plan.Large
		}
		l.budget.Spend(1)
		return plan.Compound
	}).Harmless(condition)
}

// passes reports whether a condition may go below a barrier: it is harmless, and cannot fail there.
// An equality may have a value such as auth.uid() that can, since ahead computes that before any row.
// At a view's barrier, any comparison of a column may have any such value.
func (l *Lowerer) passes(r *logical.Compute, condition expr, own logical.Set) bool {
	sum := l.summarize(condition)
	if r.View && l.comparedValues(condition, own) != nil {
		sum.Fallible = false
	} else if _, key, ok := l.equality(condition, own); ok && sum.Fallible {
		values := l.summarize(key.operands()...)
		sum.Fallible = values.Input || len(values.Reads) > 0
	}
	return !sum.Fallible && l.harmless(condition, own) && !sum.Reads.Meets(l.fragile(r.Input))
}

// comparedValues gives the fixed values that a condition compares a column with, or nil if it has another form.
func (l *Lowerer) comparedValues(condition expr, own logical.Set) []expr {
	if _, key, ok := l.equality(condition, own); ok {
		return slices.DeleteFunc(key.operands(), func(e expr) bool { return e == nil })
	}
	if v, _, other := comparison(condition, own); v != nil && l.fixed(other, own) {
		return []expr{other}
	}
	return nil
}

// fragile gives the columns of r that stand for an expression which can fail. A condition on
// one would have that expression put into it, and would compute it for rows that r leaves out.
func (l *Lowerer) fragile(r logical.Rel) logical.Set {
	return l.standingFor(r, func(sum logical.Summary) bool { return sum.Fallible }, logical.Set{})
}

// queried gives the columns of r that stand for a subquery. A probe would compute a condition on one before any row.
func (l *Lowerer) queried(r logical.Rel) logical.Set {
	return l.standingFor(r, func(sum logical.Summary) bool { return sum.Subquery }, logical.Set{})
}

// standingFor adds to found the columns of r that are computed from an expression which passes a test.
func (l *Lowerer) standingFor(r logical.Rel, test func(logical.Summary) bool, found logical.Set) logical.Set {
	l.budget.Spend(1)
	define := func(defs ...logical.Def) {
		for _, d := range defs {
			if sum := l.summarize(d.Expr); test(sum) || sum.Reads.Meets(found) {
				found[d.Var] = true
			}
		}
	}
	switch r := r.(type) {
	case *logical.Select:
		for _, item := range r.Items {
			l.standingFor(item.Rel, test, found)
		}
	case *logical.Window:
		l.standingFor(r.Input, test, found)
	case *logical.Limit:
		l.standingFor(r.Input, test, found)
	case *logical.Compute:
		l.standingFor(r.Input, test, found)
		define(r.Defs...)
	case *logical.Group:
		l.standingFor(r.Input, test, found)
		define(r.Keys...)
	case *logical.Union:
		for _, branch := range r.Branches {
			l.standingFor(branch.Rel, test, found)
			for i, v := range r.Vars {
				define(logical.Def{Var: v, Expr: branch.Exprs[i]})
			}
		}
	}
	return found
}

// ahead has the rows below a barrier raise the errors of the values in the conditions that passed it
// before they read anything. To raise one only when a row gets that far would give the row away.
func (s *scope) ahead(in stream, passed []expr, own logical.Set) stream {
	var values []expr
	for _, condition := range passed {
		if s.summarize(condition).Fallible {
			values = append(values, s.comparedValues(condition, own)...)
		}
	}
	if len(values) == 0 {
		return in
	}
	f := s.over(nil)
	if scan := plan.Driver(in.node); scan != nil && scan.Gate == nil {
		computed := f.expr(logical.Not(logical.Force(values...)))
		for i, probe := range scan.Probes {
			scan.Probes[i].When = computed
			if probe.When != nil {
				scan.Probes[i].When = logical.And(computed, probe.When)
			}
		}
		return in
	}
	none := &plan.Map{Input: unit().node, Where: f.expr(logical.Force(values...)), Columns: slices.Repeat([]expr{logical.Null}, len(in.layout))}
	in.node, in.streamed = &plan.Union{Inputs: []plan.Node{none, in.node}}, false
	return in
}
