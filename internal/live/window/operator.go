package window

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// operator keeps one plan node current.
type operator interface {
	// pull appends the changes to the node's rows since the last pull. The first pull gives all
	// rows. Changes apply in order: each old row was given earlier. After an error the operator
	// can only be closed.
	pull(p *Pass, dst []change) ([]change, error)
	// close releases the operator's routes and cells, and those of its inputs.
	close()
}

// builder turns a plan into operators. It reads nothing: that is left to the first pull.
type builder struct {
	*host
	// window is set when building a window's own operators, whose scans may join a family.
	window *Window
	// lastDriver is the tap or the sortOp that was built last.
	lastDriver driver
}

// newTap sets up the tap of a scan.
func (b *builder) newTap(t *tap, scan *plan.Scan) *tap {
	t.host, t.scan, b.lastDriver = b.host, recipeOf(scan), t
	// A narrowed scan lacks rows that its conjuncts allow, so it can be neither parent nor child.
	// Nor can one whose conjuncts read cells, as only a scanner follows those.
	if w := b.window; w != nil && !scan.Narrowed && len(t.scan.filterTests) == 0 {
		t.window, w.taps = w, append(w.taps, t)
	}
	return t
}

func (b *builder) buildPage(w *Window) *page {
	scan, limit := pageOf(w.spec.Query)
	g := w.page
	t := b.newTap(g.tap, scan)
	t.page, g.window, g.limit = g, w, limit
	if limit != nil {
		t.order = scan.Order
	}
	g.decides, g.visible = t.scan.deciding(*g.keys()), t.scan.columns(w.spec.Query.Output...)
	return g
}

func (b *builder) build(node plan.Node) operator {
	b.resize(operatorBytes)
	switch n := node.(type) {
	case *plan.Scan:
		return b.newTap(new(tap), n)
	case *plan.Values:
		return &valuesOp{host: b.host, node: n}
	case *plan.Clock:
		return &clockOp{host: b.host, node: n}
	case *plan.Map:
		return &mapOp{host: b.host, node: n, input: b.build(n.Input)}
	case *plan.Join:
		return newJoin(b.host, n, b.build(n.Left))
	case *plan.Lookup:
		return &lookupOp{host: b.host, node: n}
	case *plan.Expand:
		return &expandOp{host: b.host, node: n, input: b.build(n.Input)}
	case *plan.Group:
		groups := newGroup(b.host, n, b.build(n.Input))
		if n.Order == nil {
			return groups
		}
		sorted := &sortOp{host: b.host, input: groups, rows: sortedRows{keys: &n.Order}}
		b.lastDriver = sorted
		return sorted
	case *plan.Partition:
		return newPartition(b.host, n, b.build(n.Input))
	case *plan.Limit:
		return b.buildLimit(n)
	case *plan.Attempt:
		return &attemptOp{host: b.host, node: n}
	case *plan.Recurse:
		return &recurseOp{host: b.host, node: n, seed: b.build(n.Seed)}
	case *plan.Union:
		inputs := make(unionOp, len(n.Inputs))
		for i, input := range n.Inputs {
			inputs[i] = b.build(input)
		}
		return inputs
	default:
		panic(fmt.Sprintf("window: unknown plan node %T", node))
	}
}

func (b *builder) buildLimit(n *plan.Limit) operator {
	op := &limitOp{host: b.host, node: n, rows: sortedRows{keys: &n.Order}}
	if w, own := b.parent.(*Window); own {
		scan, node := firstOf(n)
		w.sortsAll = w.sortsAll || scan != nil
		if scan != nil && (w.cramped || b.set.config.AlwaysCramped) {
			op.input = &firstOp{host: b.host, limit: n, scan: scan, node: node}
			return op
		}
	}
	op.input = b.build(n.Input)
	if n.Streamed {
		op.driver = b.lastDriver
		if t, ok := op.driver.(*tap); ok {
			t.order = t.scan.Order
		}
	}
	return op
}

// unionOp passes on the changes of all its inputs.
type unionOp []operator

func (u unionOp) pull(p *Pass, dst []change) (_ []change, err error) {
	for _, input := range u {
		if dst, err = input.pull(p, dst); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func (u unionOp) close() {
	for _, input := range u {
		input.close()
	}
}

// valuesOp gives its rows once.
type valuesOp struct {
	*host
	node *plan.Values
	done bool
}

func (v *valuesOp) pull(p *Pass, dst []change) ([]change, error) {
	if v.done {
		return dst, nil
	}
	v.done = true
	for _, exprs := range v.node.Rows {
		row, err := p.at(v.args, "").NewRow(exprs)
		if err != nil {
			return nil, err
		}
		dst = append(dst, change{New: row})
	}
	return dst, nil
}

func (*valuesOp) close() {}

// expandOp calls a set-returning function for each row. It keeps nothing, since the function gives
// the same rows again when they are taken back.
type expandOp struct {
	*host
	node  *plan.Expand
	input operator
}

func (e *expandOp) pull(p *Pass, dst []change) ([]change, error) {
	changes, err := e.input.pull(p, p.buffer())
	defer p.recycle(changes)
	for i, more := 0, err == nil; i < len(changes) && more; i++ {
		var failure error
		if old := changes[i].Old; old != "" {
			failure = e.node.Rows(p.at(e.args, old), func(row value.Row) error {
				dst = push(dst, change{Old: row})
				return p.examine(1)
			})
		}
		if row := changes[i].New; row != "" && failure == nil {
			failure = e.node.Rows(p.at(e.args, row), func(row value.Row) error {
				dst = push(dst, change{New: row})
				return p.produce(row)
			})
		}
		more = p.goesOn(&err, failure)
	}
	return dst, err
}

func (e *expandOp) close() { e.input.close() }
