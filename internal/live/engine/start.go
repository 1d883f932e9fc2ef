package engine

import (
	"errors"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// smallResultBytes is what may start however much output the node has queued.
const smallResultBytes = 128 << 10

var errCongested = sqlerr.New(sqlerr.InsufficientResources, "this node has too much unsent output to start a large result")

// start gives subscriptions without a window their whole results, in one step.
func (r *runner) start(s *session, subscriptions []*subscription, reason delivery.Reason) {
	r.open(s, subscriptions, reason)
	if s.mustNotStart(subscriptions...) {
		r.scope.close(s, &delivery.Refusal{Message: errCongested.Error(), RetryAfter: retryWhenFull})
		return
	}
	r.send(s)
}

// mustNotStart reports whether the results are large, and the node has no room to queue them. Their
// rows would stay until the client has read them, also after an unsubscribe.
func (s *session) mustNotStart(subscriptions ...*subscription) bool {
	if s.congested == nil {
		return false
	}
	room, congested := s.congested()
	if !congested {
		return false
	}
	bytes := 0
	for _, sub := range subscriptions {
		if !sub.parked() {
			result := sub.result()
			bytes += result.HeadingBytes() + result.Measure(queuedBytes, max(room, maxMadeRoomBytes)-bytes)
		}
		if bytes > max(room, maxMadeRoomBytes) {
			return true
		}
	}
	return bytes > max(room, smallResultBytes) && (s.makeRoom == nil || !s.makeRoom(bytes))
}

// maxMadeRoomBytes is the size of the largest results that others must give way to.
const maxMadeRoomBytes = 8 << 20

// queuedBytes is the larger of a row's two forms, since it waits in one and then in the other.
func queuedBytes(row value.Row, output []int) int { return max(len(row), row.TextSize(output)) }

// begin gives a new subscription its first result.
func (r *runner) begin(s *session, w waiter) {
	sub := &subscription{session: s, Subscription: w.Subscription}
	var err error
	switch {
	case s.leaving:
		err = errCrowding
	case s.isGuest() && (w.group == 0 || w.group != r.scope.group):
		err = r.acquireAsGuest(sub)
	default:
		job := unless(r.jobAt(r.scope.at, window.Start), s.ctx.Err)
		worker := &postponer{Worker: job.Worker}
		job.Worker = worker
		if err = r.acquire(sub, job); err != nil && worker.built != nil {
			s.awaitIndex(w, worker.built)
			return
		}
	}
	if errors.Is(err, errCrowding) {
		s.waiting = append(s.waiting, w)
		s.stepAside()
		return
	}
	if err == nil && s.mustNotStart(sub) {
		err = errCongested
	}
	r.scope.answer(sub, err)
	r.send(s)
}

// answer adds to the step what came of giving a new subscription a window.
func (sc *scope) answer(sub *subscription, err error) {
	to := target{cause: forSubscribe}
	sc.accept(to, rebuilding{subscription: sub, verdict: decide(to, held{}, sub.outcome(err))})
}

// open adds the whole results of subscriptions without a window to their session's step.
func (r *runner) open(s *session, subscriptions []*subscription, reason delivery.Reason) {
	to, all := target{cause: forRestart, reason: reason}, noteHeld(subscriptions...)
	r.rebuild(to, all, s.ctx.Err)
	r.scope.accept(to, all...)
}
