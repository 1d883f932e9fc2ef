package lower

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// graph is a Select taken apart for ordering.
type graph struct {
	*Lowerer
	members []*member
	own     logical.Set
	// where is all conditions as they were given. Each is also in one of the next four.
	where      []expr
	classes    []*class
	conditions []condition
	// postponed is applied after the last item, in its order, and then last.
	postponed, last []expr
}

type member struct {
	logical.Item
	vars, reads logical.Set
	// hazardous is set if it can fail on a withheld row of the others. Then it awaits some that it does not read.
	hazardous bool
	awaits    []*member
}

type condition struct {
	expr  expr
	reads logical.Set
}

// class is columns that are equal to each other, and to value if that is set.
type class struct {
	vars  []*logical.Var
	value expr
}

func (l *Lowerer) graph(r *logical.Select, where []expr) *graph {
	r = l.reduceOuter(logical.Filter(r, where...))
	g := &graph{Lowerer: l, own: logical.Set{}, where: r.Where}
	if len(r.Items) == 0 {
		g.last = r.Where
		return g
	}
	for _, item := range r.Items {
		m := &member{Item: item, vars: logical.SetOf(item.Rel.Exposed())}
		if len(r.Items) > 1 {
			m.reads = l.summarizeRel(item.Rel).Reads
		}
		l.budget.Spend(1 + len(m.vars)/8)
		g.members = append(g.members, m)
		maps.Copy(g.own, m.vars)
	}
	rest := r.Where
	if len(r.Items) > 1 {
		rest = g.findClasses(rest)
	}
	overtakes := len(r.Items) > 1
	for _, e := range checksLast(rest, g.own) {
		sum := l.summarize(e)
		switch {
		case sum.Volatile || logical.IsLate(e):
			g.last = append(g.last, e)
		case overtakes && g.mayQuoteWithheld(e, sum):
			g.postponed, g.conditions = append(g.postponed, e), append(g.conditions, condition{meanwhile(e), sum.Reads})
		default:
			g.conditions = append(g.conditions, condition{e, sum.Reads})
		}
		overtakes = overtakes || sum.Subquery
	}
	g.postponeItems()
	return g
}

// reduceOuter makes an outer item inner if a condition rejects its padded rows, and merges it.
func (l *Lowerer) reduceOuter(r *logical.Select) *logical.Select {
	for i, item := range slices.Backward(r.Items) {
		if item.Outer {
			vars := logical.SetOf(item.Rel.Exposed())
			l.budget.Spend(len(r.Where))
			if !slices.ContainsFunc(r.Where, func(e expr) bool { return rejectsNulls(e, vars) }) {
				continue
			}
		} else if _, nested := item.Rel.(*logical.Select); !nested {
			continue
		}
		inner := logical.Join(item.Rel)
		return l.reduceOuter(&logical.Select{
			Items: slices.Concat(r.Items[:i], inner.Items, r.Items[i+1:]), Where: slices.Concat(inner.Where, r.Where),
		})
	}
	return r
}

// rejectsNulls reports whether a condition cannot be true when all of vars are NULL.
func rejectsNulls(e expr, vars logical.Set) bool {
	rejects := func(e expr) bool { return rejectsNulls(e, vars) }
	switch e := cmp.Or(hintIn(e), e).(type) {
	case *plan.And:
		return slices.ContainsFunc(e.Terms, rejects)
	case *plan.Or:
		return !slices.ContainsFunc(e.Terms, func(e expr) bool { return !rejects(e) })
	default:
		return slices.ContainsFunc(required(e), func(e expr) bool {
			v, isVar := e.(*logical.Var)
			return isVar && vars[v]
		})
	}
}

// required lists parts of a condition that are not NULL whenever it is true.
func required(e expr) []expr {
	switch e := e.(type) {
	case *plan.Not:
		if test, ok := e.Value.(*plan.IsNull); ok {
			return strictParts(test.Value)
		}
	case *plan.Quantified:
		if !e.All {
			return append(strictParts(e.Value), strictParts(e.Array)...)
		}
	}
	return strictParts(e)
}

// strictParts lists e, and parts of it that make it NULL if they are.
func strictParts(e expr) []expr {
	var operands []expr
	switch e := e.(type) {
	case *plan.Compare, *plan.Not:
		operands = logical.Operands(e)
	case *plan.In:
		operands = []expr{e.Value}
	case *plan.Call:
		if e.Func.Strict {
			operands = e.Args
		}
	case *plan.Case:
		if len(e.Results) == 1 && e.Results[0] == logical.Null {
			operands = []expr{e.Else}
		}
	}
	parts := []expr{e}
	for _, operand := range operands {
		parts = append(parts, strictParts(operand)...)
	}
	return parts
}

// findClasses gathers equalities into classes, and returns the other conditions.
func (g *graph) findClasses(where []expr) (rest []expr) {
	classOf := map[*logical.Var]*class{}
	var others []expr
	for _, e := range where {
		left, right := g.equated(e)
		if left == nil {
			others = append(others, e)
			continue
		}
		for _, v := range []*logical.Var{left, right} {
			if classOf[v] == nil {
				classOf[v] = &class{vars: []*logical.Var{v}}
				g.classes = append(g.classes, classOf[v])
			}
		}
		if into, from := classOf[left], classOf[right]; into != from {
			for _, v := range from.vars {
				into.vars, classOf[v] = append(into.vars, v), into
			}
			from.vars = nil
		}
	}
	for _, e := range others {
		v, key, ok := g.equality(e, g.own)
		if c := classOf[v]; ok && len(key.values) == 1 && c != nil && c.value == nil {
			c.value = key.values[0]
		} else {
			rest = append(rest, e)
		}
	}
	return rest
}

// equated matches an equality between two different columns of the join.
func (g *graph) equated(e expr) (left, right *logical.Var) {
	if compare, ok := e.(*plan.Compare); ok && compare.Op == plan.Equal {
		left, _ = compare.Left.(*logical.Var)
		right, _ = compare.Right.(*logical.Var)
	}
	if left == right || !g.own[left] || !g.own[right] {
		return nil, nil
	}
	return left, right
}

// available reports whether all of reads are known, given the placed columns and more.
func (g *graph) available(reads, placed, more logical.Set) bool {
	for v := range reads {
		if g.own[v] && !placed[v] && !more[v] {
			return false
		}
	}
	return true
}

// step finds the conditions that m would take if it came after the placed columns.
func (g *graph) step(m *member, placed logical.Set, first bool, hints []expr) step {
	g.budget.Spend(1 + len(g.classes) + len(g.conditions))
	st := step{member: m}
	for _, c := range g.classes {
		anchor := c.value
		if i := slices.IndexFunc(c.vars, func(v *logical.Var) bool { return placed[v] }); anchor == nil && i >= 0 {
			anchor = c.vars[i]
		}
		for _, v := range c.vars {
			switch {
			case !m.vars[v]:
			case anchor == nil:
				anchor = v
			default:
				st.where = append(st.where, logical.Equals(v, anchor))
			}
		}
	}
	for _, c := range g.conditions {
		if g.available(c.reads, placed, m.vars) && (first || c.reads.Meets(m.vars)) {
			st.where = append(st.where, c.expr)
		}
	}
	if !first {
		st.where = g.withoutRiskyHints(st.where, m.vars)
	}
	if first && !m.Outer {
		st.hints, _ = partition(hints, func(e expr) bool { return g.available(g.summarize(e).Reads, nil, m.vars) })
	}
	return st
}
