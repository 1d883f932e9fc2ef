package store

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// PrefetchEntries is how many small entries are best given to Prefetch at a time.
	PrefetchEntries = 64
	// prefetchOps keeps what is read within a core's cache. Larger entries overlap their own misses.
	prefetchOps = 256
)

// prefetcher is what Prefetch has found, and the memory that it reuses.
type prefetcher struct {
	rows []prefetched
	// next is the first row that Apply may still want.
	next   int
	probes []tree.Probe
	keys   batch
}

// prefetched is the row of one op. Its old row is the one that was at the head.
type prefetched struct {
	position lsn.Position
	op       entry.Op
	view     *view
	change
	// header is set if the change is a guess, which holds as those of the stage do.
	header *header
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
	p.pass(tree.Live)
	p.collect(s.schema.Load(), entries)
	p.readRows()
	p.readIndexes()
	p.probes, p.keys.text = recycle(p.probes), recycle(p.keys.text)
}

// pass forgets the entries up to a position.
func (p *prefetcher) pass(position lsn.Position) {
	for p.next < len(p.rows) && p.rows[p.next].position <= position {
		p.next++
	}
	if p.next == len(p.rows) {
		p.rows, p.next = recycle(p.rows), 0
	}
}

// net gives a draft of one op its change, if that was guessed and still holds.
func (p *prefetcher) net(v *view, d *draft, position lsn.Position) (guessed bool) {
	for i := p.next; len(d.ops) == 1 && i < len(p.rows) && p.rows[i].position == position; i++ {
		if r := &p.rows[i]; r.view == v && r.header != nil && r.header.version() != none && r.op == *d.ops[0] {
			d.changes = append(d.changes, r.change)
			return true
		}
	}
	return false
}

// collect stops where the tables may no longer be as the schema has them.
func (p *prefetcher) collect(current *schema, entries []*entry.Entry) {
	for _, e := range entries {
		if len(p.rows)+len(e.Ops) > prefetchOps {
			return
		}
		for i := range e.Ops {
			op := &e.Ops[i]
			v, row := current.views[op.Table], cmp.Or(op.Old, op.New)
			if v == nil || row == "" || op.Kind == entry.Replay {
				return
			}
			if !v.primary.keyless {
				p.rows = append(p.rows, prefetched{position: e.Position, op: *op, view: v, change: change{new: op.New}})
				p.probes = append(p.probes, tree.Probe{Tree: v.primary.tree, Key: v.primary.key(&p.keys, v, row, none)})
			}
		}
	}
}

// readRows takes each step for all rows before the next, as view.find does for one table.
func (p *prefetcher) readRows() {
	tree.Prefetch(p.probes)
	for i := range p.probes {
		r := &p.rows[i]
		r.slot = none
		if slot, found := p.probes[i].FindLive(); found {
			r.slot = slot
			prefetch.Of(r.view.slots.at(slot)).Fetch()
		}
	}
	for i := range p.rows {
		if r := &p.rows[i]; r.slot != none {
			r.oldVersion = r.view.slots.at(r.slot).Load()
			prefetch.Of(r.view.versions.at(r.oldVersion)).Fetch()
		}
	}
	for i := range p.rows {
		if r := &p.rows[i]; r.slot != none {
			old := r.view.versions.at(r.oldVersion)
			r.oldPlace = place(old.place.Load())
			r.view.slabs.span(r.oldPlace).Fetch()
			if old.far != none {
				prefetch.Of(r.view.versions.at(old.far)).Fetch()
			}
			r.old = r.view.slabs.row(r.oldPlace)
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
		if r.old != "" && r.view.canGuess(&r.op) {
			r.header = r.view.slabs.header(r.oldPlace)
		}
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
	tree.Prefetch(p.probes)
}
