package window

import (
	"container/list"
	"runtime"
	"slices"
	"sync"
)

// Work in progress takes memory that nobody can use until it ends. If thousands of users advanced
// together, a node would be full of halves. So work that turns out costly joins a line, and goes on only
// while the work ahead of it leaves room. The first always goes on, and none is refused for what others
// have under way. Commits have a line of their own, so they never wait for a start.

const (
	// Work is costly once it has made costlyBytes, and looks at its line again after each askEvery.
	costlyBytes, askEvery = 64 << 10, 256 << 10
	// A line lets work go on while what is ahead has made less than a workShare of the node's bound.
	workShare = 8
	// Work is expected to grow, so at first it counts as if only minPlaces fitted, or one for each core.
	// That ends after reservedPauses of about a millisecond, so that mere computing holds up nobody.
	minPlaces, reservedPauses = 16, 50
	// The next modestPlaces after those may make half as much together, so that a few huge pieces of
	// work hold up no everyday one.
	modestPlaces = 32
)

// line is costly work in progress, the oldest first.
type line struct {
	mu      sync.Mutex
	tickets list.List
	// room is what the work ahead may have made, and reserve what a ticket with a place counts for at least.
	room, reserve int
}

// ticket is one call of Open or Advance, with all the plans that it tries.
type ticket struct {
	// These belong to the work.
	line  *line
	place *list.Element
	// made is the bytes of all its passes. await is the first one's Await, or its Queue for a start.
	made, pauses int
	await        func(<-chan struct{}) error
	// sharing counts its passes that others may be waiting for. It must not wait for them in turn.
	sharing int
	waiting bool
	// refused is set once it has given up waiting. No other plan waits again.
	refused error

	// The line's mu guards these, once it has a place.
	user     string
	counted  int
	reserved bool
	// admitted is closed when it may go on.
	admitted chan struct{}
}

// enter begins a call of Open or Advance, which must end with leave.
func (p *Pass) enter(set *Set, kind work) {
	p.ticket, p.own = &p.own, ticket{line: &set.config.commits, user: set.User, await: p.Await}
	if kind == starting {
		if p.own.line = &set.config.starts; p.Queue != nil {
			p.own.await = p.Queue
		}
	}
}

func (p *Pass) leave() {
	if t := &p.own; t.place != nil {
		t.line.change(func() { t.line.tickets.Remove(t.place) })
	}
	p.own = ticket{}
}

// Idle says that the work in progress is about to wait for something else, so that others may go first.
func (p *Pass) Idle() { p.own.unreserve() }

func (t *ticket) unreserve() {
	if t.place != nil && t.reserved && !t.waiting {
		t.line.change(func() { t.reserved = false })
	}
}

// paused is the Pause of a Pass's meter.
func (p *Pass) paused() {
	if t := p.ticket; t.place != nil {
		if t.pauses++; t.pauses == reservedPauses {
			t.unreserve()
		}
	}
	if p.Pause != nil {
		p.Pause()
	}
}

// proceed returns once there is room for the work to go on. It fails if that cannot be waited for.
func (t *ticket) proceed(nodeBytes int) error {
	if nodeBytes == 0 || t.sharing > 0 || t.place == nil && t.made < costlyBytes {
		return nil
	}
	l, admitted := t.line, make(chan struct{})
	l.change(func() {
		if t.counted, t.admitted = t.made, admitted; t.place == nil {
			l.room = max(nodeBytes/workShare, 1)
			l.reserve = l.room / max(minPlaces, runtime.GOMAXPROCS(0))
			t.place, t.reserved = l.tickets.PushBack(t), true
		}
	})
	select {
	case <-admitted:
		return nil
	default:
	}
	t.waiting = true
	defer func() { t.waiting = false }()
	if t.await != nil && t.await(admitted) == nil {
		return nil
	}
	l.change(func() { t.admitted = nil })
	return errNodeFull
}

// change also admits those who then have room. A user has one piece of costly work at a time.
func (l *line) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	var scratch [minPlaces + modestPlaces]string
	users := scratch[:0]
	for e, ahead, beyond := l.tickets.Front(), 0, 0; e != nil && beyond < modestPlaces; e = e.Next() {
		t := e.Value.(*ticket)
		if t.user != "" {
			if slices.Contains(users, t.user) {
				continue
			}
			users = append(users, t.user)
		}
		if ahead >= l.room {
			beyond++
		}
		if t.admitted != nil && (beyond == 0 || t.counted < l.room/2/modestPlaces) {
			close(t.admitted)
			t.admitted = nil
		}
		if t.reserved {
			ahead += max(t.counted, l.reserve)
		} else {
			ahead += t.counted
		}
	}
}
