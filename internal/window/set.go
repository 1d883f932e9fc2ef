// Package window keeps query results current by incremental view maintenance.
//
// A Set holds all the windows of one security context, and nothing in it is reachable from another
// Set. A commit goes in through a Router, and edits to results come out of Advance. The package
// owns no socket, clock or goroutine.
//
// Start with cell.go for how a commit flows through the operators, source.go for how rows enter,
// and family.go for how windows inherit from each other.
package window

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/delivery"
	"github.com/fanlight/fanlight/internal/lsn"
)

// Limits bound what one Set may cost. A window that passes one fails with an error that names it.
type Limits struct {
	// ResultRows and ResultBytes bound each result.
	ResultRows, ResultBytes int
	// ExaminedRows bounds the rows that are looked at to open a window, or to apply one commit.
	ExaminedRows int
	// HeldBytes bounds the rows that the Set's windows took to open, together.
	HeldBytes int
	// Time bounds the work of opening a window, or of applying one commit. Zero is no bound.
	Time time.Duration
}

// Config is common to all sets of a node.
type Config struct {
	Limits
	// Inherit lets narrower windows take their rows from wider ones. Results do not depend on it.
	Inherit bool
	// OnPanic is told of a broken invariant. The work fails, and no row of it is delivered.
	OnPanic func(value any, stack []byte)
	Counts  Counts
}

// Counts are kept up to date by all sets with one Config.
type Counts struct {
	Windows, ChildWindows atomic.Int64
	// Rebuilds counts commits that failed incrementally, so that a set was computed afresh.
	Rebuilds atomic.Int64
}

// Set is the windows of one security context, all at one position.
type Set struct {
	// Tag is the caller's.
	Tag any

	router      *Router
	routedAfter lsn.Position
	touched     bool
	config      *Config

	// These are empty between commits.
	dirtySources []*source
	dirtyWindows []*Window
	changedCells []*cell
	idleCells    []*cell

	windows   map[string]*Window
	cells     map[string]*cell
	families  map[familyKey][]*source
	sources   []*source
	clocks    map[*clockOp]struct{} // those that wait for a time
	heldBytes int
}

// Outcome is what a commit did to a window.
type Outcome struct {
	Window *Window
	// Output lists the columns of the edits' rows that make up the result.
	Output []int
	Edits  []delivery.Edit
	// Err is set if the query now fails. The window is then closed.
	Err error
}

// NewSet makes an empty set, attached to a router.
func NewSet(config *Config, router *Router) *Set {
	return &Set{config: config, router: router, windows: map[string]*Window{}}
}

// Attach moves the set to a router, which the caller has to itself. The set ignores that router's
// commits up to a position, since it has already seen them.
func (set *Set) Attach(router *Router, position lsn.Position) {
	set.router.mu.Lock()
	defer set.router.mu.Unlock()
	for _, s := range set.sources {
		for _, route := range s.routes {
			set.router.index.Remove(route)
			router.index.Add(route)
		}
	}
	for c := range set.clocks {
		set.router.timers.remove(c)
		router.timers.add(c)
	}
	set.router, set.routedAfter = router, position
}

func (set *Set) touch() {
	if !set.touched {
		set.touched = true
		set.router.touched = append(set.router.touched, set)
	}
}

// Touched reports whether the set was offered changes that it has not applied.
func (set *Set) Touched() bool { return set.touched }

// Open gives the window for a query, computed through p.Reader unless the set has it already.
// The set must not be Touched.
func (set *Set) Open(p *Pass, spec Spec) (*Window, error) {
	key := spec.key()
	if w := set.windows[key]; w != nil {
		return w, nil
	}
	w := &Window{set: set, key: key, spec: spec}
	if err := w.open(p); err != nil {
		return nil, err
	}
	set.windows[key] = w
	set.config.Counts.Windows.Add(1)
	return w, nil
}

// Close ends a window. Closing it again does nothing.
func (set *Set) Close(w *Window) {
	if set.windows[w.key] != w {
		return
	}
	delete(set.windows, w.key)
	set.config.Counts.Windows.Add(-1)
	w.release()
}

// Advance applies the commit that the set was offered, as one unit, with p.Reader at that commit.
// It returns the windows whose result changed or failed, valid until p is next used.
func (set *Set) Advance(p *Pass) []Outcome {
	set.touched = false
	clear(p.edits)
	p.outcomes, p.edits = p.outcomes[:0], p.edits[:0]
	if err := p.run(set, func() error { return set.pullAll(p) }); err != nil {
		set.rebuild(p)
		return p.outcomes
	}
	for _, w := range set.dirtyWindows {
		start := len(p.edits)
		err := p.run(set, func() error { return w.applyPulled(p) })
		p.charge(w)
		set.report(p, Outcome{Window: w, Output: w.spec.Query.Output, Edits: p.edits[start:], Err: err})
	}
	set.dirtyWindows = emptied(set.dirtyWindows)
	return p.outcomes
}

func (set *Set) report(p *Pass, o Outcome) {
	if o.Err != nil {
		o.Edits = nil
		set.Close(o.Window)
	}
	if o.Err != nil || len(o.Edits) > 0 {
		p.outcomes = append(p.outcomes, o)
	}
}

// pullAll runs the operators. It leaves the results alone, so that a failure can be made good.
func (set *Set) pullAll(p *Pass) (err error) {
	for _, s := range set.dirtySources {
		if err = s.refresh(p); err == nil {
			err = s.shed(p)
		}
		if p.chargeSource(s); err != nil {
			return err
		}
	}
	set.dirtySources = emptied(set.dirtySources)
	for _, w := range set.dirtyWindows {
		if w.op == nil {
			continue
		}
		w.pulled, err = w.op.pull(p, p.buffer())
		if p.charge(w); err != nil {
			return err
		}
	}
	for _, c := range set.changedCells {
		p.recycle(c.delta)
		c.delta = nil
	}
	set.changedCells = emptied(set.changedCells)
	set.closeIdleCells()
	return nil
}

func (set *Set) closeIdleCells() {
	for len(set.idleCells) > 0 { // Closing a cell may add more.
		last := len(set.idleCells) - 1
		c := set.idleCells[last]
		if set.idleCells = slices.Delete(set.idleCells, last, last+1); len(c.links) == 0 && set.cells[c.key] == c {
			delete(set.cells, c.key)
			c.op.close()
		}
	}
	set.idleCells = emptied(set.idleCells)
}

// rebuild computes every window afresh, and reports how the results differ.
//
// An error amid a commit proves nothing: it may come from a row that existed only midway, or from
// a subquery that nothing needs any longer. It also leaves shared operators half updated. So all
// state is dropped, and a window fails only if its query fails when it is run from the start.
func (set *Set) rebuild(p *Pass) {
	set.config.Counts.Rebuilds.Add(1)
	for _, s := range set.sources {
		s.removeRoutes()
	}
	for c := range set.clocks {
		c.close()
	}
	for _, w := range set.windows {
		for _, t := range w.taps {
			t.setInherits(false)
		}
		w.op, w.taps, w.pulled, w.dirty, w.heldBytes = nil, nil, nil, false, 0
	}
	*set = Set{Tag: set.Tag, router: set.router, routedAfter: set.routedAfter, config: set.config, windows: set.windows}
	for _, w := range set.windows {
		before := w.Result()
		o := Outcome{Window: w, Err: w.open(p)}
		if o.Err == nil {
			o.Output, o.Edits = Diff(before, w.Result())
		}
		p.charge(w)
		set.report(p, o)
	}
}
