package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/sorted"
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
	changes := l.from.lookupIndex(l.node.Columns).changesBy(l.from.delta)[l.key]
	return append(dst, changes...), p.examine(1 + len(changes))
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
		for row := range rows.All() {
			dst = append(dst, change{New: row})
		}
	}
	return dst, nil
}

func (l *lookupOp) close() { l.dependent.unlink(l.set) }

// lookupIndex holds a cell's rows by some of their columns.
type lookupIndex struct {
	columns []int
	rows    map[string]*sorted.Rows
	// changes has the cell's delta in the same way, once something has asked for it.
	changes map[string][]change
	next    *lookupIndex
}

func (c *cell) lookupIndex(columns []int) *lookupIndex {
	for index := c.lookups; index != nil; index = index.next {
		if slices.Equal(index.columns, columns) {
			return index
		}
	}
	index := &lookupIndex{columns: columns, rows: map[string]*sorted.Rows{}, next: c.lookups}
	for row := range c.rows.All() {
		index.apply(change{New: row})
	}
	c.lookups = index
	return index
}

// changesBy gives the cell's delta by key.
func (x *lookupIndex) changesBy(delta []change) map[string][]change {
	if x.changes != nil || len(delta) == 0 {
		return x.changes
	}
	x.changes = map[string][]change{}
	keyOf := func(row value.Row) string { return string(appendKey(nil, row, x.columns)) }
	for _, c := range delta {
		if c.Old != "" && c.New != "" && keyOf(c.Old) != keyOf(c.New) {
			x.changes[keyOf(c.Old)], c.Old = append(x.changes[keyOf(c.Old)], change{Old: c.Old}), ""
		}
		key := keyOf(max(c.Old, c.New))
		x.changes[key] = append(x.changes[key], c)
	}
	return x.changes
}

func (x *lookupIndex) apply(c change) {
	if c.Old != "" {
		key := string(appendKey(nil, c.Old, x.columns))
		if x.rows[key].Update(change{Old: c.Old}); x.rows[key].Len == 0 {
			delete(x.rows, key)
		}
	}
	if c.New != "" {
		key := string(appendKey(nil, c.New, x.columns))
		if x.rows[key] == nil {
			x.rows[key] = &sorted.Rows{}
		}
		x.rows[key].Insert(c.New)
	}
}
