package gateway

import (
	"runtime"
	"sync"

	"github.com/fanlight/fanlight/internal/base/memory"
)

// places bounds the cores that costly requests take. Each reader is a goroutine, and Go's scheduler would give the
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

// enter waits for a place. A connection is busy if its requests have lately taken much time.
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
