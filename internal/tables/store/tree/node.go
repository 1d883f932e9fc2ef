package tree

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

const (
	nodeChildren = 64
	// prefixBytes bounds the prefix of a node.
	prefixBytes = 32
	// lineWords is the number of words in a cache line.
	lineWords = 8
)

// node is an inner node. Its separators never change. A child is swapped in place for one that
// covers the same keys, and any other change makes a new node.
//
// The lowest nodes are seldom in the cache, so what a search needs is in the node itself, where its
// loads do not wait for each other.
type node struct {
	// The pointers come first, as the collector reads a node only up to its last one.
	nodes []atomic.Pointer[node] // unless height is 0
	// Separator i is text[ends[i]:ends[i+1]]. It is at most the keys of child i+1, and exceeds the
	// keys of child i, unless a run of entries with one key spans both.
	text string
	// unpooled keeps alive those of the leaves that are not the arena's. It is nil until there is one.
	unpooled *[nodeChildren]*byte

	count, height, shared int
	// Every separator starts with prefix[:shared], and words holds the 8 bytes after that, so a
	// search seldom reads the separators. Unused words are the greatest.
	prefix [prefixBytes]byte
	words  [nodeChildren]uint64

	leaves [nodeChildren]address // if height is 0
	ends   [nodeChildren]uint32

	// No leaf under child i is worth sweeping before expiries[i], and none at all before expiry.
	// Only the writer uses them.
	expiry   lsn.Position
	expiries [nodeChildren]lsn.Position
}

// child is a leaf or a node with the separator before it.
type child struct {
	separator string
	leaf      *byte
	node      *node
	expiry    lsn.Position
	// pooled, if set, spares reading that from the leaf.
	pooled bool
}

func (a *arena) newNode(children []child) *node {
	n := a.allocateNode()
	n.count, n.expiry = len(children), Live
	if first := children[0].node; first != nil {
		n.nodes, n.height = make([]atomic.Pointer[node], n.count), first.height+1
	}
	var text strings.Builder
	if n.count > 1 {
		first := children[1].separator
		n.shared = copy(n.prefix[:], first[:commonBytes(first, children[n.count-1].separator)])
		text.Grow(n.count * min(len(first), prefixBytes))
	}
	for i := range n.words {
		n.words[i] = math.MaxUint64
	}
	for i, c := range children {
		if i > 0 {
			text.WriteString(c.separator)
			n.ends[i], n.words[i-1] = uint32(text.Len()), wordAt(c.separator, n.shared)
		}
		n.set(i, c)
		n.expiry = min(n.expiry, c.expiry)
	}
	n.text = text.String()
	return n
}

// group puts children under as few nodes as can hold them.
func (a *arena) group(children []child) []child {
	var parents []child
	for len(children) > 0 {
		count := share(len(children), nodeChildren)
		n := a.newNode(children[:count])
		parents = append(parents, child{separator: children[0].separator, node: n, expiry: n.expiry})
		children = children[count:]
	}
	return parents
}

// share is the size of the first of the fewest even parts of total that are at most limit.
func share(total, limit int) int {
	parts := max(1, (total+limit-1)/limit)
	return (total + parts - 1) / parts
}

func (n *node) separator(i int) string { return n.text[n.ends[i]:n.ends[i+1]] }
func (n *node) leaf(i int) leaf        { return leafAt(n.leaves[i].load()) }

func (n *node) child(i int) child {
	c := child{expiry: n.expiries[i]}
	if i > 0 {
		c.separator = n.separator(i - 1)
	}
	if n.height == 0 {
		c.leaf, c.pooled = n.leaves[i].load(), n.unpooled == nil || n.unpooled[i] == nil
	} else {
		c.node = n.nodes[i].Load()
	}
	return c
}

func (n *node) set(i int, c child) {
	n.expiries[i] = c.expiry
	if n.height > 0 {
		n.nodes[i].Store(c.node)
		return
	}
	n.leaves[i].store(c.leaf) // Until then a reader may load the old leaf, which must still be alive.
	switch {
	case !c.pooled && !leafAt(c.leaf).pooled():
		if n.unpooled == nil {
			n.unpooled = new([nodeChildren]*byte)
		}
		n.unpooled[i] = c.leaf
	case n.unpooled != nil:
		n.unpooled[i] = nil
	}
}

// route counts the separators before key, and those equal to it if orEqual is set. That is the
// first child that may hold key, or with orEqual the last.
func (n *node) route(key string, orEqual bool) int {
	if start, prefix := key[:min(len(key), n.shared)], Borrow(n.prefix[:n.shared]); start != prefix {
		if start < prefix {
			return 0
		}
		return n.count - 1
	}
	// Counting without branches, first lines and then words, lets all cache misses overlap.
	word, line := wordAt(key, n.shared), 0
	for i := lineWords - 1; i < nodeChildren-1; i += lineWords {
		line += lineWords * less(n.words[i], word)
	}
	low := line
	for _, w := range n.words[line : line+lineWords] {
		low += less(w, word)
	}
	high := low
	for high < n.count-1 && n.words[high] == word {
		high++
	}
	return low + sort.Search(high-low, func(i int) bool { return !precedes(n.separator(low+i), key, orEqual) })
}

// less is 1 if a < b, and otherwise 0.
func less(a, b uint64) int {
	_, borrow := bits.Sub64(a, b, 0)
	return int(borrow)
}

// wordAt is 8 bytes of key as a number that orders as they do, padded with zeros.
func wordAt(key string, offset int) uint64 {
	if offset+8 <= len(key) {
		return binary.BigEndian.Uint64([]byte(key[offset : offset+8]))
	}
	var word uint64
	for i := offset; i < len(key); i++ {
		word |= uint64(key[i]) << (56 - 8*(i-offset))
	}
	return word
}
