package lower

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// maxDisjuncts bounds the probes of one disjunction, and maxProbes those of a product.
	maxDisjuncts = 256
	maxProbes    = 32
)

// choice is a disjunction of probes that a condition implies. An empty one is false.
type choice []probe

func anything() choice { return choice{{}} }

// probe is a plan.Probe before lowering, with all the bounds that its span may be picked from.
type probe struct {
	when, given []expr
	keys        []key
	bounds      []bound
	rating      rating
	// exceptional marks an alternative that only a guard or IS NULL limits, such as "or is an
	// administrator" and "or belongs to no tenant". It is taken to add few rows for most users.
	exceptional bool
	// fallback marks the first of two probes, if it only stands in when a value of the second fails.
	fallback bool
}

type key struct {
	column int
	null   bool
	values []expr
	array  expr
	from   *source
	// ofPolicy says that the policy has the source.
	ofPolicy bool
}

func (k key) operands() []expr { return append(slices.Clip(k.values), k.array) }

// bound is one end of a span. Without an op, it is a prefix.
type bound struct {
	column int
	op     plan.Operator
	value  expr
}

func (p probe) operands() (all []expr) {
	for _, k := range p.keys {
		all = append(all, k.operands()...)
	}
	for _, b := range p.bounds {
		all = append(all, b.value)
	}
	return slices.DeleteFunc(all, func(e expr) bool { return e == nil })
}

func (p probe) unbounded() bool { return len(p.keys)+len(p.bounds) == 0 }

func (p probe) hasKey(column int) bool {
	return slices.ContainsFunc(p.keys, func(k key) bool { return k.column == column })
}

func (p probe) sourced() bool {
	return slices.ContainsFunc(p.keys, func(k key) bool { return k.from != nil })
}

func (c choice) rating() rating {
	usual, _ := partition(c, func(p probe) bool { return !p.exceptional })
	if len(usual) == 0 {
		usual = c
	}
	worst := narrowest
	for _, p := range usual {
		worst = min(worst, p.rating)
	}
	return worst
}

// prober derives probes for one scan.
type prober struct {
	*Lowerer
	scan *logical.Scan
	own  logical.Set
	// anyKeys takes keys even from a subquery that may read a whole table.
	anyKeys bool
	// ofPolicy is set while the conditions are the policy's.
	ofPolicy bool
}

func (l *Lowerer) prober(scan *logical.Scan) prober {
	l.budget.Spend(len(scan.Vars) / 8)
	return prober{Lowerer: l, scan: scan, own: logical.SetOf(scan.Vars)}
}

// choose picks the probes for rows that pass both the conditions and the policy.
func (p prober) choose(conditions []expr) choice {
	return p.all(append(logical.Each(conditions, p.implied), p.policy()...))
}

// policy gives what each conjunct of the policy implies.
func (p prober) policy() []choice {
	factors, known := p.policies[p.scan]
	if !known && p.scan.Policy != nil {
		p.ofPolicy = true
		factors = logical.Each(logical.Conjuncts(p.scan.Policy), p.implied)
		p.policies[p.scan] = factors
	}
	return factors
}

// implied gives probes that hold every row for which a condition is true.
func (p prober) implied(e expr) choice {
	e = cmp.Or(hintIn(e), e)
	if condition := postponedIn(e); condition != nil {
		return p.meanwhileProbes(condition)
	}
	sum := p.summarize(e)
	switch {
	case sum.Volatile, logical.Is(e, value.True):
		return anything()
	case logical.Is(e, value.False):
		return nil
	case !sum.Reads.Meets(p.own) && sum.Subquery:
		return choice{{given: []expr{e}}}
	case !sum.Reads.Meets(p.own):
		return choice{{when: []expr{e}}}
	}
	switch e := e.(type) {
	case *plan.And:
		return p.all(logical.Each(e.Terms, p.implied))
	case *plan.Or:
		return p.branches(e.Terms, slices.Repeat([]expr{logical.True}, len(e.Terms)), logical.False, false)
	case *plan.Case:
		if isChecked(e) {
			return p.checked(e)
		}
		return p.branches(e.Conditions, e.Results, e.Else, true)
	}
	if cases := p.byCases(e); cases != nil {
		return p.implied(cases)
	}
	if inside := logical.Unsealed(e); inside != nil {
		if found, ok := p.exactProbes(logical.Truth(inside)); ok {
			return found
		}
	}
	return p.byColumn(e, sum)
}

