package lower

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// way picks the probes of a scan. Beside the schema's guess, it may go without keys from any
// subquery, or be split by any one condition, of the query or of the policy. The optional conditions
// are applied further up, like hints, but the guess leaves them out.
//
// It reports whether the probes are not the guess, and may follow from hints that the guess does not use.
func (p prober) way(conditions, optional []expr) (chosen choice, narrowed bool) {
	factors := append(logical.Each(conditions, p.implied), p.policy()...)
	guess := p.all(factors)
	if !p.asks() || p.inPolicy || guess.rating() == narrowest && !guess.sourced() {
		return guess, false
	}
	remoteness, all := 0, slices.Clip(conditions)
	if p.summarize(conditions...).Reads.Within(p.own) {
		if p.scan.Policy != nil {
			all = append(all, logical.Conjuncts(p.scan.Policy)...)
		}
	} else {
		remoteness = 1
	}
	ways, own := []choice{guess}, []bool{false}
	add := func(c choice, ofQuery bool) {
		if !slices.ContainsFunc(ways, func(known choice) bool { return p.describe(known, true) == p.describe(c, true) }) {
			ways, own = append(ways, c), append(own, ofQuery)
		}
	}
	unsourced := func(except int) (rest []choice) {
		for i, factor := range factors {
			if i != except && !factor.sourced() {
				rest = append(rest, factor)
			}
		}
		return rest
	}
	if guess.sourced() {
		add(p.all(unsourced(-1)), false)
	}
	for i, e := range slices.Concat(all, optional) {
		implied, except := anything(), -1
		if i < len(all) {
			implied, except = factors[i], i
		}
		p.ofPolicy = i >= len(conditions) && i < len(all)
		for _, factor := range p.splits(e, implied) {
			if split := p.splitBy(p.all(unsourced(except)), factor); split != nil {
				add(split, !p.ofPolicy)
			}
		}
	}
	name := fmt.Sprint("probes", remoteness, logical.Each(ways, func(c choice) string { return p.describe(c, false) }))
	answer := p.decide(question{name, len(ways), remoteness})
	return ways[answer], own[answer]
}

func (c choice) sourced() bool { return slices.ContainsFunc(c, probe.sourced) }

// splits lists what a condition can split probes by, given what it was found to imply. That left
// out the keys which the schema does not promise to be few.
func (p prober) splits(e expr, implied choice) (factors []choice) {
	if implied.sourced() || len(implied) > 1 && implied.rating() >= indirect {
		factors = append(factors, implied)
	}
	if sum := p.summarize(e); !sum.Subquery || sum.Volatile || !sum.Reads.Meets(p.own) {
		return factors
	}
	if sub, ok := e.(*logical.Subquery); ok && sub.Result == nil && p.walked(sub) == nil {
		found := p.keysOfRows(sub)
		return append(factors, logical.Each(found[len(factors):], func(k keyed) choice { return k.probes })...)
	}
	p.anyKeys = true
	if len(factors) == 0 {
		if bold := p.implied(e); bold.sourced() {
			factors = append(factors, bold)
		}
	}
	return factors
}

// splitBy gives the product of probes and a factor. It gives nil if that is large, or narrows nothing.
func (p prober) splitBy(c, factor choice) (product choice) {
	narrows := false
	for _, left := range c {
		for _, right := range factor {
			narrows = narrows || slices.ContainsFunc(right.keys, func(k key) bool { return !left.hasKey(k.column) })
			both := p.merge(left, right)
			if len(both.keys) == len(left.keys) && len(right.bounds)+len(right.when)+len(right.given) == 0 {
				return nil
			}
			product = append(product, both)
		}
	}
	if !narrows || len(c) > 1 && len(product) > maxProbes {
		return nil
	}
	return product
}

// describe names the columns of some probes. If asked to, it also tells their sources apart.
func (p prober) describe(c choice, exactly bool) string {
	probes := logical.Each(c, func(one probe) string {
		p.budget.Spend(1)
		keys := logical.Each(one.keys, func(k key) string {
			name := "expression"
			if !p.isDerived(k.column) {
				name = p.scan.Vars[k.column].Name
			}
			if exactly {
				return fmt.Sprintf("%s %p", name, k.from)
			}
			return fmt.Sprint(name, k.from != nil)
		})
		slices.Sort(keys)
		return fmt.Sprint(keys, len(one.bounds), len(one.when), len(one.given))
	})
	slices.Sort(probes)
	return strings.Join(probes, "|")
}
