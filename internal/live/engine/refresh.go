package engine

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// reidentify follows a token refresh.
func (r *runner) reidentify(s *session, who delivery.Identity) {
	if who.Context != s.who.Context {
		r.changeContext(s, who)
		return
	}
	readsChange := func(sub *subscription) bool { return sub.planned.readsTokenTimes() && who.AllClaims != s.who.AllClaims }
	if slices.ContainsFunc(s.inOrder(), readsChange) && !r.reachPresent(s) {
		return
	}
	affected := slices.DeleteFunc(s.inOrder(), func(sub *subscription) bool { return sub.parked() || !readsChange(sub) })
	for _, sub := range affected {
		r.scope.release(sub)
	}
	s.who = who
	r.start(s, affected, delivery.ReasonClaims)
}

// changeContext resets a session, unless it is the same user's and none of its queries can tell the difference.
func (r *runner) changeContext(s *session, who delivery.Identity) {
	sameUser := who.Subject != "" && who.Subject == s.who.Subject && who.Role == s.who.Role
	if sameUser && len(s.subscriptions) > 0 && !r.reachPresent(s) {
		return
	}
	before := s.who
	differs := func(sub *subscription) bool {
		if sub.shown == nil {
			return true
		}
		old, oldErr := r.specOf(sub.shown, sub.Params, before)
		now, err := r.specOf(sub.shown, sub.Params, who)
		return oldErr != nil || err != nil || !old.Equal(now)
	}
	if s.who = who; sameUser && !slices.ContainsFunc(s.inOrder(), differs) {
		r.carryOver(s)
	} else {
		r.restart(s, delivery.ReasonClaims)
	}
}

// carryOver gives a session new windows under its new context, at the position that it has. Its
// old ones stay behind, since a window never serves two contexts. The results are the same, so the
// client is sent only new cursors.
func (r *runner) carryOver(s *session) {
	old := r.scope
	at := old.at
	s.addMerged()
	s.send(old.epoch.history, at)
	old.evict(s)
	s.moveTo(old.epoch.newScope(s.who.Context), func(r *runner) {
		sc := r.scope
		if !r.repin(at.Position) {
			r.restart(s, delivery.ReasonClaims)
			return
		}
		sc.at = at
		sc.admit(s)
		for _, sub := range s.inOrder() {
			switch err := r.acquire(sub); {
			case asUnknown(err) != nil:
				sub.marked = false // Another stale item renews its cursor.
				sub.markStale()
			case err != nil:
				sc.end(sub, err)
			default:
				s.step.Kept = append(s.step.Kept, sub.ID)
			}
		}
		s.step.KeptAs = new(s.who)
		s.send(sc.epoch.history, at)
		if r.catchUp(never); !s.closed {
			r.rejoin(s)
		}
	})
}
