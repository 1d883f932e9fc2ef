package engine

import (
	"cmp"
	"errors"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
)

// Whatever gives a subscription another window does the same: it notes what the client holds, opens the window,
// has decide compare the two, and only then tells the client.

// rebuilding is a subscription that has no window, or has a new one of which its client has not been told.
type rebuilding struct {
	*subscription
	before held
	verdict
}

// held must be asked before a live subscription lets go of its window.
func (sub *subscription) held() held {
	if sub.parked() {
		return held{parkedBy: sub.unknown}
	}
	return held{rows: sub.view.snapshot(), columns: sub.shown.query.Columns}
}

// noteHeld notes what the clients of some subscriptions hold.
func noteHeld(subscriptions ...*subscription) []rebuilding {
	all := make([]rebuilding, len(subscriptions))
	for i, sub := range subscriptions {
		all[i] = rebuilding{subscription: sub, before: sub.held()}
	}
	return all
}

// outcome describes an attempt to give the subscription a window.
func (sub *subscription) outcome(err error) attempt {
	now := attempt{err: err, readsTokenTimes: sub.planned != nil && sub.planned.readsTokenTimes()}
	if err == nil {
		now.rows, now.columns = sub.view.snapshot(), sub.shown.query.Columns
	}
	return now
}

func (to target) kind() window.Kind {
	switch to.cause {
	case forSubscribe, forRestart:
		return window.Start
	case forResume:
		return window.Resume
	default:
		return window.Replace
	}
}

// rebuild opens windows for subscriptions of one session, and fills in their verdicts. It changes nothing that the
// client can see. It stops at a verdict on the whole connection, and gives that. So is errCrowding from abandoned.
func (r *runner) rebuild(to target, all []rebuilding, abandoned func() error) (stop *verdict) {
	for i := range all {
		one, err := &all[i], abandoned()
		if err == nil { // A small window opens without asking.
			err = r.acquire(one.subscription, unless(r.jobAt(r.scope.at, to.kind()), abandoned))
		}
		if errors.Is(err, errCrowding) {
			return &verdict{action: doRefuse, err: err}
		}
		now := one.outcome(err)
		now.pause = r.pause
		one.verdict = decide(to, one.before, now)
		if one.action == doRestart || one.action == doRefuse {
			return &one.verdict
		}
		r.pause()
	}
	return nil
}

// rebuildAsGuest is rebuild for a visitor among strangers. It reports whether the visitor may stay.
func (r *runner) rebuildAsGuest(to target, all []rebuilding, g *guest, abandoned func() error) (stays bool) {
	r.strangers = g
	defer func() { r.strangers = nil }()
	r.rebuild(to, all, func() error { return cmp.Or(g.err, abandoned()) })
	return g.err == nil
}

// accept puts verdicts into their session's step. It cannot fail, pause or wait.
func (sc *scope) accept(to target, all ...rebuilding) {
	for _, one := range all {
		switch sub, s := one.subscription, one.session; one.action {
		case doKeep:
			if s.merge && to.cause == forResume {
				sub.sent = sub.view.snapshot()
			}
		case doEdit:
			s.update(sub, to.commit, one.output, one.edits)
		case doReset:
			sub.reset(one.reason)
		case doWait:
			s.waiting = append(s.waiting, waiter{Subscription: sub.Subscription, unknown: sub.planned.reads})
		case doPark:
			one.parkFor(to, asUnknown(one.err))
		case doDefer:
			sc.release(sub)
			sub.deferred = true
			one.parkFor(to, doubted(string(one.reason)))
		case doEnd:
			sc.end(sub, one.err)
		case doRetry:
			sc.endForNow(sub, asUnknown(one.err))
		case doRestart, doRefuse:
			panic("engine: a verdict on a connection was taken for one on a subscription")
		}
	}
}

func (one *rebuilding) parkFor(to target, why *unknown) {
	switch to.cause {
	case forResume:
		one.adopt()
		one.marked = one.before.resumed.Stale
	case forRestart:
		if one.shown == nil {
			one.adopt()
		}
		one.marked = false
	default:
	}
	one.park(why)
}

// adopt takes a parked subscription's plan for that of the rows that another node sent, if it has their binding.
func (sub *subscription) adopt() {
	sub.shown = nil
	if sub.planned.query != nil && sameDigest(sub.planned.binding, sub.binding) {
		sub.shown = sub.planned
	}
}

// endForNow ends a subscription whose client must drop its rows, and can have no others yet.
func (sc *scope) endForNow(sub *subscription, why *unknown) {
	s := sub.session
	sc.unsubscribe(s, sub.ID)
	s.step.Ends = append(s.step.Ends, delivery.End{ID: sub.ID, Err: why.refusal, RetryAfter: retryAfter})
}
