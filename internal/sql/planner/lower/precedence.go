package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file reads from a query as it is written what must be tested before each of its hazards.
// Lowering restates conditions in many ways, but keeps their columns and constants. So those stand for a test.

// mark is a column or a constant that a test reads.
type mark any

// marksOf lists the marks of some conditions. A subquery's first column stands for all that is its own.
func marksOf(conditions ...expr) (marks []mark) {
	for _, condition := range conditions {
		logical.Replace(condition, func(e expr) expr {
			if v, ok := logical.Constant(e); ok && !v.IsNull() && v.Kind() != value.KindBool {
				marks = append(marks, v)
			}
			switch e := e.(type) {
			case *logical.Var:
				marks = append(marks, e)
			case *logical.Subquery:
				for v := range logical.Summarize(e).Reads {
					marks = append(marks, v)
				}
				if columns := e.Rel.Exposed(); len(columns) > 0 {
					marks = append(marks, columns[0])
				}
				return e
			}
			return nil
		})
	}
	return marks
}

// precedence gathers the conditions that are written before each hazard.
type precedence struct {
	*Lowerer
	hazards map[expr]bool
	marks   map[expr][]mark
	// ahead has the conditions of the joins in hand that come before a hazard.
	ahead map[expr][]expr
	// needs has the marks that come before a hazard wherever it stands.
	needs map[expr]map[mark]bool
	// stored has the columns of tables, and replaced those of unions. Only the first are sure to stay in a condition.
	stored, replaced logical.Set
}

// needsOf gives the marks that a plan must have tested before each hazard of a query.
func (l *Lowerer) needsOf(q *logical.Query) map[expr]map[mark]bool {
	whole := &logical.Subquery{Rel: q.Rel, Result: logical.Force(slices.Concat(q.Outputs, logical.Keys(q.Order))...)}
	p := precedence{l, map[expr]bool{}, map[expr][]mark{}, map[expr][]expr{}, map[expr]map[mark]bool{}, logical.Set{}, logical.Set{}}
	for _, e := range logical.Hazards(whole) {
		if _, isColumn := e.(*logical.Var); !isColumn {
			p.hazards[e] = true
		}
	}
	if len(p.hazards) > 0 {
		p.expr(whole, nil)
	}
	maps.DeleteFunc(p.needs, func(_ expr, marks map[mark]bool) bool {
		maps.DeleteFunc(marks, func(m mark, _ bool) bool {
			v, isColumn := m.(*logical.Var)
			return isColumn && (!p.stored[v] || p.replaced[v])
		})
		return len(marks) == 0
	})
	return p.needs
}

// expr visits an expression that stands behind some guards and branches.
func (p *precedence) expr(e expr, guards []expr) {
	logical.Replace(e, func(e expr) expr {
		if p.hazards[e] {
			p.require(e, slices.Concat(logical.Each(slices.Concat(ends(guards), ends(p.ahead[e])), p.marksOf)...))
		}
		switch e := e.(type) {
		case *plan.Caught, *plan.TrueOrFails:
		case *plan.Case:
			passed := slices.Clone(guards)
			for i, condition := range e.Conditions {
				p.expr(condition, passed)
				passed = append(passed, condition)
				p.expr(e.Results[i], passed)
			}
			p.expr(e.Else, passed)
		case *logical.Subquery:
			p.rel(e.Rel, guards)
			p.expr(e.Result, slices.Concat(guards, p.passedBy(e.Rel)))
		default:
			return nil
		}
		return e
	})
}

// maxFollowed bounds the conditions that are followed for one hazard, and the marks for one condition.
const maxFollowed = 24

// ends cuts the middle out of a list that is longer.
func ends[T any](list []T) []T {
	if len(list) <= maxFollowed {
		return list
	}
	return slices.Concat(list[:maxFollowed/2], list[len(list)-maxFollowed/2:])
}

func (p *precedence) marksOf(condition expr) []mark {
	marks, known := p.marks[condition]
	if !known {
		marks = ends(marksOf(logical.Truth(condition)))
		p.marks[condition] = marks
	}
	return marks
}

func (p *precedence) require(hazard expr, marks []mark) {
	p.budget.Spend(len(marks) / 4)
	elsewhere, common := p.needs[hazard], map[mark]bool{}
	for _, m := range marks {
		if elsewhere == nil || elsewhere[m] {
			common[m] = true
		}
	}
	p.needs[hazard] = common
}

