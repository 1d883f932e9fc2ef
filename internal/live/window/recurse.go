package window

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// recurseOp keeps a recursion as one join for each depth, and applies a commit to the depths in order.
// A depth reads only those before it. So rows in a cycle cannot keep each other alive, as they would if
// each merely counted its derivations. A row that moves to another depth takes those below it along,
// but reads no table again: the cells that give their children stay.
type recurseOp struct {
	*host
	node   *plan.Recurse
	seed   operator
	levels []*level
	// made is the plan.RecursedBytes of all rows of the seed and the steps.
	made int
	// sightings has those rows by their key, if the recursion is distinct.
	sightings map[string]*sightings
	// turn counts the calls of distinct.
	turn int
}

// level is the rows of one depth, by the cell that gives their children.
type level struct {
	op       *recurseOp
	parents  map[*cell]*parents
	suspects []*parents
}

// parents counts the rows of a level that have the same children.
type parents struct {
	dependent
	level *level
	count int
}

func (g *parents) children() *cell { return g.first.cell }

func (g *parents) suspect() {
	g.level.suspects = append(g.level.suspects, g)
	g.level.op.parent.markDirty()
}

func (r *recurseOp) pull(p *Pass, dst []change) ([]change, error) {
	changes, err := r.seed.pull(p, p.buffer())
	for i := 0; i < len(changes) && err == nil; i++ {
		err = r.count(p, changes[i])
	}
	due := agenda{}
	for depth := 0; err == nil && (depth < len(r.levels) || len(changes) > 0 || len(due) > 0); depth++ {
		if depth == len(r.levels) {
			r.levels = append(r.levels, &level{op: r, parents: map[*cell]*parents{}})
			r.resize(operatorBytes)
		}
		if len(changes) == 0 && len(r.levels[depth].suspects) == 0 && len(due[depth]) == 0 {
			continue
		}
		changes = net(changes)
		if r.node.Distinct {
			changes = r.distinct(p, depth, changes, due)
		}
		for _, c := range changes {
			dst = p.push(dst, change{Old: plan.AtDepth(c.Old, depth), New: plan.AtDepth(c.New, depth)})
		}
		above := changes
		changes, err = r.levels[depth].descend(p, above)
		if p.recycle(above); err == nil && len(r.levels[depth].parents) > 0 {
			err = plan.CheckRecursion(depth, r.made)
		}
	}
	p.recycle(changes)
	for last := len(r.levels) - 1; last >= 0 && len(r.levels[last].parents) == 0; last-- {
		r.levels = slices.Delete(r.levels, last, last+1)
		r.resize(-operatorBytes)
	}
	return dst, err
}

// count accounts for a change to the rows of the seed or of a step.
func (r *recurseOp) count(p *Pass, c change) error {
	if c.Old != "" {
		r.made -= plan.RecursedBytes(c.Old)
	}
	if c.New != "" {
		r.made += plan.RecursedBytes(c.New)
	}
	return cmp.Or(plan.CheckRecursion(0, r.made), p.produce(c.New))
}

// descend takes the changes to the level's rows, and gives those to their children: first what the
// commit did to the children of the old rows, and then the children of the rows that came or went.
func (l *level) descend(p *Pass, changes []change) ([]change, error) {
	below := p.buffer()
	emit := func(c change) error {
		below = p.push(below, c)
		return l.op.count(p, c)
	}
	for _, g := range l.suspects {
		changed, err := g.changed(p)
		for i, delta := 0, g.children().delta; changed && i < g.count*len(delta) && err == nil; i++ {
			err = emit(delta[i/g.count])
		}
		if err != nil {
			return nil, err
		}
	}
	l.suspects = emptied(l.suspects)
	var err error
	for _, c := range changes {
		if !p.goesOn(&err, l.move(p, c, emit)) {
			break
		}
	}
	return below, err
}

func (l *level) move(p *Pass, c change, emit func(change) error) error {
	from, err := l.find(p, c.Old)
	if err != nil {
		return err
	}
	to, err := l.find(p, c.New)
	if err != nil || from == to {
		return err
	}
	if from != nil {
		for row := range from.children().rows.all() {
			if err := emit(change{Old: row}); err != nil {
				return err
			}
		}
		if from.count--; from.count == 0 {
			delete(l.parents, from.children())
			from.unlink(l.op.set)
			l.op.resize(-dependentBytes)
		}
	}
	if to != nil {
		to.count++
		for row := range to.children().rows.all() {
			if err := emit(change{New: row}); err != nil {
				return err
			}
		}
	}
	return nil
}

