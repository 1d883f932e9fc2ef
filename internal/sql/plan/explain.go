package plan

import (
	"crypto/sha256"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// NewSubplan closes a node, and takes its fingerprint.
func NewSubplan(node Node, width int) *Subplan {
	p := printer{exact: true}
	p.node(node, 0)
	sum := sha256.Sum256(p.text)
	return &Subplan{Node: node, Width: width, Fingerprint: [16]byte(sum[:]), Volatile: p.volatile, Vouched: p.vouched}
}

// Explain describes a plan for people. #n is a column of the input, and @n an argument.
func Explain(q *Query) string { return string(describe(q).text) + "\n" }

// Scans lists a plan's scans, those of its subplans included, in the order of Explain.
func Scans(q *Query) []*Scan { return describe(q).scans }

func describe(q *Query) *printer {
	p := &printer{subplans: []*Subplan{q.Root}}
	p.print("output ", q.Output)
	p.order(q.Order)
	for i, arg := range q.Args {
		p.print("\n@", i, " = ", arg)
	}
	for i := 0; i != len(p.subplans); i++ { // Printing one adds those that it mentions.
		p.print("\nplan ", i, ":")
		p.node(p.subplans[i].Node, 1)
	}
	return p
}

func (p *printer) line(depth int, parts ...any) {
	p.print("\n", strings.Repeat("  ", depth))
	p.print(parts...)
}

func (p *printer) node(node Node, depth int) {
	var inputs []Node
	p.line(depth)
	switch n := node.(type) {
	case *Scan:
		p.scan(n, depth+1)
	case *Values:
		p.print("values")
		for _, row := range n.Rows {
			p.print(" (", row, ")")
		}
	case *Map:
		p.print("map")
		p.when(n.Columns != nil, " (", n.Columns, ")")
		p.when(n.Where != nil, " where ", n.Where)
		inputs = []Node{n.Input}
	case *Join:
		p.when(n.Outer, "outer ")
		p.print("join ", n.Right)
		inputs = []Node{n.Left}
	case *Lookup:
		p.print("lookup ", n.Columns, " = (", n.Values, ") in ", n.From)
	case *Expand:
		p.print("expand ")
		p.overload(n.Func.Name, n.Func.Args)
		p.types(n.Func.Results)
		p.print("(", n.Args, ")")
		p.when(n.Ordinality, " with ordinality")
		inputs = []Node{n.Input}
	case *Group:
		p.group(n, depth+1)
		inputs = []Node{n.Input}
	case *Partition:
		p.print("partition by ", n.By)
		p.order(n.Order)
		p.when(n.Ties > 0, " of which ", n.Ties, " among peers")
		p.when(n.Top != nil, " top ", n.Top)
		for _, call := range n.Calls {
			p.line(depth+1, call.Name, "(", call.Args, ")")
		}
		inputs = []Node{n.Input}
	case *Limit:
		p.when(n.Streamed, "streamed ")
		p.print("limit")
		p.when(n.Count != nil, " ", n.Count)
		p.when(n.Offset != nil, " offset ", n.Offset)
		p.order(n.Order)
		inputs = []Node{n.Input}
	case *Clock:
		p.clocked = true
		p.print("clock")
		p.when(n.Reached != nil, " reached ", n.Reached)
		p.when(n.Loose, " loose")
		p.when(n.Step != 0, " every ", n.Step.String())
	case *Attempt:
		p.print("attempt ", n.Caught)
	case *Recurse:
		p.print("recurse ")
		p.when(n.Distinct, "distinct ")
		p.print(n.Step)
		inputs = []Node{n.Seed}
	case *Union:
		p.print("union")
		inputs = n.Inputs
	}
	for _, input := range inputs {
		p.node(input, depth+1)
	}
}

func (p *printer) order(keys []value.Order) {
	separator := " order "
	for _, key := range keys {
		p.print(separator)
		p.column(key.Column)
		p.when(key.Descending, " desc")
		p.when(key.NullsFirst && !key.Descending, " nulls first")
		p.when(!key.NullsFirst && key.Descending, " nulls last")
		separator = ", "
	}
}

func (p *printer) group(n *Group, depth int) {
	p.print("group by (", n.Keys, ")")
	p.order(n.Order)
	for _, a := range n.Aggregates {
		p.line(depth)
		p.overload(a.Func.Name, a.Func.Args)
		p.print("(", a.Inputs, ")")
		p.when(a.Distinct, " distinct")
		p.order(a.Order)
		p.when(a.Filter != nil, " filter ", a.Filter)
	}
}

func (p *printer) scan(n *Scan, depth int) {
	p.vouched = p.vouched || n.Vouched
	if p.exact {
		p.print("scan ", int(n.Table.ID), " ", len(n.Table.Columns), " ")
		p.value(value.Text(n.As))
		p.when(n.Current, " current")
		p.when(n.Narrowed, " narrowed")
		p.when(n.Withholds, " withholds")
		p.print(" reads ", n.Reads)
		p.when(n.Derived != nil, " derived ", n.derivations)
	} else {
		p.print("scan ", n.Table.Name)
		p.within, p.scans = n, append(p.scans, n)
		defer func() { p.within = nil }()
	}
	p.order(n.Order)
	for _, probe := range n.Probes {
		p.line(depth, "probe")
		p.probe(probe)
	}
	if n.Where != nil {
		p.line(depth, "where ", n.Where)
	}
	if n.Policy != nil {
		p.line(depth, "policy ", n.Policy)
	}
	if n.Filter != nil {
		p.line(depth, "filter ", n.Filter)
	}
	if n.Gate != nil {
		p.line(depth, "gate ", n.Gate)
	}
	for _, probe := range n.PolicyProbes {
		p.line(depth, "policy probe")
		p.probe(probe)
	}
}

func (p *printer) probe(probe Probe) {
	p.when(probe.When != nil, " when ", probe.When)
	for _, given := range probe.Given {
		p.print(" given ", given)
	}
	p.when(len(probe.Keys) == 0 && probe.Span == nil, " all")
	for _, key := range probe.Keys {
		p.print(" ")
		p.column(key.Column)
		switch {
		case key.Null:
			p.print(" is null")
		case key.From != nil:
			p.print(" from ", *key.From)
		case key.Array != nil:
			p.print(" any ", key.Array)
		default:
			p.print("=(", key.Values, ")")
		}
	}
	if span := probe.Span; span != nil {
		p.print(" ")
		p.column(span.Column)
		p.when(span.Prefix != nil, " starts with ", span.Prefix)
		p.bound(" >", span.Low, span.ExcludeLow)
		p.bound(" <", span.High, span.ExcludeHigh)
	}
}

func (p *printer) bound(sign string, end Expr, excluded bool) {
	if end != nil {
		p.print(sign)
		p.when(!excluded, "=")
		p.print(" ", end)
	}
}