func (p *precedence) rel(r logical.Rel, guards []expr) {
	switch r := r.(type) {
	case *logical.Scan:
		maps.Copy(p.stored, logical.SetOf(r.Vars))
	case *logical.Union:
		maps.Copy(p.replaced, logical.SetOf(r.Vars))
	case *logical.Compute:
		if r.Guard != nil {
			p.expr(r.Guard, guards)
			p.rel(&logical.Compute{Input: r.Input, Defs: r.Defs}, append(slices.Clip(guards), r.Guard))
			return
		}
	case *logical.Select:
		own := logical.SetOf(r.Exposed())
		// A guard of the user's own hides nothing from them.
		inner, _ := partition(tests(r.Where), func(e expr) bool { sum := logical.Summarize(e); return !sum.Reads.Meets(own) && !sum.Input })
		p.join(r, guards, inner, func(_ expr, visit func()) { visit() })
		return
	}
	logical.Rebuild(r, func(input logical.Rel) logical.Rel { p.rel(input, guards); return input }, func(e expr) expr { p.expr(e, guards); return e })
}

// tests leaves out the conditions that drop no row, or that have no fixed place.
func tests(conditions []expr) []expr {
	kept, _ := partition(conditions, func(e expr) bool {
		return logical.ChoosesRows(e) && !logical.IsLate(e) && !logical.Summarize(e).Volatile
	})
	return kept
}

// passedBy lists the conditions that all rows of r have passed.
func (p *precedence) passedBy(r logical.Rel) (passed []expr) {
	switch r := r.(type) {
	case *logical.Select:
		for _, item := range r.Items {
			if !item.Outer {
				passed = append(passed, p.passedBy(item.Rel)...)
			}
		}
		return append(passed, tests(r.Where)...)
	case *logical.Compute, *logical.Group, *logical.Window, *logical.Limit:
		logical.Rebuild(r, func(input logical.Rel) logical.Rel { passed = p.passedBy(input); return input }, func(e expr) expr { return e })
		return passed
	default:
		return nil
	}
}

// behind runs visit with more conditions ahead of the hazards that e has on a row.
func (p *precedence) behind(e expr, row logical.Set, conditions func() []expr, visit func()) {
	outer := p.ahead
	if hazards := logical.HazardsOn(e, row); len(hazards) > 0 {
		p.ahead = maps.Clone(outer)
		more := conditions()
		for _, hazard := range hazards {
			p.ahead[hazard] = slices.Concat(outer[hazard], more)
		}
	}
	visit()
	p.ahead = outer
}

// join visits a Select. Its own guards come before all that reads its rows. One that is itself an
// item may be merged with the join around it, so that has its say on each part by itself.
func (p *precedence) join(r *logical.Select, outer, inner []expr, around func(part expr, visit func())) {
	own, guards := logical.SetOf(r.Exposed()), slices.Concat(outer, inner)
	for i, item := range r.Items {
		earlier, whole := &logical.Select{Items: r.Items[:i], Where: r.Where}, &logical.Subquery{Rel: item.Rel}
		afterEarlier := func(part expr, visit func()) {
			p.behind(part, own, func() []expr { return joinedWith(logical.Summarize(part).Reads, earlier, own) }, visit)
		}
		around(whole, func() {
			if nested, ok := item.Rel.(*logical.Select); ok {
				p.join(nested, guards, nil, afterEarlier)
			} else {
				afterEarlier(whole, func() { p.rel(item.Rel, guards) })
			}
		})
	}
	where := checksLast(r.Where, own)
	for i, e := range where {
		reads := logical.Summarize(e).Reads
		before := func() []expr {
			read, _ := partition(r.Items, func(item logical.Item) bool { return reads.Meets(logical.SetOf(item.Rel.Exposed())) })
			return p.passedBy(&logical.Select{Items: read, Where: where[:i]})
		}
		around(e, func() {
			if reads.Meets(own) {
				p.behind(e, own, before, func() { p.expr(e, guards) })
			} else {
				p.expr(e, outer)
			}
		})
	}
}

// joinedWith lists the plain conditions on those of a join's first items that have some columns, or are joined to them.
func joinedWith(columns logical.Set, first *logical.Select, own logical.Set) (found []expr) {
	later := maps.Clone(own)
	for _, v := range first.Exposed() {
		delete(later, v)
	}
	waiting, _ := partition(tests(first.Where), func(e expr) bool { sum := logical.Summarize(e); return sum.Plain() && !sum.Reads.Meets(later) })
	for {
		items, _ := partition(first.Items, func(item logical.Item) bool { return columns.Meets(logical.SetOf(item.Rel.Exposed())) })
		reached := logical.SetOf((&logical.Select{Items: items}).Exposed())
		var more []expr
		if more, waiting = partition(waiting, func(e expr) bool { return logical.Summarize(e).Reads.Meets(reached) }); len(more) == 0 {
			return found
		}
		found, columns = append(found, more...), reached.With(more...)
	}
}
