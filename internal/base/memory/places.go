package memory

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// Work that has begun holds a stack, scratch space and perhaps a page from the disk, however little it has made. A line
// cannot bound that, since what waits in it has begun. So work needs a place to be put down in, and waits for one before it begins.

// Once the usual places are taken there are as many spare ones, of which a kind of work may have a spareShare of those left.
// So a crowd holds up only its own kind.
const spareShare = 8

// Places bounds the work that has begun and not ended. Any goroutine may use it.
type Places struct {
	usual int64
	taken atomic.Int64

	mu     sync.Mutex
	byKind map[uint64]int64
	queues map[uint64]*placeQueue
	// turns has the queues, which take turns.
	turns list.List
}

// placeQueue is the work of one kind that waits, the oldest first.
type placeQueue struct {
	kind   uint64
	offers []func(Place) bool
}

// Place is one of Places. The zero Place is none.
type Place struct {
	of   *Places
	kind uint64
}

// NewPlaces has at most twice the usual number.
func NewPlaces(usual int) *Places {
	return &Places{usual: int64(usual), byKind: map[uint64]int64{}, queues: map[uint64]*placeQueue{}}
}

// Crowded reports whether the usual places are taken. Until then work may begin without asking. It takes no lock.
func (p *Places) Crowded() bool { return p.taken.Load() >= p.usual }

// Taken counts the places in use.
func (p *Places) Taken() int { return int(p.taken.Load()) }

// Take is for work that began while the places were not crowded. That passes the bound by at most one for each core.
func (p *Places) Take(kind uint64) Place {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count(kind, 1)
}

// Try gives a place if there is one for the kind.
func (p *Places) Try(kind uint64) Place {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.admits(kind) {
		return Place{}
	}
	return p.count(kind, 1)
}

// Queue has offer called once, when there is a place for the kind. It reports whether it takes the place, and
// must neither block nor use the Places.
func (p *Places) Queue(kind uint64, offer func(Place) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	q := p.queues[kind]
	if q == nil {
		q = &placeQueue{kind: kind}
		p.queues[kind] = q
		p.turns.PushBack(q)
	}
	q.offers = append(q.offers, offer)
	p.handOut()
}

// Await waits for a place, and gives none if cancel is closed first.
func (p *Places) Await(kind uint64, cancel <-chan struct{}) Place {
	var decided atomic.Bool
	offered := make(chan Place, 1)
	p.Queue(kind, func(place Place) bool {
		taken := decided.CompareAndSwap(false, true)
		if taken {
			offered <- place
		}
		return taken
	})
	select {
	case place := <-offered:
		return place
	case <-cancel:
		if decided.CompareAndSwap(false, true) {
			return Place{}
		}
		return <-offered
	}
}

// Held reports whether it is a place.
func (p *Place) Held() bool { return p.of != nil }

// Leave gives the place, if it is one, to the next work.
func (p *Place) Leave() {
	if p.of != nil {
		p.of.release(p.kind)
		p.of = nil
	}
}

func (p *Places) release(kind uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count(kind, -1)
	p.handOut()
}

func (p *Places) admits(kind uint64) bool {
	return !p.Crowded() || spareShare*p.byKind[kind] < 2*p.usual-p.taken.Load()
}

func (p *Places) count(kind uint64, more int64) Place {
	p.taken.Add(more)
	if p.byKind[kind] += more; p.byKind[kind] == 0 {
		delete(p.byKind, kind)
	}
	return Place{p, kind}
}

// handOut passes only queues whose kinds have places, so it looks at no more than there are of those.
func (p *Places) handOut() {
	for e := p.turns.Front(); e != nil && p.taken.Load() < 2*p.usual; {
		q := e.Value.(*placeQueue)
		if !p.admits(q.kind) {
			e = e.Next()
			continue
		}
		if q.offers[0](Place{p, q.kind}) {
			p.count(q.kind, 1)
		}
		q.offers[0], q.offers = nil, q.offers[1:]
		if len(q.offers) > 0 {
			p.turns.MoveToBack(e)
		} else {
			p.turns.Remove(e)
			delete(p.queues, q.kind)
		}
		e = p.turns.Front()
	}
}
