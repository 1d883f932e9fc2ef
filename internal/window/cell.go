package window

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A cell is the live rows of one subplan for one list of arguments: a policy's membership test, the
// customer of a job, the count in a scalar subquery. Everything in a Set that needs those rows
// shares the cell, and it goes when the last of them does.
//
// A commit is applied in two moves. Offering its changes marks every cell above them as dirty.
// Then the windows pull, and a dirty cell is refreshed before it is read. So every expression is
// evaluated against the state after the whole commit, and the state before it is only ever
// remembered, never computed. That is why no order of joins can count a change twice.
type cell struct {
	key  string
	op   operator
	rows sortedRows
	// delta is what the commit in progress did to rows.
	delta   []change
	dirty   bool
	links   []*link
	lookups []*lookupIndex
}

// link says that a dependent has read a cell.
type link struct {
	cell      *cell
	dependent *dependent
	slot      int // in cell.links
}

// dependent is something that was computed from cells.
type dependent struct {
	owner owner
	// row is the input that it was computed for, where the owner has several dependents.
	row value.Row
	// suspect is set while a cell that it read is dirty, and so may change.
	suspect bool
	links   []*link
	// linked holds the cells of links, once they are too many to look through.
	linked map[*cell]struct{}
}

// owner is the operator that a dependent belongs to.
type owner interface {
	suspect(*dependent)
}

// parent is what an operator's rows go to in the end: a cell or a Window.
type parent interface {
	markDirty()
}

const fewLinks = 8

func (c *cell) markDirty() {
	if c.dirty {
		return
	}
	c.dirty = true
	for _, l := range c.links {
		if d := l.dependent; !d.suspect {
			d.suspect = true
			d.owner.suspect(d)
		}
	}
}

func (c *cell) refresh(p *Pass) error {
	if !c.dirty {
		return nil
	}
	c.dirty = false
	changes, err := c.op.pull(p, p.buffer())
	if err != nil {
		return err
	}
	if changes = net(changes); len(changes) == 0 {
		p.recycle(changes)
		return nil
	}
	for _, ch := range changes {
		c.rows.apply(ch)
		for _, index := range c.lookups {
			index.apply(ch)
		}
	}
	c.delta = changes
	p.set.changedCells = append(p.set.changedCells, c)
	return nil
}

// cell gives the current cell for a subplan and its arguments, and links d to it.
func (p *Pass) cell(d *dependent, sub *plan.Subplan, args []value.Value) (*cell, error) {
	p.key = appendCellKey(p.key[:0], sub, args)
	if d.linked == nil {
		for _, l := range d.links {
			if l.cell.key == string(p.key) {
				return l.cell, l.cell.refresh(p)
			}
		}
	}
	c := p.set.cells[string(p.key)]
	if c == nil {
		var err error
		if c, err = p.newCell(string(p.key), sub); err != nil {
			return nil, err
		}
	}
	d.link(c)
	return c, c.refresh(p)
}

func appendCellKey(dst []byte, sub *plan.Subplan, args []value.Value) []byte {
	return value.AppendRow(append(dst, sub.Fingerprint[:]...), args)
}

// cellOverheadBytes is roughly what a cell's operators and routes take.
const cellOverheadBytes = 1024

func (p *Pass) newCell(key string, sub *plan.Subplan) (*cell, error) {
	if err := cmp.Or(p.hold(cellOverheadBytes+2*len(key)), p.examine(6)); err != nil {
		return nil, err
	}
	c, encoded := &cell{key: key}, value.Row(key[len(sub.Fingerprint):])
	args := encoded.AppendValues(make([]value.Value, 0, encoded.Len()))
	c.op = (&builder{host: &host{set: p.set, parent: c, args: args}}).build(sub.Node)
	rows, err := c.op.pull(p, p.buffer())
	if err != nil {
		c.op.close()
		return nil, err
	}
	for _, ch := range rows {
		c.rows.apply(ch)
	}
	p.recycle(rows)
	if p.set.cells == nil {
		p.set.cells = map[string]*cell{}
	}
	p.set.cells[key] = c
	return c, nil
}

func (d *dependent) link(c *cell) {
	if _, ok := d.linked[c]; ok {
		return
	}
	l := &link{cell: c, dependent: d, slot: len(c.links)}
	c.links = append(c.links, l)
	d.links = append(d.links, l)
	if d.linked != nil {
		d.linked[c] = struct{}{}
	} else if len(d.links) > fewLinks {
		d.linked = map[*cell]struct{}{}
		for _, l := range d.links {
			d.linked[l.cell] = struct{}{}
		}
	}
}

// unlink forgets every cell. One that nothing else reads lives on until the set's work ends, since
// it is often read again at once.
func (d *dependent) unlink(set *Set) {
	for _, l := range d.links {
		c := l.cell
		last := c.links[len(c.links)-1]
		c.links[l.slot], last.slot = last, l.slot
		c.links[len(c.links)-1] = nil
		if c.links = c.links[:len(c.links)-1]; len(c.links) == 0 {
			set.idleCells = append(set.idleCells, c)
		}
	}
	d.links, d.linked, d.suspect = emptied(d.links), nil, false
}

// changed settles a suspicion: it reports whether the commit changed a cell that d has read.
func (d *dependent) changed(p *Pass) (bool, error) {
	if !d.suspect {
		return false, nil
	}
	d.suspect = false
	for _, l := range d.links {
		if err := l.cell.refresh(p); err != nil || len(l.cell.delta) > 0 {
			return true, err
		}
	}
	return false, nil
}

// subqueries is a Pass as expressions see it.
type subqueries Pass

// First implements plan.Subqueries.
func (s *subqueries) First(sub *plan.Subplan, args []value.Value) (value.Row, int, error) {
	c, err := (*Pass)(s).read(sub, args)
	if err != nil {
		return "", 0, err
	}
	return c.rows.at(0), min(c.rows.len, 2), nil
}

// read gives a cell to the expression in progress. Computing the cell evaluates other expressions
// in the same environment, so it puts that back.
func (p *Pass) read(sub *plan.Subplan, args []value.Value) (*cell, error) {
	if p.dependent == nil {
		p.dependent = &dependent{owner: p.owner}
	}
	d, outerArgs, outerRow := p.dependent, p.env.Args, p.env.Row
	c, err := p.cell(d, sub, args)
	p.dependent, p.env.Args, p.env.Row = d, outerArgs, outerRow
	return c, err
}
