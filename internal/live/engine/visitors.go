package engine

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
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
	// Commits may take one part in sharedTimeShare of its time, and about maxSharedCommit more.
	sharedTimeShare = 2
	// maxMoves is the move with which a visitor gets a scope that nobody else joins. Each computes all its windows again.
	maxMoves = 3
)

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
	s.leaving, s.guestCost = false, (expense{})
	if !s.who.Visitor || !leaving && s.isGuest() && !r.scope.epoch.crowds(expense{time: r.workTime(), bytes: r.scope.set.Bytes()}) {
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

func (sc *scope) hasStrangers() bool {
	first := sc.sessions[0].ownGroup()
	return slices.ContainsFunc(sc.sessions, func(s *session) bool { return s.ownGroup() != first })
}

// welcomesStrangers reports whether it is a scope that visitors start in.
func (sc *scope) welcomesStrangers() bool {
	return sc.group == 0 && len(sc.sessions) > 0 && sc.sessions[0].isGuest()
}

// hasArrivals reports whether a session has a place in the scope, and waits to be admitted.
func (sc *scope) hasArrivals() bool {
	sc.epoch.mu.Lock()
	defer sc.epoch.mu.Unlock()
	return sc.members > len(sc.sessions)
}
