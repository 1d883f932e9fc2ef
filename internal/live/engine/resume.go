package engine

import (
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// maxResumeWait is how long a node that is behind a client tries to get there, before it sends
// the client elsewhere.
const maxResumeWait = time.Second

// expect judges on arrival whether a client has come back in time. If so, the log is kept for it until its turn.
func (ep *epoch) expect(s *session, from *delivery.Resume) (inTime bool) {
	inTime = !ep.outlived(from.Position)
	if inTime && from.History == ep.history && from.Reset == "" {
		ep.resumes.add(s, from.Position)
	} else {
		ep.resumes.add(s, never)
	}
	return inTime
}

// resume builds a session's windows as they were at its position, in a scope of its own. If they are
// what the client holds, catching up delivers every step that it missed.
func (r *runner) resume(s *session, from *delivery.Resume, inTime bool) {
	sc, ep := r.scope, r.scope.epoch
	for _, resumed := range from.Subscriptions {
		binding, _ := cutReason(resumed.Binding)
		s.subscriptions[resumed.ID] = &subscription{session: s, Subscription: resumed.Subscription, binding: binding, resumed: true}
	}
	reason, arrived := from.Reset, time.Now()
	s.asked = arrived
	switch {
	case from.History != ep.history:
		reason = delivery.ReasonHistory
	case !r.waitForLog(s.ctx, from.Position):
		r.turnAway(s, from.Position, arrived)
		return
	case ep.lost(from):
		reason = delivery.ReasonHistory
	case reason == "" && !inTime:
		reason = delivery.ReasonExpired
	case reason == "":
		reason = r.rewind(s, from)
	}
	if reason == delivery.ReasonHistory || reason == delivery.ReasonMismatch {
		r.outwaitDoubt(s)
	}
	if s.closed {
		return
	}
	if reason != "" {
		r.restart(s, reason)
		return
	}
	sc.admit(s)
	s.replayTo = ep.log.Head().Position
	s.send(ep.history, sc.at)
	if r.catchUp(s.replayTo); !s.closed && r.startDeferred(s) {
		r.rejoin(s)
	}
}

// startDeferred gives results to the subscriptions that a replay left out, and reports whether the session goes on.
func (r *runner) startDeferred(s *session) bool {
	deferred := slices.DeleteFunc(s.inOrder(), func(sub *subscription) bool { return !sub.deferred })
	if len(deferred) == 0 || !r.reachPresent(s, s.asked) {
		return !s.closed
	}
	for _, sub := range deferred {
		sub.deferred = false
	}
	to, all := target{cause: forMigration}, noteHeld(deferred...)
	r.rebuild(to, all, s.ctx.Err)
	r.scope.accept(to, all...)
	r.send(s)
	return true
}

// outwaitDoubt gives a doubt the time to end. Inside one there is no result to replace the client's rows with,
// so the subscriptions that it touches would be ended, and sent again.
func (r *runner) outwaitDoubt(s *session) {
	ep := r.scope.epoch
	ctx, cancel := context.WithTimeout(s.ctx, maxResumeWait)
	defer cancel()
	for head := ep.log.Head(); head.Catalog.Doubt != nil; head = ep.log.Head() {
		touched := func(sub *subscription) bool {
			r.pause()
			return asUnknown(ep.plans.get(head.Catalog, s.who.Role, sub.SQL).err) != nil
		}
		if !slices.ContainsFunc(s.inOrder(), touched) || r.wait(ctx, ep.log.Beyond(head.Position)) != nil {
			return
		}
	}
}

func (r *runner) waitForLog(ctx context.Context, position lsn.Position) bool {
	log := r.scope.epoch.log
	ctx, cancel := context.WithTimeout(ctx, maxResumeWait)
	defer cancel()
	for log.Head().Position < position {
		if r.wait(ctx, log.Beyond(position-1)) != nil {
			return false
		}
	}
	return true
}

// lost reports whether a client's position is from a past that the primary no longer has. If the
// nodes' disks were restored with the primary's, only the commit's time shows that.
func (ep *epoch) lost(from *delivery.Resume) bool {
	mark, ok := ep.log.At(from.Position)
	if !ok {
		return ep.tables.Excludes(from.Position, from.CommitMicros)
	}
	return mark.CommitMicros != from.CommitMicros && mark.CommitMicros != 0 && from.CommitMicros != 0
}

// turnAway ends a session whose position the log has not reached. If the log is known to hold all that
// had committed when the session arrived, then a restore has lost that position, and the cluster has
// not noticed because its disks went back too. Positions never fall within a history, so the client is
// reset to one that no node follows. Its next resume brings it back to the cluster's.
func (r *runner) turnAway(s *session, position lsn.Position, arrived time.Time) {
	sc, ep := r.scope, r.scope.epoch
	r.catchUp(never)
	if sc.at.Position >= position || !ep.config.FreshAsOf(ep.history, sc.at.Position).After(arrived) {
		sc.close(s, refusal("this node is behind the client"))
		return
	}
	r.open(s, s.inOrder(), delivery.ReasonHistory)
	s.send(^ep.history, sc.at)
	if !s.muted {
		s.sink.Flush(^ep.history, sc.at.Position, sc.at.CommitMicros)
	}
	sc.close(s, refusal("the database has lost the client's position"))
}

// rewind opens the session's windows at its position. It gives a reason if they cannot be replayed.
func (r *runner) rewind(s *session, from *delivery.Resume) delivery.Reason {
	if !r.repin(from.Position) {
		return delivery.ReasonExpired
	}
	mark, ok := r.scope.epoch.log.At(from.Position) // Since the pin, the log keeps whatever it still has.
	if !ok {
		return delivery.ReasonExpired
	}
	r.scope.epoch.resumes.rewound(s)
	mark.Position = from.Position
	r.scope.at, r.catchingUp = mark, true
	defer func() { r.catchingUp = false }()
	to, all := target{cause: forResume}, make([]rebuilding, len(from.Subscriptions))
	for i := range all {
		resumed := &from.Subscriptions[i]
		all[i] = rebuilding{subscription: s.subscriptions[resumed.ID], before: held{resumed: resumed}}
	}
	switch stop := r.rebuild(to, all, s.ctx.Err); {
	case stop == nil:
		r.scope.accept(to, all...)
	case stop.action == doRefuse:
		r.scope.close(s, refusal(stop.err.Error()))
	default:
		return stop.reason
	}
	return ""
}

// outlived reports whether the first commit after a position is older than the retained time, by the
// primary's clock and the node's. The log forgets many commits at once, so how far it happens to reach must
// not decide who can resume.
func (ep *epoch) outlived(position lsn.Position) bool {
	missed, _ := ep.log.After(position)
	return missed.Len() > 0 && position < ep.retention.recent() &&
		ep.log.Head().ElapsedMicros-missed.First().ElapsedMicros > ep.config.Retain.Microseconds()
}
