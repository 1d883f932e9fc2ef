package window

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

// lockstep offers each commit to all its sets at once. It seats new routes only before two commits in three, so
// that sets have both kinds.
type lockstep struct {
	router        match.Router
	sets, touched []*Set
	offers        offerSpace
	commits       int
	// windows is their count, and dueMicros the earliest timer, when it last went through all the sets.
	windows, dueMicros int64
}

// manySets is how many it takes for a benchmark, where a commit must not cost a look at each.
const manySets = 100

func (l *lockstep) newSet(config *Config) *Set {
	set := NewSet(config)
	set.Inbox.Tag, set.offers, l.sets = set, &l.offers, append(l.sets, set)
	return set
}

// Route returns the sets that a commit may change. Each must Advance before the next call.
func (l *lockstep) Route(c *entry.Commit) []*Set {
	l.offers.forget()
	l.commits++
	sets, few := l.touched, len(l.sets) < manySets
	if few || l.sets[0].config.Counts.Windows.Load() != l.windows || l.dueMicros <= c.NowMicros {
		sets, l.dueMicros = slices.Clone(l.sets), math.MaxInt64
	}
	l.router.Lock()
	for _, set := range sets {
		for (!few || l.commits%3 > 0) && set.Inbox.Seatable() {
			set.Inbox.Seat(&l.router)
		}
		l.windows, l.dueMicros = set.config.Counts.Windows.Load(), min(l.dueMicros, set.DueMicros())
		if !set.Inbox.Seated() {
			l.dueMicros = 0
		}
	}
	l.router.Route(c)
	l.router.Post(func(inbox *match.Inbox, _, _ int) {
		if inbox.Seated() { // Any other is listed already.
			sets = append(sets, inbox.Tag.(*Set))
		}
	})
	l.router.Unlock()
	l.touched = nil
	for _, set := range sets {
		if set.touched {
			continue
		}
		set.Inbox.Offer(c)
		set.timers.fire(c.NowMicros)
		if set.touched {
			l.touched = append(l.touched, set)
		}
	}
	return l.touched
}
