package window

import (
	"container/list"
	"runtime"
	"sync"
)

// Work in progress takes memory that nobody can use until it ends. If thousands of users advanced
// together, a node would be full of halves. So work that turns out costly joins a line, and goes on only
// while the work ahead of it leaves room. The first always goes on, and none is refused for what others
// have under way. Commits have a line of their own, so they never wait for a start.

const (
	// Work is costly once it has made costlyBytes, and looks at its line again after each askEvery.
	costlyBytes, askEvery = 64 << 10, 256 << 10
	// A line's room is a workShare of the node's bound.
	workShare = 8
	// Half of that is shared out in minPlaces, or one for each core. Work that outgrows its place is large.
	minPlaces = 32
	// Work is expected to grow, so it has a whole place at first. After reservedPauses of about a
	// millisecond it has only what it has made, so that mere computing holds up nobody.
	reservedPauses = 50
	// Once large work has half of the room, only the oldest leaders go on, as far as they fit in all of it.
	leaders = 4
)

// line is costly work in progress, the oldest first.
type line struct {
	mu          sync.Mutex
	tickets     list.List
	room, place int
}

// ticket is one call of Open or Advance, with all the plans that it tries.
type ticket struct {
	// These belong to the work.
	line  *line
	entry *list.Element
	// made is the bytes of all its passes. await is the first one's Await, or its Queue for a start.
	made, pauses int
	await        func(<-chan struct{}) error
	// sharing counts its passes that others may be waiting for. It must not wait for them in turn.
	sharing int
	waiting bool
	// refused is set once it has given up waiting. No other plan waits again.
	refused error

	// The line's mu guards these, once it is in line.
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
	if t := &p.own; t.entry != nil {
		t.line.change(func() { t.line.tickets.Remove(t.entry) })
	}
	p.own = ticket{}
}

// Idle says that the work in progress is about to wait for something else, so that others may go first.
func (p *Pass) Idle() { p.own.unreserve() }

func (t *ticket) unreserve() {
	if t.entry != nil && t.reserved && !t.waiting {
		t.line.change(func() { t.reserved = false })
	}
}

// paused is the Pause of a Pass's meter.
func (p *Pass) paused() {
	if t := p.ticket; t.entry != nil {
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
	if nodeBytes == 0 || t.sharing > 0 || t.entry == nil && t.made < costlyBytes {
		return nil
	}
	l, admitted := t.line, make(chan struct{})
	l.change(func() {
		if t.counted, t.admitted = t.made, admitted; t.entry == nil {
			l.room = max(nodeBytes/workShare, 2)
			l.place = max(l.room/2/max(minPlaces, runtime.GOMAXPROCS(0)), 1)
			t.entry, t.reserved = l.tickets.PushBack(t), true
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

// change also admits those who then have room.
func (l *line) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	var scratch [minPlaces]*ticket
	placed, allLarge := l.appendPlaced(scratch[:0]), 0
	for _, t := range placed {
		if t.counted > l.place {
			allLarge += t.counted
		}
	}
	rank, upToHere := 0, 0
	for _, t := range placed {
		if t.counted > l.place {
			rank, upToHere = rank+1, upToHere+t.counted
			if rank > 1 && allLarge > l.room/2 && (rank > leaders || upToHere > l.room) {
				continue
			}
		}
		if t.admitted != nil {
			close(t.admitted)
			t.admitted = nil
		}
	}
}

// appendPlaced appends the tickets that have a place. A user has one at most.
func (l *line) appendPlaced(placed []*ticket) []*ticket {
	users := map[string]bool{}
	for e, taken := l.tickets.Front(), 0; e != nil && taken < l.room/2; e = e.Next() {
		t := e.Value.(*ticket)
		if users[t.user] {
			continue
		}
		users[t.user] = t.user != ""
		if placed = append(placed, t); t.reserved {
			taken += l.place
		} else {
			taken += min(t.counted, l.place)
		}
	}
	return placed
}