// byColumn is implied for one test of a column or an expression.
func (p prober) byColumn(e expr, sum logical.Summary) choice {
	e = p.onColumn(e)
	if v, k, ok := p.equality(e, p.own); ok {
		k.column = slices.Index(p.scan.Vars, v)
		return choice{p.merge(probe{}, probe{keys: []key{k}, rating: p.rateKey(k)})}
	}
	if v, op, other := comparison(e, p.own); v != nil && op != plan.NotEqual && op != plan.Equal && !p.reads(other, p.own) {
		if other = p.looseBound(op, other); other == nil {
			return anything()
		}
		return choice{{bounds: []bound{{slices.Index(p.scan.Vars, v), op, other}}, rating: broad}}
	}
	if sum.Subquery {
		return p.throughSubquery(e)
	}
	if found := p.computed(e); found != nil {
		return found
	}
	return anything()
}

// byCases restates `x IS NOT DISTINCT FROM $1` and `x = coalesce($1, …)` as a disjunction on
// whether the value is NULL. The condition implies that. It gives nil for any other.
func (p prober) byCases(e expr) expr {
	switch e := e.(type) {
	case *plan.Not:
		if call, ok := e.Value.(*plan.Call); ok && call.Func.Name == logical.IsDistinct {
			x, y := call.Args[0], call.Args[1]
			return logical.Or(logical.Equals(x, y), logical.And(&plan.IsNull{Value: x}, &plan.IsNull{Value: y}))
		}
	case *plan.Compare:
		v, op, other := comparison(e, p.own)
		if first, ok := other.(*plan.Coalesce); ok && !p.fixed(other, p.own) && p.fixed(first.Terms[0], p.own) {
			return logical.Or(&plan.Compare{Op: op, Left: v, Right: first.Terms[0]}, &plan.IsNull{Value: first.Terms[0]})
		}
	}
	return nil
}

// branches treats a CASE, or an OR, as a disjunction. A branch with operands that can fail is
// guarded by the failure of those earlier conditions that read no row. Behind any other, its probes raise no error.
func (p prober) branches(conditions, results []expr, otherwise expr, isCase bool) choice {
	var alternatives []choice
	var passed probe
	behind := false
	add := func(parts ...expr) {
		found := p.implied(logical.And(parts...))
		if len(passed.when) > 0 && !found.trivial() && p.summarize(parts...).Fallible {
			found = logical.Each(found, func(one probe) probe { return p.merge(passed, one) })
		}
		if behind {
			found = p.unlessFailing(found)
		}
		alternatives = append(alternatives, found)
	}
	for i, condition := range conditions {
		fixed := p.fixed(condition, p.own)
		behind = behind || isCase && !fixed
		add(condition, results[i])
		if fixed {
			passed.when = append(passed.when, logical.Not(logical.IsTrue(condition)))
		} else if !p.reads(condition, p.own) {
			behind = true
		}
	}
	add(otherwise)
	return p.any(alternatives)
}

// any combines what the terms of a disjunction imply.
func (p prober) any(alternatives []choice) choice {
	either := slices.Concat(alternatives...)
	if len(either) > maxDisjuncts {
		return anything()
	}
	for i, one := range either {
		if (choice{one}).trivial() {
			return anything()
		}
		either[i].exceptional = one.exceptional || one.unbounded() || len(one.keys) == 1 && one.keys[0].null
		if p.summarize(one.when...).Fallible {
			either[i].when = []expr{&plan.TrueOrFails{Value: logical.And(one.when...)}}
		}
	}
	return either
}

// all combines what the terms of a conjunction imply. Simple terms all go into one probe. Each of
// the others, best first, then splits those probes that it makes narrower.
func (p prober) all(factors []choice) choice {
	var base probe
	var rest []choice
	for _, factor := range factors {
		switch {
		case len(factor) == 0:
			return nil
		case len(factor) == 1 && !factor[0].sourced():
			base = p.merge(base, factor[0])
		default:
			rest = append(rest, factor)
		}
	}
	slices.SortStableFunc(rest, func(a, b choice) int { return cmp.Compare(b.rating(), a.rating()) })
	result := choice{base}
	for _, factor := range rest {
		var product choice
		for _, left := range result {
			if !improves(left, factor) {
				product = append(product, left)
				continue
			}
			for _, right := range factor {
				product = append(product, p.merge(left, right))
			}
		}
		if len(product) <= maxProbes || len(result) == 1 {
			result = product
		}
	}
	return result
}

