package lower

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// maxRearranged bounds the items of a join whose order is open to question.
const maxRearranged = 12

// rearrange gives the order in which a join is run. It starts from the schema's guess, which alone
// says how ties are broken.
func (g *graph) rearrange(guess []step, want request) []step {
	unsteady := func(m *member) bool { return !m.Outer && !steady(m.Rel) || g.summarizeRel(m.Rel).Explicit }
	if !g.asks() || len(guess) < 2 || len(guess) > maxRearranged || guess[0].Outer ||
		slices.ContainsFunc(g.members, unsteady) || g.summarize(g.where...).Explicit {
		return guess
	}
	first := g.first(guess[0], want)
	steps, placed := []step{first}, maps.Clone(first.vars)
	waiting := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m == first.member })
	for len(waiting) > 0 {
		next := g.next(waiting, placed)
		steps = append(steps, next)
		maps.Copy(placed, next.vars)
		waiting = slices.DeleteFunc(waiting, func(m *member) bool { return m == next.member })
	}
	return steps
}

// steady reports whether a relation breaks its ties alike whatever conditions are pushed into it.
func steady(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Select:
		return len(r.Items) == 0 || len(r.Items) == 1 && steady(r.Items[0].Rel)
	case *logical.Union:
		return !slices.ContainsFunc(r.Branches, func(b logical.Branch) bool { return !steady(b.Rel) })
	case *logical.Compute:
		return steady(r.Input)
	case *logical.Group:
		return steady(r.Input)
	case *logical.Window:
		return steady(r.Input)
	default:
		return true
	}
}

// first picks the item that drives the join. Any that reads no other can.
func (g *graph) first(guess step, want request) step {
	if g.seemsSingle(guess.Rel, guess.where) {
		return guess
	}
	remoteness, candidates := 0, []step{guess}
	if g.correlated(guess.where) {
		remoteness = 1
	}
	for _, m := range g.members {
		if m != guess.member && !m.Outer && g.available(m.reads, nil, nil) {
			candidates = append(candidates, g.step(m, nil, true, want.hints))
		}
	}
	if !want.limited {
		g.rank(candidates, nil)
	}
	st := g.pick("first", candidates, remoteness)
	if st.member != guess.member {
		st.hints = slices.Concat(st.hints, g.eitherSide(st))
	}
	// Keys from the other items do for a limit what starting from them does for a whole join.
	if want.limited && len(st.hints) == len(g.step(st.member, nil, true, want.hints).hints) && g.sorts(st, want.order) {
		st.optional = []expr{g.joins(st.member, g.where)}
	}
	return st
}

// correlated reports whether conditions read a row of an enclosing query.
func (g *graph) correlated(conditions []expr) bool {
	return !g.summarize(conditions...).Reads.Within(g.own)
}

// filters reports whether an item has a condition of its own.
func (g *graph) filters(st step, placed logical.Set) bool {
	return slices.ContainsFunc(st.where, func(e expr) bool { return !g.reads(e, placed) })
}

// rank sorts the items that can come next. Of those that are found as narrowly, one that filters goes first.
func (g *graph) rank(candidates []step, placed logical.Set) {
	scores := map[*member]int{}
	for _, st := range candidates {
		scores[st.member] = 2 * g.score(st, placed)
		if g.filters(st, placed) {
			scores[st.member]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b step) int { return scores[b.member] - scores[a.member] })
}

// next picks an item to join.
func (g *graph) next(waiting []*member, placed logical.Set) step {
	candidates := g.candidates(waiting, placed, false, nil)
	if len(candidates) == 1 {
		return candidates[0]
	}
	g.rank(candidates, placed)
	// A lookup that drops nothing can wait. Between the others, only the data can tell.
	doubtful, _ := partition(candidates[1:], func(st step) bool {
		return g.connected(st, placed) && (g.filters(st, placed) || !g.seemsSingle(st.Rel, st.where))
	})
	return g.pick("next", append(candidates[:1], doubtful...), 1)
}

func (g *graph) pick(place string, candidates []step, remoteness int) step {
	name := fmt.Sprint(place, remoteness, logical.Each(candidates, func(st step) string {
		if scan, ok := st.Rel.(*logical.Scan); ok {
			return scan.Table.Name
		}
		return fmt.Sprintf("%T", st.Rel)
	}))
	return candidates[g.decide(question{name, len(candidates), remoteness})]
}
