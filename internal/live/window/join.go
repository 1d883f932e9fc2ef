package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// joinOp groups its left rows by the cell that gives their right rows. A commit changes the join by
//
//	(old left) ⋈ (change to right)  +  (change to left) ⋈ (new right)
//
// and the operator emits the two terms in that order.
type joinOp struct {
	*host
	node     *plan.Join
	left     operator
	groups   map[*cell]*joinGroup
	suspects []*joinGroup
	keyed    *keyedJoin
}

// joinGroup is the left rows that share a right cell.
type joinGroup struct {
	dependent
	join *joinOp
	left sorted.Rows
	// firstLeft backs left while it has one row, as it mostly has.
	firstLeft [1]sorted.Item
}

func newJoin(h *host, node *plan.Join, left operator) *joinOp {
	return &joinOp{host: h, node: node, left: left, groups: map[*cell]*joinGroup{}}
}

// padding is the right row of a left row that has none, in an outer join.
func (j *joinOp) padding() value.Row { return value.NullRow(j.node.Right.Plan.Width) }

func (g *joinGroup) right() *cell { return g.first.cell }

func (g *joinGroup) suspect() {
	g.join.suspects = append(g.join.suspects, g)
	g.join.parent.markDirty()
}

func (j *joinOp) pull(p *Pass, dst []change) ([]change, error) {
	var err error
	for _, g := range j.suspects {
		if dst, err = j.rightChanged(p, dst, g); err != nil {
			return nil, err
		}
	}
	if j.suspects = emptied(j.suspects); j.keyed != nil {
		if dst, err = j.keyed.pull(p, dst); err != nil {
			return nil, err
		}
	}
	changes, err := j.left.pull(p, p.buffer())
	for i := 0; i < len(changes) && err == nil; i++ {
		dst, err = j.leftChanged(p, dst, changes[i])
	}
	if p.recycle(changes); j.keyed != nil && len(j.keyed.groups) == 0 {
		j.closeKeyed()
	}
	return dst, err
}

func (j *joinOp) closeKeyed() {
	j.keyed.unlink(j.set)
	j.keyed = nil
	j.resize(-dependentBytes)
}

func (j *joinOp) rightChanged(p *Pass, dst []change, g *joinGroup) ([]change, error) {
	changed, err := g.changed(p)
	if !changed || err != nil {
		return dst, err
	}
	delta := g.right().delta
	if j.node.Outer {
		before := g.right().rows.Len
		for _, c := range delta {
			before -= rowsAdded(c)
		}
		if before == 0 {
			delta = append([]change{{Old: j.padding()}}, delta...)
		} else if g.right().rows.Len == 0 {
			delta = append(slices.Clip(delta), change{New: j.padding()})
		}
	}
	for left := range g.left.All() {
		for _, right := range delta {
			if dst, err = appendJoined(p, dst, change{Old: left, New: left}, right); err != nil {
				return nil, err
			}
		}
	}
	return dst, nil
}

func (j *joinOp) leftChanged(p *Pass, dst []change, c change) ([]change, error) {
	from, err := j.slotOf(p, c.Old, joinSlot{})
	if err != nil {
		return nil, err
	}
	to, err := j.slotOf(p, c.New, from)
	if err != nil {
		return nil, err
	}
	if from == to && c != (change{}) {
		return j.apply(p, dst, to, c)
	}
	if c.Old != "" {
		dst, err = j.apply(p, dst, from, change{Old: c.Old})
	}
	if c.New != "" && err == nil {
		dst, err = j.apply(p, dst, to, change{New: c.New})
	}
	return dst, err
}

// joinSlot is where a left row belongs. At most one of its fields is set.
type joinSlot struct {
	group *joinGroup
	keyed *keyedGroup
}

