package engine

import "slices"

// maxCommands bounds what one connection may have queued. Past it, the connection is refused.
const maxCommands = 4096

// command is something that a connection asked for. Its scope's runner does it at the log's head.
type command func(*runner)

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
	s.scope.tenant.Store(s.tenant)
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
	sc.tenant.Store(s.tenant)
	sc.wake(priorityResume, s)
}

func (s *session) markClosed() {
	s.cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed, s.commands, s.requests, s.released = true, nil, nil, 0
}
