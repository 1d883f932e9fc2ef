// Package summary adds up the rows of a range once for a node, so that each user pays only for its
// policy's verdict on a few totals.
//
// A Summary lies below the policy, as an index does. It evaluates nothing that reads a claim, and
// splits its rows by every column that such an expression reads. So a policy passes either all the
// rows of a Total or none, and whatever comes of a verdict stays in the user's own windows.
//
// It is only a cache: its totals follow from the range and the position. Whoever it cannot serve reads
// the rows instead, and gets the same result. It has no goroutine. Its users do its work between
// them, a piece at a time, when they need it.
package summary

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Shape is the part of a Group on a Scan that reads no claim.
type Shape struct {
	scan *plan.Scan
	// conjuncts pick the rows. Each of the others is left to the user.
	conjuncts []plan.Expr
	// split is the columns that the user's part reads. Rows are grouped by those and by keys.
	split []int
	keys  []plan.Expr
	// aggregates lack any Filter that is left to the user.
	aggregates []plan.Aggregate
	// sampled is the columns that a Total's sample keeps, and reads those whose changes matter.
	sampled []int
	reads   entry.ColumnSet
}

// ShapeOf gives nil unless the group stands on a scan, and can be computed from totals.
func ShapeOf(group *plan.Group) *Shape {
	if known, ok := group.Memo.Load().(*Shape); ok {
		return known
	}
	shape := newShape(group)
	group.Memo.Store(shape)
	return shape
}

func newShape(group *plan.Group) *Shape {
	scan, ok := group.Input.(*plan.Scan)
	personal := func(e plan.Expr) bool { return !group.Common.Has(e) }
	if !ok || slices.ContainsFunc(group.Keys, personal) {
		return nil
	}
	s := &Shape{scan: scan, keys: slices.Clip(group.Keys)}
	splitBy := func(exprs ...plan.Expr) {
		plan.EachColumn(func(column int) { s.split = append(s.split, column) }, exprs...)
	}
	splitBy(scan.Policy)
	for _, e := range scan.Where {
		if personal(e) {
			splitBy(e)
		} else {
			s.conjuncts = append(s.conjuncts, e)
		}
	}
	if slices.ContainsFunc(scan.Filter, personal) { // One may guard the next, so they stay together.
		splitBy(scan.Filter...)
	} else {
		s.conjuncts = append(s.conjuncts, scan.Filter...)
	}
	for _, a := range group.Aggregates {
		if _, divisible := a.Func.New(a.Distinct, a.Order).(builtin.Divisible); !divisible || a.Distinct || slices.ContainsFunc(a.Inputs, personal) {
			return nil
		}
		if personal(a.Filter) {
			splitBy(a.Filter)
			a.Filter = nil
		}
		s.aggregates = append(s.aggregates, a)
	}
	s.splitByProbes()
	s.split = sorted(s.split)
	if key := scan.Table.Key; len(key) > 0 && !slices.ContainsFunc(key, func(column int) bool { return !slices.Contains(s.split, column) }) {
		return nil // There would be a total for each row.
	}
	s.findColumns(group)
	return s
}

func sorted(columns []int) []int {
	slices.Sort(columns)
	return slices.Compact(columns)
}

// splitByProbes lets a user tell which totals its other ranges hold too. Those of one probe never overlap.
func (s *Shape) splitByProbes() {
	if len(s.scan.Probes) == 1 {
		return
	}
	for _, probe := range s.scan.Probes {
		for _, key := range probe.Keys {
			s.split = append(s.split, key.Column)
		}
		if probe.Span != nil {
			s.split = append(s.split, probe.Span.Column)
		}
	}
}

func (s *Shape) findColumns(group *plan.Group) {
	read := func(column int) {
		if f := s.scan.Derived.Formula(column); f != nil {
			s.reads |= entry.Columns(f.Reads...)
		} else {
			s.reads |= entry.Columns(column)
		}
	}
	s.sampled = slices.Clone(s.split)
	plan.EachColumn(func(column int) { s.sampled = append(s.sampled, column) }, slices.Concat(s.conjuncts, group.Keys)...)
	s.sampled = sorted(s.sampled)
	for _, column := range s.sampled {
		read(column)
	}
	for _, a := range s.aggregates {
		plan.EachColumn(read, a.Filter)
		plan.EachColumn(read, a.Inputs...)
	}
}

// Filters reports whether the totals of an aggregate have only the rows that pass its Filter. If not,
// the user must check that on their samples.
func (s *Shape) Filters(aggregate int) bool { return s.aggregates[aggregate].Filter != nil }

// Bound is a Shape with the values of the arguments that it reads.
type Bound struct {
	*Shape
	args []value.Value
	// text is equal for those that compute the same.
	text string
}

// Bind gives nil if an argument that the shape reads has failed. It keeps none of the others.
func (s *Shape) Bind(args []value.Value) *Bound {
	b := &Bound{Shape: s, args: make([]value.Value, len(args))}
	failed := false
	var keep func(plan.Expr) plan.Expr
	keep = func(e plan.Expr) plan.Expr {
		if arg, ok := e.(*plan.Arg); ok {
			if failed = failed || args[arg.Index].Err() != nil; !failed {
				b.args[arg.Index] = args[arg.Index].Clone()
			}
		}
		return plan.Rewrite(e, keep)
	}
	text := fmt.Appendf(nil, "%q %p %v", s.scan.As, s.scan.Derived, s.split)
	describe := func(label string, exprs ...plan.Expr) {
		text = append(text, label...)
		for _, e := range exprs {
			if e != nil {
				text = append(append(text, plan.Format(keep(e), b.args)...), ';')
			}
		}
	}
	describe(" where ", s.conjuncts...)
	describe(" by ", s.keys...)
	for _, a := range s.aggregates {
		describe(fmt.Sprintf(" %q %v ", a.Func.Name, a.Func.Args), a.Inputs...)
		describe(" filter ", a.Filter)
	}
	if b.text = string(text); failed {
		return nil
	}
	return b
}
