package tree

import (
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/prefetch"
)

const (
	// routedBytes is the part of a node that route reads.
	routedBytes = unsafe.Offsetof(node{}.leaves)
	// usualLeafBytes is fetched of a leaf before its size is known.
	usualLeafBytes = 320
)

// Probe is a key whose path through a tree is to be brought into the cache.
type Probe struct {
	Tree *Tree
	Key  string

	node  *node
	child int
	leaf  *byte
}

// Prefetch walks to the leaf of each probe. Each step is a short loop over all probes that asks for what the
// next needs, so that their cache misses overlap. It must not run beside Apply or Sweep.
func Prefetch(probes []Probe) {
	height := 0
	for i := range probes {
		probes[i].node = probes[i].Tree.root.Load()
		height = max(height, probes[i].node.height)
	}
	for ; height >= 0; height-- {
		for i := range probes {
			if p := &probes[i]; p.node.height == height {
				p.choose()
			}
		}
		for i := range probes {
			if p := &probes[i]; p.node.height == height {
				p.descend()
			}
		}
	}
	for i := range probes {
		if l := leafAt(probes[i].leaf); len(l) > usualLeafBytes {
			prefetch.Items(l[usualLeafBytes:]).Fetch()
		}
	}
}

func (p *Probe) choose() {
	n := p.node
	p.child = n.route(p.Key, true)
	child := prefetch.Of(&n.leaves[p.child])
	if n.height > 0 {
		child = prefetch.Of(&n.nodes[p.child])
	}
	prefetch.All([]prefetch.Span{child, prefetch.Of(&n.expiries[p.child])})
}

func (p *Probe) descend() {
	if n := p.node; n.height > 0 {
		p.node = n.nodes[p.child].Load()
		prefetch.Bytes(p.node, routedBytes).Fetch()
	} else {
		p.leaf = n.leaves[p.child].Load()
		prefetch.Bytes(p.leaf, usualLeafBytes).Fetch()
	}
}

// Live is Tree.FindLive for a probe that has been through Prefetch since the tree last changed.
func (p *Probe) Live() (slot uint32, found bool) { return leafAt(p.leaf).findLive(p.Key) }
