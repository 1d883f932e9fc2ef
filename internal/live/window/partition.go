package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// partitionOp computes window functions. One row can renumber all the others of its part, so each
// touched part is computed again, as far as the node's Top, and only what differs is emitted. An update
// that no function can see costs only its own row.
type partitionOp struct {
	*host
	node  *plan.Partition
	input operator
	parts map[string]*part
	// decides is the columns that the functions' results depend on.
	decides []int
}

type part struct {
	key     string
	rows    sortedRows
	output  []value.Row
	touched bool
}

func newPartition(h *host, node *plan.Partition, input operator) *partitionOp {
	o := &partitionOp{host: h, node: node, input: input, parts: map[string]*part{}, decides: slices.Clone(node.By)}
	for _, key := range node.Order {
		o.decides = append(o.decides, key.Column)
	}
	for _, call := range node.Calls {
		plan.EachColumn(func(column int) { o.decides = append(o.decides, column) }, call.Args...)
	}
	return o
}

func (o *partitionOp) partOf(p *Pass, row value.Row) *part {
	p.key = appendKey(p.key[:0], row, o.node.By)
	found := o.parts[string(p.key)]
	if found == nil {
		found = &part{key: string(p.key), rows: sortedRows{keys: &o.node.Order}}
		o.parts[found.key] = found
		o.resize(operatorBytes + len(found.key))
	}
	return found
}

func (o *partitionOp) pull(p *Pass, dst []change) ([]change, error) {
	changes, err := o.input.pull(p, p.buffer())
	if err != nil {
		return nil, err
	}
	start := len(dst)
	var touched []*part
	touch := func(t *part) *part {
		if !t.touched {
			t.touched, touched = true, append(touched, t)
		}
		return t
	}
	for i, c := range changes {
		if p.yield(i); c.Old != "" && c.New != "" && value.SameCells(c.Old, c.New, o.decides) {
			t := o.partOf(p, c.Old)
			// Peers without a key are sorted by their bytes, so even this row can move.
			if from, to := t.rows.apply(c); from == to && !t.touched {
				dst = t.patch(p, dst, from, c.New)
			} else {
				touch(t)
			}
			continue
		}
		if c.Old != "" {
			touch(o.partOf(p, c.Old)).rows.update(change{Old: c.Old})
		}
		if c.New != "" {
			touch(o.partOf(p, c.New)).rows.insert(c.New)
		}
	}
	o.track(changes)
	p.recycle(changes)
	for _, t := range touched {
		var failure error
		if dst, failure = o.emit(p, dst, t); !p.goesOn(&err, failure) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	o.track(dst[start:])
	return dst, nil
}

func (o *partitionOp) emit(p *Pass, dst []change, t *part) (_ []change, err error) {
	t.touched = false
	before := t.output
	if t.rows.len == 0 {
		delete(o.parts, t.key)
		o.resize(-operatorBytes - len(t.key))
		return appendDiff(dst, o.node.Order, before, nil), nil
	}
	if t.output, err = o.node.Compute(p.at(o.args, ""), o.needed(p, t)); err != nil {
		return nil, err
	}
	for i := 0; i < len(t.output) && err == nil; i++ {
		err = p.produce(t.output[i])
	}
	return appendDiff(dst, o.node.Order, before, t.output), err
}

// needed is the rows at the start of a part that are worth computing.
func (o *partitionOp) needed(p *Pass, t *part) (rows []value.Row) {
	if o.node.Top == nil {
		return t.rows.slice()
	}
	top, err := o.node.Top.Eval(p.at(o.args, ""))
	if err != nil || top.Kind() != value.KindInt {
		return t.rows.slice() // The condition above deals with that.
	}
	groups := int64(0)
	for row := range t.rows.all() {
		if rows == nil || !o.node.Peers(rows[len(rows)-1], row) {
			if groups++; groups > top.Int() {
				break
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// patch puts a new input row into the output at a rank, with the results that were there.
func (t *part) patch(p *Pass, dst []change, rank int, row value.Row) []change {
	if rank >= len(t.output) {
		return dst
	}
	old := t.output[rank]
	p.values = row.AppendValues(p.values[:0])
	for column := row.Len(); column < old.Len(); column++ {
		p.values = append(p.values, old.Value(column))
	}
	t.output[rank] = value.NewRow(p.values...)
	return appendChange(dst, change{Old: old, New: t.output[rank]})
}

func (o *partitionOp) close() { o.input.close() }
