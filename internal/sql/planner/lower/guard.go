package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A guard is a condition that reads none of a relation's rows, such as "is an administrator". It is tested
// before the relation starts, whatever that is, so that nothing in there fails for a user whom it turns away.

// guardsOf takes the guards out of a join's own conditions, if anything may fail behind them.
func (l *Lowerer) guardsOf(r *logical.Select, pushed []expr) (guards []expr, rest *logical.Select) {
	// The join itself spends the steps for its conditions. Any more would cost a query some of its alternatives.
	if slices.ContainsFunc(r.Items, func(item logical.Item) bool { _, nested := item.Rel.(*logical.Select); return nested && !item.Outer }) {
		r = l.reduceOuter(r)
	}
	if len(r.Items) == 1 && onlyChecks(r.Items[0].Rel) {
		return nil, r
	}
	own := logical.SetOf(r.Exposed())
	guards, others := partition(r.Where, func(e expr) bool {
		sum := logical.Summarize(e)
		return !sum.Reads.Meets(own) && !sum.Volatile && !isHint(e) && !logical.IsLate(e) && logical.ChoosesRows(e)
	})
	if len(guards) == 0 || !logical.MayFail(&logical.Subquery{Rel: &logical.Select{Items: r.Items, Where: slices.Concat(guards[1:], others, pushed)}}) {
		return nil, r
	}
	// A subquery's guards come before those of the query around it, which may be what protects them.
	failing, ofToken := partition(guards, func(e expr) bool { return logical.FailsByRow(e) || l.summarize(e).Input })
	return append(ofToken, failing...), &logical.Select{Items: r.Items, Where: others}
}

// onlyChecks matches the branch of a union that is there to fail, whatever conditions have been moved into it.
func onlyChecks(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Compute:
		return onlyChecks(r.Input)
	case *logical.Limit:
		return r.Count == nil && r.Offset == nil && len(logical.Join(r.Input).Items) == 0
	default:
		return false
	}
}

// aboveBranches takes out of the conditions on a union those that must not be moved into its branches: the guards, if one branch only checks.
func (l *Lowerer) aboveBranches(union *logical.Union, conditions []expr) (guards, rest []expr) {
	if !slices.ContainsFunc(union.Branches, func(b logical.Branch) bool { return holdsChecks(b.Rel) }) {
		return nil, conditions
	}
	guards, others := l.guardsOf(logical.Filter(union, conditions...), nil)
	return guards, others.Where
}

func holdsChecks(r logical.Rel) (found bool) {
	logical.Rebuild(r, func(input logical.Rel) logical.Rel { found = found || holdsChecks(input); return input }, func(e expr) expr { return e })
	return found || onlyChecks(r)
}

// behind puts the rows of r behind some guards.
func (s *scope) behind(guards []expr, in stream, r logical.Rel) stream {
	if len(guards) == 0 {
		return in
	}
	safe, others := partition(guards, func(e expr) bool { return !s.summarize(e).Fallible })
	guard := logical.InTurn(append(safe, others...)...)
	starts := plan.Starts(&in.node)
	if slices.ContainsFunc(starts, func(start *plan.Node) bool { return !takesGuard(*start) }) {
		return s.joinBehind(guard, in, r)
	}
	for _, start := range starts {
		if scan, ok := (*start).(*plan.Scan); !ok || !s.guardScan(guard, scan) {
			*start = &plan.Map{Input: *start, Where: s.over(nil).expr(guard)}
		}
	}
	return in
}

// takesGuard matches the nodes that evaluate nothing before a guard which is put in or right above them.
func takesGuard(start plan.Node) bool {
	switch n := start.(type) {
	case *plan.Scan:
		return true
	case *plan.Values:
		return len(n.Rows) == 1 && len(n.Rows[0]) == 0
	default:
		return false
	}
}

