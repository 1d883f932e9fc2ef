package lower

import (
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// Query lowers a SELECT. It leaves the description of its parameters and columns to the caller.
// If the plan has alternatives, the Lowerer belongs to it from then on.
func (l *Lowerer) Query(q *logical.Query) *plan.Query {
	s := l.newScope()
	q = l.openViews(q)
	l.canPry = sync.OnceValue(func() bool { return l.FailsOnRows(q) })
	l.audit.needs = l.needsOf(q)
	l.asksUntil = l.budget.Left - askingSteps
	first := s.plan(q)
	first.HashesTies = l.hashes
	first.Args = s.sessionArgs()
	if s.inDoubt(q) {
		first.Alternatives = sync.OnceValue(func() []*plan.Query { return s.alternatives(q, first) })
	}
	return first
}

func (s *scope) plan(q *logical.Query) *plan.Query {
	order := withoutLifted(q.Order)
	rows := s.relation(q.Rel, request{need: s.summarize(slices.Concat(q.Outputs, logical.Keys(order))...).Reads, identified: true})
	order = breakTies(order, rows.identity)
	if exprs := slices.Concat(q.Outputs, logical.Keys(order)); slices.Contains(positions(rows.layout, exprs), -1) {
		rows = s.project(rows, extended(nil, exprs))
	}
	finished := &plan.Query{
		Root:     plan.NewSubplan(rows.node, len(rows.layout)),
		Order:    orderOver(rows.layout, order),
		Sorted:   q.Sorted,
		Identity: positions(rows.layout, withoutHashes(rows.identity)),
		Output:   positions(rows.layout, q.Outputs),
		Tables:   s.tables,
		Scans:    s.scans,
	}
	s.audit.check(finished)
	return finished
}

// Scalar lowers an expression over one row.
func (l *Lowerer) Scalar(e logical.Expr, row []*logical.Var) *plan.Scalar {
	s := l.newScope()
	lowered := s.over(logical.Exprs(row)).expr(e)
	return &plan.Scalar{Expr: lowered, Args: s.sessionArgs()}
}

// Step lowers one write or locking read.
func (l *Lowerer) Step(st *logical.Step) *plan.Step {
	s := l.newScope()
	out := &plan.Step{Action: st.Action, Table: st.Table, Joined: st.Joined, Output: st.Output, Unread: st.Unread}
	target, created := logical.Exprs(st.Target), logical.Exprs(st.New)

	// The source's row is the target, then whatever else the step reads of it.
	var layout []expr
	if st.Action != plan.Insert {
		layout = target
	}
	reads := l.summarize(slices.Concat(st.Change.Row, st.Returning, []expr{st.Recheck})...).Reads
	extra, _ := partition(st.Source.Exposed(), func(v *logical.Var) bool { return reads[v] })
	layout = extended(layout, logical.Exprs(extra))

	source := st.Source
	var batch expr
	if st.Locking != nil {
		batch = &logical.Literal{}
	}
	if batch != nil || len(st.Order) > 0 {
		source = &logical.Limit{Input: source, Order: st.Order, Count: batch}
	}
	out.Source = s.over(nil).pass(l.yield(source, layout...))

	f := s.over(layout)
	out.Recheck = f.expr(st.Recheck)
	out.Change = change(st.Change, f, s.over(created))
	switch st.Action {
	case plan.Insert:
		f = s.over(created)
	case plan.Update:
		f = s.over(slices.Concat(created, layout[len(target):]))
	}
	out.Returning = f.exprs(st.Returning)
	if c := st.Conflict; c != nil {
		both := s.over(slices.Concat(target, created))
		out.Conflict = &plan.Conflict{
			Indexes: c.Indexes, Set: c.Set, Where: both.expr(c.Where), Existing: checks(c.Existing, both), Change: change(c.Change, both, s.over(created)),
		}
	}
	if st.Locking != nil {
		out.Locking = new(*st.Locking)
		out.Locking.Count, out.Locking.Offset = f.expr(st.Locking.Count), f.expr(st.Locking.Offset)
		// The placeholder was numbered when the source first read it. Its twin goes last.
		out.Source.Args[slices.IndexFunc(out.Source.Args, isArg(s.indexes[batch]))] = s.argument(&logical.Literal{})
	}
	out.Args = s.sessionArgs()
	return out
}

func isArg(index int) func(plan.Expr) bool {
	return func(e plan.Expr) bool {
		arg, ok := e.(*plan.Arg)
		return ok && arg.Index == index
	}
}

func change(c plan.Change, source, created *frame) plan.Change {
	if c.Row == nil {
		return plan.Change{}
	}
	return plan.Change{Row: source.exprs(c.Row), Checks: checks(c.Checks, created)}
}

func checks(list []plan.Check, f *frame) []plan.Check {
	return logical.Each(list, func(c plan.Check) plan.Check { return plan.Check{Holds: f.expr(c.Holds), Err: c.Err} })
}
