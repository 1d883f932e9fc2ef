package window

import (
	"unsafe"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/offer"
)

// A set may have thousands of routes, and leaves its common router for each subscription, mostly for a few commits.
// So its routes stay there, at a seat that the router passes over. Its own router has only the routes that it
// makes meanwhile, and those that it recalls because a commit may reach them.

// lodging is a set's place in a router that others share.
type lodging struct {
	common *Router // nil if the set has no seat
	seat   match.Seat
	// seated counts the set's routes there.
	seated int32
	// directory lists them, once a set that is away has needed that.
	directory *match.Directory
	judged    judgement
}

// judgement is the answer of Costlier, which holds while the set's own router has had the same routes.
type judgement struct {
	added         uint64
	routes        int32
	known, costly bool
}

func (set *Set) addRoute(r *match.Route) {
	router := set.router
	router.mu.Lock()
	defer router.mu.Unlock()
	if router != set.common {
		router.index.Add(r)
		return
	}
	router.index.AddAt(set.seat, r)
	set.seated++
}

func (set *Set) removeRoute(r *match.Route) {
	router := set.router
	if r.Seated() {
		router = set.common
		set.seated--
	}
	router.mu.Lock()
	defer router.mu.Unlock()
	if router.index.Remove(r); router != set.router {
		set.vacate()
	}
}

// vacate gives up the seat of a set that is away, if it has no route there. It needs the common router's lock.
func (set *Set) vacate() {
	if set.seated == 0 {
		set.common.index.FreeSeat(set.seat)
		set.common, set.seat, set.directory = nil, 0, nil
	}
}

// Join moves the set from its own router to a common one, which must be the same each time. The set ignores
// that router's commits up to a position, since it has already seen them.
func (set *Set) Join(common *Router, position lsn.Position) {
	own := set.router
	common.mu.Lock()
	defer common.mu.Unlock()
	if set.common == nil {
		set.common, set.seat = common, common.index.NewSeat(prefetch.Bytes(set, unsafe.Offsetof(set.idleCells)))
	}
	common.index.SetLane(set.seat, match.Ahead)
	set.seated += int32(own.index.MoveTo(&common.index, set.seat))
	own.offers, set.directory, set.judged = offer.Arena{}, nil, judgement{}
	set.moveTo(common, position)
}

// Leave moves the set, which has seen the commits up to a position, back to its own router. From then on
// it must Recall before that is given a commit.
func (set *Set) Leave(own *Router, position lsn.Position) {
	common := set.common
	common.mu.Lock()
	defer common.mu.Unlock()
	common.index.SetLane(set.seat, match.Away)
	// A set that leaves amid a commit takes its offers along, so their memory must not be used again.
	if set.touched {
		common.offers = offer.Arena{}
	}
	set.moveTo(own, position)
	set.vacate()
}

func (set *Set) moveTo(router *Router, position lsn.Position) {
	for c := range set.clocks {
		set.router.timers.remove(c)
		router.timers.add(c)
	}
	set.router, set.routedAfter = router, position
}

// Recall brings to the set's own router the routes that a run may reach.
func (set *Set) Recall(run match.Run) {
	if d := set.listSeated(); d != nil {
		d.Reached(run, set.recall)
	}
}

func (set *Set) recall(r *match.Route) {
	set.removeRoute(r)
	set.addRoute(r)
}

func (set *Set) listSeated() *match.Directory {
	if set.directory == nil && set.seated > 0 {
		set.directory = match.NewDirectory(int(set.seated), set.allRoutes)
	}
	return set.directory
}

func (set *Set) allRoutes(yield func(*match.Route) bool) {
	for _, s := range set.scanners {
		for route := range s.allRoutes {
			if !yield(route) {
				return
			}
		}
	}
	for _, s := range set.sleepers {
		for i := range s.routes {
			if !yield(&s.routes[i]) {
				return
			}
		}
	}
}

// Costlier reports whether routing one change for a set that is away can cost more than a bound, which must
// be the same each time. If so, the set has recalled all its routes.
func (set *Set) Costlier(bound match.Cost) bool {
	own := &set.router.index
	if own.Len()+int(set.seated) <= bound.Wide {
		return false
	}
	if j := set.judged; j.known && j.added == own.Added() && int(j.routes) == own.Len() {
		return j.costly
	}
	d := set.listSeated()
	costly := own.Costlier(bound, d)
	if costly && d != nil { // That may have counted a shape twice.
		d.All(set.recall)
		costly = own.Costlier(bound, nil)
	}
	set.judged = judgement{own.Added(), int32(own.Len()), true, costly}
	return costly
}
