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
	step      delivery.Step      // in the making
	room      [1]delivery.Update // for its first update

	who           delivery.Identity
	subscriptions map[uint32]*subscription
	waiting       []waiter
	awaited       []lsn.Position

	// ctx ends when the connection or the epoch does.
	ctx    context.Context
	cancel context.CancelFunc

	// awaiting is set while an await is on its way to the shard.
	awaiting atomic.Bool

	mu       sync.Mutex
	scope    *scope
	commands []command
	closed   bool // written only by whoever drives the scope
}

// Subscribe implements delivery.Session.
func (s *session) Subscribe(request delivery.Subscription) {
	s.enqueue(priorityNew, func(r *runner) { r.subscribe(s, waiter{Subscription: request}) })
}

// Unsubscribe implements delivery.Session. New subscriptions often follow, and they must not get ahead by it.
func (s *session) Unsubscribe(id uint32) {
	s.enqueue(priorityNew, func(r *runner) { r.scope.unsubscribe(s, id) })
}

// Reidentify implements delivery.Session.
func (s *session) Reidentify(who delivery.Identity) {
	s.enqueue(priorityLive, func(r *runner) { r.reidentify(s, who) })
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
	sc, first := s.scope, len(s.commands) == 1
	s.mu.Unlock()
	if first {
		sc.wake(p, s)
	}
}

// dequeue gives the next command, unless the session has moved on from the scope.
func (s *session) dequeue(sc *scope) command {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scope != sc || len(s.commands) == 0 {
		return nil
	}
	c := s.commands[0]
	if s.commands = s.commands[1:]; len(s.commands) == 0 {
		s.commands = nil
	}
	return c
}

// moveTo hands the session to another scope, whose runner does arrive before any other command.
func (s *session) moveTo(sc *scope, arrive command) {
	s.mu.Lock()
	s.scope, s.commands = sc, slices.Insert(s.commands, 0, arrive)
	s.mu.Unlock()
	sc.wake(priorityResume, s)
}

func (s *session) markClosed() {
	s.cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed, s.commands = true, nil
}
