package tree

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Sweep removes entries that ended at or before horizon from up to budget leaves, and gives the
// number that it copied. Nodes know when a leaf is worth that, so it visits no other.
func (t *Tree) Sweep(horizon lsn.Position, budget int) (leaves int) {
	root := t.root.Load()
	if t.arena.compact(root); root.expiry > horizon {
		return 0
	}
	s := sweep{pass: t.startPass(horizon), budget: budget}
	for root = s.node(root); root.height > 0 && root.count == 1; {
		root = root.nodes[0].Load()
	}
	t.root.Store(root)
	return budget - s.budget
}

type sweep struct {
	pass
	budget int
}

// node gives n, or the smaller node that replaces it.
func (s *sweep) node(n *node) *node {
	shrink := false
	for i := 0; i < n.count && s.budget > 0; i++ {
		if n.expiries[i] > s.horizon {
			continue
		}
		if n.height > 0 {
			below := s.node(n.nodes[i].Load())
			n.set(i, child{node: below, expiry: below.expiry})
			shrink = shrink || below.empty()
			continue
		}
		s.budget--
		n.set(i, s.join(n.leaf(i)))
		shrink = shrink || n.leaf(i).count() < leafEntries/4 &&
			(i > 0 && joinable(n.leaf(i-1), n.leaf(i)) || i+1 < n.count && joinable(n.leaf(i), n.leaf(i+1)))
	}
	if shrink {
		return s.shrink(n)
	}
	n.expiry = slices.Min(n.expiries[:n.count])
	return n
}

// shrink copies a node without its empty children, and with its small leaves joined.
func (s *sweep) shrink(n *node) *node {
	children := append(make([]child, 0, nodeChildren), n.child(0))
	for i := 1; i < n.count; i++ {
		last, next := &children[len(children)-1], n.child(i)
		switch {
		case n.height == 0 && joinable(leafAt(last.leaf), leafAt(next.leaf)):
			joined := s.join(leafAt(last.leaf), leafAt(next.leaf))
			last.leaf, last.expiry, last.pooled = joined.leaf, joined.expiry, joined.pooled
		case n.height > 0 && last.node.empty():
			s.arena.replaced(last.node.firstLeaf())
			last.node, last.expiry = next.node, next.expiry
		case n.height > 0 && next.node.empty():
			s.arena.replaced(next.node.firstLeaf())
		default:
			children = append(children, next)
		}
	}
	s.arena.replacedNode(n)
	return s.arena.newNode(children)
}

// join makes one leaf of what remains in neighbours.
func (s *sweep) join(leaves ...leaf) child {
	r := newRewriter(s.pass)
	defer r.release()
	for _, l := range leaves {
		r.replace(l)
	}
	l, expiry := s.pack(r.old.entries)
	return child{leaf: &l[0], expiry: expiry}
}

func joinable(a, b leaf) bool {
	return a.count() == 0 || b.count() == 0 ||
		a.count()+b.count() <= leafEntries*3/4 && a.keyBytes()+b.keyBytes() <= leafKeyBytes
}

func (l leaf) keyBytes() int {
	k := l.keys()
	return l.count()*len(k.prefix) + len(k.suffixes)
}

func (n *node) empty() bool {
	if n.count > 1 {
		return false
	}
	if n.height == 0 {
		return n.leaf(0).count() == 0
	}
	return n.nodes[0].Load().empty()
}

func (n *node) firstLeaf() leaf {
	for n.height > 0 {
		n = n.nodes[0].Load()
	}
	return n.leaf(0)
}
