package tree

import (
	"sync"
	"sync/atomic"
)

const (
	// A leaf's class is its memory in units of classBytes. One too large for all is left to the collector.
	classBytes, classes = 32, 64
	// An arena's chunks grow with it, up to maxChunkBytes.
	minChunkBytes, maxChunkBytes = classBytes * classes, 256 << 10
	// The writer tries to start a new epoch once it has replaced epochLeaves. If a slow reader has kept
	// maxWaiting from being used again, the arena stops growing, and new leaves are left to the collector.
	epochLeaves, maxWaiting = 32, 4096
	spareNodes              = 16
	// An arena is compacted once it has minFreeBytes, and all but one part in usedShare is free. Half will do if only
	// quickBytes must be moved.
	minFreeBytes, usedShare, quickBytes = 1 << 20, 4, 32 << 20
)

// arena is the memory of a tree's leaves. It cuts them from large chunks, and uses again those that
// the writer has replaced. An allocation for each would be most of a node's garbage, and a cache miss
// for each in every collection. The memory is given back only by moving all leaves: see compact.
//
// Each reader is counted under the parity of the epoch that it saw on entering. The writer starts an
// epoch only when nobody is counted under its parity. So once two have started since a leaf was
// replaced, both counts have been zero, and every reader that could have reached the leaf has left.
type arena struct {
	epoch   atomic.Uint32
	readers [2]atomic.Int32

	mu      sync.Mutex   // for the goroutines of a large Apply
	waiting [2][]address // by the parity of the epoch in which they were replaced
	free    [classes][]address
	// chunks keeps the leaves alive. Those that compact has emptied wait as leaves do, since a reader may be in a
	// node that has left the tree, and still has addresses in them.
	chunks        [][]byte
	waitingChunks [2][][]byte
	// Inner nodes are the collector's, but a few are kept, since every split of a leaf replaces one.
	waitingNodes [2][]*node
	freeNodes    []*node
	// room is the unused end of the last chunk, and chunkBytes the size of all chunks.
	room       []byte
	chunkBytes int
	// freeBytes adds up free.
	freeBytes int
}

// pooled reports whether a leaf lies in a chunk of its arena.
func (l leaf) pooled() bool { return l[classAt] != 0 }

// enter protects every leaf that the caller finds, until it subtracts one from the count.
func (a *arena) enter() (count *atomic.Int32) {
	count = &a.readers[a.epoch.Load()%2]
	count.Add(1)
	return count
}

// collect frees what it can. Every leaf that was replaced must be out of the tree by now.
func (a *arena) collect() {
	current := a.epoch.Load() % 2
	next := 1 - current
	worthIt := len(a.waiting[current])+len(a.waiting[next]) >= epochLeaves || a.waitingChunks[current] != nil || a.waitingChunks[next] != nil
	if !worthIt || a.readers[next].Load() > 0 {
		return
	}
	for i, first := range a.waiting[next] {
		class := leafAt(a.waiting[next][i].load())[classAt]
		a.free[class], a.freeBytes = append(a.free[class], first), a.freeBytes+int(class)*classBytes
	}
	a.waiting[next], a.waitingChunks[next] = a.waiting[next][:0], nil
	for _, n := range a.waitingNodes[next] {
		if len(a.freeNodes) < spareNodes {
			*n = node{}
			a.freeNodes = append(a.freeNodes, n)
		}
	}
	clear(a.waitingNodes[next])
	a.waitingNodes[next] = a.waitingNodes[next][:0]
	a.epoch.Add(1)
}

// replaced takes a leaf that is leaving the tree.
func (a *arena) replaced(l leaf) {
	if l.pooled() {
		a.mu.Lock()
		defer a.mu.Unlock()
		waiting := &a.waiting[a.epoch.Load()%2]
		*waiting = append(*waiting, addressOf(&l[0]))
	}
}

// allocate gives memory for a leaf. All but the byte at classAt may hold anything.
func (a *arena) allocate(bytes int) leaf {
	a.mu.Lock()
	defer a.mu.Unlock()
	wanted := (bytes + classBytes - 1) / classBytes
	// A larger piece will do. As full leaves split, nothing else would ask for theirs again.
	for class := wanted; class < min(2*wanted, classes); class++ {
		if last := len(a.free[class]) - 1; last >= 0 {
			first := a.free[class][last].load()
			a.free[class], a.freeBytes = a.free[class][:last], a.freeBytes-class*classBytes
			return leafOfSize(first, bytes)
		}
	}
	if wanted >= classes || len(a.waiting[0])+len(a.waiting[1]) >= maxWaiting {
		return make(leaf, bytes)
	}
	if len(a.room) < wanted*classBytes {
		a.room = make([]byte, min(max(a.chunkBytes/4, minChunkBytes), maxChunkBytes))
		a.chunks, a.chunkBytes = append(a.chunks, a.room), a.chunkBytes+len(a.room)
	}
	l := leaf(a.room[:bytes])
	a.room, l[classAt] = a.room[wanted*classBytes:], byte(wanted)
	return l
}

// replacedNode takes a node that is leaving the tree.
func (a *arena) replacedNode(n *node) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if waiting := &a.waitingNodes[a.epoch.Load()%2]; len(*waiting) < spareNodes {
		*waiting = append(*waiting, n)
	}
}

// allocateNode gives a zero node.
func (a *arena) allocateNode() (n *node) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.freeNodes) - 1
	if last < 0 {
		return new(node)
	}
	n, a.freeNodes[last], a.freeNodes = a.freeNodes[last], nil, a.freeNodes[:last]
	return n
}

// compact moves the leaves of a tree that has shrunk to new chunks. The old ones are never written again, and the
// collector takes them once their readers have left.
func (a *arena) compact(root *node) {
	if a.collect(); a.freeBytes < minFreeBytes || a.chunkBytes-a.freeBytes > max(a.chunkBytes/usedShare, min(a.freeBytes, quickBytes)) {
		return
	}
	emptied := &a.waitingChunks[a.epoch.Load()%2]
	*emptied, a.chunks = append(*emptied, a.chunks...), nil
	a.waiting, a.free, a.room, a.chunkBytes, a.freeBytes = [2][]address{}, [classes][]address{}, nil, 0, 0
	a.moveLeaves(root)
	for range a.waitingChunks { // The tree may never be written again.
		a.collect()
	}
}

func (a *arena) moveLeaves(n *node) {
	for i := range n.count {
		if n.height > 0 {
			a.moveLeaves(n.nodes[i].Load())
		} else if old := n.leaf(i); old.pooled() {
			moved := a.allocate(len(old))
			class := moved[classAt]
			copy(moved, old)
			moved[classAt] = class
			n.set(i, child{leaf: &moved[0], expiry: n.expiries[i]})
		}
	}
}
