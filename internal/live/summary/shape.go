// Package summary does once for a node the work on a range that reads no claim. A Summary adds up its
// rows, so that each user pays only for its policy's verdict on a few totals. A Sieve filters its
// changes in a wide commit.
//
// Both lie below the policy, as an index does. They evaluate nothing that reads a claim, and split rows
// by every column that such an expression reads. So a policy passes either all the rows of a Total or
// none, and whatever comes of a verdict stays in the user's own windows.
//
// Both are only caches: what they give follows from the range and the position. Whoever they cannot
// serve reads the rows instead, and gets the same result. They have no goroutine. Their users do the
// work between them, a piece at a time, when they need it.
package summary

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Shape is the part of a Group on a Scan that reads no claim.
type Shape struct {
	condition
	// Rows are grouped by split and by keys.
	keys []plan.Expr
	// aggregates lack any Filter that is left to the user. In place of one with DISTINCT there is the
	// zero Aggregate: its inputs are among the keys, so the user takes them from the samples.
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
	if !ok {
		return nil
	}
	s := &Shape{condition: conditionOf(scan), keys: slices.Clip(group.Keys)}
	var inputs []plan.Expr
	for _, a := range group.Aggregates {
		if s.personal(a.Filter) {
			s.splitBy(a.Filter)
			a.Filter = nil
		}
		if a.Distinct {
			s.keys = append(s.keys, a.Inputs...)
			if a.Filter != nil {
				s.keys = append(s.keys, a.Filter)
			}
			a = plan.Aggregate{}
		} else if _, divisible := a.Func.New(false, a.Order).(builtin.Divisible); !divisible {
			return nil
		}
		s.aggregates, inputs = append(s.aggregates, a), append(append(inputs, a.Inputs...), a.Filter)
	}
	s.splitByProbes()
	unsplit := func(column int) bool { return !slices.Contains(s.split, column) }
	if key := scan.Table.Key; len(key) > 0 && !slices.ContainsFunc(key, unsplit) { // There would be a total for each row.
		return nil
	}
	if slices.ContainsFunc(slices.Concat(s.keys, inputs), s.personal) {
		return nil
	}
	s.sampled = withColumns(s.split, slices.Concat(s.where, s.filter, s.keys)...)
	s.reads = s.origins(withColumns(s.sampled, inputs...))
	return s
}

// splitByProbes lets a user tell which totals its other ranges hold too. One with a single probe
// must ask only for ranges that do not overlap.
func (s *Shape) splitByProbes() {
	if len(s.scan.Probes) == 1 {
		return
	}
	for _, probe := range s.scan.Probes {
		for _, key := range probe.Keys {
			s.splitBy(&plan.Column{Index: key.Column})
		}
		if probe.Span != nil {
			s.splitBy(&plan.Column{Index: probe.Span.Column})
		}
	}
}

// Filters reports whether the totals of an aggregate have only the rows that pass its Filter. If not,
// the user must check that on their samples.
func (s *Shape) Filters(aggregate int) bool { return s.aggregates[aggregate].Filter != nil }

// Bound is a Shape with the values of the arguments that it reads.
type Bound struct {
	*Shape
	args []value.Value
	text string
}

// Bind gives nil if the shape may not be shared with these arguments.
func (s *Shape) Bind(args []value.Value) *Bound {
	b := s.bind(args)
	b.add(" by ", args, s.keys...)
	for _, a := range s.aggregates {
		if b.add(" and ", args, a.Filter); a.Func != nil {
			b.add(fmt.Sprintf("%q %v %v ", a.Func.Name, a.Func.Args, a.Order), args, a.Inputs...)
		}
	}
	if b.private {
		return nil
	}
	return &Bound{Shape: s, args: b.args, text: string(b.text)}
}
