package engine

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/window"
)

// Visitors share a security context, and so a scope, with strangers. One goroutine works for a whole
// scope, and one bound on memory holds for it. So a visitor may cost it only a little. One that needs
// more moves to the scope of a group: those who asked for exactly the same queries when they moved.
// Time decides only where a query runs, and never what becomes of it.

const (
	// maxGuestTime is how long a visitor's own windows may take to open, in all, in a scope that it shares.
	maxGuestTime = 100 * time.Millisecond
	// maxSharedCommit is how long a commit may take there before all go to their groups.
	maxSharedCommit = 250 * time.Millisecond
	// maxMoves is the move with which a visitor gets a scope that nobody else joins. Each computes all its windows again.
	maxMoves = 3
)

const heldUpMessage = "another visitor's query holds this connection up"

var errCrowding = errors.New("the query is too costly for a scope that strangers share")

// group is a hash of some queries with their parameters, and zero for the scope that visitors start in.
type group uint64

var groupSeed = maphash.MakeSeed()

// ownGroup is that of the session's subscriptions, started or not. Their order does not matter.
func (s *session) ownGroup() (g group) {
	add := func(request *delivery.Subscription) {
		var h maphash.Hash
		h.SetSeed(groupSeed)
		maphash.WriteComparable(&h, request.SQL)
		for _, param := range request.Params {
			if maphash.WriteComparable(&h, param == nil); param != nil {
				maphash.WriteComparable(&h, len(*param))
				h.WriteString(*param)
			}
		}
		g += group(h.Sum64())
	}
	for _, sub := range s.subscriptions {
		add(&sub.Subscription)
	}
	for i := range s.waiting {
		add(&s.waiting[i].Subscription)
	}
	return g
}

// crowds reports whether an expense is more than a visitor's share. Together they take half the scope's memory.
func (ep *epoch) crowds(cost expense) bool {
	return cost.time > maxGuestTime || cost.bytes > ep.config.Limits.HeldBytes/(2*maxSessionsPerScope)
}

// isGuest reports whether strangers may share the session's scope.
func (s *session) isGuest() bool { return s.who.Visitor && s.moves < maxMoves }

// chooseGroup says where a session goes from the scope that it has had to itself.
func (r *runner) chooseGroup(s *session) group {
	leaving := s.leaving
	if s.leaving, s.guestCost = false, (expense{}); !s.who.Visitor || !leaving && s.isGuest() && !r.scope.epoch.crowds(expense{time: r.workTime(), bytes: r.scope.set.Bytes()}) {
		return 0
	}
	if !s.isGuest() {
		return group(rand.Uint64())
	}
	g := s.ownGroup()
	for i := range s.waiting {
		s.waiting[i].group = g
	}
	return g
}

// acquireAsGuest is acquire for a visitor's new subscription. Past its share it fails with errCrowding.
func (r *runner) acquireAsGuest(sub *subscription) error {
	s, sc, before, crowding := sub.session, r.scope, r.spent(), false
	total := func() expense {
		cost := r.spent().minus(before)
		return expense{time: s.guestCost.time + cost.time, bytes: s.guestCost.bytes + cost.bytes}
	}
	giveUp := func() error {
		crowding = true
		return errCrowding
	}
	queue := r.pass.Queue
	r.pass.Queue = func(<-chan struct{}) error { return giveUp() }
	err := r.acquireUnless(sub, func() error {
		if total().time > maxGuestTime {
			return giveUp()
		}
		return s.ctx.Err()
	})
	r.pass.Queue = queue
	switch {
	case err != nil && !crowding:
		return err
	case err == nil && len(sub.view.subscriptions) > 1:
		return nil
	case err == nil && !sc.epoch.crowds(total()):
		s.guestCost = total()
		return nil
	}
	sc.unsubscribe(s, sub.ID)
	return errCrowding
}

// stepAside moves a visitor to its group, with all that it has asked for so far. One that is there stays.
func (s *session) stepAside() {
	if s.leaving {
		return
	}
	s.leaving = true
	s.enqueue(priorityLive, func(r *runner) {
		if !s.leaving { // It has moved for another reason.
			return
		}
		s.waiting = append(s.waiting, s.takeReleased()...)
		if s.ownGroup() == r.scope.group {
			r.chooseGroup(s)
			return
		}
		s.moves++
		r.sendAll(s)
		r.scope.carryOver(s)
	})
}

// advanceForVisitors applies a commit to the set, unless that keeps strangers waiting. Then they part without it,
// and it gives no outcomes.
func (sc *scope) advanceForVisitors(p *window.Pass) []window.Outcome {
	start := clock()
	verdict := sync.OnceValue(func() error {
		if !sc.hasStrangers() {
			return nil
		}
		p.Pause() // After that the scope is off its shard, and knows its position.
		return errCrowding
	})
	p.Abandoned = func() error {
		if clock()-start <= maxSharedCommit {
			return nil
		}
		return verdict()
	}
	outcomes := sc.epoch.costs.advance(sc.set, p)
	if p.Abandoned = nil; len(outcomes) > 0 && outcomes[0].Before != nil {
		for _, o := range outcomes {
			o.Window.Tag.(*view).latest = &snapshot{Result: *o.Before}
		}
		sc.scatter(p.Pause)
		return nil
	}
	if clock()-start > maxSharedCommit {
		for _, s := range sc.sessions {
			s.stepAside()
		}
	}
	return outcomes
}

func (sc *scope) hasStrangers() bool {
	first := sc.sessions[0].ownGroup()
	return slices.ContainsFunc(sc.sessions, func(s *session) bool { return s.ownGroup() != first })
}

// scatter moves all visitors from the position before a commit that was abandoned. Each applies it on the way to its group.
func (sc *scope) scatter(pause func()) {
	for _, s := range slices.Clone(sc.sessions) {
		switch {
		case sc.withdrawals != nil:
			sc.withdrawals.withdraw(sc, s)
		case sc.isAmidCommand(s):
			sc.close(s, refusal(heldUpMessage))
		default:
			sc.dismiss(s)
			s.addMerged(pause)
			s.send(sc.epoch.history, sc.at)
			s.flush(sc.epoch.history, sc.at, clock())
			sc.carryOver(s)
		}
	}
}

// isAmidCommand reports whether a session cannot move now.
func (sc *scope) isAmidCommand(s *session) bool { return s == sc.serving && sc.next == nil }

// dismiss readies a visitor for a move to its group.
func (sc *scope) dismiss(s *session) {
	if s == sc.serving {
		s.putBack(sc.next)
		sc.next = nil
	}
	if s.leaving = true; s.ownGroup() != sc.group {
		s.moves++
	}
}
