package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// lookupOp follows the rows of a shared cell that have one key.
type lookupOp struct {
	*host
	node      *plan.Lookup
	dependent dependent
	started   bool
	from      *cell
	key       string
}

func (l *lookupOp) suspect() { l.parent.markDirty() }

func (l *lookupOp) pull(p *Pass, dst []change) ([]change, error) {
	if !l.started {
		l.started = true
		return l.start(p, dst)
	}
	if changed, err := l.dependent.changed(p); !changed || err != nil {
		return dst, err
	}
	ifKeyed := func(row value.Row) value.Row {
		if row != "" {
			if p.key = appendKey(p.key[:0], row, l.node.Columns); string(p.key) == l.key {
				return row
			}
		}
		return ""
	}
	for _, c := range l.from.delta {
		dst = appendChange(dst, change{Old: ifKeyed(c.Old), New: ifKeyed(c.New)})
	}
	return dst, p.examine(len(l.from.delta))
}

func (l *lookupOp) start(p *Pass, dst []change) ([]change, error) {
	env := p.at(l.args, "")
	values, err := env.AppendValues(nil, l.node.Values)
	if err != nil || slices.ContainsFunc(values, value.Value.IsNull) {
		return dst, err
	}
	var key []byte
	for _, v := range values {
		key = value.AppendKey(key, v)
	}
	l.key, l.dependent.owner = string(key), l
	if l.from, err = p.cell(&l.dependent, l.node.From.Plan, env.AppendArgs(nil, l.node.From.Args)); err != nil {
		return nil, err
	}
	if rows := l.from.lookupIndex(l.node.Columns).rows[l.key]; rows != nil {
		for row := range rows.all() {
			dst = append(dst, change{New: row})
		}
	}
	return dst, nil
}

func (l *lookupOp) close() { l.dependent.unlink(l.set) }

// lookupIndex holds a cell's rows by some of their columns.
type lookupIndex struct {
	columns []int
	rows    map[string]*sortedRows
	next    *lookupIndex
	// gains, once computed, sums up the cell's delta.
	gains map[string]gain
}

func (c *cell) lookupIndex(columns []int) *lookupIndex {
	for index := c.lookups; index != nil; index = index.next {
		if slices.Equal(index.columns, columns) {
			return index
		}
	}
	index := &lookupIndex{columns: columns, rows: map[string]*sortedRows{}, next: c.lookups}
	for row := range c.rows.all() {
		index.apply(change{New: row})
	}
	c.lookups = index
	return index
}

func (x *lookupIndex) apply(c change) {
	x.gains = nil
	if c.Old != "" {
		key := string(appendKey(nil, c.Old, x.columns))
		if x.rows[key].update(change{Old: c.Old}); x.rows[key].len == 0 {
			delete(x.rows, key)
		}
	}
	if c.New != "" {
		key := string(appendKey(nil, c.New, x.columns))
		if x.rows[key] == nil {
			x.rows[key] = &sortedRows{}
		}
		x.rows[key].insert(c.New)
	}
}
