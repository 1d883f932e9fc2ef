package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A scan may test thousands of rows with a subquery to show twenty, and a cell with all that it reads
// takes kilobytes. So once there are many, each cell that was cheap to compute is closed, with those
// that only it reads. What stays is a trace: its answer, and the routes that they had. No change that
// misses those routes can alter the answer. One that hits them has the cell computed afresh.

// maxTracedCost bounds the work of a cell that may be closed.
const maxTracedCost = 256

// minTracedCells is how many cells gather before they are closed. Tests lower it.
var minTracedCells = 16

// answer is what an expression learns of a cell: see plan.Subqueries.
type answer struct {
	row   value.Row
	count int
}

// trace is what is left of a cell.
type trace struct {
	tracer *tracer
	// keyAndRow is the cell's key, and the row of its answer.
	keyAndRow string
	routes    []match.Route
	// reads is the only columns whose changes matter, in any table.
	reads    entry.ColumnSet
	keyBytes int32
	count    uint8
	dirty    bool
}

func (t *trace) key() string { return t.keyAndRow[:t.keyBytes] }

func (t *trace) answer() answer { return answer{value.Row(t.keyAndRow[t.keyBytes:]), int(t.count)} }

// Offer implements match.Target.
func (t *trace) Offer(position lsn.Position, c *entry.TableChange) { t.wake(position, c.Same) }

// OfferMany implements match.Target.
func (t *trace) OfferMany(position lsn.Position, stretch match.Stretch) {
	t.wake(position, stretch.Same())
}

func (t *trace) wake(position lsn.Position, same entry.ColumnSet) {
	if r := t.tracer; !same.Covers(t.reads) && r.set.accepts(position, r.scanner.home.parent, t.dirty) && !t.dirty {
		t.dirty, r.dirty = true, append(r.dirty, t)
	}
}

// tracer holds the traces of a scan's policy, or those of its filter. They are kept apart so that
// hidden rows have no say in what the user is charged for.
type tracer struct {
	host
	scanner *scanner
	next    *tracer
	tests   []rowTest
	// excused is the first byte of its cells' keys.
	excused bool
	// live reads the cells that are still open. It is the scanner's dependent, or own.
	live *dependent
	own  dependent
	// closeAt is the number of those at which they are next closed.
	closeAt int
	// common reads the cells that closed ones shared with others. Any trace may depend on any of them.
	common dependent

	traces map[string]*trace
	dirty  []*trace
	// before has the traces' answers that the commit in progress changed.
	before map[string]answer
}

func (s *scanner) newTracer(p *Pass, live *dependent, tests []rowTest) *tracer {
	r := &tracer{host: host{set: p.set}, scanner: s, next: s.tracers, tests: tests, excused: p.excused, live: live, closeAt: minTracedCells}
	if live == nil {
		r.live = &r.own
	}
	if !p.excused {
		r.payer = p.window
	}
	r.live.owner, r.common.owner, s.tracers = r, r, r
	r.resize(tracerBytes)
	return r
}

func (r *tracer) suspect() { r.scanner.suspect() }

// filterTracer is the tracer of the scan's Filter.
func (s *scanner) filterTracer(p *Pass) *tracer {
	for r := s.tracers; r != nil; r = r.next {
		if r.live == &r.own {
			return r
		}
	}
	return s.newTracer(p, nil, s.scan.filterTests)
}

// tracePolicy closes the policy's cells if they are many. The caller has excused the work.
func (s *scanner) tracePolicy(p *Pass) {
	if s.dependent.links() < minTracedCells || len(s.scan.policyTests) == 0 {
		return
	}
	r, ok := s.dependent.owner.(*tracer)
	if !ok {
		r = s.newTracer(p, &s.dependent, s.scan.policyTests)
	}
	r.closeMany()
}

// closeMany closes cells in batches, in which those that several of them read show as shared.
func (r *tracer) closeMany() {
	if r.live.links() >= r.closeAt {
		r.closeCells()
	}
}

// traceRest closes what a read has left open.
func (s *scanner) traceRest() {
	for r := s.tracers; r != nil; r = r.next {
		if len(r.traces) > 0 && r.live.links() < 2*minTracedCells {
			r.closeCells()
		}
	}
}

func (r *tracer) closeCells() {
	for _, c := range r.live.drop(r.traceable) {
		r.replace(c)
	}
	r.closeAt = 2*r.live.links() + minTracedCells
}

func (r *tracer) traceable(c *cell) bool {
	return c.disposable() && c.readers.next == nil && c.excused() == r.excused && r.traces[c.key] == nil &&
		r.subplanOf(c.key) != nil && !slices.ContainsFunc(r.scanner.scan.keySources, runBy(c.key))
}

