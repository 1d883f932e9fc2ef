package tree

// lineBytes is the size of a cache line.
const lineBytes = 64

// Probe is a key whose path through a tree is to be brought into the cache.
type Probe struct {
	Tree *Tree
	Key  string

	node  *node
	child int
	leaf  *byte
}

// Prefetch reads the lowest node and the leaf of each probe. Each step is a short loop over all
// probes, so that their cache misses overlap. It belongs to the writer. The result means nothing,
// but the caller must keep it, or the compiler may drop the reads.
func Prefetch(probes []Probe) (sum uint64) {
	for i := range probes {
		p := &probes[i]
		p.node = p.Tree.root.Load()
		for range p.node.height {
			p.node = p.node.nodes[p.node.route(p.Key, true)].Load()
		}
	}
	for i := range probes {
		n := probes[i].node
		sum += uint64(n.count)
		for word := lineWords - 1; word < nodeChildren; word += lineWords {
			sum += n.words[word]
		}
	}
	for i := range probes {
		p := &probes[i]
		p.child = p.node.route(p.Key, true)
	}
	for i := range probes {
		p := &probes[i]
		p.leaf = p.node.leaves[p.child].Load()
		sum += uint64(p.node.expiries[p.child]) + uint64(p.node.expiry) + uint64(*p.leaf)
	}
	for i := range probes {
		l := leafAt(probes[i].leaf)
		for at := len(l) - 1; at > 0; at -= lineBytes {
			sum += uint64(l[at])
		}
	}
	return sum
}
