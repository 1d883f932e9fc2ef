package tree

import (
	"math/bits"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
)

// maxHeight is out of reach: each level takes 32 times as many insertions as the one below.
const maxHeight = 10

// Cursor walks the entries that exist at one position between two keys. It holds no lock, so it
// may be left open for as long as the horizon stays at or before its position. Until it is closed,
// the writer makes garbage where it could have used leaves again.
type Cursor struct {
	readers  *atomic.Int32   // counts the cursor while it is open
	path     [maxHeight]step // by height
	top      int
	stop     string // the far end of the range
	at       lsn.Position
	backward bool

	leaf     leaf
	pending  uint32 // mask of the leaf's entries that are still to come
	lastLeaf bool
}

type step struct {
	node  *node
	child int
}

// Seek starts on the keys from low until just before high, which must outlive the walk.
func (c *Cursor) Seek(t *Tree, low, high string, at lsn.Position, backward bool) {
	c.Close()
	c.readers = t.arena.enter()
	start := low
	c.stop, c.at, c.backward = high, at, backward
	if backward {
		start, c.stop = high, low
	}
	n := t.root.Load()
	for c.top = n.height; ; n = n.nodes[c.path[n.height].child].Load() {
		c.path[n.height] = step{n, n.route(start, false)}
		if n.height == 0 {
			break
		}
	}
	c.enter()
	k := c.leaf.keys()
	if before := below(k.rank(start, false)); backward {
		c.pending &= before
	} else {
		c.pending &^= before
	}
}

// Close ends the walk. Only Seek and Close may follow.
func (c *Cursor) Close() {
	if c.readers != nil {
		c.readers.Add(-1)
		*c = Cursor{}
	}
}

// enter loads the leaf at the end of the path.
func (c *Cursor) enter() {
	c.leaf = c.path[0].node.leaf(c.path[0].child)
	prefetch.Items(c.leaf).Fetch()
	k := c.leaf.keys()
	before := k.rank(c.stop, false)
	if c.backward {
		c.pending, c.lastLeaf = c.leaf.visible(c.at)&^below(before), before > 0
	} else {
		c.pending, c.lastLeaf = c.leaf.visible(c.at)&below(before), before < c.leaf.count()
	}
}

// Next gives the slot of the next entry.
func (c *Cursor) Next() (slot uint32, found bool) {
	for c.pending == 0 {
		if c.lastLeaf || !c.advance() {
			c.lastLeaf = true
			return 0, false
		}
		c.enter()
	}
	i := c.first(c.pending)
	c.pending &^= 1 << i
	return c.leaf.slot(i), true
}

// Ahead fills slots with those that Next is about to give, as far as the leaf in hand has them.
func (c *Cursor) Ahead(slots []uint32) []uint32 {
	slots, pending := slots[:min(len(slots), bits.OnesCount32(c.pending))], c.pending
	for n := range slots {
		i := c.first(pending)
		slots[n], pending = c.leaf.slot(i), pending&^(1<<i)
	}
	return slots
}

// first is the entry of a mask that the walk comes to first.
func (c *Cursor) first(mask uint32) int {
	if c.backward {
		return bits.Len32(mask) - 1
	}
	return bits.TrailingZeros32(mask)
}

// advance moves the path to the next leaf, and reports whether there is one.
func (c *Cursor) advance() bool {
	direction := 1
	if c.backward {
		direction = -1
	}
	for height := 0; height <= c.top; height++ {
		s := &c.path[height]
		if s.child += direction; s.child < 0 || s.child >= s.node.count {
			continue
		}
		for ; height > 0; height-- {
			next := step{node: c.path[height].node.nodes[c.path[height].child].Load()}
			if c.backward {
				next.child = next.node.count - 1
			}
			c.path[height-1] = next
		}
		return true
	}
	return false
}
