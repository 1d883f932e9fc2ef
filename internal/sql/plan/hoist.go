package plan

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// A value such as current_date is a subquery, so a Map computes whatever reads it, and remembers each
// row. That parts an aggregate over "the last 30 days" from its scan. Hoisting computes such values
// first, and passes them as arguments to a Group that stands right on the Scan.

// Deferred is Value, or its error as a value.Failed, for the Arg that it becomes to raise.
type Deferred struct{ Value Expr }

// Eval implements Expr.
func (e *Deferred) Eval(env *Env) (value.Value, error) {
	v, err := e.Value.Eval(env)
	if err != nil {
		return value.Failed(err), nil
	}
	return v, nil
}

// hoister rewrites one Group, in a subplan with some arguments.
type hoister struct {
	args int
	// times become the arguments after those.
	times []Expr
	// columns computes the Group's input from the Scan's rows, unless it is nil.
	columns []Expr
	// stuck is set once the Maps are known to be needed.
	stuck bool
}

// hoistTimes gives nil unless the Maps between a Group and its Scan have no subquery but such values.
// It takes over the Scan.
func hoistTimes(group *Group, args int) *Map {
	h := hoister{args: args}
	scan, conditions := h.flatten(group.Input)
	if h.stuck || len(h.times) == 0 || group.Order != nil {
		return nil
	}
	inner := &Group{Input: scan, Keys: h.inlineAll(group.Keys)}
	for _, a := range group.Aggregates {
		a.Inputs, a.Filter = h.inlineAll(a.Inputs), h.inline(a.Filter)
		inner.Aggregates = append(inner.Aggregates, a)
	}
	if h.stuck {
		return nil
	}
	scan.Filter, scan.Probes = slices.Concat(scan.Filter, conditions), slices.Clone(scan.Probes)
	for i, probe := range scan.Probes {
		if probe.Span != nil {
			span := *probe.Span
			span.Low, span.High = h.replace(span.Low), h.replace(span.High)
			scan.Probes[i].Span = &span
		}
	}
	return h.join(inner)
}

// flatten finds the Scan under some Maps, and their conditions over its rows.
func (h *hoister) flatten(node Node) (scan *Scan, conditions []Expr) {
	m, isMap := node.(*Map)
	if !isMap {
		scan, _ = node.(*Scan)
		h.stuck = h.stuck || scan == nil
		return scan, nil
	}
	scan, conditions = h.flatten(m.Input)
	if m.Where != nil {
		conditions = append(conditions, h.inline(m.Where))
	}
	if m.Columns != nil {
		h.columns = h.inlineAll(m.Columns)
	}
	return scan, conditions
}

func (h *hoister) inlineAll(exprs []Expr) []Expr {
	inlined := make([]Expr, len(exprs))
	for i, e := range exprs {
		inlined[i] = h.inline(e)
	}
	return inlined
}

// inline restates an expression over the Scan's rows. It puts no computed column inside another
// expression, where that could be evaluated twice or meet a Let.
func (h *hoister) inline(e Expr) Expr {
	if column, ok := e.(*Column); ok && h.columns != nil {
		return h.columns[column.Index]
	}
	var restate func(Expr) Expr
	restate = func(e Expr) Expr {
		if column, ok := e.(*Column); ok && h.columns != nil {
			_, plain := h.columns[column.Index].(*Column)
			h.stuck = h.stuck || !plain
			return h.columns[column.Index]
		}
		_, isSubquery := e.(*Subquery)
		h.stuck = h.stuck || isSubquery
		return Rewrite(e, restate)
	}
	return restate(h.replace(e))
}

// replace puts arguments in place of the values that depend only on the time.
func (h *hoister) replace(e Expr) Expr {
	if timeOf(e) == nil {
		return Rewrite(e, h.replace)
	}
	text := Format(e, nil)
	i := slices.IndexFunc(h.times, func(known Expr) bool { return Format(known, nil) == text })
	if i < 0 {
		i, h.times = len(h.times), append(h.times, e)
	}
	return &Arg{Index: h.args + i}
}

// timeOf gives the node of a subquery that computes one value from the time and arguments alone.
// That must not change at each commit, as its group is then computed afresh.
func timeOf(e Expr) *Map {
	sub, ok := e.(*Subquery)
	if !ok || sub.Exists || slices.ContainsFunc(sub.Args, computed) {
		return nil
	}
	m, ok := sub.Plan.Node.(*Map)
	if !ok || m.Where != nil || len(m.Columns) != 1 {
		return nil
	}
	clock, ok := m.Input.(*Clock)
	EachSubquery(m.Columns[0], func(*Subquery) { ok = false })
	if !ok || clock.Loose || clock.Reached != nil || clock.Tick() < time.Second {
		return nil
	}
	return m
}

func computed(e Expr) bool {
	switch e.(type) {
	case *Arg, *Const:
		return false
	default:
		return true
	}
}

// join gives the rows of the inner Group for the present values of the times.
func (h *hoister) join(inner *Group) *Map {
	width := len(inner.Keys) + len(inner.Aggregates)
	left, right := &Map{Input: &Values{Rows: [][]Expr{{}}}}, Apply{Plan: NewSubplan(inner, width)}
	for i := range h.args {
		right.Args = append(right.Args, &Arg{Index: i})
	}
	for i, e := range h.times {
		m := timeOf(e)
		deferred := NewSubplan(&Map{Input: m.Input, Columns: []Expr{&Deferred{Value: m.Columns[0]}}}, 1)
		left.Columns = append(left.Columns, &Subquery{Apply: Apply{Plan: deferred, Args: e.(*Subquery).Args}})
		right.Args = append(right.Args, &Column{Index: i})
	}
	out := &Map{Input: &Join{Left: left, Right: right}, Columns: make([]Expr, width)}
	for i := range width {
		out.Columns[i] = &Column{Index: len(h.times) + i}
	}
	return out
}
