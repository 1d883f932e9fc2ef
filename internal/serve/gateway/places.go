package gateway

import (
	"runtime"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
)

// places bounds the cores that costly requests, or results, take. Each connection has its own goroutine, and Go's scheduler would give the
// log and the deliveries no more time than any one of them. Nobody may wait for a socket or a timer in a place.
type places struct {
	taken chan struct{}

	mu    sync.Mutex
	lines map[lineKey]*line
}

// line lets one of its members at a time wait for a place, or hold one.
type line struct {
	first   chan struct{}
	members int
}

// lineKey gives each user a line. Anyone can be many visitors, so those share two: one is for the busy.
type lineKey struct {
	user memory.Payer
	busy bool
}

func newPlaces() *places {
	return &places{taken: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), lines: map[lineKey]*line{}}
}

// enter waits for a place. A connection is busy if its work has lately taken much time.
func (p *places) enter(payer Payer, busy bool) (leave func()) {
	key := lineKey{user: payer.id}
	if payer.visitor {
		key = lineKey{busy: busy}
	}
	l := p.count(key, 1)
	l.first <- struct{}{}
	p.taken <- struct{}{}
	return func() {
		if busy {
			runtime.Gosched() // Otherwise the next holder runs at once, ahead of all else that is ready.
		}
		<-p.taken
		<-l.first
		p.count(key, -1)
	}
}

func (p *places) count(key lineKey, members int) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lines[key]
	if l == nil {
		l = &line{first: make(chan struct{}, 1)}
		p.lines[key] = l
	}
	if l.members += members; l.members == 0 {
		delete(p.lines, key)
	}
	return l
}

// A connection is busy once its work has taken busyAfter more than one part in busyShare of its time. Then
// its small pieces of work need a place too. No more than maxBusy is held against it.
const (
	busyAfter = 2 * time.Millisecond
	maxBusy   = 20 * time.Millisecond
	busyShare = 1000
)

// effort times one connection's work on its input, or on its output. One goroutine at a time uses it.
type effort struct {
	// began is when the piece of work did, or zero. leave is set while that has a place.
	began time.Time
	leave func()
	// rested is when the work so far will be within its share.
	rested time.Time
}

// begin may be called again, once the work turns out to be costly.
func (e *effort) begin(p *places, payer Payer, costly bool) {
	if busy := time.Until(e.rested) > busyShare*busyAfter; e.leave == nil && (costly || busy) {
		e.leave, e.began = p.enter(payer, busy), time.Time{}
	}
	if e.began.IsZero() {
		e.began = time.Now()
	}
}

func (e *effort) end() {
	if !e.began.IsZero() {
		now := time.Now()
		owed := max(e.rested.Sub(now), 0) + busyShare*now.Sub(e.began)
		e.rested = now.Add(min(owed, busyShare*maxBusy))
	}
	if e.leave != nil {
		e.leave()
	}
	e.began, e.leave = time.Time{}, nil
}