// joinBehind makes the rows the right side of a join, whose left has a row only if the guard holds.
func (s *scope) joinBehind(guard expr, in stream, r logical.Rel) stream {
	if in.streamed {
		plan.StopStreaming(in.node)
	}
	right := plan.Apply{Plan: plan.NewSubplan(in.node, len(in.layout))}
	s.budget.Spend(len(s.args) / 8)
	for i := range s.args {
		right.Args = append(right.Args, &plan.Arg{Index: i})
	}
	right.Args = afresh(right.Args, s.summarizeRel(r))
	in.node, in.streamed = &plan.Join{Left: &plan.Map{Input: unit().node, Where: s.over(nil).expr(guard)}, Right: right}, false
	return in
}

// guardScan has each probe start with a guard, which keeps a limit able to stream the scan.
// It reports whether the scan also applies the guard to its rows.
func (s *scope) guardScan(guard expr, scan *plan.Scan) (applied bool) {
	f, sum := s.over(nil), s.summarize(guard)
	scan.Narrowed = scan.Narrowed || sum.Fallible
	if sum.Subquery {
		scan.Gate = nil
		for i, probe := range scan.Probes {
			given := []plan.Apply{f.given(guard)}
			if probe.When != nil {
				given = append(given, plan.Apply{Plan: rowIfTrue(), Args: []plan.Expr{probe.When}})
			}
			scan.Probes[i].When, scan.Probes[i].Given = nil, slices.Concat(given, probe.Given)
		}
		return false
	}
	holds := f.expr(guard)
	for i, probe := range scan.Probes {
		scan.Probes[i].When = holds
		if probe.When != nil {
			scan.Probes[i].When = logical.If(holds, probe.When, logical.False)
		}
	}
	if scan.Gate != nil {
		scan.Gate = logical.Or(&plan.TrueOrFails{Value: logical.Not(logical.IsTrue(holds))}, scan.Gate)
	}
	if sum.Fallible {
		scan.Filter = slices.Insert(scan.Filter, 0, holds)
	} else {
		scan.Where = slices.Insert(scan.Where, 0, holds)
	}
	return true
}

// given yields a row if a condition holds.
func (f *frame) given(condition expr) plan.Apply {
	return f.query(source{logical.Filter(&logical.Select{}, condition), logical.True})
}

// rowIfTrue is that for its only argument.
func rowIfTrue() *plan.Subplan {
	return plan.NewSubplan(&plan.Map{Input: unit().node, Where: &plan.Arg{}, Columns: []plan.Expr{logical.True}}, 1)
}

// waitsForRow reports whether a condition on a column must not have the column's value put into it. That reads none of
// own, so the condition would be tested before any row, and could fail on a value that no row has.
func (l *Lowerer) waitsForRow(condition expr, column logical.Def, own logical.Set) bool {
	if v, ok := logical.Constant(column.Expr); ok && v.IsNull() || l.reads(column.Expr, own) || !l.summarize(condition).Reads[column.Var] {
		return false
	}
	return logical.MayFail(column.Expr) || logical.FailsOn(condition, logical.Set{column.Var: true})
}

// tiedBranch has a branch of a union compute the columns for which some conditions wait.
func (l *Lowerer) tiedBranch(r *logical.Union, branch logical.Branch, conditions []expr) logical.Branch {
	if len(conditions) == 0 || logical.IsUnit(branch.Rel) {
		return branch
	}
	own, reads := logical.SetOf(branch.Rel.Exposed()), l.summarize(conditions...).Reads
	tied, exprs := &logical.Compute{Input: branch.Rel}, slices.Clone(branch.Exprs)
	for i, v := range r.Vars {
		if reads[v] && slices.ContainsFunc(conditions, func(e expr) bool { return l.waitsForRow(e, logical.Def{Var: v, Expr: exprs[i]}, own) }) {
			tied.Defs = append(tied.Defs, logical.Def{Var: &logical.Var{}, Expr: exprs[i]})
			exprs[i] = tied.Defs[len(tied.Defs)-1].Var
		}
	}
	if tied.Defs == nil {
		return branch
	}
	return logical.Branch{Rel: tied, Exprs: exprs}
}
