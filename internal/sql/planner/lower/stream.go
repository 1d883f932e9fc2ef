package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// request is what a node asks of its input.
type request struct {
	// where must be applied. The hints are applied further up, and may narrow a scan.
	where, hints []expr
	// optional is further hints, which only an alternative plan uses.
	optional []expr
	// filter is what a scan must apply after its policy.
	filter []expr
	need   logical.Set
	// identified asks for the columns that tell rows apart.
	identified bool
	// limited says that a Limit takes the first rows in this order, and could stream them.
	limited bool
	order   []logical.Sort
	// anyTie says that the limit's ties cannot show, so that a plain key may break them.
	anyTie bool
	// joined says that other items are joined to the rows on their way there.
	joined bool
	// tied says that the limit does not break ties by these rows first.
	tied bool
}

// stream is a lowered relation.
type stream struct {
	node plan.Node
	// layout says what each column holds: a Var, or an expression that need not be computed again.
	layout []expr
	// identity tells the rows apart, and orders those that tie. The layout has its Vars, and need not have its hashes.
	identity []expr
	// streamed is set if the driving scan has taken up the request's order.
	streamed bool
}

func unit() stream { return stream{node: &plan.Values{Rows: [][]plan.Expr{{}}}} }

func (s *scope) filter(in stream, conditions []expr) stream {
	_, conditions = partition(conditions, isHint)
	if len(conditions) == 0 {
		return in
	}
	// A subquery costs most, so it goes last. The rest keep their order: one may guard the next.
	queries, plain := partition(conditions, func(e expr) bool { return s.summarize(e).Subquery })
	in.node = &plan.Map{Input: in.node, Where: s.over(in.layout).expr(logical.InTurn(append(plain, queries...)...))}
	return in
}

// project gives the stream exactly these columns.
func (s *scope) project(in stream, columns []expr) stream {
	if slices.Equal(in.layout, columns) {
		return in
	}
	mapped := plan.Map{Input: in.node}
	if filter, ok := in.node.(*plan.Map); ok && filter.Columns == nil {
		mapped = *filter
	}
	mapped.Columns = s.over(in.layout).exprs(columns)
	in.node, in.layout = &mapped, columns
	return in
}

// narrow drops the Vars that are not needed, and adds a column for each of extra.
func (s *scope) narrow(in stream, need logical.Set, extra ...expr) stream {
	kept := slices.DeleteFunc(slices.Clone(in.layout), func(e expr) bool {
		v, isVar := e.(*logical.Var)
		return isVar && !need[v] && !slices.Contains(in.identity, e) && !slices.Contains(extra, e)
	})
	return s.project(in, extended(kept, extra))
}

// provide makes sure that each of exprs is a column. It leaves rows whole if they all are.
func (s *scope) provide(in stream, need logical.Set, exprs []expr) stream {
	if len(extended(in.layout, exprs)) == len(in.layout) {
		return in
	}
	return s.narrow(in, need, exprs...)
}

// precompute computes those of exprs that hold a subquery, for a node that cannot.
func (s *scope) precompute(in stream, need logical.Set, exprs []expr) stream {
	queries, _ := partition(exprs, func(e expr) bool { return s.summarize(e).Subquery })
	return s.provide(in, need.With(exprs...), queries)
}

// extended is list followed by those of more that it lacks.
func extended(list, more []expr) []expr {
	list = slices.Clip(list)
	for _, e := range more {
		if !slices.Contains(list, e) {
			list = append(list, e)
		}
	}
	return list
}

func positions(layout, exprs []expr) []int {
	return logical.Each(exprs, func(e expr) int { return slices.Index(layout, e) })
}

func orderOver(layout []expr, order []logical.Sort) []value.Order {
	return logical.Each(order, func(key logical.Sort) value.Order {
		return value.Order{Column: slices.Index(layout, key.Expr), Descending: key.Descending, NullsFirst: key.NullsFirst}
	})
}

func partition[T any](list []T, test func(T) bool) (passed, failed []T) {
	for _, item := range list {
		if test(item) {
			passed = append(passed, item)
		} else {
			failed = append(failed, item)
		}
	}
	return passed, failed
}
