package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// refresh is the last of some calls of Reidentify.
type refresh struct {
	who   delivery.Identity
	asked time.Time
	calls int
}

// become changes a session's identity, from the step in the making on.
func (s *session) become(next refresh) {
	s.who, s.asked = next.who, next.asked
	s.step.Refreshes += next.calls
}

// reidentify follows a token refresh.
func (r *runner) reidentify(s *session, next refresh) {
	if next.who.Context != s.who.Context {
		r.changeContext(s, next)
		return
	}
	readsChange := func(sub *subscription) bool {
		return sub.planned.readsTokenTimes() && next.who.AllClaims != s.who.AllClaims
	}
	if slices.ContainsFunc(s.inOrder(), readsChange) && !r.reachPresent(s, next.asked) {
		return
	}
	affected := slices.DeleteFunc(s.inOrder(), func(sub *subscription) bool { return sub.parked() || !readsChange(sub) })
	// A migration may have made a reader of one since the look above.
	if len(affected) > 0 && !r.scope.holds(next.asked) {
		r.scope.close(s, refusal(behindMessage))
		return
	}
	for _, sub := range affected {
		r.scope.release(sub)
	}
	s.become(next)
	r.start(s, affected, delivery.ReasonClaims)
}

// changeContext resets a session, unless it is the same user's and none of its queries can tell the difference.
func (r *runner) changeContext(s *session, next refresh) {
	former, who := s.who, next.who
	sameUser := who.Subject != "" && who.Subject == s.who.Subject && who.Role == s.who.Role
	if sameUser && len(s.subscriptions) > 0 && !r.reachPresent(s, time.Time{}) {
		return
	}
	differs := func(sub *subscription) bool {
		if sub.shown == nil {
			return false
		}
		old, oldErr := r.specOf(sub.shown.query, sub.Params, s.who)
		now, err := r.specOf(sub.shown.query, sub.Params, who)
		return oldErr != nil || err != nil || !old.Equal(now)
	}
	if !sameUser || slices.ContainsFunc(s.inOrder(), differs) {
		s.become(next)
		r.restart(s, delivery.ReasonClaims)
		return
	}
	r.sendAll(s)
	changed := sync.OnceValue(func() claimMarks { return changedClaims(former, who) })
	s.become(next)
	for _, sub := range s.inOrder() {
		if sub.shown == nil && mayRead(sub.binding, changed()) {
			r.scope.endForNow(sub, sub.unknown)
		}
	}
	r.scope.carryOver(s)
}
