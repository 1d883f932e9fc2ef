package tree

import (
	"runtime"
	"slices"
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/prefetch"
)

// leastLeafBytes is what is asked for of a leaf before its size is known. Few have less.
const leastLeafBytes = 256

// Probe is a key whose path through a tree is to be brought into the cache.
type Probe struct {
	Tree *Tree
	Key  string

	height, child int
	leaf          address
}

// Prefetch asks for the lowest node and the leaf of each probe. Each step is a short loop over all
// probes, so that their cache misses overlap. It must not run beside Apply or Sweep.
func Prefetch(probes []Probe) {
	for some := range slices.Chunk(probes, probedTogether) {
		prefetchTogether(some)
	}
}

const probedTogether = 256

func prefetchTogether(probes []Probe) {
	var nodes [probedTogether]*node // On the stack, writing them costs nothing more while the collector marks.
	height := 0
	for i := range probes {
		p := &probes[i]
		nodes[i] = p.Tree.root.Load()
		p.height = nodes[i].height
		height = max(height, p.height)
	}
	for ; height > 0; height-- {
		for i := range probes {
			if p := &probes[i]; p.height >= height {
				nodes[i] = nodes[i].nodes[nodes[i].route(p.Key, true)].Load()
				prefetch.Bytes(nodes[i], unsafe.Offsetof(nodes[i].leaves)).Fetch()
			}
		}
	}
	for i := range probes {
		p := &probes[i]
		p.child = nodes[i].route(p.Key, true)
		prefetch.All([]prefetch.Span{prefetch.Of(&nodes[i].leaves[p.child]), prefetch.Of(&nodes[i].expiries[p.child])})
	}
	for i := range probes {
		p := &probes[i]
		p.leaf = nodes[i].leaves[p.child]
		prefetch.Bytes(p.leaf.load(), leastLeafBytes).Fetch()
	}
	for i := range probes {
		if l := leafAt(probes[i].leaf.load()); len(l) > leastLeafBytes {
			prefetch.Items(l[leastLeafBytes:]).Fetch()
		}
	}
}

// FindLive is Tree.FindLive after Prefetch, while the tree is as it was then.
func (p *Probe) FindLive() (slot uint32, found bool) {
	defer runtime.KeepAlive(p.Tree)
	return leafAt(p.leaf.load()).findLive(p.Key)
}
