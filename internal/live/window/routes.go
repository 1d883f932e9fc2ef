package window

import (
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/offer"
	"github.com/fanlight/fanlight/internal/live/rangeset"
	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Router offers commits to the sets that are attached to it. Route needs those sets to itself.
// Between its calls, different sets may work on different goroutines. The zero Router is ready to use.
type Router struct {
	mu      sync.Mutex // guards index and timers
	index   match.Index
	timers  timers
	touched []*Set
	offers  offer.Arena
}

// forget drops what the last commit left, once its sets have advanced.
func (r *Router) forget() {
	clear(r.touched)
	r.offers.Reuse()
	r.touched = r.touched[:0]
}

// Route offers a commit, and returns the sets that it may change. Each must Advance before the next
// call, and the slice is valid until then.
func (r *Router) Route(c *entry.Commit) []*Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget()
	r.index.Probe(c.Position, c.Changes)
	r.timers.fire(c, &r.index)
	if len(c.Changes) > unsortedChanges && len(r.touched) > 1 {
		lightestFirst(r.touched)
	}
	return r.touched
}

// unsortedChanges is the most changes of a commit whose sets are left in any order.
const unsortedChanges = 32

// lightestFirst orders sets by the magnitude of their offers, so that most users wait for few others.
// Those of one magnitude stay in order, in which neighbours have the same rows.
func lightestFirst(sets []*Set) {
	var byMagnitude [33][]*Set
	for _, set := range sets {
		magnitude := bits.Len32(set.offers)
		byMagnitude[magnitude] = append(byMagnitude[magnitude], set)
	}
	for _, some := range byMagnitude {
		sets = sets[copy(sets, some):]
	}
}

// LeaveBehind has Route pass over some sets that have joined, so that they may Advance during its later calls.
func (r *Router) LeaveBehind(sets []*Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, set := range sets {
		r.index.SetLane(set.seat, match.Behind)
	}
	r.offers = offer.Arena{}
}

// TurnBack has Route pass over all but the sets that were left behind.
func (r *Router) TurnBack() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index.Lane = match.Behind
}

// Rejoin undoes LeaveBehind and TurnBack.
func (r *Router) Rejoin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index.Rejoin()
}

// Replay is Route for one commit of a run after another. It may skip commits that reach no set and
// leave the catalog and the tables' shapes alone. It calls pause, unless that is nil, amid a wide commit.
func (r *Router) Replay(run match.Run, pause func()) iter.Seq[*entry.Commit] {
	return func(yield func(*entry.Commit) bool) {
		r.index.Pause = pause
		defer func() { r.index.Pause = nil }()
		rest, end := run, run.Last().NowMicros
		// Any commit can set off a timer, so none can be skipped once one is due within the run.
		if !r.timers.dueBy(end) {
			rest = match.Run{}
			r.forget()
			for c := range run.Replay(&r.index) {
				if !yield(c) {
					return
				}
				if r.forget(); r.timers.dueBy(end) {
					rest = run.After(c.Position)
					break
				}
			}
		}
		commits := rest.Commits()
		for i := range commits {
			if r.Route(&commits[i]); !yield(&commits[i]) {
				return
			}
		}
	}
}

func (r *Router) derives(table catalog.TableID, derived *access.Derived) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.index.Derives(table, derived)
}

func (s *scanner) routeAt(i int32) *match.Route {
	if i == 0 {
		return &s.route
	}
	return &s.moreRoutes[i-1]
}

// setRoutes has the changes to the ranges offered, as far as an extent goes.
func (s *scanner) setRoutes(order []value.Order, e sorted.Extent) {
	s.removeRoutes()
	if more := max(s.ranges.Len()-1, 0); more > len(s.moreRoutes) || more < len(s.moreRoutes)*3/4 {
		more += more / 16 // Routes cannot move, so further keys need room.
		s.home.resize(routeBytes * (more - len(s.moreRoutes)))
		s.moreRoutes = make([]match.Route, more)
	}
	all := s.ranges.List()
	if s.addRoutes(all, order, e); len(s.ranges.Loose) > 0 {
		s.ranges = rangeset.Pack(all)
	}
}

// addRoutes routes further ranges, if there is room for them.
func (s *scanner) addRoutes(ranges rangeset.List, order []value.Order, e sorted.Extent) bool {
	if int(s.routes)+len(ranges) > 1+len(s.moreRoutes) {
		return false
	}
	derived := s.scan.Derived
	if derived != nil && (!slices.ContainsFunc(ranges, s.needsDerived) || !s.home.set.router.derives(s.scan.Table.ID, derived)) {
		derived = nil
	}
	for _, r := range ranges {
		if derived == nil {
			r = s.scan.Derived.Without(r)
		}
		var span access.Span
		if !e.Complete && s.cut(&r, order, e.Last.Row, &span) {
			r.Span = &span
		}
		route := s.routeAt(s.routes)
		*route = match.NewRoute(s.scan.Table.ID, r, s)
		route.Derive(derived)
		s.home.set.addRoute(route)
		s.routes++
	}
	return true
}

// allRoutes yields the routes that the scanner and its traces have in the router.
func (s *scanner) allRoutes(yield func(*match.Route) bool) {
	for i := range s.routes {
		if !yield(s.routeAt(i)) {
			return
		}
	}
	if s.keyring != nil {
		for route := range s.keyring.keyRoutes {
			if !yield(route) {
				return
			}
		}
	}
	for r := s.tracers; r != nil; r = r.next {
		for _, t := range r.traces {
			for i := range t.routeCount {
				if !yield(&t.routes()[i]) {
					return
				}
			}
		}
	}
}

// needsDerived reports whether a range is worth computing derived columns for every change of the table.
func (s *scanner) needsDerived(r access.Range) bool {
	plain := s.scan.Derived.Without(r)
	identifies := func(eq access.Equal) bool { return eq.Value.Kind() != value.KindBool && !eq.Value.IsNull() }
	return slices.ContainsFunc(r.Equal[len(plain.Equal):], identifies) || r.Span != plain.Span && !slices.ContainsFunc(plain.Equal, identifies)
}

// removeRoutes also lets go of the summaries, which the scanner can no longer follow.
func (s *scanner) removeRoutes() {
	if s.summaries != nil {
		s.summaries.close()
		s.summaries = nil
	}
	for ; s.routes > 0; s.routes-- {
		s.home.set.removeRoute(s.routeAt(s.routes - 1))
	}
}

// cut finds a span that bounds a range by the first key of the order that varies in it, so that a
// top-10 is not woken by changes to the millions of rows below it.
func (s *scanner) cut(r *access.Range, order []value.Order, lastRow value.Row, span *access.Span) (found bool) {
	for _, key := range order {
		if s.scan.Derived.Formula(key.Column) != nil {
			break
		}
		last := lastRow.Value(key.Column)
		if v, pinned := r.Pinned(key.Column); pinned {
			if key.Compare(v, last) != 0 {
				break
			}
			continue
		}
		// Routes rank NULL highest, which is where it sorts unless the order says otherwise.
		nullsFit := key.NullsFirst == key.Descending || s.scan.Table.Columns[key.Column].NotNull
		if last.IsNull() || !nullsFit || r.Span != nil && r.Span.Column != key.Column {
			break
		}
		if span.Column = key.Column; r.Span != nil {
			*span = *r.Span
		}
		if key.Descending {
			span.Low = last
		} else {
			span.High = last
		}
		return true
	}
	return false
}