func (r *tracer) subplanOf(key string) *plan.Subplan {
	for _, test := range r.tests {
		if test.correlated && runBy(key)(test.Plan) {
			return test.Plan
		}
	}
	return nil
}

// disposable reports whether the cell is cheap to compute again, and has nothing to tell of the commit in progress.
func (c *cell) disposable() bool { return c.cost <= maxTracedCost && !c.dirty && c.delta == nil }

// remains collects what closing some cells lets go of.
type remains struct {
	routes []match.Route
	reads  entry.ColumnSet
	cells  []*cell
}

// replace makes a trace of a cell that has no reader left.
func (r *tracer) replace(c *cell) {
	set, found := r.set, c.answer()
	t := &trace{tracer: r, keyAndRow: c.key + string(found.row), keyBytes: int32(len(c.key)), count: uint8(found.count)}
	left := remains{cells: append(make([]*cell, 0, 8), c)}
	set.remains = &left
	for i := 0; i != len(left.cells); i++ { // Closing one adds those that it read.
		if c := left.cells[i]; c.readers == nil && c.disposable() && set.cells[c.key] == c {
			delete(set.cells, c.key)
			c.close()
		}
	}
	set.remains = nil
	for _, c := range left.cells {
		if set.cells[c.key] == c && r.common.findAmongFew([]byte(c.key)) == nil {
			r.common.link(c)
		}
	}
	if t.routes, t.reads = left.routes, left.reads; cap(t.routes) > len(t.routes) {
		t.routes = append(make([]match.Route, 0, len(t.routes)), t.routes...)
	}
	if r.traces == nil {
		r.traces = map[string]*trace{}
	}
	r.traces[t.key()] = t
	r.account(t, +1)
	set.router.mu.Lock()
	defer set.router.mu.Unlock()
	for i := range t.routes {
		t.routes[i] = t.routes[i].For(t)
		set.router.index.Add(&t.routes[i])
	}
}

// account does not charge the user for routes, as some are a policy's.
func (r *tracer) account(t *trace, sign int) {
	r.resize(sign * (traceBytes + len(t.keyAndRow) + routeBytes*len(t.routes)))
	r.charge(-sign * routeBytes * len(t.routes))
}

// take notes the routes of a scanner that is being closed.
func (left *remains) take(s *scanner) {
	for route := range s.allRoutes {
		left.routes = append(left.routes, *route)
	}
	if left.reads |= s.reads; s.reads == 0 {
		left.reads = ^entry.ColumnSet(0)
	}
	for r := s.tracers; r != nil; r = r.next {
		for _, t := range r.traces {
			left.reads |= t.reads
		}
	}
}

func (r *tracer) remove(t *trace) {
	delete(r.traces, t.key())
	r.account(t, -1)
	r.set.router.mu.Lock()
	defer r.set.router.mu.Unlock()
	for i := range t.routes {
		r.set.router.index.Remove(&t.routes[i])
	}
}

// recall gives the answer of the cell with a key, if a trace has it.
func (r *tracer) recall(key []byte, inThePast bool) (answer, bool) {
	if inThePast {
		if found, changed := r.before[string(key)]; changed {
			return found, true
		}
	}
	if t := r.traces[string(key)]; t != nil {
		return t.answer(), true
	}
	return answer{}, false
}

// settle computes afresh the cells whose traces the commit has hit, and notes in before those that now
// differ. It reports if any trace may be wrong.
func (r *tracer) settle(p *Pass) (lost bool, err error) {
	r.before = nil
	if lost, err = r.common.changed(p); lost || err != nil {
		return lost, err
	}
	defer p.resume(p.resume(r.excused))
	for _, t := range r.dirty {
		r.remove(t)
		c, err := p.cellWithKey(r.live, r.subplanOf(t.key()), append(p.key[:0], t.key()...))
		if err != nil {
			return false, err
		}
		if c.answer() != t.answer() {
			if r.before == nil {
				r.before = map[string]answer{}
			}
			r.before[c.key] = t.answer()
		}
	}
	r.dirty = emptied(r.dirty)
	return false, nil
}

// dropTraces forgets all of the scanner's tracers.
func (s *scanner) dropTraces() {
	for r := s.tracers; r != nil; r = r.next {
		for _, t := range r.traces {
			r.remove(t)
		}
		r.own.unlink(r.set)
		r.common.unlink(r.set)
		r.release()
	}
	s.tracers, s.dependent.owner = nil, s
}
