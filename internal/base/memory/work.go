package memory

import (
	"container/list"
	"runtime"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// Work in progress takes memory that nobody can use until it ends. If thousands of users advanced
// together, a node would be full of halves. So work that turns out costly joins a line, and goes on only
// while the work ahead of it leaves room. The first always goes on, and none is refused for what others
// have under way.

// CostlyBytes is what work has made when it joins its line. It looks again when that has doubled, or after askEvery.
const CostlyBytes, askEvery = 64 << 10, 256 << 10

// NextAsk is what work may have made before it calls Grow again.
func NextAsk(made int) int { return made + min(made, askEvery) }

// Queue picks a line. Commits have their own, so they never wait for a start. Visitors have their own two,
// since one person can be any number of them.
type Queue struct {
	Starts, Visitors bool
	// RoomBytes is about what all of the line's work may have made. Zero is no bound.
	RoomBytes int
	// Kind, if not zero, is equal for work of one tenant, query or commit. A few of one kind need not wait behind many of another.
	Kind uint64
}

// Work is a place among the costly work. It must not be copied once it has grown.
type Work struct {
	line      *line
	entry     *list.Element
	payer     Payer
	roomBytes int
	kind      uint64

	// The line's mu guards these, once it is in line. Only the work's own goroutine changes reserved.
	counted  int
	reserved bool
	// rare is set if there were few of its kind when it came.
	rare bool
	// admitted is closed when it may go on.
	admitted chan struct{}
}

// Begin costs nothing until the work has made CostlyBytes. It must End.
func (n *Node) Begin(queue Queue, payer Payer) Work {
	i := 0
	if queue.Starts {
		i++
	}
	if queue.Visitors {
		i += 2
	}
	return Work{line: &n.lines[i], payer: payer, roomBytes: queue.RoomBytes, kind: queue.Kind}
}

// Grow returns once work that has made so many bytes may go on, or with the error of await. The oldest never waits.
// Work that others wait for must not call it, since it could be behind them.
func (w *Work) Grow(madeBytes int, await wait.Func) error {
	if w.roomBytes == 0 || w.entry == nil && madeBytes < CostlyBytes {
		return nil
	}
	l, admitted := w.line, make(chan struct{})
	l.change(func() {
		w.counted, w.admitted = madeBytes, admitted
		if w.entry != nil {
			return
		}
		if l.payers == nil {
			l.payers = map[Payer]bool{}
		}
		l.room = max(w.roomBytes, 2)
		l.place = max(l.room/2/max(minPlaces, runtime.GOMAXPROCS(0)), 1)
		w.entry, w.reserved = l.enter(w), true
	})
	select {
	case <-admitted:
		return nil
	default:
	}
	err := await(wait.ForMemory, admitted)
	if err != nil {
		l.change(func() { w.admitted = nil })
	}
	return err
}

// Idle says that the work will not grow for a while. Until then it had a whole place, and now only what it has made.
func (w *Work) Idle() {
	if w.reserved {
		w.line.change(func() { w.reserved = false })
	}
}

// End lets others have its place.
func (w *Work) End() {
	if w.entry != nil {
		w.line.change(func() { w.line.works.Remove(w.entry) })
	}
}
