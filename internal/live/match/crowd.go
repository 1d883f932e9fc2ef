package match

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/fanlight/fanlight/internal/follow/entry"
)

// Offering each change to each route would cost rows times routes. So a bucket of more than fewRoutes
// gathers its changes from a commit of more than fewChanges, and each route gets a stretch of that list.
const fewRoutes, fewChanges = 8, 32

// crowd is one commit's changes for the routes of one bucket. They do not change once they are offered.
type crowd struct {
	changes []entry.TableChange // all of the commit's
	hits    []hit               // by rank
	// same is the columns that all of them left alone.
	same entry.ColumnSet
	// repeats is set if a change is listed for both of its rows.
	repeats bool

	mu sync.Mutex
	// shared has nil for what was asked for only once.
	shared map[sharedKey]any
}

type sharedKey struct {
	from, to int
	name     string
}

// maxShared bounds the keys of a crowd.
const maxShared = 1024

// hit is a change, with the rank of one of its rows in the column that the routes span.
type hit struct {
	rank   uint64
	number int
}

// Stretch is the changes of one commit that lie in a route. Other routes have the same memory.
type Stretch struct {
	crowd    *crowd
	from, to int
}

// Len counts the changes, and those that Repeats tells of twice.
func (s Stretch) Len() int { return s.to - s.from }

// Number is the place of a change in Changes.
func (s Stretch) Number(i int) int { return s.crowd.hits[s.from+i].number }

// Changes is all changes of the commit.
func (s Stretch) Changes() []entry.TableChange { return s.crowd.changes }

// Same is columns that every change left alone.
func (s Stretch) Same() entry.ColumnSet { return s.crowd.same }

// Repeats reports whether a change may be listed twice.
func (s Stretch) Repeats() bool { return s.crowd.repeats }

// Shared gives what the targets with this very stretch keep under a name. The first to ask gets nil,
// and for the second it is made. It goes with the last of their stretches.
func (s Stretch) Shared(name string, build func() any) any {
	c, key := s.crowd, sharedKey{s.from, s.to, name}
	c.mu.Lock()
	defer c.mu.Unlock()
	shared, asked := c.shared[key]
	if asked && shared == nil {
		shared = build()
	}
	if c.shared == nil {
		c.shared = map[sharedKey]any{}
	}
	if asked || len(c.shared) < maxShared {
		c.shared[key] = shared
	}
	return shared
}

// gathering is a crowd for the routes of a tree, or for some without spans.
type gathering struct {
	crowd
	first  *Route
	plain  []*Route
	minLow uint64
}

// hitAll offers the change in hand to some routes without spans, now or in finish.
func (p *probing) hitAll(routes []*Route) {
	if p.wide && len(routes) > fewRoutes {
		p.gather(p.gatheringAt(routes[0], routes), 0)
		return
	}
	for r := range p.index.probed(routes) {
		r.target.Offer(p.position, &p.changes[p.number])
	}
}

// hit is hitAll for those of a tree's routes that hold a rank.
func (p *probing) hit(t tree, rank uint64) {
	if !p.wide || t.routes <= fewRoutes {
		p.stab(t.root, rank)
	} else if rank <= t.root.maxHigh {
		p.gather(p.gatheringAt(t.root, nil), rank)
	}
}

func (p *probing) gather(g *gathering, rank uint64) {
	if rank < g.minLow {
		return
	}
	h := hit{rank, p.number}
	if n := len(g.hits); n > 0 && g.hits[n-1].number == h.number {
		if g.hits[n-1] == h {
			return
		}
		g.repeats = true
	}
	g.hits, g.same = append(g.hits, h), g.same&p.changes[p.number].Same
}

func (p *probing) gatheringAt(first *Route, plain []*Route) *gathering {
	if p.last != nil && p.last.first == first {
		return p.last
	}
	if p.last = p.byRoute[first]; p.last != nil {
		return p.last
	}
	g := &gathering{crowd: crowd{changes: p.changes, same: ^entry.ColumnSet(0)}, first: first, plain: plain}
	for least := first; least != nil && plain == nil; least = least.left {
		g.minLow = least.low
	}
	if p.byRoute == nil {
		p.byRoute = map[*Route]*gathering{}
	}
	p.last, p.byRoute[first], p.gathered = g, g, append(p.gathered, g)
	return g
}

// finish ends the lookups, and offers what was gathered.
func (p *probing) finish() {
	p.drain()
	for _, g := range p.gathered {
		switch {
		case g.plain != nil:
			for r := range p.index.probed(g.plain) {
				r.target.OfferMany(p.position, Stretch{crowd: &g.crowd, to: len(g.hits)})
			}
		case len(g.hits) > 0:
			slices.SortFunc(g.hits, func(a, b hit) int { return cmp.Compare(a.rank, b.rank) })
			g.offer(g.first, p)
		}
		g.first, g.plain = nil, nil
	}
}

// offer gives each route of a tree its stretch.
func (c *crowd) offer(r *Route, p *probing) {
	least, greatest := c.hits[0].rank, c.hits[len(c.hits)-1].rank
	for ; r != nil && least <= r.maxHigh; r = r.right {
		r.right.fetch()
		p.index.fetchOwner(r)
		if c.offer(r.left, p); greatest < r.low {
			return
		}
		s := Stretch{crowd: c, to: len(c.hits)}
		if least < r.low {
			s.from = sort.Search(len(c.hits), func(i int) bool { return c.hits[i].rank >= r.low })
		}
		if greatest > r.high {
			s.to = sort.Search(len(c.hits), func(i int) bool { return c.hits[i].rank > r.high })
		}
		if s.from < s.to && p.index.Probed(r.seat) {
			r.target.OfferMany(p.position, s)
		}
	}
}
