package window

import (
	"iter"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/entry"
	"github.com/fanlight/fanlight/internal/match"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Router offers commits to the sets that are attached to it. Route needs the router and all its sets to
// itself. Between its calls, different sets may work on different goroutines. The zero Router is
// ready to use.
type Router struct {
	mu      sync.Mutex // for those sets, to change index and timers
	index   match.Index
	timers  timers
	touched []*Set
}

// Route offers a commit, and returns the sets that it may change. Each must Advance before it is
// offered another. The slice is valid until the next call.
func (r *Router) Route(c *entry.Commit) []*Set {
	r.touched = r.touched[:0]
	r.index.Probe(c.Position, c.Changes)
	r.timers.fire(c.NowMicros)
	return r.touched
}

// Replay is Route for one commit of a run after another. It may skip commits that reach no set and
// leave the catalog and the tables' shapes alone.
func (r *Router) Replay(run match.Run) iter.Seq[*entry.Commit] {
	return func(yield func(*entry.Commit) bool) {
		rest, end := run.Commits, run.Commits[len(run.Commits)-1].NowMicros
		// Any commit can set off a timer, so none can be skipped once one is due within the run.
		if !r.timers.dueBy(end) {
			rest = nil
			for c := range run.Replay(&r.index) {
				if r.touched = r.touched[:0]; !yield(c) {
					return
				}
				if r.timers.dueBy(end) {
					rest = run.Commits[len(run.UpTo(c.Position).Commits):]
					break
				}
			}
		}
		for i := range rest {
			if r.Route(&rest[i]); !yield(&rest[i]) {
				return
			}
		}
	}
}

// setExtent records how far the source goes, and routes to it the changes that fall inside.
func (s *source) setExtent(e extent) {
	s.extent = e
	s.removeRoutes()
	if !e.complete && e.last == nil {
		return
	}
	s.set.router.mu.Lock()
	defer s.set.router.mu.Unlock()
	derived := s.scan.Derived
	if derived != nil && (!slices.ContainsFunc(s.ranges, s.needsDerived) || !s.set.router.index.Derives(s.scan.Table.ID, derived)) {
		derived = nil
	}
	for _, r := range s.ranges {
		if derived == nil {
			r = s.scan.Derived.Without(r)
		}
		route := match.NewRoute(s.scan.Table.ID, s.cutAtExtent(r), s)
		route.Derive(derived)
		s.routes = append(s.routes, route)
		s.set.router.index.Add(route)
	}
}

// needsDerived reports whether a range is worth computing derived columns for every change of the table.
func (s *source) needsDerived(r access.Range) bool {
	plain := s.scan.Derived.Without(r)
	identifies := func(eq access.Equal) bool { return eq.Value.Kind() != value.KindBool && !eq.Value.IsNull() }
	return slices.ContainsFunc(r.Equal[len(plain.Equal):], identifies) || r.Span != plain.Span && !slices.ContainsFunc(plain.Equal, identifies)
}

func (s *source) removeRoutes() {
	s.set.router.mu.Lock()
	defer s.set.router.mu.Unlock()
	for _, route := range s.routes {
		s.set.router.index.Remove(route)
	}
	s.routes = emptied(s.routes)
}

// cutAtExtent bounds a range by the first key of the order that varies in it, so that a top-10 is
// not woken by changes to the millions of rows below it.
func (s *source) cutAtExtent(r access.Range) access.Range {
	for i, last := range s.extent.last {
		key := s.order[i]
		if s.scan.Derived.Formula(key.Column) != nil {
			break
		}
		if pin := slices.IndexFunc(r.Equal, func(eq access.Equal) bool { return eq.Column == key.Column }); pin >= 0 {
			if key.Compare(r.Equal[pin].Value, last) != 0 {
				break
			}
			continue
		}
		// Routes rank NULL highest, which is where it sorts unless the order says otherwise.
		nullsFit := key.NullsFirst == key.Descending || s.scan.Table.Columns[key.Column].NotNull
		if last.IsNull() || !nullsFit || r.Span != nil && r.Span.Column != key.Column {
			break
		}
		span := access.Span{Column: key.Column}
		if r.Span != nil {
			span = *r.Span
		}
		if key.Descending {
			span.Low = last
		} else {
			span.High = last
		}
		r.Span = &span
		break
	}
	return r
}
