package tree

import (
	"runtime"
	"slices"
)

// lineBytes is the size of a cache line.
const lineBytes = 64

// probedTogether is how many probes take each step before any takes the next.
const probedTogether = 128

// Probe is a key whose path through a tree is to be brought into the cache.
type Probe struct {
	Tree *Tree
	Key  string
}

// Prefetch reads the lowest node and the leaf of each probe. Each step is a short loop over many
// probes, so that their cache misses overlap. It belongs to the writer. The result means nothing,
// but the caller must keep it, or the compiler may drop the reads.
func Prefetch(probes []Probe) (sum uint64) {
	for some := range slices.Chunk(probes, probedTogether) {
		sum += prefetchTogether(some)
	}
	return sum
}

func prefetchTogether(probes []Probe) (sum uint64) {
	// While the collector marks, it looks up each pointer that is written anywhere but on the stack.
	var (
		nodes    [probedTogether]*node
		children [probedTogether]int
		leaves   [probedTogether]*byte
	)
	for i, p := range probes {
		n := p.Tree.root.Load()
		for range n.height {
			n = n.nodes[n.route(p.Key, true)].Load()
		}
		nodes[i] = n
	}
	for _, n := range nodes[:len(probes)] {
		sum += uint64(n.count)
		for word := lineWords - 1; word < nodeChildren; word += lineWords {
			sum += n.words[word]
		}
	}
	for i, p := range probes {
		children[i] = nodes[i].route(p.Key, true)
	}
	for i, n := range nodes[:len(probes)] {
		leaves[i] = n.leaves[children[i]].load()
		sum += uint64(n.expiries[children[i]]) + uint64(n.expiry) + uint64(*leaves[i])
	}
	for _, first := range leaves[:len(probes)] {
		l := leafAt(first)
		for at := len(l) - 1; at > 0; at -= lineBytes {
			sum += uint64(l[at])
		}
	}
	runtime.KeepAlive(probes)
	return sum
}
