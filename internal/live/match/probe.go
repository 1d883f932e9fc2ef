package match

import (
	"iter"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A lookup goes from a filter to a slot, a route and its owner, and each is a cache miss. So lookups are
// made several at a time and a level at a time, with the next level fetched ahead.

const (
	// lookAhead is how many rows, lookups or routes are fetched at once.
	lookAhead = 16
	// routedRowBytes is how much of a row is fetched. Its keys are mostly near the start.
	routedRowBytes = 128
	// routeBytes covers a route, and what a target that starts with one keeps beside it.
	routeBytes = 128
)

// probing is a probe in progress.
type probing struct {
	index    *Index
	position lsn.Position
	changes  []entry.TableChange
	wide     bool

	lookups [lookAhead]lookup
	pending int
	number  int // of the change that is being offered

	// gathered has the crowds in the order of their first changes, and byRoute finds them by their first route.
	gathered []*gathering
	byRoute  map[*Route]*gathering
	last     *gathering
}

// lookup is the search for a row of a change, and for a second one with the same hash if that is set.
type lookup struct {
	shape       *shapeIndex
	hash        uint64
	row, second value.Row
	number      int
	found       *slot
}

// Probe offers each change to the routes that its old or its new row lies in.
func (x *Index) Probe(position lsn.Position, changes []entry.TableChange) {
	p := probing{index: x, position: position, changes: changes, wide: len(changes) > fewChanges}
	var shapes []*shapeIndex
	for i := range min(len(changes), lookAhead/2) {
		prefetchRows(&changes[i])
	}
	for i := range changes {
		if i == 0 || changes[i].Table != changes[i-1].Table {
			shapes = x.tables[changes[i].Table]
		}
		if len(shapes) == 0 {
			continue
		}
		if i%lookAhead == lookAhead-1 && x.Pause != nil {
			x.Pause()
		}
		if ahead := i + lookAhead/2; ahead < len(changes) {
			prefetchRows(&changes[ahead])
		}
		p.probe(shapes, i)
	}
	p.finish()
}

// probeSome is Probe for the changes with some numbers, of which the commit's first has start.
func (x *Index) probeSome(c *entry.Commit, numbers []uint32, start uint32) {
	p := probing{index: x, position: c.Position, changes: c.Changes, wide: len(numbers) > fewChanges}
	for i, number := range numbers {
		if i%lookAhead == lookAhead-1 && x.Pause != nil {
			x.Pause()
		}
		p.probe(x.tables[c.Changes[number-start].Table], int(number-start))
	}
	p.finish()
}

func prefetchRows(c *entry.TableChange) {
	prefetch.All([]prefetch.Span{prefetch.Text(c.Old[:min(len(c.Old), routedRowBytes)]), prefetch.Text(c.New[:min(len(c.New), routedRowBytes)])})
}

func (r *Route) fetch() { prefetch.Bytes(r, routeBytes).Fetch() }

func (p *probing) probe(shapes []*shapeIndex, number int) {
	change := &p.changes[number]
	for _, s := range shapes {
		if change.Same.Covers(s.set) {
			p.seek(s, number, change.New, change.Old)
		} else {
			p.seek(s, number, change.Old, "")
			p.seek(s, number, change.New, "")
		}
	}
}

func (p *probing) seek(s *shapeIndex, number int, row, second value.Row) {
	row = s.extend(row)
	hash, ok := s.hashExtended(row)
	if !ok {
		return
	}
	s.keys.known.fetch(hash)
	p.lookups[p.pending] = lookup{shape: s, hash: hash, row: row, second: second, number: number}
	if p.pending++; p.pending == len(p.lookups) {
		p.drain()
	}
}

func (p *probing) drain() {
	n := 0
	for i := range p.pending {
		if l := &p.lookups[i]; l.shape.keys.known.mayHave(l.hash) {
			l.shape.keys.fetch(l.hash)
			p.lookups[n], n = *l, n+1
		}
	}
	lookups := p.lookups[:n]
	for i := range lookups {
		l := &lookups[i]
		l.found = &l.shape.keys.slots[l.shape.keys.find(l.hash)]
		prefetch.All([]prefetch.Span{prefetch.Bytes(l.found.one, routeBytes), prefetch.Of(l.found.many)})
	}
	for i := range lookups {
		if s := lookups[i].found; s.one != nil {
			p.index.fetchOwner(s.one)
		} else if s.many != nil {
			prefetch.All([]prefetch.Span{prefetch.Items(s.many.plain), prefetch.Items(s.many.trees)})
		}
	}
	for i := range lookups {
		p.search(&lookups[i])
	}
	p.pending = 0
}

func (p *probing) search(l *lookup) {
	p.number = l.number
	switch one, many := l.found.one, l.found.many; {
	case one != nil:
		p.searchTree(l, tree{root: one, column: one.spanColumn(), routes: 1})
	case many != nil:
		p.hitAll(many.plain)
		for _, t := range many.trees {
			p.searchTree(l, t)
		}
	}
}

func (p *probing) searchTree(l *lookup, t tree) {
	switch {
	case t.column == noSpan:
		p.hit(t, 0)
	case t.column < l.row.Len():
		p.hit(t, rank(l.row.Value(t.column)))
		if l.second != "" && l.shape.derived.Formula(t.column) == nil && !p.changes[p.number].Same.Covers(entry.Columns(t.column)) {
			p.hit(t, rank(l.second.Value(t.column)))
		}
	}
}

// probed yields those of some routes that the index probes for.
func (x *Index) probed(routes []*Route) iter.Seq[*Route] {
	return func(yield func(*Route) bool) {
		for from := 0; from < len(routes); from += lookAhead {
			some := routes[from:min(len(routes), from+lookAhead)]
			for _, r := range some {
				r.fetch()
			}
			for _, r := range some {
				x.fetchOwner(r)
			}
			for _, r := range some {
				if x.Probed(r.seat) && !yield(r) {
					return
				}
			}
		}
	}
}
