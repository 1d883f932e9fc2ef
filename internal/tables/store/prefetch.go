package store

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// PrefetchEntries is how many small entries are best given to Prefetch at a time.
	PrefetchEntries = 64
	// prefetchOps keeps what is read within a core's cache. Larger entries overlap their own misses.
	prefetchOps = 256
)

// prefetchRow asks for the start of a row, which is all of a narrow one.
func prefetchRow(row value.Row) { prefetch.Text(row[:min(len(row), 256)]).Fetch() }

// prefetcher is the memory that Prefetch reuses.
type prefetcher struct {
	rows   []prefetched
	probes []tree.Probe
	keys   batch
	// sum keeps the compiler from dropping reads.
	sum uint64
}

// prefetched is the row of one op. Its old row is the one at the head.
type prefetched struct {
	view *view
	change
}

// Prefetch brings into the cache what the next entries will need, and changes nothing. Apply spends
// most of a small entry's time on cache misses that wait for each other. Those of different entries
// do not.
func (s *Store) Prefetch(entries []*entry.Entry) {
	if len(entries) < 2 {
		return
	}
	s.writer.Lock()
	defer s.writer.Unlock()
	p := &s.prefetcher
	p.collect(s.schema.Load(), entries)
	p.readRows()
	p.readIndexes()
	p.rows, p.probes, p.keys.text = recycle(p.rows), recycle(p.probes), recycle(p.keys.text)
}

// collect stops where the tables may no longer be as the schema has them.
func (p *prefetcher) collect(current *schema, entries []*entry.Entry) {
	for _, e := range entries {
		if e.Packed() || len(p.rows)+len(e.Ops) > prefetchOps {
			return
		}
		for i := range e.Ops {
			op := &e.Ops[i]
			v, row := current.views[op.Table], cmp.Or(op.Old, op.New)
			if v == nil || row == "" || op.Kind == entry.Replay {
				return
			}
			if !v.primary.keyless {
				p.rows = append(p.rows, prefetched{v, change{new: op.New}})
				p.probes = append(p.probes, tree.Probe{Tree: v.primary.tree, Key: v.primary.key(&p.keys, v, row, none)})
			}
		}
	}
}

// readRows takes each step for all rows before the next, as view.find does for one table.
func (p *prefetcher) readRows() {
	p.sum += tree.Prefetch(p.probes)
	for i, probe := range p.probes {
		slot, found := probe.Tree.FindLive(probe.Key)
		p.rows[i].slot = slot
		if !found {
			p.rows[i].slot = none
		}
	}
	for i := range p.rows {
		if r := &p.rows[i]; r.slot != none {
			r.oldVersion = r.view.slots.at(r.slot).Load()
		}
	}
	for i := range p.rows {
		if r := &p.rows[i]; r.slot != none {
			r.old = r.view.stored(r.view.versions.at(r.oldVersion))
		}
	}
	for i := range p.rows {
		if old := p.rows[i].old; old != "" {
			p.sum += uint64(old[0]) + uint64(old[len(old)-1])
		}
	}
}

func (p *prefetcher) readIndexes() {
	p.probes = recycle(p.probes)
	for i := range p.rows {
		r := &p.rows[i]
		if r.old != "" && !r.view.fits(r.old) || r.new != "" && !r.view.isWhole(r.new) {
			continue
		}
		r.compare()
		for _, ix := range r.view.indexList()[1:] {
			if ix.ignores(&r.change) {
				continue
			}
			if r.old != "" {
				p.probes = append(p.probes, tree.Probe{Tree: ix.tree, Key: ix.key(&p.keys, r.view, r.old, none)})
			}
			if r.new != "" {
				p.probes = append(p.probes, tree.Probe{Tree: ix.tree, Key: ix.key(&p.keys, r.view, r.new, none)})
			}
		}
	}
	p.sum += tree.Prefetch(p.probes)
}
