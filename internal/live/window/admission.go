package window

import (
	"container/list"
	"runtime"
	"sync"

	"github.com/fanlight/fanlight/internal/base/frugal"
	"github.com/fanlight/fanlight/internal/base/wait"
)

// Work in progress takes memory that nobody can use until it ends. If thousands of users advanced
// together, a node would be full of halves. So work that turns out costly joins a line, and goes on only
// while the work ahead of it leaves room. The first always goes on, and none is refused for what others
// have under way. Commits have a line of their own, so they never wait for a start. Visitors have
// their own two, since one person can be any number of them.

const (
	// Work is costly once it has made costlyBytes, and looks at its line again when that has doubled, or after askEvery.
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
	// The nth piece of work in a full line still has an nth of a tailShare of the room, so that a modest
	// one passes those that are slow and large.
	tailShare = 4
)

type lines struct{ starts, commits line }

// nextAsk is what work may have made before it looks at its line again.
func nextAsk(made int) int { return made + min(made, askEvery) }

// line is costly work in progress, the oldest first.
type line struct {
	mu          sync.Mutex
	tickets     list.List
	room, place int
	users       map[string]bool // scratch
}

// ticket is one call of Open or Advance, with all the plans that it tries.
type ticket struct {
	// These belong to the work.
	line  *line
	entry *list.Element
	// made is the bytes of all its passes.
	made, pauses int
	// sharing counts its passes that others may be waiting for. It must not wait for them in turn.
	sharing int
	// refused is set once it has given up waiting. No other plan waits again.
	refused error
	// endFrugality is set once it has met a crowded node.
	endFrugality func()

	// The line's mu guards these, once it is in line.
	user     string
	counted  int
	reserved bool
	// admitted is closed when it may go on.
	admitted chan struct{}
}

// enter begins a call of Open or Advance, which must end with leave.
func (p *Pass) enter(set *Set, job Job) {
	lines := &set.config.users
	if set.User == "" {
		lines = &set.config.visitors
	}
	p.job, p.irrevocable = job, false
	p.ticket, p.own = &p.own, ticket{line: &lines.commits, user: set.User}
	if job.Kind.IsNew() {
		p.own.line = &lines.starts
	}
}

func (p *Pass) leave() {
	if t := &p.own; t.entry != nil {
		t.line.change(func() { t.line.tickets.Remove(t.entry) })
	}
	if end := p.own.endFrugality; end != nil {
		end()
	}
	p.job, p.own = Job{}, ticket{}
}

// A node is crowded while it is past its bound, and has a crowdedShare of that in progress.
const crowdedShare = 64

// spareGarbage keeps the rows of refused work from doubling a crowded node's heap.
func (t *ticket) spareGarbage(config *Config) {
	bound, working := int64(config.NodeBytes), config.Counts.WorkingBytes.Load()
	if t.endFrugality == nil && bound > 0 && working > bound/crowdedShare && working+config.Counts.Bytes.Load() > bound {
		t.endFrugality = frugal.Begin()
	}
}

func (t *ticket) unreserve() {
	if t.entry != nil && t.reserved {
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
	p.job.Worker.Pause()
	p.env.Meter.Fail(p.abandoned())
}

// proceed returns once there is room for the work to go on. It fails if that cannot be waited for.
func (t *ticket) proceed(nodeBytes int, w Worker) error {
	if nodeBytes == 0 || t.sharing > 0 || t.entry == nil && t.made < costlyBytes {
		return nil
	}
	l, admitted := t.line, make(chan struct{})
	l.change(func() {
		if t.counted, t.admitted = t.made, admitted; t.entry == nil {
			if l.users == nil {
				l.users = map[string]bool{}
			}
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
	if w.Wait(wait.ForMemory, admitted) == nil {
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
		t.admit()
	}
}

func (t *ticket) admit() {
	if t.admitted != nil {
		close(t.admitted)
		t.admitted = nil
	}
}

// oneEach yields the oldest ticket of each user.
func (l *line) oneEach(yield func(*ticket) bool) {
	defer clear(l.users)
	for e := l.tickets.Front(); e != nil; e = e.Next() {
		if t := e.Value.(*ticket); !l.users[t.user] {
			if l.users[t.user] = t.user != ""; !yield(t) {
				return
			}
		}
	}
}

// appendPlaced appends the tickets that have a place. It admits those behind them that need little.
func (l *line) appendPlaced(placed []*ticket) []*ticket {
	taken, nth := 0, minPlaces
	for t := range l.oneEach {
		if taken >= l.room/2 {
			nth++
			share := l.room / tailShare / nth
			if share < nextAsk(costlyBytes) {
				break
			}
			if nextAsk(t.counted) <= share {
				t.admit()
			}
		} else if placed = append(placed, t); t.reserved {
			taken += l.place
		} else {
			taken += min(t.counted, l.place)
		}
	}
	return placed
}
