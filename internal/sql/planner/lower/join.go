package lower

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// join lowers a Select to a chain of Joins, each of which looks up its right side for a left row.
func (s *scope) join(r *logical.Select, want request) stream {
	g := s.graph(r, want.where)
	guess := g.arrange(want)
	identified, leader := g.identifying(guess, want)
	steps := g.rearrange(g.startingFrom(leader, guess, want), want)
	identities := map[*member][]expr{}

	// needs[i] is what the steps from i on, and the request, read.
	needs := make([]logical.Set, len(steps)+1)
	needs[len(steps)] = want.need.With(slices.Concat(g.postponed, g.last)...)
	for i, st := range slices.Backward(steps) {
		needs[i] = logical.Set{}
		maps.Copy(needs[i], needs[i+1].With(st.where...))
		maps.Copy(needs[i], st.reads)
	}

	rows, placed, applied := unit(), logical.Set{}, 0
	applyPostponed := func(count int) {
		for _, e := range g.droppingFirst(g.postponed[applied:count], g.postponed[count:], placed) {
			rows = s.filter(rows, []expr{e})
		}
		applied = count
	}
	for i, st := range steps {
		if st.hazardous {
			applyPostponed(g.due(placed))
		}
		maps.Copy(placed, st.vars)
		known := len(rows.identity)
		switch {
		case i == 0 && !st.Outer:
			rows = s.relation(st.Rel, request{
				where: st.where, hints: st.hints, optional: st.optional, need: needs[1], identified: identified[st.member],
				limited: want.limited, order: want.order, anyTie: want.anyTie, tied: want.tied || st.member != leader, joined: want.joined || len(steps) > 1,
			})
			if !identified[st.member] {
				rows.identity = nil
			}
			rows = s.testChain(rows, g, steps)
		case g.expands(st):
			rows = s.expand(s.narrow(rows, needs[i]), st.Rel.(*logical.Expand), request{need: needs[i], identified: want.identified})
			rows = s.filter(rows, st.where)
		default:
			var done bool
			if rows, done = s.testItem(rows, steps[0], st, needs[i+1], identified[st.member]); !done {
				rows = s.attach(s.narrow(rows, needs[i]), st, needs[i+1], identified[st.member])
			}
		}
		identities[st.member] = rows.identity[known:]
	}
	rows.identity = slices.Concat(logical.Each(listsLast(guess, identified), func(st step) []expr { return identities[st.member] })...)
	applyPostponed(len(g.postponed))
	late, last := partition(g.last, logical.IsLate)
	return s.checkLast(s.filter(rows, last), late)
}

// checkLast applies late checks. A scan takes them if it has nothing left to test, since a group that stands right on one holds no rows.
func (s *scope) checkLast(in stream, checks []expr) stream {
	scan, isScan := in.node.(*plan.Scan)
	if !isScan || !s.live || len(checks) == 0 || !s.summarize(checks...).Plain() || slices.ContainsFunc(scan.Filter, hasSubquery) {
		return s.filter(in, checks)
	}
	scan.Filter = append(scan.Filter, s.over(in.layout).exprs(checks)...)
	return in
}

func hasSubquery(e plan.Expr) (found bool) {
	plan.EachSubquery(e, func(*plan.Subquery) { found = true })
	return found
}

// withoutLateChecks drops the late checks of a join, other than guards. That is for a plan which would
// compute them for other rows than the join's, or only for some.
func (l *Lowerer) withoutLateChecks(r logical.Rel) logical.Rel {
	join, ok := r.(*logical.Select)
	if !ok || !slices.ContainsFunc(join.Where, logical.IsLate) {
		return r
	}
	_, kept := partition(join.Where, func(e expr) bool { return logical.IsLate(e) && !l.summarize(e).Raises })
	return &logical.Select{Items: join.Items, Where: kept}
}

// expands reports whether an item is a function of the rows before it.
func (g *graph) expands(st step) bool {
	_, isExpand := st.Rel.(*logical.Expand)
	return isExpand && !st.Outer && st.reads.Meets(g.own)
}

// attach joins one more item. The conditions on an outer item see its padded rows.
func (s *scope) attach(left stream, st step, need logical.Set, identified bool) stream {
	inside := st.inside()
	after := st.where[len(inside):]
	want := request{where: inside, hints: st.hints, need: need.With(after...), identified: identified}
	apply, right := s.over(left.layout).apply(func(inner *scope) stream {
		rows := inner.relation(st.Rel, want)
		if !want.identified {
			rows.identity = nil
		}
		// Only the item's own Vars may leave. Anything else would wrongly be NULL in a padded row.
		columns, _ := partition(rows.layout, func(e expr) bool {
			v, isVar := e.(*logical.Var)
			return isVar && (want.need[v] && st.vars[v] || slices.Contains(rows.identity, e))
		})
		return inner.project(rows, columns)
	})
	apply.Args = afresh(apply.Args, s.summarizeRel(st.Rel))
	left.node = &plan.Join{Left: left.node, Right: apply, Outer: st.Outer}
	left.layout = slices.Concat(left.layout, right.layout)
	left.identity = slices.Concat(left.identity, right.identity)
	return s.filter(left, after)
}