// find gives the parents that a row is among, or is to be. No row has none.
func (l *level) find(p *Pass, row value.Row) (*parents, error) {
	if row == "" {
		return nil, nil
	}
	step := l.op.node.Step
	p.values = p.at(l.op.args, row).AppendArgs(p.values[:0], step.Args)
	if g := l.parents[l.op.set.cells[string(p.cellKey(step.Plan, p.values))]]; g != nil {
		return g, nil
	}
	g := &parents{level: l}
	g.owner = g
	children, err := p.cell(&g.dependent, step.Plan, p.values)
	if err != nil {
		g.unlink(l.op.set)
		return nil, err
	}
	l.parents[children] = g
	l.op.resize(dependentBytes)
	return g, nil
}

func (r *recurseOp) close() {
	for _, l := range r.levels {
		for _, g := range l.parents {
			g.unlink(r.set)
		}
	}
	r.seed.close()
}

// sightings is where a distinct recursion has come upon equal rows. The first is the one to show.
type sightings struct {
	key string
	// all is in the order of depth, and then of form.
	all []sighting
	// settled is the last turn that has settled them.
	settled int
}

type sighting struct {
	depth int
	row   value.Row
	count int
	shown bool
}

// agenda lists, for each depth, the sightings that may have to be shown or hidden there.
type agenda map[int][]*sightings

// distinct turns the changes to the rows that are found at a depth into those to the rows that are shown there.
func (r *recurseOp) distinct(p *Pass, depth int, changes []change, due agenda) []change {
	touched := due[depth]
	delete(due, depth)
	for i, c := range changes {
		if p.yield(i); c.Old != "" {
			touched = append(touched, r.sight(p, depth, c.Old, -1))
		}
		if c.New != "" {
			touched = append(touched, r.sight(p, depth, c.New, +1))
		}
	}
	clear(changes)
	changes = changes[:0]
	r.turn++
	for i, s := range touched {
		if p.yield(i); s.settled != r.turn {
			s.settled, changes = r.turn, appendChange(changes, r.settle(s, depth, due))
		}
	}
	return changes
}

func (r *recurseOp) sight(p *Pass, depth int, row value.Row, copies int) *sightings {
	p.key = plan.AppendRowKey(p.key[:0], row)
	s := r.sightings[string(p.key)]
	if s == nil {
		if r.sightings == nil {
			r.sightings = map[string]*sightings{}
		}
		s = &sightings{key: string(p.key)}
		r.sightings[s.key] = s
	}
	seen := sighting{depth: depth, row: row}
	i, known := slices.BinarySearchFunc(s.all, seen, func(a, b sighting) int { return cmp.Or(a.depth-b.depth, cmp.Compare(a.row, b.row)) })
	if !known {
		s.all = slices.Insert(s.all, i, seen)
		r.resize(sightingBytes(row))
	}
	s.all[i].count += copies
	return s
}

func sightingBytes(row value.Row) int { return 2*len(row) + 128 }

// settle shows or hides the sightings at a depth. Those further down wait for their turn, since they
// may rest on rows that are about to go.
func (r *recurseOp) settle(s *sightings, depth int, due agenda) (c change) {
	atDepth := func(one sighting, depth int) int { return one.depth - depth }
	from, _ := slices.BinarySearchFunc(s.all, depth, atDepth)
	to, _ := slices.BinarySearchFunc(s.all, depth+1, atDepth)
	first := slices.IndexFunc(s.all, func(one sighting) bool { return one.count > 0 })
	// Those above are settled. Of those below, only the nearest can become the first here, or cease to be.
	for i := from; i < min(to+1, len(s.all)); i++ {
		switch one := &s.all[i]; {
		case one.shown == (i == first):
		case one.depth > depth:
			due[one.depth] = append(due[one.depth], s)
		case one.shown:
			c.Old, one.shown = one.row, false
		default:
			c.New, one.shown = one.row, true
		}
	}
	kept := slices.DeleteFunc(s.all[from:to], func(one sighting) bool {
		if one.count == 0 {
			r.resize(-sightingBytes(one.row))
		}
		return one.count == 0
	})
	if s.all = slices.Delete(s.all, from+len(kept), to); len(s.all) == 0 && r.sightings[s.key] == s {
		delete(r.sightings, s.key)
	}
	return c
}
