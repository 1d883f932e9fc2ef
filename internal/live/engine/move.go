package engine

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
)

// A session that moves to another scope leaves its windows behind, and gets others there. Unless it
// restarts, the results should be the same. They are compared all the same, since edits go by place.

// maxJoinLag is how far behind the log a session may be when it joins others.
const maxJoinLag = 100 * time.Millisecond

// restart moves a session to a scope of its context, where all its subscriptions are reset at once.
func (r *runner) restart(s *session, reason delivery.Reason) {
	r.scope.evict(s)
	s.mergeFrom = 0
	for _, sub := range s.subscriptions {
		sub.deferred = false // No replay follows.
	}
	// What a visitor's queries cost is not known before they have run.
	var next *scope
	alone := s.who.Visitor && len(s.subscriptions) > 0
	if ep := r.scope.epoch; alone {
		next = ep.newScope(s.who.Context)
	} else {
		next, s.leaving, s.moves = ep.join(scopeKey{context: s.who.Context}, nil), false, 0
	}
	s.moveTo(next, func(r *runner) {
		if r.scope.at.Catalog.Doubt != nil { // It may have ended.
			r.catchUp(never)
		}
		if len(s.subscriptions) == 0 || r.reachPresent(s, s.asked) {
			r.scope.admit(s)
			r.start(s, s.inOrder(), reason)
		}
		if alone && !s.closed {
			r.rejoin(s)
		}
	})
}

// carryOver gives a session, which holds nothing back, new windows at the position that it has. The
// client is sent only new cursors.
func (sc *scope) carryOver(s *session) { sc.carryOverFrom(s, sc.at, s.results()) }

func (sc *scope) carryOverFrom(s *session, at match.Mark, held map[*subscription]*snapshot) {
	sc.evict(s)
	s.moveTo(sc.epoch.newScope(s.who.Context), func(r *runner) {
		sc := r.scope
		if !r.repin(at.Position) {
			r.restart(s, delivery.ReasonClaims)
			return
		}
		sc.at = at
		sc.admit(s)
		if len(r.reacquire(s, held)) > 0 {
			r.restart(s, delivery.ReasonClaims)
			return
		}
		for _, sub := range s.inOrder() {
			if sub.parked() {
				sub.marked = false // Another stale item renews its cursor.
				sub.markStale()
			} else {
				sub.keep()
			}
		}
		s.send(sc.epoch.history, at)
		if r.catchUp(never); !s.closed {
			r.rejoin(s)
		}
	})
}

// rejoin has a session share the windows of its context's other connections, if there are any. They wait
// while it catches up with them, so one that is late goes on alone until it is not.
func (r *runner) rejoin(s *session) {
	own := r.scope
	own.stray = own.isLate()
	if own.stray {
		return
	}
	shared := own.epoch.join(scopeKey{own.context, r.chooseGroup(s)}, own)
	if shared == own {
		return
	}
	r.abdicated = true
	s.moveTo(shared, func(r *runner) {
		r.drive(own, func() { r.catchUp(shared.at.Position) })
		defer own.retire()
		if s.closed {
			own.epoch.leave(shared)
			return
		}
		held := s.results()
		own.evict(s)
		shared.admit(s)
		for _, sub := range r.reacquire(s, held) {
			sub.reset(delivery.ReasonMismatch)
		}
		r.send(s)
	})
}

func (r *runner) rejoinIfStray() {
	if sc := r.scope; sc.stray && len(sc.sessions) > 0 {
		r.rejoin(sc.sessions[0])
	}
}

// results has those of the subscriptions that are not parked.
func (s *session) results() map[*subscription]*snapshot {
	held := make(map[*subscription]*snapshot, len(s.subscriptions))
	for _, sub := range s.subscriptions {
		if !sub.parked() {
			held[sub] = sub.view.snapshot()
		}
	}
	return held
}

// reacquire gives windows to the subscriptions that held results, and returns those whose results now differ.
func (r *runner) reacquire(s *session, held map[*subscription]*snapshot) (changed []*subscription) {
	same := map[[2]*snapshot]bool{}
	for _, sub := range s.inOrder() {
		before := held[sub]
		if before == nil {
			continue
		}
		columns := sub.shown.query.Columns
		switch err := r.acquire(sub, window.Replace); {
		case asUnknown(err) != nil:
			sub.unknown, sub.sent, sub.behind, s.unmarked = asUnknown(err), nil, false, true
		case err != nil:
			r.scope.end(sub, err)
		default:
			pair := [2]*snapshot{before, sub.view.snapshot()}
			if _, known := same[pair]; !known {
				same[pair] = before.looksLike(pair[1])
			}
			if !same[pair] || !slices.Equal(columns, sub.query.Columns) {
				changed = append(changed, sub)
			}
		}
		r.pause()
	}
	return changed
}
