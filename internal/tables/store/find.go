package store

import (
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// Up to fewKeys are found one by one. They are a small commit's, for which Store.Prefetch has been.
	fewKeys = 4
	// findAtOnce is how many rows are looked for side by side.
	findAtOnce = 64
)

// find starts each change at the row that its key has at the head. Every step from a key to a row
// misses the cache. So each is taken for many keys before the next, and fetches what that will need.
func (v *view) find(keys []tree.Entry, changes []change) {
	if len(changes) > fewKeys {
		v.findMany(keys, changes)
		return
	}
	for i := range changes {
		c := &changes[i]
		slot, found := v.primary.tree.FindLive(keys[i].Key)
		if c.slot = none; found {
			c.slot, c.oldVersion = slot, v.slots.at(slot).Load()
			c.oldPlace = place(v.versions.at(c.oldVersion).place.Load())
			c.old = v.fit(v.slabs.row(c.oldPlace))
			c.new = c.old
		}
	}
}

func (v *view) findMany(keys []tree.Entry, changes []change) {
	probes := make([]tree.Probe, min(len(changes), findAtOnce))
	for ; len(changes) > 0; keys, changes = keys[len(probes):], changes[len(probes):] {
		probes = probes[:min(len(changes), findAtOnce)]
		for i := range probes {
			probes[i] = tree.Probe{Tree: v.primary.tree, Key: keys[i].Key}
		}
		tree.Prefetch(probes)
		for i := range probes {
			v.startFinding(&probes[i], &changes[i])
		}
		for _, step := range findingSteps {
			for i := range probes {
				if c := &changes[i]; c.slot != none {
					step(v, c)
				}
			}
		}
		for i := range probes {
			if c := &changes[i]; c.slot != none {
				c.old = v.fit(c.old)
				c.new = c.old
			}
		}
	}
}

// startFinding gives a change its slot, or none.
func (v *view) startFinding(probe *tree.Probe, c *change) {
	slot, found := probe.Live()
	if c.slot = none; found {
		c.slot = slot
		prefetch.Of(v.slots.at(slot)).Fetch()
	}
}

// findingSteps lead from a change's slot to its old row, as that is stored.
var findingSteps = [...]func(*view, *change){
	func(v *view, c *change) {
		c.oldVersion = v.slots.at(c.slot).Load()
		prefetch.Of(v.versions.at(c.oldVersion)).Fetch()
	},
	func(v *view, c *change) {
		c.oldPlace = place(v.versions.at(c.oldVersion).place.Load())
		prefetch.Of(v.slabs.blocks.at(c.oldPlace.slab())).Fetch()
	},
	func(v *view, c *change) {
		c.old = v.slabs.row(c.oldPlace)
		prefetch.Bytes(v.slabs.header(c.oldPlace), uintptr(headerBytes+len(c.old))).Fetch()
	},
}
