package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// withoutLifted drops the hashes that the binder put before keys which then turned out to be shown.
func withoutLifted(order []logical.Sort) []logical.Sort {
	_, kept := partition(order, func(key logical.Sort) bool { return logical.IsLifted(key.Expr) })
	return kept
}

// breakTies appends the identity to an order. It takes the last key's direction, so that one index serves both.
func breakTies(order []logical.Sort, identity []expr) []logical.Sort {
	return logical.BreakTies(order, identity, logical.Descends(order))
}

func withoutHashes(identity []expr) []expr {
	_, columns := partition(identity, func(e expr) bool { return logical.Hashed(e) != nil })
	return columns
}

// failsOnHiddenRow reports whether something in r can fail on a row whose order is hidden. Where a limit stops would then show.
func (l *Lowerer) failsOnHiddenRow(r logical.Rel) bool {
	hidden := logical.SetOf(r.Exposed())
	maps.DeleteFunc(hidden, func(v *logical.Var, _ bool) bool { return v.Hidden == nil && !v.Ungranted })
	return len(hidden) > 0 && logical.MayFailOnSomeRows(r)
}

// identityOf gives what tells a scan's rows apart.
func identityOf(r *logical.Scan, want request) []expr {
	if want.anyTie || bounded(r) {
		return logical.Each(r.Table.Key, func(column int) expr { return r.Vars[column] })
	}
	return r.Ties()
}

// identifying says which items of a join add to its identity, and which of those is first. One that the guess finds one row of does not.
// Nor does a hidden one that later items determine: its hash would bring together the reviews of one author.
func (g *graph) identifying(guess []step, want request) (identified map[*member]bool, leader *member) {
	if !want.identified || len(guess) == 0 {
		return nil, nil
	}
	identified, determined := map[*member]bool{}, logical.Set{}
	for i, st := range slices.Backward(guess) {
		if (i > 0 || st.Outer) && !g.expands(st) && g.single(st.Rel, st.inside()) {
			continue
		}
		scan, isScan := st.Rel.(*logical.Scan)
		isScan = isScan && !st.Outer && len(scan.Table.Key) > 0
		if !isScan || want.anyTie || len(determined) == 0 || logical.Hashed(scan.Ties()[0]) == nil || !g.single(scan, g.step(st.member, determined, false, nil).where) {
			identified[st.member], leader = true, st.member
		}
		if isScan {
			maps.Copy(determined, st.vars)
		}
	}
	if guess[0].Outer { // The one row on its left drives.
		leader = guess[0].member
	}
	return identified, leader
}

// listsLast moves back the lateral items of a hidden table that adds no ties. Their places would otherwise go before the items that stand for it.
func listsLast(guess []step, identified map[*member]bool) []step {
	silent := logical.Set{}
	lists, others := partition(guess, func(st step) bool {
		scan, isScan := st.Rel.(*logical.Scan)
		isList := !isScan && st.reads.Meets(silent)
		if isList || isScan && !identified[st.member] && len(scan.Table.Key) > 0 && logical.Hashed(scan.Ties()[0]) != nil {
			maps.Copy(silent, st.vars)
		}
		return isList
	})
	return append(others, lists...)
}

// startingFrom revises the guess for a page without an order, which can stop early only if the item that its ties come from drives.
func (g *graph) startingFrom(leader *member, guess []step, want request) []step {
	if leader == nil || leader == guess[0].member || !want.limited || len(want.order) > 0 {
		return guess
	}
	if scan, ok := leader.Rel.(*logical.Scan); ok {
		want.order = breakTies(nil, scan.Ties())
	}
	return g.arrange(want)
}
