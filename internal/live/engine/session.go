package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// session implements delivery.Session.
type session struct {
	// awaiting is set while there are newAwaits.
	awaiting atomic.Bool
	// gone is set once its connection has ended.
	gone atomic.Bool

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
	congested     func() (room int, congested bool)
	makeRoom      func(bytes int) bool
	// guestCost is what a visitor has cost its scope, and leaving is set once it is due to move for that.
	guestCost expense
	leaving   bool
	moves     int

	// tenant is a hash of the one that it signed in with, or zero.
	tenant uint64
	// ctx ends when the connection or the epoch does.
	ctx    context.Context
	cancel context.CancelFunc

	mu       sync.Mutex
	scope    *scope
	commands []command
	// requests are the subscribes that have yet to run. All commands go ahead of them. The first
	// few are released, and the rest wait for a proof of the present, for which watched is set.
	requests []waiter
	released int
	watched  bool
	refresh  refresh
	// newAwaits have yet to be added to awaited.
	newAwaits []lsn.Position
	// awaitedAt is when the last await came, while it waits for a proof of that instant.
	awaitedAt time.Time
	// listed is set while the scope has the session among those that are ready.
	listed bool
	closed bool // written only by whoever drives the scope
}

// Unsubscribe implements delivery.Session. Subscribes mostly follow, and would inherit a higher priority.
func (s *session) Unsubscribe(id uint32) {
	if !s.withdraw(id) {
		s.enqueue(priorityNew, func(r *runner) { r.scope.unsubscribe(s, id) })
	}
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
	s.gone.Store(true)
	s.cancel()
	s.enqueue(priorityLive, func(r *runner) { r.scope.close(s, nil) })
}

// cutOff is scope.close for the middle of a step. The client gets none of that step, and no later position.
func (s *session) cutOff(why *delivery.Refusal) {
	if !s.muted {
		s.muted = true
		s.enqueue(priorityLive, func(r *runner) { r.scope.close(s, why) })
	}
}
