package engine

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
)

const never = lsn.Position(math.MaxUint64)

// scope is the windows of one security context and the connections that hold them. They all move
// through the log together.
type scope struct {
	schedule
	epoch *epoch
	shard *shard

	// These belong to whoever drives the scope.
	set      *window.Set
	sessions []*session
	room     [1]*session // for the first of those, as in view
	// at is the last commit applied. A scope that rests is further on: see schedule.
	at    match.Mark
	alarm alarm
	// snapshotted has the views that keep a snapshot.
	snapshotted []*view

	// serving is the session whose command the runner has taken, and next that command until it begins.
	serving *session
	next    command
	// withdrawals is set while strangers are amid a migration.
	withdrawals *withdrawals
	// stray is set while its one session is too late to join the scope of its context.
	stray bool
	// busyUntil is when the time that its visitors' commits have taken is made up.
	busyUntil time.Duration

	// tenant is a hash of its latest session's, or zero.
	tenant atomic.Uint64

	scopeKey
	members int // guarded by epoch.mu
}

func (sc *scope) admit(s *session) {
	sc.sessions = append(sc.sessions, s)
	s.unflushed = true
}

// evict takes a session and its subscriptions out of the scope.
func (sc *scope) evict(s *session) {
	for _, sub := range s.subscriptions {
		sc.release(sub)
	}
	sc.sessions = slices.DeleteFunc(sc.sessions, func(other *session) bool { return other == s })
	sc.epoch.leave(sc)
}

// close ends a session for good. With a refusal, its client is told to resume.
func (sc *scope) close(s *session, why *delivery.Refusal) {
	s.markClosed()
	if sc.evict(s); why != nil {
		sc.epoch.metrics.refusals.Inc()
		s.sink.Refuse(why)
	}
}

// closeAbandoned closes the sessions whose clients have gone. Their own commands for that wait for the log's head.
func (sc *scope) closeAbandoned() {
	for _, s := range slices.Backward(sc.sessions) {
		if s.gone.Load() {
			sc.close(s, nil)
		}
	}
}

// isDeserted reports whether it has sessions, and all their clients have gone.
func (sc *scope) isDeserted() bool {
	return len(sc.sessions) > 0 && !slices.ContainsFunc(sc.sessions, func(s *session) bool { return !s.gone.Load() })
}

// send queues each session's step on its sink. It may pause, so each subscription must have its window or be parked.
func (sc *scope) send(at match.Mark, pause func()) {
	for _, s := range sc.sessions {
		if s.mergeWork > maxPromptMerge {
			s.prepare(pause)
		}
	}
	for _, s := range sc.sessions {
		s.send(sc.epoch.history, at)
	}
}

// flush flushes the sessions that need it, and returns when the next one will.
func (sc *scope) flush(at match.Mark, now time.Duration) (due time.Duration) {
	due = math.MaxInt64
	for _, s := range sc.sessions {
		due = min(due, s.flush(sc.epoch.history, at, now))
	}
	sc.dropSnapshots()
	return due
}