// improves reports whether splitting a probe by a factor is worth the further ranges.
func improves(p probe, factor choice) bool {
	repeats := func(other probe) bool {
		return len(other.keys) > 0 && !slices.ContainsFunc(other.keys, func(k key) bool { return !p.hasKey(k.column) })
	}
	queries := func(other probe) bool { return other.sourced() || len(other.given) > 0 }
	switch rating := factor.rating(); {
	case p.rating == narrowest:
		return false
	case factor[0].fallback && len(factor) == 2, p.rating < indirect && rating >= indirect:
		return true
	case slices.ContainsFunc(factor, queries):
		return rating == narrowest && len(factor) == 1 || p.unbounded() && !slices.ContainsFunc(factor, probe.sourced)
	case rating >= selective:
		return !slices.ContainsFunc(factor, repeats)
	default:
		pages := len(p.bounds) == 0 && !slices.ContainsFunc(factor, func(other probe) bool { return len(other.bounds) == 0 })
		return p.unbounded() || pages
	}
}

func (p prober) merge(a, b probe) probe {
	p.budget.Spend(1 + len(a.keys) + len(a.bounds) + len(a.when))
	merged := probe{
		when: slices.Concat(a.when, b.when), given: slices.Concat(a.given, b.given),
		keys: slices.Clip(a.keys), bounds: slices.Concat(a.bounds, b.bounds),
		rating: max(a.rating, b.rating), exceptional: a.exceptional || b.exceptional,
	}
	for _, k := range b.keys {
		repeated := func(old key) bool {
			return old.column == k.column && old.from == k.from && old.null == k.null && slices.EqualFunc(old.operands(), k.operands(), p.same)
		}
		if !slices.ContainsFunc(a.keys, repeated) {
			merged.keys = append(merged.keys, k)
		}
	}
	listed := func(column int) bool {
		return slices.ContainsFunc(merged.keys, func(k key) bool { return k.column == column && k.from == nil && !k.null })
	}
	if unique(p.scan.Table, listed) {
		merged.rating = narrowest
	}
	return merged
}

// rateKey trusts a value that comes from a claim or from another row to be selective. It does not
// tell literals from parameters, so that both give one plan.
func (p prober) rateKey(k key) rating {
	sum := p.summarize(k.operands()...)
	trusted := sum.Session || len(sum.Reads) > 0
	if !p.isDerived(k.column) {
		base := p.scan.Table.Columns[k.column].Type.Base
		trusted = base != value.BaseBool && base != value.BaseEnum && (trusted || identifies(p.scan.Table, k.column))
	}
	if trusted {
		return selective
	}
	return broad
}

// fixed reports whether e has one value for all rows of own, and is cheap.
func (l *Lowerer) fixed(e expr, own logical.Set) bool {
	sum := l.summarize(e)
	return sum.Plain() && !sum.Reads.Meets(own)
}

// comparison matches a comparison of one of own's columns with anything.
func comparison(e expr, own logical.Set) (column *logical.Var, op plan.Operator, other expr) {
	if compare, ok := e.(*plan.Compare); ok {
		if v, ok := compare.Left.(*logical.Var); ok && own[v] {
			return v, compare.Op, compare.Right
		}
		if v, ok := compare.Right.(*logical.Var); ok && own[v] {
			return v, compare.Op.Flipped(), compare.Left
		}
	}
	return nil, 0, nil
}

// membership matches =, IN and = ANY on one of own's columns. It leaves the key's column unset.
func membership(e expr, own logical.Set) (*logical.Var, key) {
	var column expr
	var k key
	switch e := e.(type) {
	case *plan.Compare:
		if v, op, other := comparison(e, own); op == plan.Equal {
			column, k.values = v, []expr{other}
		}
	case *plan.In:
		column, k.values = e.Value, e.List
	case *plan.Quantified:
		if e.Op == plan.Equal && !e.All {
			column, k.array = e.Value, e.Array
		}
	}
	if v, ok := column.(*logical.Var); ok && own[v] {
		return v, k
	}
	return nil, key{}
}

// equality is membership with values that are fixed.
func (l *Lowerer) equality(e expr, own logical.Set) (*logical.Var, key, bool) {
	v, k := membership(e, own)
	if v == nil {
		return nil, key{}, false
	}
	sum := l.summarize(k.operands()...)
	return v, k, sum.Plain() && !sum.Reads.Meets(own)
}
