package window

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Taking a title from a large document scans it. A Map would do that twice whenever any column of the
// row changes: to take back the old output, and for the new one. So it remembers its small outputs for
// large rows, and computes only the expressions whose columns changed. To forget one costs only time.

// minRecalledBytes is the size from which a row's output is remembered. Tests lower it.
var minRecalledBytes = 1 << 10

// recall is what one mapOp remembers.
type recall struct {
	// whereReads is the columns that Where reads, and columnReads those of each of Columns.
	whereReads  []int
	columnReads [][]int
	// known is by sampleOf the input, which the operator below holds too.
	known map[uint64]recalled
}

type recalled struct{ input, output value.Row }

func (r recalled) bytes() int { return rowOverheadBytes + rowBytes(r.output) }

// recalls reports whether a change is for m.applyRecalling.
func (m *mapOp) recalls(c change) bool {
	if max(len(c.Old), len(c.New)) < minRecalledBytes {
		return false
	}
	if m.recall == nil {
		m.recall = newRecall(m.node, m.input)
	}
	return m.recall.known != nil
}

// newRecall leaves known nil if nothing is to be remembered.
func newRecall(node *plan.Map, input operator) *recall {
	r := new(recall)
	switch input.(type) {
	case *tap, *limitOp:
	default: // Nothing else may hold the rows.
		return r
	}
	if !onlyComputes(node) {
		return r
	}
	r.known, r.whereReads = map[uint64]recalled{}, columnsIn(node.Where)
	for _, e := range node.Columns {
		r.columnReads = append(r.columnReads, columnsIn(e))
	}
	return r
}

// onlyComputes reports whether a Map makes new rows, and from nothing but its input and arguments.
func onlyComputes(node *plan.Map) bool {
	return node.Columns != nil && !readsSubquery(node.Where) && !slices.ContainsFunc(node.Columns, readsSubquery)
}

func columnsIn(e plan.Expr) (columns []int) {
	plan.EachColumn(func(column int) { columns = append(columns, column) }, e)
	slices.Sort(columns)
	return slices.Compact(columns)
}

// sampleOf hashes the size and the start of each cell, so its cost does not grow with theirs.
func sampleOf(row value.Row) uint64 {
	const sampledBytes = 48
	var scratch [512]byte
	sample := scratch[:0]
	for column := range row.Len() {
		cell := row.Cell(column)
		sample = append(binary.AppendUvarint(sample, uint64(len(cell))), cell[:min(len(cell), sampledBytes)]...)
	}
	return xxhash.Sum64(sample)
}

// applyRecalling gives the change to the Map's output.
func (m *mapOp) applyRecalling(p *Pass, c change) (out change, err error) {
	before := m.forget(c.Old)
	if before.input != "" {
		out.Old, err = before.output, p.produce(before.output)
	} else {
		out.Old, err = m.remove(p, c.Old)
	}
	switch {
	case err != nil:
		return out, err
	case before.input != "" && c.New != "" && value.SameCells(c.Old, c.New, m.recall.whereReads):
		out.New, err = m.mapChanged(p, before, c.New)
	default:
		out.New, err = m.add(p, c.New)
	}
	if err == nil {
		m.remember(recalled{c.New, out.New})
	}
	return out, err
}

// mapChanged is mapRow for a row that passes Where, and takes the place of another.
func (m *mapOp) mapChanged(p *Pass, before recalled, row value.Row) (value.Row, error) {
	exprs := slices.Clone(m.node.Columns)
	for i, reads := range m.recall.columnReads {
		if value.SameCells(before.input, row, reads) {
			exprs[i] = &plan.Const{Value: before.output.Value(i)}
		}
	}
	output, err := p.at(m.args, row).NewRow(exprs)
	if err != nil {
		return "", err
	}
	return output, p.produce(output)
}

func (m *mapOp) remember(r recalled) {
	if len(r.input) < minRecalledBytes || r.output == "" || 2*len(r.output) > max(len(r.input), 256) {
		return
	}
	sample := sampleOf(r.input)
	if _, taken := m.recall.known[sample]; !taken {
		m.recall.known[sample] = r
		m.resize(r.bytes())
	}
}

// forget gives what was remembered of a row, if anything was.
func (m *mapOp) forget(row value.Row) recalled {
	if len(row) < minRecalledBytes {
		return recalled{}
	}
	sample := sampleOf(row)
	r := m.recall.known[sample]
	if r.input != row {
		return recalled{}
	}
	delete(m.recall.known, sample)
	m.resize(-r.bytes())
	return r
}
