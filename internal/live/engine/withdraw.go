package engine

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
)

// A migration takes windows away before it is known what their successors cost. So a scope of strangers
// first notes what each has. A visitor whose new windows take too long goes back to that, and applies the
// migration in a scope of its own. The others carry on.

// withdrawals lets visitors leave a migration that is under way. Nobody can leave a nil one.
type withdrawals struct {
	at     match.Mark
	before map[*session]*savedSession
	// until is the runner's work time at which the migration has had maxSharedCommit.
	until time.Duration
	// patience is how much longer the visitors may wait, together.
	patience time.Duration
}

// savedSession is all of a session that a migration changes before its step is sent.
type savedSession struct {
	live          []rebuilding
	subscriptions map[*subscription]subscription
	unmarked      bool
	mergeFrom     lsn.Position
	mergeWork     int
}

func (sc *scope) allowWithdrawals(start time.Duration) *withdrawals {
	if len(sc.sessions) < 2 || !sc.sessions[0].who.Visitor || !sc.hasStrangers() {
		return nil
	}
	w := &withdrawals{at: sc.at, before: map[*session]*savedSession{}, until: start + maxSharedCommit, patience: maxSharedCommit}
	for _, s := range sc.sessions {
		if sc.isAmidCommand(s) || s.hasStep() {
			continue
		}
		before := &savedSession{s.noteLive(), map[*subscription]subscription{}, s.unmarked, s.mergeFrom, s.mergeWork}
		for _, sub := range s.subscriptions {
			before.subscriptions[sub] = *sub
		}
		w.before[s] = before
	}
	return w
}

// rebuild opens a session's new windows, or reports that it must leave. Once the migration's time is up, each session
// still gets a small share, so that cheap ones stay. Only the runner's own time counts, since all scopes of
// a node may be waiting for turns.
func (w *withdrawals) rebuild(r *runner, s *session, to target, stale []rebuilding) (stays bool) {
	if w == nil {
		r.rebuild(to, stale, s.ctx.Err)
		return true
	}
	const share = maxSharedCommit / maxSessionsPerScope
	until, g := max(w.until, r.workTime()+share), &guest{worker: r, patience: max(w.patience, share)}
	defer func() { w.patience = g.patience }()
	return r.rebuildAsGuest(to, stale, g, func() error {
		if r.workTime() > until {
			return g.giveUp()
		}
		return s.ctx.Err()
	})
}

// withdraw tells one who cannot move to resume.
func (w *withdrawals) withdraw(sc *scope, s *session) {
	before := w.before[s]
	if before == nil {
		sc.close(s, refusal(heldUpMessage))
		return
	}
	for _, sub := range s.subscriptions {
		sc.release(sub)
	}
	for sub, former := range before.subscriptions {
		former.view, former.charged = nil, nil
		*sub, s.subscriptions[sub.ID] = former, sub
	}
	s.step, s.unmarked, s.mergeFrom, s.mergeWork = delivery.Step{}, before.unmarked, before.mergeFrom, before.mergeWork
	sc.dismiss(s)
	sc.carryOverFrom(s, w.at, before.live)
}
