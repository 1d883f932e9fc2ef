package engine

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// maxCommands bounds what one connection may have queued. Past it, the connection is refused.
const maxCommands = 4096

// command is something that a connection asked for. Its scope's runner does it at the log's head.
type command func(*runner)

// session implements delivery.Session.
type session struct {
	// These belong to whoever drives the session's scope.
	sink      delivery.Sink
	unflushed bool
	merge     bool
	// unmarked is set if a subscription may have been parked since the last step.
	unmarked bool
	// muted is set once a step has been dropped, after which nothing more may be sent.
	muted     bool
	flushedAt time.Duration
	// replayTo is the head at the time when the session resumed.
	replayTo lsn.Position
	// mergeFrom is the first commit that a merging session has not been sent, or zero.
	mergeFrom lsn.Position
	// spanEnded is set from when that is cleared until the client has been told a position.
	spanEnded bool
	// mergeWork is about how many cells the next merged step must look at, and mergeQueued is set while a command for that waits.
	mergeWork   int
	mergeQueued bool
	step        delivery.Step // in the making

	who delivery.Identity
	// asked is when the client resumed or last refreshed. A whole result that follows must hold every earlier commit.
	asked         time.Time
	subscriptions map[uint32]*subscription
	waiting       []waiter
	awaited       []lsn.Position
	congested     func() bool
	// guestCost is what a visitor has cost its scope, and leaving is set once it is due to move for that.
	guestCost expense
	leaving   bool
	moves     int

	// ctx ends when the connection or the epoch does.
	ctx    context.Context
	cancel context.CancelFunc

	// awaiting is set while an await is on its way to the shard.
	awaiting atomic.Bool

	mu       sync.Mutex
	scope    *scope
	commands []command
	// requests are the subscribes that have yet to run. All commands go ahead of them. The first
	// few are released, and the rest wait for a proof of the present, for which watched is set.
	requests []waiter
	released int
	watched  bool
	refresh  refresh
	// listed is set while the scope has the session among those that are ready.
	listed bool
	closed bool // written only by whoever drives the scope
}

// Subscribe implements delivery.Session.
func (s *session) Subscribe(request delivery.Subscription) {
	s.mu.Lock()
	if !s.closed {
		s.requests = append(s.requests, waiter{Subscription: request, asked: time.Now()})
	}
	ep, watched := s.scope.epoch, s.watched
	s.watched = true
	s.mu.Unlock()
	if !watched {
		ep.watchProofs(s.releaseRequests)
	}
}

// releaseRequests lets those run that a proof covers, or that have waited too long. It reports whether that was all.
func (s *session) releaseRequests(provenAsOf time.Time) bool {
	s.mu.Lock()
	for ; s.released < len(s.requests); s.released++ {
		if w := &s.requests[s.released]; provenAsOf.Before(w.asked) {
			if time.Since(w.asked) <= maxAdmissionWait {
				break
			}
			w.deadline = clock() - 1
		}
	}
	all := s.released == len(s.requests)
	s.watched = !all
	s.unlockAndWake(priorityNew)
	return all
}

// takeReleased gives the subscribes that may run now. None may while a refresh waits.
func (s *session) takeReleased() (requests []waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; s.released > 0 && s.refresh.calls == 0; s.released-- {
		requests = append(requests, shift(&s.requests))
	}
	return requests
}

// Unsubscribe implements delivery.Session.
func (s *session) Unsubscribe(id uint32) {
	if !s.withdraw(id) {
		s.enqueue(priorityLive, func(r *runner) { r.scope.unsubscribe(s, id) })
	}
}

// withdraw drops a subscribe that has yet to run, and reports whether there was one.
func (s *session) withdraw(id uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.requests, func(w waiter) bool { return w.ID == id })
	if i < 0 {
		return false
	}
	if s.requests = slices.Delete(s.requests, i, i+1); i < s.released {
		s.released--
	}
	return true
}

// Reidentify implements delivery.Session. Of refreshes that wait together, only the last gets windows.
func (s *session) Reidentify(who delivery.Identity) {
	s.mu.Lock()
	s.refresh = refresh{who: who, asked: time.Now(), calls: s.refresh.calls + 1}
	first := s.refresh.calls == 1
	s.mu.Unlock()
	if first {
		s.enqueue(priorityLive, func(r *runner) { r.reidentify(s, s.takeRefresh()) })
	}
}

func (s *session) takeRefresh() refresh {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.refresh
	s.refresh = refresh{}
	return next
}

// Close implements delivery.Session.
func (s *session) Close() {
	s.cancel()
	s.enqueue(priorityLive, func(r *runner) { r.scope.close(s, nil) })
}

func (s *session) enqueue(p priority, c command) {
	s.mu.Lock()
	switch n := len(s.commands); {
	case s.closed || n > maxCommands:
	case n == maxCommands:
		s.commands = append(s.commands, func(r *runner) { r.scope.close(s, refusal("the connection has too many requests waiting")) })
	default:
		s.commands = append(s.commands, c)
	}
	s.unlockAndWake(p)
}

// unlockAndWake has the scope's runner look at the session, if it has something to run.
func (s *session) unlockAndWake(p priority) {
	sc, wake := s.scope, !s.listed && len(s.commands)+s.released > 0
	s.listed = s.listed || wake
	s.mu.Unlock()
	if wake {
		sc.wake(p, s)
	}
}

// dequeue gives the next command, unless the session has moved on from the scope.
func (s *session) dequeue(sc *scope) command {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.scope != sc:
	case len(s.commands) > 0:
		return shift(&s.commands)
	case s.released > 0:
		s.released--
		w := shift(&s.requests)
		return func(r *runner) { r.subscribe(s, w) }
	default:
		s.listed = false
	}
	return nil
}

// shift takes a queue's first item, and keeps no reference to it.
func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}

// putBack undoes a dequeue.
func (s *session) putBack(c command) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commands = slices.Insert(s.commands, 0, c)
}

// moveTo hands the session to another scope, whose runner does arrive before any other command.
func (s *session) moveTo(sc *scope, arrive command) {
	s.mu.Lock()
	s.scope, s.commands, s.listed = sc, slices.Insert(s.commands, 0, arrive), true
	s.mu.Unlock()
	sc.wake(priorityResume, s)
}

func (s *session) markClosed() {
	s.cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed, s.commands, s.requests, s.released = true, nil, nil, 0
}
