package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The usual policy of a child says that its parent must be visible, and the usual query comes to the
// child from that parent. A window would look the parent up again, with all its policy, for each row.
// But the row that the query came from vouches that the policy's EXISTS has a row.
//
// What the voucher proves goes ahead of the policy, in an OR. The policy stays in the plan, so that
// the plan still changes with it. See journal/vouchers.md.

// voucher is a row that has passed its policy.
type voucher struct {
	*logical.Scan
	// equal has the conditions that equate a column of the scan at hand with one of the voucher's.
	equal []equated
}

type equated struct{ own, vouched *logical.Var }

// offerVoucher notes that a scan's columns come from rows that have passed its policy. A plain executor needs none.
func (l *Lowerer) offerVoucher(r *logical.Scan) {
	if l.live {
		for _, v := range r.Vars {
			l.secured[v] = r
		}
	}
}

// withhold keeps a scan's row from being a voucher until its result is called. That is for subqueries which
// the scan itself runs: either the row is not known to be visible, or their cells may outlive it.
func (l *Lowerer) withhold(r *logical.Scan) (release func()) {
	l.withheld = append(l.withheld, r)
	return func() { l.withheld = l.withheld[:len(l.withheld)-1] }
}

// vouchers lists the rows that some conditions take a value from. One that an outer join has padded is
// none, but then no row passes the conditions.
func (p prober) vouchers(where []expr) (found []voucher) {
	var equal []equated
	for _, e := range where {
		v, op, other := comparison(e, p.own)
		from, isVar := other.(*logical.Var)
		if op == plan.Equal && isVar && !slices.ContainsFunc(p.withheld, func(r *logical.Scan) bool { return slices.Contains(r.Vars, from) }) {
			equal = append(equal, equated{v, from})
		}
	}
	for _, eq := range equal {
		if r := p.secured[eq.vouched]; r != nil && !slices.ContainsFunc(found, func(w voucher) bool { return w.Scan == r }) {
			found = append(found, voucher{r, equal})
		}
	}
	return found
}

// vouched gives a policy that is equal to the one given on all rows that pass some conditions,
// the part of it that no voucher bears on, and whether any does.
func (p prober) vouched(policy expr, where []expr) (whole, rest expr, used bool) {
	vouchers := p.vouchers(where)
	if len(vouchers) == 0 || p.mayGuard(policy) || p.summarize(policy).Raises {
		return policy, policy, false
	}
	var all, others []expr
	for _, condition := range logical.Conjuncts(policy) {
		if proof, found := p.proof(condition, vouchers); found {
			all = append(all, &plan.Or{Terms: []expr{proof, condition}})
		} else {
			all, others = append(all, condition), append(others, condition)
		}
	}
	return logical.And(all...), logical.And(others...), len(others) < len(all)
}

// subplanOf closes the scope around a node. One that takes no column of a voucher has all of its own inside.
func (s *scope) subplanOf(node plan.Node, width int) subplan {
	sub := plan.NewSubplan(node, width)
	if sub.Vouched {
		sub.Vouched = false
		for v := range s.summarize(s.args...).Reads {
			sub.Vouched = sub.Vouched || s.secured[v] != nil
		}
	}
	return subplan{plan: sub, args: s.args}
}

// proof gives a condition without subqueries that implies a policy's, and whether any voucher has gone into it.
func (p prober) proof(condition expr, vouchers []voucher) (proof expr, found bool) {
	proof = monotone(condition, func(e expr) expr {
		sub, ok := e.(*logical.Subquery)
		if !ok || sub.Result != nil {
			return p.ifCheap(e, nil)
		}
		proved := logical.Or(logical.Each(vouchers, func(w voucher) expr { return p.finds(sub.Rel, w) })...)
		found = found || !logical.Is(proved, value.False)
		return proved
	})
	return proof, found && !logical.Is(proof, value.False)
}

// finds gives a condition under which a voucher is one of a relation's rows.
func (p prober) finds(r logical.Rel, w voucher) expr {
	query := logical.Join(r)
	if len(query.Items) != 1 || query.Items[0].Outer {
		return logical.False
	}
	scan, ok := query.Items[0].Rel.(*logical.Scan)
	if !ok || scan.Table != w.Table || scan.As != w.As || scan.Current != w.Current {
		return logical.False
	}
	inner := logical.SetOf(scan.Vars)
	return monotone(logical.And(query.Where...), func(e expr) expr {
		v, op, other := comparison(e, inner)
		if own, _ := other.(*logical.Var); op == plan.Equal && slices.Contains(w.equal, equated{own, w.Vars[slices.Index(scan.Vars, v)]}) {
			return logical.True
		}
		return p.ifCheap(e, inner)
	})
}

// ifCheap gives a condition that cannot fail and needs no subquery, clock or unknown column, or else false.
func (l *Lowerer) ifCheap(e expr, unknown logical.Set) expr {
	if sum := l.summarize(e); !sum.Plain() || sum.Fallible || sum.Time || sum.Reads.Meets(unknown) || isHint(e) {
		return logical.False
	}
	return e
}

// monotone maps the terms of a condition's ANDs and ORs. If each new term implies the old, so does the whole.
func monotone(e expr, term func(expr) expr) expr {
	inner := func(e expr) expr { return monotone(e, term) }
	switch e := e.(type) {
	case *plan.And:
		return logical.And(logical.Each(e.Terms, inner)...)
	case *plan.Or:
		return logical.Or(logical.Each(e.Terms, inner)...)
	}
	return term(e)
}
