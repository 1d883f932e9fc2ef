package engine

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A client may await each of its writes. A runner would take all of the user's routes off the shard
// and put them back for that, so the shard answers by itself wherever it can.

// Await implements delivery.Session.
func (s *session) Await(position lsn.Position) {
	s.flushAt(position)
	s.flushWhenProved(position)
}

// flushAt has progress sent as soon as the session is at or past a position.
func (s *session) flushAt(position lsn.Position) {
	ask := func() { s.enqueue(priorityLive, func(*runner) { s.noteAwaited(position) }) }
	if !s.awaiting.CompareAndSwap(false, true) { // That bounds the goroutines.
		ask()
		return
	}
	go func() {
		defer s.awaiting.Store(false)
		if sc := s.idleScope(); sc == nil || !sc.shard.await(sc, s, position) {
			ask()
		}
	}()
}

// idleScope is the session's scope, unless it has requests that must go first.
func (s *session) idleScope() *scope {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.commands) > 0 {
		return nil
	}
	return s.scope
}

// await reports whether the session is on the shard, which then sees to it.
func (s *shard) await(sc *scope, asker *session, position lsn.Position) bool {
	l := s.lockLaneOf(sc)
	if l == nil {
		return false
	}
	defer l.mu.Unlock()
	if !slices.Contains(sc.sessions, asker) {
		return false
	}
	asker.noteAwaited(position)
	m := &l.members[sc.slot]
	l.ring(m)
	l.until = min(l.until, m.alarm.position)
	return true
}

// ring answers a member's awaits, and leaves anything else that it waits for to a runner.
func (l *lane) ring(m *member) {
	sc := m.scope
	if slices.ContainsFunc(sc.sessions, func(one *session) bool { return len(one.waiting) > 0 }) {
		m.alarm = noAlarm
		sc.wake(priorityLive, nil)
		return
	}
	for _, one := range sc.sessions {
		one.reach(l.markFor(sc).Position)
	}
	m.alarm = sc.alarm()
	l.flushMember(m, clock())
}

func (s *session) noteAwaited(position lsn.Position) {
	if len(s.awaited) < maxCommands { // One that is dropped is still reached by the next progress mark.
		s.awaited = append(s.awaited, position)
	}
}

// reach has the next flush answer the awaits up to a position.
func (s *session) reach(position lsn.Position) {
	before := len(s.awaited)
	if s.awaited = slices.DeleteFunc(s.awaited, func(awaited lsn.Position) bool { return awaited <= position }); len(s.awaited) < before {
		s.unflushed = true
	}
}