// slotOf finds or makes the slot of a left row, which is often the likely one. No row has none.
func (j *joinOp) slotOf(p *Pass, row value.Row, likely joinSlot) (slot joinSlot, err error) {
	if row == "" {
		return slot, nil
	}
	p.values = p.at(j.args, row).AppendArgs(p.values[:0], j.node.Right.Args)
	if j.keyed != nil {
		if slot.keyed = j.keyed.groups[value.Row(j.keyed.keyOf(p, p.values))]; slot.keyed != nil {
			return slot, nil
		}
	}
	key := p.cellKey(j.node.Right.Plan, p.values)
	if likely.group != nil && likely.group.right().key == string(key) {
		return likely, nil
	}
	if slot.group = j.groups[j.set.cells[string(key)]]; slot.group != nil {
		return slot, nil
	}
	if j.keyed == nil && len(j.groups) >= int(minKeyedCells) && keyable(j.node) {
		if err := j.startKeyed(p, p.values); err != nil {
			return slot, err
		}
		p.values = p.at(j.args, row).AppendArgs(p.values[:0], j.node.Right.Args)
	}
	if j.keyed != nil {
		if key := j.keyed.keyOf(p, p.values); key != nil {
			slot.keyed, err = j.keyed.newGroup(p, value.Row(key))
			return slot, err
		}
	}
	slot.group, err = j.newGroup(p, p.values)
	return slot, err
}

// startKeyed has a keyring serve all further keys, unless the arguments need a cell.
func (j *joinOp) startKeyed(p *Pass, args []value.Value) (err error) {
	keyed := formsOf(j.node.Right.Plan).keyed
	var scratch [128]byte
	key := p.keyringKey(scratch[:0], keyed, args)
	var ring *keyring
	if c := j.set.cells[string(key)]; c != nil {
		ring = c.op.(*keyring)
	} else if key != nil {
		ring, err = p.newKeyring(string(key), keyed)
	}
	if ring != nil {
		j.keyed = &keyedJoin{join: j, keyring: ring, groups: map[value.Row]*keyedGroup{}}
		j.keyed.owner = j.keyed
		j.keyed.link(&ring.cell)
		j.resize(dependentBytes)
	}
	return err
}

func (j *joinOp) newGroup(p *Pass, args []value.Value) (*joinGroup, error) {
	g := &joinGroup{join: j}
	g.owner, g.left.Head = g, g.firstLeft[:0]
	right, err := p.cell(&g.dependent, j.node.Right.Plan, args)
	if err != nil {
		g.unlink(j.set)
		return nil, err
	}
	j.groups[right] = g
	j.resize(dependentBytes)
	return g, nil
}

func (j *joinOp) apply(p *Pass, dst []change, slot joinSlot, left change) (_ []change, err error) {
	g := slot.group
	if g == nil {
		return j.keyed.apply(p, dst, slot.keyed, left)
	}
	right := &g.right().rows
	g.left.Update(left)
	if j.resize(growth(left)); g.left.Len == 0 {
		delete(j.groups, g.right())
		g.unlink(j.set)
		j.resize(-dependentBytes)
	} else if g.left.Len > len(g.firstLeft) {
		clear(g.firstLeft[:])
	}
	if right.Len == 0 && j.node.Outer {
		padding := j.padding()
		return appendJoined(p, dst, left, change{Old: padding, New: padding})
	}
	for row := range right.All() {
		if dst, err = appendJoined(p, dst, left, change{Old: row, New: row}); err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// appendJoined joins the old rows of two changes, and their new rows, where both have one.
func appendJoined(p *Pass, dst []change, left, right change) ([]change, error) {
	var c change
	if left.Old != "" && right.Old != "" {
		c.Old = value.Concat(left.Old, right.Old)
	}
	if left.New != "" && right.New != "" {
		c.New = value.Concat(left.New, right.New)
	}
	return p.push(dst, c), p.produce(c.New)
}

func (j *joinOp) close() {
	for _, g := range j.groups {
		g.unlink(j.set)
	}
	if j.keyed != nil {
		j.closeKeyed()
	}
	j.left.close()
}
