package engine

import (
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A subscription is parked at exactly those positions at which its plan reads a table that is being
// copied again. It has no window there, and its client keeps an earlier result, marked as stale. That
// depends only on the catalog, so a resume on any node finds it out without being told. Each migration
// plans a parked subscription again, which ends it if its grant is gone, and resets it after the copy.

const objectInUse = sqlerr.Code("55006")

// errCopying is what binding such a plan gives, so no window is ever opened on part of a table.
var errCopying = &sqlerr.Error{Code: objectInUse, Message: "a table that the query reads is being copied again"}

func (sub *subscription) parked() bool { return sub.view == nil }

// park adds to the session's step that a subscription without a window is stale.
func (sub *subscription) park() {
	s := sub.session
	sub.sent, sub.behind = delivery.Result{}, false
	s.step.Stale = append(s.step.Stale, sub.ID)
}

// postpone takes a subscription that is due a whole result for some reason, and cannot have it yet.
func (sc *scope) postpone(sub *subscription, reason delivery.Reason) {
	switch s := sub.session; reason {
	case delivery.ReasonInitial:
		s.waiting = append(s.waiting, waiter{Subscription: sub.Subscription, copying: true})
	case delivery.ReasonExpired:
		sub.park()
	default:
		// The client's rows are another user's or another history's, or may be wrong.
		sc.unsubscribe(s, sub.ID)
		s.step.Ends = append(s.step.Ends, delivery.End{ID: sub.ID, Err: errCopying, RetryAfter: retryAfter})
	}
}
