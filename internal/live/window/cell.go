package window

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A cell is the live rows of one subplan for one list of arguments: a policy's membership test, the
// customer of a job, the count in a scalar subquery. Everything in a Set that needs those rows
// shares the cell, and it goes when the last of them does. But policies and queries share no cells,
// since a query would then be cheaper for a cell that a hidden row had made.
//
// A commit is applied in two moves. Offering its changes marks every cell above them as dirty.
// Then the windows pull, and a dirty cell is refreshed before it is read. So every expression is
// evaluated against the state after the whole commit, and the state before it is remembered,
// in rows or in a cell's delta. That is why no order of joins can count a change twice.
type cell struct {
	key   string
	dirty bool
	// cost is the work that it has taken, with that of the cells which it made.
	cost     int32
	rows     sorted.Rows
	firstRow [1]sorted.Item
	readers  *link

	host
	op operator
	// delta is what the commit in progress did to rows.
	delta   []change
	lookups *lookupIndex
}

// A cell's key is whether a policy reads it, its subplan's fingerprint, and a row of its arguments.
const cellArgsOffset = 1 + len(plan.Subplan{}.Fingerprint)

func (p *Pass) cellKey(sub *plan.Subplan, args []value.Value) []byte {
	p.key = appendCellKey(p.key[:0], p.excused, &sub.Fingerprint, args)
	return p.key
}

func appendCellKey(dst []byte, excused bool, fingerprint *[16]byte, args []value.Value) []byte {
	first := byte(0)
	if excused {
		first = 1
	}
	return value.AppendRow(append(append(dst, first), fingerprint[:]...), args)
}

func (c *cell) encodedArgs() value.Row { return value.Row(c.key[cellArgsOffset:]) }

func (c *cell) excused() bool { return c.key[0] != 0 }

func (c *cell) answer() answer { return answer{c.rows.Get(sorted.Place{}), min(c.rows.Len, 2)} }

// work is a count that grows with the work on a cell. For a query's cell it leaves out hidden rows.
func (p *Pass) work() int {
	if p.excused {
		return p.lookedAt + p.sparedRows + p.clocksRead*maxTracedCost
	}
	return p.examinedRows + p.clocksRead*maxTracedCost
}

func (c *cell) spend(work int) { c.cost = int32(min(int(c.cost)+work, math.MaxInt32)) }

func (c *cell) markDirty() {
	if c.dirty {
		return
	}
	c.dirty = true
	for l := c.readers; l != nil; l = l.next {
		if d := l.dependent; !d.suspect {
			d.suspect = true
			d.owner.suspect()
		}
	}
}

func (c *cell) refresh(p *Pass) error {
	if !c.dirty {
		return nil
	}
	c.dirty = false
	defer p.resume(p.resume(c.excused()))
	before, trialEnd := p.work(), p.trialEnd
	p.trialEnd = 0 // Others read the cell, so it must not be left half way.
	changes, err := c.op.pull(p, p.buffer())
	p.trialEnd = trialEnd
	if c.spend(p.work() - before); err != nil {
		p.broken = err
		return err
	}
	if changes = net(changes); len(changes) == 0 {
		p.recycle(changes)
		return nil
	}
	if _, holdsNone := c.op.(*keyring); !holdsNone {
		c.apply(p, changes)
	}
	c.delta = changes
	p.changedCells = append(p.changedCells, c)
	return nil
}

// endCommit drops what the cell had to tell of the commit.
func (c *cell) endCommit(p *Pass) {
	p.recycle(c.delta)
	c.delta = nil
	for index := c.lookups; index != nil; index = index.next {
		index.changes = nil
	}
	if k, ok := c.op.(*keyring); ok {
		k.changed, k.lost = nil, false
	}
}

func (c *cell) apply(p *Pass, changes []change) {
	c.track(changes)
	for i, ch := range changes {
		p.yield(i)
		c.rows.Update(ch)
		for index := c.lookups; index != nil; index = index.next {
			index.apply(ch)
		}
	}
	if cap(c.rows.Head) > len(c.firstRow) {
		clear(c.firstRow[:])
	}
}

// cell gives the current cell for a subplan and its arguments, and links d to it.
func (p *Pass) cell(d *dependent, sub *plan.Subplan, args []value.Value) (*cell, error) {
	return p.cellWithKey(d, sub, p.cellKey(sub, args))
}

func (p *Pass) cellWithKey(d *dependent, sub *plan.Subplan, key []byte) (*cell, error) {
	c := d.findAmongFew(key)
	if c != nil {
		return c, c.refresh(p)
	}
	if c = p.set.cells[string(key)]; c == nil {
		var err error
		if c, err = p.newCell(string(key), sub); err != nil {
			return nil, err
		}
	}
	d.link(c)
	return c, c.refresh(p)
}

func (p *Pass) newCell(key string, sub *plan.Subplan) (*cell, error) {
	before := p.work()
	if err := cmp.Or(p.hold(cellBytes+2*len(key)), p.examine(6)); err != nil {
		return nil, err
	}
	var c *cell
	node := formsOf(sub).leaf
	if node != nil {
		leaf := &leafCell{node: node}
		c, leaf.op = &leaf.cell, leaf
	} else {
		c = new(cell)
	}
	c.init(p, key)
	if c.resize(cellBytes + len(key)); node == nil {
		c.build(sub)
	}
	rows, err := c.op.pull(p, p.buffer())
	if err != nil {
		c.close()
		return nil, err
	}
	if len(rows) > sorted.MaxChunk { // Rows that come in order leave no gaps.
		rows = net(rows)
		slices.SortFunc(rows, func(a, b change) int { return c.rows.Compare(c.rows.Item(a.New), c.rows.Item(b.New)) })
	}
	c.apply(p, rows)
	p.recycle(rows)
	c.spend(p.work() - before)
	if p.set.addCell(c); node == nil && p.kind != applying && c.cost <= maxSleepingCost {
		b := p.bedtime()
		b.sleep(minSleepers)
		b.cells = append(b.cells, madeCell{c, sub})
	}
	return c, nil
}

func (c *cell) build(sub *plan.Subplan) {
	args := c.encodedArgs()
	c.args = args.AppendValues(make([]value.Value, 0, args.Len()))
	c.op = (&builder{host: &c.host}).build(sub.Node)
}

func (c *cell) init(p *Pass, key string) {
	c.key, c.rows.Head, c.host = key, c.firstRow[:0], host{set: p.set, parent: c}
	if !p.excused {
		c.payer = p.window
	}
}

func (set *Set) addCell(c *cell) {
	if set.cells == nil {
		set.cells = map[string]*cell{}
	}
	set.cells[c.key] = c
}

// forms is the cheaper ways to run a subplan. Each is nil if it does not apply.
type forms struct {
	leaf  *plan.Map
	keyed *keyedPlan
}

func formsOf(sub *plan.Subplan) *forms {
	if known, ok := sub.Memo.Load().(*forms); ok {
		return known
	}
	f := &forms{leaf: leafOf(sub), keyed: newKeyedPlan(sub)}
	sub.Memo.Store(f)
	return f
}

func (c *cell) close() {
	c.op.close()
	c.release()
}
