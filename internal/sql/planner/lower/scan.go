package lower

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func (s *scope) scan(r *logical.Scan, want request) stream {
	node := &plan.Scan{Table: r.Table, As: r.As, Current: r.Current}
	rows := stream{node: node, layout: logical.Exprs(r.Vars)}
	defer s.withhold(r)()
	f := s.over(rows.layout)
	where := s.canonical(want.where, rows.layout)
	if len(where) > 0 {
		node.Where = f.exprs(where)
	}
	if len(want.filter) > 0 {
		node.Filter = f.exprs(want.filter)
	}
	if want.identified {
		rows.identity = identityOf(r, want)
		s.unkeyed = s.unkeyed || len(r.Table.Key) == 0 && !s.inPolicy
	}
	if bounded(r) {
		node.Probes = []plan.Probe{{}}
		return rows
	}
	s.note(node)

	single, d := s.seemsSingle(r, where), &deriver{prober: s.prober(r)}
	if want.limited && !single {
		order := want.order
		if !want.tied {
			order = breakTies(order, rows.identity)
		}
		node.Order = d.order(order)
		rows.streamed = node.Order != nil
	}

	if s.live && len(r.Table.Key) > 0 {
		read := want.need.With(slices.Concat(where, want.filter, want.hints, logical.Keys(want.order), rows.identity, []expr{r.Policy})...)
		for column, v := range r.Vars {
			if read[v] || slices.Contains(r.Table.Key, column) {
				node.Reads = append(node.Reads, column)
			}
		}
	}

	hints := slices.Concat(want.filter, want.hints)
	chosen, narrowed := d.way(slices.Concat(where, hints), want.optional)
	node.Narrowed = narrowed || slices.ContainsFunc(hints, func(e expr) bool { return !d.implied(e).trivial() })
	node.Probes = s.probes(d.settle(chosen), node.Order)
	if r.Policy != nil {
		policy := r.Policy
		if s.asks() {
			policy = d.ordered(policy, !single && !s.inPolicy)
		}
		if patterns := d.patterns(want.filter); len(patterns) > 0 {
			node.Where = append(node.Where, f.exprs(patterns)...)
		}
		defer s.enterPolicy(true)()
		policy, rest, vouched := d.vouched(policy, where)
		s.offerVoucher(r)
		node.Policy, node.Vouched = f.expr(policy), vouched
		if !single {
			node.Gate = s.over(nil).expr(d.gate(rest, where))
		}
		if own := d.choose(nil); s.live && !own.trivial() {
			asked := s.asked // Only a common parent runs these, so no alternative is about them.
			node.PolicyProbes, s.asked = s.probes(d.settle(own), nil), asked
		}
	}
	d.finish(node)
	rows.layout = slices.Concat(rows.layout, logical.Exprs(logical.NewVars(len(d.used))))
	return rows
}

func (c choice) trivial() bool {
	return len(c) == 1 && c[0].unbounded() && len(c[0].when)+len(c[0].given) == 0
}

func (l *Lowerer) note(scan *plan.Scan) {
	l.scans = append(l.scans, scan)
	if !slices.Contains(l.tables, scan.Table.ID) {
		l.tables = append(l.tables, scan.Table.ID)
	}
}

// canonical sorts a scan's conditions by their form, so that the order in which they were written
// does not change the plan. It drops repeats, which transitive equalities can give.
func (l *Lowerer) canonical(conditions, layout []expr) []expr {
	if len(conditions) < 2 {
		return conditions
	}
	forms := make(map[expr]string, len(conditions))
	f := l.newScope().over(layout)
	for _, e := range conditions {
		f.scope = l.newScope()
		forms[e] = plan.Format(f.expr(e), nil)
	}
	sorted := slices.Clone(conditions)
	slices.SortStableFunc(sorted, func(a, b expr) int { return strings.Compare(forms[a], forms[b]) })
	return slices.CompactFunc(sorted, l.same)
}

func (s *scope) probes(c choice, order []value.Order) []plan.Probe {
	if len(c) == 0 {
		return []plan.Probe{{When: logical.False}}
	}
	f := s.over(nil)
	return logical.Each(c, func(p probe) plan.Probe {
		var lowered plan.Probe
		if len(p.when) > 0 {
			lowered.When = f.expr(logical.And(p.when...))
		}
		for _, condition := range p.given {
			lowered.Given = append(lowered.Given, f.given(condition))
		}
		for _, k := range slices.SortedStableFunc(slices.Values(p.keys), func(a, b key) int { return cmp.Compare(a.column, b.column) }) {
			lowered.Keys = append(lowered.Keys, f.key(k))
		}
		lowered.Span = f.span(p, order)
		return lowered
	})
}

func (f *frame) key(k key) plan.Key {
	switch {
	case k.null:
		return plan.Key{Column: k.column, Null: true}
	case k.from != nil:
		defer f.enterPolicy(k.ofPolicy)()
		return plan.Key{Column: k.column, From: new(f.query(*k.from))}
	case k.array != nil:
		return plan.Key{Column: k.column, Array: f.expr(k.array)}
	default:
		return plan.Key{Column: k.column, Values: f.exprs(k.values)}
	}
}

// span picks one column to bound: the earliest in the scan's order, or else the first written.
// A prefix comes last, since a pattern may turn out to have none.
func (f *frame) span(p probe, order []value.Order) *plan.Span {
	bounds, _ := partition(p.bounds, func(b bound) bool { return !p.hasKey(b.column) })
	if len(bounds) == 0 {
		return nil
	}
	prefixes, bounds := partition(bounds, func(b bound) bool { return b.op == 0 })
	if len(bounds) == 0 {
		return &plan.Span{Column: prefixes[0].column, Prefix: f.expr(prefixes[0].value)}
	}
	span := &plan.Span{Column: bounds[0].column}
	for _, o := range slices.Backward(order) {
		if slices.ContainsFunc(bounds, func(b bound) bool { return b.column == o.Column }) {
			span.Column = o.Column
		}
	}
	for _, b := range bounds {
		switch excluded := b.op&plan.Equal == 0; {
		case b.column != span.Column:
		case b.op&plan.Greater != 0 && span.Low == nil:
			span.Low, span.ExcludeLow = f.expr(b.value), excluded
		case b.op&plan.Less != 0 && span.High == nil:
			span.High, span.ExcludeHigh = f.expr(b.value), excluded
		}
	}
	return span
}