// step is an item of a join in its place, with the conditions that can first be applied there.
type step struct {
	*member
	where, hints, optional []expr
}

// inside is the conditions that the item itself applies.
func (st step) inside() []expr {
	if st.Outer {
		return nil
	}
	return st.where
}

// arrange orders the items: at each point, the one that is found most narrowly from those before.
func (g *graph) arrange(want request) []step {
	steps := make([]step, 0, len(g.members))
	placed := logical.Set{}
	for waiting := slices.Clone(g.members); len(waiting) > 0; {
		next := g.best(waiting, placed, len(steps) == 0, want)
		if len(steps) == 0 && len(waiting) > 1 {
			next.hints = slices.Concat(next.hints, g.eitherSide(next))
		}
		steps = append(steps, next)
		maps.Copy(placed, next.vars)
		waiting = slices.DeleteFunc(waiting, func(m *member) bool { return m == next.member })
	}
	return steps
}

// candidates lists the items that can come next. An outer one waits for all others that can.
func (g *graph) candidates(waiting []*member, placed logical.Set, first bool, hints []expr) []step {
	ready, _ := partition(waiting, func(m *member) bool {
		return g.available(m.reads, placed, nil) && !slices.ContainsFunc(m.awaits, func(other *member) bool { return slices.Contains(waiting, other) })
	})
	if inner, _ := partition(ready, func(m *member) bool { return !m.Outer }); len(inner) > 0 {
		ready = inner
	} else {
		ready = ready[:1]
	}
	return logical.Each(ready, func(m *member) step { return g.step(m, placed, first, hints) })
}

func (g *graph) connected(st step, placed logical.Set) bool {
	return st.reads.Meets(placed) || g.summarize(st.where...).Reads.Meets(placed)
}

func (g *graph) score(st step, placed logical.Set) int {
	score := int(g.rate(st.Rel, st.where))
	if g.connected(st, placed) {
		score += int(narrowest) + 1 // Anything is better than a cross join.
	}
	return score
}

func (g *graph) best(waiting []*member, placed logical.Set, first bool, want request) step {
	candidates := g.candidates(waiting, placed, first, want.hints)
	if len(candidates) == 1 {
		return candidates[0]
	}
	best, bestScore := candidates[0], -1
	for _, st := range candidates {
		if score := g.score(st, placed); score > bestScore {
			best, bestScore = st, score
		}
	}
	if first && want.limited {
		return g.driver(candidates, best, want.order)
	}
	return best
}

// driver prefers the item that a limit's order comes from, so that the limit can stop early. If
// only another item narrows the join, that one supplies the driver's keys, or may turn out to.
func (g *graph) driver(candidates []step, best step, order []logical.Sort) step {
	i := slices.IndexFunc(candidates, func(st step) bool { return g.sorts(st, order) })
	if i < 0 {
		return best
	}
	st := candidates[i]
	own, others := g.rate(st.Rel, st.where), everything
	for _, other := range candidates {
		if other.member != st.member {
			others = max(others, g.rate(other.Rel, other.where))
		}
	}
	if own >= selective || others == everything || own >= indirect && own >= others {
		return st
	}
	st.hints = append([]expr{g.joins(st.member, g.where)}, st.hints...)
	if others == broad || g.rate(st.Rel, slices.Concat(st.where, st.hints)) >= indirect {
		return st
	}
	return best
}

// sorts reports whether an item has the first key of an order.
func (g *graph) sorts(st step, order []logical.Sort) bool {
	if len(order) == 0 {
		return false
	}
	first := order[0].Expr
	if values := logical.Hashed(first); values != nil {
		first = values[0]
	}
	key, _ := first.(*logical.Var)
	return st.vars[key] || g.derivable(order[0].Expr, st.vars)
}

// joins is true for the rows of m that the other items join with, under some conditions.
func (g *graph) joins(m *member, where []expr) expr {
	rest := &logical.Select{Where: where}
	for _, other := range g.members {
		if other != m {
			rest.Items = append(rest.Items, other.Item)
		}
	}
	return &logical.Subquery{Rel: rest}
}

// maxSides bounds the terms for which eitherSide plans a join of their own.
const maxSides = 8

// eitherSide restates each OR that spans several items, such as "I own it or it is shared with me",
// as a hint on the first item alone. It gives none if that item is found narrowly anyway.
func (g *graph) eitherSide(first step) (hints []expr) {
	spans := func(e expr) bool { return !g.available(g.summarize(e).Reads, nil, first.vars) }
	for i, e := range g.where {
		or, ok := cmp.Or(hintIn(e), e).(*plan.Or)
		if !ok || len(or.Terms) > maxSides || first.Outer || !spans(or) || g.rate(first.Rel, first.where) >= indirect {
			continue
		}
		hints = append(hints, logical.Or(logical.Each(or.Terms, func(term expr) expr {
			if !spans(term) {
				return term
			}
			conditions := logical.Conjuncts(term)
			if isHint(e) { // That join is run, over rows that a view hides.
				conditions = logical.Each(conditions, asHint)
			}
			return g.joins(first.member, slices.Concat(g.where[:i], conditions, g.where[i+1:]))
		})...))
	}
	return hints
}
