package window

import (
	"math"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

// Replay offers the set one commit of a run after another, and yields those that touch it. It must then Advance.
// Commits that change the catalog, a table's shape or the clock's direction are yielded too, and others may be.
// The rest is as for match.Inbox.Replay.
func (set *Set) Replay(p *Pass, run match.Run, pause func(), yield func(*entry.Commit) bool) {
	set.offers = &p.offers
	set.Inbox.Replay(run, pause, func(c *entry.Commit) bool {
		set.timers.fire(c.NowMicros)
		more := yield(c)
		p.offers.forget()
		return more
	})
	set.offers = nil
}

// Routes implements match.Owner.
func (set *Set) Routes(yield func(*match.Route) bool) {
	for _, s := range set.scanners {
		for route := range s.allRoutes {
			if !yield(route) {
				return
			}
		}
	}
}

// DueMicros implements match.Owner.
func (set *Set) DueMicros() int64 {
	if len(set.timers) == 0 {
		return math.MaxInt64
	}
	return set.timers[0].dueMicros
}

// maxOffers bounds the offers that are made in one allocation.
const maxOffers = 1 << 12

// offerSpace is where offers are made. Those of a commit are not moved when it fills up.
type offerSpace []offer

func (s *offerSpace) add(c *entry.TableChange, next *offer) *offer {
	if len(*s) == cap(*s) {
		*s = make([]offer, 0, min(2*cap(*s)+4, maxOffers))
	}
	*s = append(*s, offer{c, next})
	return &(*s)[len(*s)-1]
}

// forget drops what a commit left, once its set has advanced.
func (s *offerSpace) forget() {
	clear(*s)
	*s = (*s)[:0]
}
