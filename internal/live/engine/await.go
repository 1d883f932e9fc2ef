package engine

import (
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Await implements delivery.Session.
func (s *session) Await(position lsn.Position) {
	s.mu.Lock()
	sc := s.scope
	s.mu.Unlock()
	if ep := sc.epoch; ep.lagUpTo(rankDue) > lateForRenewals && ep.isRenewal(position) {
		sc.renew()
		return
	}
	s.flushAt(position)
	s.flushWhenProved(position)
}

// lateForRenewals is the lag from which idle clients' progress is overdue, so that they all ask for it.
const lateForRenewals = 200 * time.Millisecond

// isRenewal reports whether an await is from a client that is about to turn stale, and not from one that has just written.
func (ep *epoch) isRenewal(awaited lsn.Position) bool {
	return awaited <= ep.log.Head().Position && time.Since(ep.config.FreshAsOf(ep.history, awaited)) >= recentWrite
}

// renew answers such an await on a late node. The progress that is due anyway goes sooner, though behind commits,
// and none follows the next proof.
func (sc *scope) renew() {
	sc.mu.Lock()
	defer sc.unlock()
	sc.queue(rankPromoted)
}

// flushAt has progress sent as soon as the session is at or past a position. A client may await each of its
// writes, so that takes no runner unless there are requests that must go first.
func (s *session) flushAt(position lsn.Position) {
	s.mu.Lock()
	sc, direct := s.scope, len(s.commands) == 0
	if direct && len(s.newAwaits) < maxCommands {
		s.newAwaits = append(s.newAwaits, position)
		s.awaiting.Store(true)
	}
	s.mu.Unlock()
	if direct {
		sc.visitSoon()
	} else {
		s.enqueue(priorityLive, func(*runner) { s.noteAwaited(position) })
	}
}

func (s *session) noteAwaited(position lsn.Position) {
	if len(s.awaited) < maxCommands { // One that is dropped is still reached by the next progress mark.
		s.awaited = append(s.awaited, position)
	}
}

// reach has the next flush answer the awaits up to a position.
func (s *session) reach(position lsn.Position) {
	if s.awaiting.Load() {
		s.mu.Lock()
		for _, awaited := range s.newAwaits {
			s.noteAwaited(awaited)
		}
		s.newAwaits = nil
		s.awaiting.Store(false)
		s.mu.Unlock()
	}
	before := len(s.awaited)
	s.awaited = slices.DeleteFunc(s.awaited, func(awaited lsn.Position) bool { return awaited <= position })
	s.unflushed = s.unflushed || len(s.awaited) < before
}

// alarm is when a scope's sessions next need attention: at a position or at a time, whichever comes first.
type alarm struct {
	position lsn.Position
	time     time.Duration
}

var noAlarm = alarm{position: never, time: math.MaxInt64}

// setAlarm follows attending to all sessions.
func (sc *scope) setAlarm() {
	a := noAlarm
	for _, s := range sc.sessions {
		for _, position := range s.awaited {
			a.position = min(a.position, position)
		}
		for _, w := range s.waiting {
			if w.After > sc.at.Position {
				a.position = min(a.position, w.After)
			} else if w.unknown == nil && !w.awaitsIndex() {
				a.time = clock() + admissionPoll
			}
		}
	}
	sc.alarm = a
}

func (sc *scope) hasWaiters() bool {
	return slices.ContainsFunc(sc.sessions, func(s *session) bool { return len(s.waiting) > 0 })
}

// ring answers the awaits that are due. If subscriptions are waiting, it leaves both to a runner.
func (sc *scope) ring() {
	due := sc.alarm.position <= sc.at.Position || sc.alarm.time != noAlarm.time && sc.alarm.time <= clock()
	if !due && !slices.ContainsFunc(sc.sessions, func(s *session) bool { return s.awaiting.Load() }) {
		return
	}
	if sc.hasWaiters() {
		sc.alarm = noAlarm
		sc.wake(priorityLive, nil)
		return
	}
	for _, s := range sc.sessions {
		s.reach(sc.at.Position)
	}
	sc.setAlarm()
}
