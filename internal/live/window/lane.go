package window

import (
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

// Lane is those of a router's sets that get each commit together. Lanes share the router's index, and are
// otherwise apart: one may route while the sets of another advance, at an earlier or a later position.
type Lane struct {
	router  *Router
	number  match.Lane
	timers  timers
	touched []*Set
	// offers is where the next offers are made. Those of a commit are not moved when it fills up.
	offers []offer
}

// NewLane makes a lane without sets. Its number is never used again, as sets may stay in a lane that has stopped.
func (r *Router) NewLane() *Lane {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastLane++
	return &Lane{router: r, number: r.lastLane}
}

// CountForms adds the routes of all lanes to a count.
func (r *Router) CountForms(forms match.Forms) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index.CountForms(forms)
}

// Route offers a commit to the lane's sets, which the caller has to itself, and returns those that it may
// change. Each must Advance or leave before the next call, and the slice is valid until then.
func (l *Lane) Route(c *entry.Commit) []*Set { return l.route(l.router, c) }

func (l *Lane) route(r *Router, c *entry.Commit) []*Set {
	l.forget()
	r.mu.Lock()
	r.index.ProbeLane(l.number, c)
	r.mu.Unlock()
	l.timers.fire(c.NowMicros)
	return l.touched
}

// maxOffers bounds the offers that are made in one allocation.
const maxOffers = 1 << 12

func (l *Lane) newOffer(c *entry.TableChange, next *offer) *offer {
	if len(l.offers) == cap(l.offers) {
		l.offers = make([]offer, 0, min(2*cap(l.offers)+4, maxOffers))
	}
	l.offers = append(l.offers, offer{c, next})
	return &l.offers[len(l.offers)-1]
}

// forget drops what the last commit left, once its sets have advanced.
func (l *Lane) forget() {
	clear(l.touched)
	clear(l.offers)
	l.touched, l.offers = l.touched[:0], l.offers[:0]
}

// Attach moves the set to a router that has no other. The set ignores that router's commits up to a
// position, since it has already seen them.
func (set *Set) Attach(router *Router, position lsn.Position) {
	left := set.router
	left.mu.Lock()
	defer left.mu.Unlock()
	set.moveRoutes(router, 0)
	set.enter(&router.lane, position)
}

// Join is Attach for a lane that is not routing. Between the lanes of one router no route moves.
func (set *Set) Join(lane *Lane, position lsn.Position) {
	router := lane.router
	router.mu.Lock()
	defer router.mu.Unlock()
	if set.router != router { // The one that it leaves has no other set, and so needs no lock.
		set.moveRoutes(router, router.index.NewSeat())
	}
	router.index.SetLane(set.seat, lane.number)
	set.enter(lane, position)
}

func (set *Set) moveRoutes(router *Router, seat match.Seat) {
	left := set.router
	for _, s := range set.scanners {
		for route := range s.allRoutes {
			left.index.Remove(route)
			router.index.AddAt(seat, route)
		}
	}
	if left.index.Empty() {
		set.lane.offers = nil
	}
	left.index.FreeSeat(set.seat)
	set.router, set.seat = router, seat
}

func (set *Set) enter(lane *Lane, position lsn.Position) {
	// A set that leaves amid a commit takes its offers along, so their memory must not be used again.
	if set.touched {
		set.lane.offers = nil
	}
	for c := range set.clocks {
		set.lane.timers.remove(c)
		lane.timers.add(c)
	}
	set.lane, set.routedAfter = lane, position
}
