package tree

import (
	"sync"
	"sync/atomic"
	"unsafe"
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
)

// arena is the memory of a tree's leaves. It cuts them from large chunks, and uses again those that
// the writer has replaced. An allocation for each would be most of a node's garbage, and a cache miss
// for each in every collection. The memory is given back only with the whole tree.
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
	// Inner nodes are the collector's, but a few are kept, since every split of a leaf replaces one.
	waitingNodes [2][]*node
	freeNodes    []*node
	// chunks keeps all its leaves alive, so that nothing else needs a pointer to each.
	chunks [][]byte
	// room is the unused end of the last chunk, and chunkBytes the size of all chunks.
	room       []byte
	chunkBytes int
}

// address is where a leaf starts. The collector does not follow it, which saves a cache miss for each leaf in
// every cycle. So the leaf must be kept alive otherwise: by its arena, or if it has none by node.unpooled.
type address struct{ first uintptr }

func (a *address) load() *byte {
	return (*byte)(atomic.LoadPointer((*unsafe.Pointer)(unsafe.Pointer(&a.first))))
}

func (a *address) store(first *byte) { atomic.StoreUintptr(&a.first, addressOf(first).first) }

func addressOf(first *byte) address { return address{uintptr(unsafe.Pointer(first))} }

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
	if len(a.waiting[current])+len(a.waiting[next]) < epochLeaves || a.readers[next].Load() > 0 {
		return
	}
	for i, first := range a.waiting[next] {
		class := leafAt(a.waiting[next][i].load())[classAt]
		a.free[class] = append(a.free[class], first)
	}
	a.waiting[next] = a.waiting[next][:0]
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
			a.free[class] = a.free[class][:last]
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
