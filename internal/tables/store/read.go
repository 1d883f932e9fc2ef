package store

import (
	"errors"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

const (
	// reportRows is the number of rows between two calls of a request's Examined.
	reportRows = 256
	// Buffers for up to keptItems rows and keptStreams ranges are reused by later reads.
	keptItems, keptStreams = 256, 2048
)

// reading is the state of one Read.
type reading struct {
	snapshot Snapshot
	view     *view
	// request names derived columns as its rows do, and plan as indexes do.
	request, plan *access.Request
	yield         func(value.Row) bool
	err           error

	// waits is how often the read may still stop to wait for an index, and built is what it has
	// stopped for. It then starts again, and seen keeps it from repeating rows.
	waits int
	built <-chan struct{}

	examined, unreported, yielded int
	// worst is the range that examined the most rows on a path that is not ideal.
	worst         *access.Range
	worstExamined int

	search searching

	// partial is nil if memory has all rows. Otherwise the read may bring mayKeep more there.
	partial *partial
	mayKeep int
	// earlyPages were read for ranges that have not been opened, all before the one numbered lookedAhead.
	earlyPages  []*page
	lookedAhead int
	// seenRows stands in for seen, since rows on disk have no slots.
	seenRows map[value.Row]struct{}

	streams []stream
	heap    candidates
	seen    map[int64]struct{} // the numbers that were yielded, where they could come again
	key     []byte
}

var readings = sync.Pool{New: func() any { return &reading{seen: map[int64]struct{}{}, seenRows: map[value.Row]struct{}{}} }}

// stream walks one range.
type stream struct {
	// wanted is a range of the plan, and asked the same of the request.
	wanted, asked *access.Range
	number        int
	path          path
	bounds        bounds
	cursor        tree.Cursor
	cold          coldWalk
	examined      int
	// fetched counts the coming rows that readAhead has asked for.
	fetched int
	// queued counts the stream's rows in the heap, and ahead is the row that follows them.
	queued int
	ahead  candidate
}

func (s Snapshot) read(request *access.Request, wait waiter, yield func(value.Row) bool) error {
	v := s.schema.views[request.Table]
	if v == nil {
		return sqlerr.New(sqlerr.UndefinedTable, "relation with OID %d does not exist", request.Table)
	}
	if t := s.schema.partitionsOf(v); t != nil {
		return t.Read(&patient{s, wait}, request, yield)
	}
	r := s.startReading(v, request, yield)
	if wait != nil {
		r.waits = patientWaits
	}
	if r.partial != nil {
		r.waits *= 2 // An index is built in memory first, and then on disk.
	}
	for r.run(); r.built != nil; r.run() {
		r.err, r.built, r.worst, r.examined, r.worstExamined = wait(r.built), nil, nil, 0, 0
	}
	if r.report(); r.wasted(wasteRows) {
		s.store.noteWaste(v, r.worst, r.plan, r.examined-r.yielded)
	}
	if r.search.spared != nil {
		r.search.spared(r.search.passed)
	}
	if r.search.lacking != nil {
		s.store.demandSketches(v, r.search.lacking, r.examined)
	}
	err := r.err
	r.release()
	return err
}

func (s Snapshot) startReading(v *view, request *access.Request, yield func(value.Row) bool) *reading {
	r := readings.Get().(*reading)
	r.snapshot, r.view, r.request, r.plan, r.yield = s, v, request, inIndexTerms(request), yield
	r.partial, r.mayKeep = v.partialAt(s.position), keptRows
	return r
}

func (r *reading) run() {
	defer r.closeStreams()
	if len(r.request.Order) == 0 {
		r.concatenate()
	} else {
		r.merge()
	}
}

func (r *reading) closeStreams() {
	for i := range r.streams {
		r.streams[i].cursor.Close()
		r.streams[i] = stream{bounds: r.streams[i].bounds} // A path would keep a whole index alive.
	}
	r.streams, r.heap.items = r.streams[:0], recycle(r.heap.items)
}

// wasted reports whether a better index might have spared many more rows than were yielded.
func (r *reading) wasted(more int) bool {
	return r.worst != nil && r.examined-r.yielded > wasteRatio*r.yielded+more
}

func (r *reading) release() {
	if cap(r.streams) > keptStreams {
		return
	}
	if len(r.seen)+len(r.seenRows) > keptItems {
		r.seen, r.seenRows = map[int64]struct{}{}, map[value.Row]struct{}{}
	}
	clear(r.seen)
	clear(r.seenRows)
	*r = reading{streams: r.streams, heap: candidates{items: r.heap.items}, seen: r.seen, seenRows: r.seenRows, key: r.key}
	readings.Put(r)
}

func (r *reading) concatenate() {
	r.streams = slices.Grow(r.streams, 1)[:1]
	s := &r.streams[0]
	for i := range r.request.Ranges {
		if !r.open(s, i) {
			return
		}
		for c := r.next(s); c.row != ""; c = r.next(s) {
			if !r.emit(c) {
				return
			}
		}
	}
}

// merge keeps the first rows of every stream in a heap. A stream whose index gives only part of the
// order adds all rows that tie on that part, so the heap does the sorting too, and no more of it
// than the caller reads.
func (r *reading) merge() {
	r.heap.order = r.request.Order
	r.streams = slices.Grow(r.streams, len(r.request.Ranges))[:len(r.request.Ranges)]
	for i := range r.streams {
		if !r.open(&r.streams[i], i) {
			return
		}
		r.refill(&r.streams[i])
	}
	for r.err == nil && len(r.heap.items) > 0 {
		c := r.heap.pop()
		if !r.emit(c) {
			return
		}
		if c.stream.queued--; c.stream.queued == 0 {
			r.refill(c.stream)
		}
	}
}

func (r *reading) refill(s *stream) {
	first := s.ahead
	if first.row == "" {
		if first = r.next(s); first.row == "" {
			return
		}
	}
	settled := len(r.heap.items)
	r.heap.items = append(r.heap.items, first)
	if order := r.request.Order; s.path.sorted < len(order) {
		for s.ahead = r.next(s); s.ahead.row != ""; s.ahead = r.next(s) {
			if value.CompareRows(order[:s.path.sorted], first.row, s.ahead.row) != 0 {
				break
			}
			r.heap.items = append(r.heap.items, s.ahead)
		}
	}
	s.queued = len(r.heap.items) - settled
	r.heap.settle(settled)
}

// open starts a stream on the request's range i, and reports whether the read goes on.
func (r *reading) open(s *stream, i int) bool {
	if r.err != nil {
		return false
	}
	r.aim(s, i)
	if now := r.snapshot.store.seconds.Load(); s.path.index.usedAt.Load() != now {
		s.path.index.usedAt.Store(now)
	}
	s.fetched = 0
	r.announce(s)
	if r.partial == nil {
		s.cursor.Seek(s.path.index.tree, tree.Borrow(s.bounds.low), tree.Borrow(s.bounds.high), r.snapshot.position, s.path.backward)
	} else if r.err == nil {
		r.startCold(s)
	}
	return r.err == nil
}

// aim gives a stream its path and its bounds.
func (r *reading) aim(s *stream, i int) {
	s.wanted, s.asked, s.number, s.examined = &r.plan.Ranges[i], &r.request.Ranges[i], i, 0
	s.path = r.view.choose(s.wanted, r.plan.Order, r.partial != nil, &s.bounds)
	s.bounds.cover(&s.path, s.wanted)
	if len(r.request.After) > 0 {
		s.bounds.resume(&s.path, s.wanted, r.plan)
	}
}

// next gives the stream's next wanted row. It has no row at the end, or after an error.
func (r *reading) next(s *stream) candidate {
	order, after := r.request.Order, r.request.After
	for r.err == nil {
		slot, found := s.cursor.Next()
		var stored value.Row
		switch {
		case !found && r.partial != nil:
			stored, found = r.nextCold(s)
		case found && !r.passesOver(s, slot):
			if r.partial == nil && r.request.Search == nil {
				r.readAhead(s, slot)
			}
			stored = r.view.stored(r.view.version(slot, r.snapshot.position))
		}
		if !found {
			break
		}
		if stored == "" {
			continue
		}
		r.count(s)
		row, number := r.request.Derived.Extend(r.view.shown(stored)), int64(slot)
		if r.view.numbered {
			number = serialOf(stored)
		}
		if (s.path.exact || s.asked.Contains(row)) && (len(after) == 0 || value.CompareToKey(order, row, after) > 0) {
			return candidate{row: row, number: number, stream: s}
		}
	}
	return candidate{}
}

func (r *reading) count(s *stream) {
	if s.examined++; s.examined > r.worstExamined && !s.path.ideal(r.request.Order) {
		r.worst, r.worstExamined = s.wanted, s.examined
	}
	r.examined++
	if r.unreported++; r.unreported == reportRows {
		r.report()
		r.considerSketches(s)
		r.considerWaiting(s)
	}
}

var errAwaitIndex = errors.New("the read stops for an index")

// considerWaiting stops a patient read that has proved slow. Judging by the path alone would build
// indexes for reads that a limit ends after a few rows.
func (r *reading) considerWaiting(s *stream) {
	if r.yielded > patientRows {
		r.waits = 0 // It is no longer worth remembering the rows.
	}
	if r.err != nil || r.waits == 0 || !r.wasted(patientRows) {
		return
	}
	r.waits--
	built := r.snapshot.store.demandIndex(r.view, r.worst, r.plan)
	if rows := len(r.plan.Ranges) * s.path.estimate(s.wanted, &bounds{}); rows <= min(shortRows, int(r.view.rows.Load())/shortShare) {
		r.waits = 0
	} else if built != nil {
		r.built, r.err = built, errAwaitIndex
	}
}

func (r *reading) report() {
	if r.request.Examined != nil && r.unreported > 0 && r.err == nil {
		r.err = r.request.Examined(r.unreported)
	}
	r.unreported = 0
}

// emit yields a row unless that was done before, and reports whether the read goes on.
func (r *reading) emit(c candidate) bool {
	if r.err != nil {
		return false
	}
	mayRepeat := len(r.request.Ranges) > 1 || r.waits > 0 && r.worst != nil
	hasNumber := r.partial == nil || r.view.numbered
	if hasNumber && repeats(r.seen, c.number, mayRepeat) || !hasNumber && repeats(r.seenRows, c.row, mayRepeat) {
		return true
	}
	r.yielded++
	return r.yield(c.row)
}

// repeats reports whether a row was seen before. If not, it may note it.
func repeats[Name comparable](seen map[Name]struct{}, row Name, note bool) bool {
	_, repeated := seen[row]
	if note && !repeated {
		seen[row] = struct{}{}
	}
	return repeated
}
