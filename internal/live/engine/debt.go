package engine

import (
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

const (
	// maxAskedChanges bounds the commits that are probed twice so as to overtake a wide one.
	maxAskedChanges = 256
	// A wide commit is not overtaken if it widened more than one in widenedShare of its first scopes.
	widenedShare = 4

	forever = time.Duration(math.MaxInt64)
)

// debt is a wide commit that some of a shard's scopes have been offered and have yet to apply. The
// shard goes on with later commits, and pays the debt off between them, so other users do not wait for
// it. A scope that a later commit reaches, or that is to leave the shard, is paid first.
//
// So the commits that overtake a scope match none of its routes. They may match those that it gets by
// applying the wide commit, and such a scope is given to a runner, which replays them. That costs
// several times as much, which is why the scopes do not all get runners in the first place.
type debt struct {
	commit *entry.Commit // nil if there is no debt
	// before is the commit before that one, which is where the scopes that owe it are.
	before match.Mark
	// overtaken is set once a later commit has been routed.
	overtaken bool
	// scopes has all that owe the commit, and may have others.
	scopes []*scope
	few    []*scope // scratch space
}

// postpone turns the rest of the commit in progress into the debt.
func (s *shard) postpone(c *entry.Commit) {
	s.settleAll()
	d := &s.debt
	d.commit, d.before, d.overtaken = c, s.at, false
	for _, set := range s.touched {
		sc := set.Tag.(*scope)
		sc.owes, d.scopes = true, append(d.scopes, sc)
	}
	s.touched = nil
	s.router.Postpone()
	if s.widened*widenedShare > s.stepped {
		s.settleAll()
	} else {
		s.epoch.metrics.postponed.Inc()
	}
}

// makeWayFor pays the scopes that a commit reaches, before it is routed.
func (s *shard) makeWayFor(c *entry.Commit) {
	d := &s.debt
	if d.commit == nil {
		return
	}
	if len(c.Changes) > maxAskedChanges {
		s.settleAll()
		return
	}
	sets, known := s.router.Reaches(c)
	if !known {
		s.settleAll()
		return
	}
	for _, set := range sets {
		if sc := set.Tag.(*scope); !sc.listed {
			sc.listed, d.few = true, append(d.few, sc)
		}
	}
	for _, sc := range d.few {
		sc.listed = false
	}
	s.settle(d.few, forever)
	clear(d.few)
	d.few, d.overtaken = d.few[:0], true
}

func (s *shard) settleAll() { s.payOff(forever) }

// payOff works on the debt until a time.
func (s *shard) payOff(until time.Duration) {
	d := &s.debt
	if d.scopes = slices.Delete(d.scopes, 0, s.settle(d.scopes, until)); len(d.scopes) == 0 {
		d.commit = nil
	}
}

// settle applies the wide commit to those of some scopes that owe it, in order, until a time. It
// returns the number of scopes that it has dealt with.
func (s *shard) settle(scopes []*scope, until time.Duration) (done int) {
	done = s.callCrew(scopes, until)
	for _, sc := range scopes[:done] {
		if !sc.owes {
			continue
		}
		if sc.owes = false; sc.set.Widened() && s.debt.overtaken {
			s.epoch.metrics.handOvers.Inc()
			s.removeAt(sc, match.MarkOf(s.debt.commit))
			sc.wake(priorityLive, nil)
		} else {
			s.flushLater(sc)
		}
	}
	return done
}
