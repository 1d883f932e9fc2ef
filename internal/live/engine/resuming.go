package engine

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// resumes has the sessions that have come back, and are not yet current. In a storm they queue for many seconds.
// That wait is the node's: it must neither cost them their steps, nor go unseen.
type resumes struct {
	mu  sync.Mutex
	all map[*session]resuming
}

type resuming struct {
	// needs is the position from which the log is kept for it, or never.
	needs   lsn.Position
	arrived time.Duration
	// user is zero for a visitor.
	user uint64
}

func (r *resumes) add(s *session, needs lsn.Position) {
	one := resuming{needs: needs, arrived: clock()}
	if s.who.Subject != "" {
		one.user = maphash.String(userSeed, s.who.Subject)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all == nil {
		r.all = map[*session]resuming{}
	}
	r.all[s] = one
}

// rewound is for a session whose scope has taken its position over.
func (r *resumes) rewound(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if one, ok := r.all[s]; ok {
		one.needs = never
		r.all[s] = one
	}
}

func (r *resumes) remove(s *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.all, s)
}

// needs is the least position that any of them waits with.
func (r *resumes) needs() lsn.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	least := never
	for _, one := range r.all {
		least = min(least, one.needs)
	}
	return least
}

// longWaits has, longest first, one for each user who has waited at least so long and is still there.
func (r *resumes) longWaits(least time.Duration) (waits []time.Duration) {
	r.mu.Lock()
	now, seen := clock(), map[uint64]bool{}
	for s, one := range r.all {
		if waited := now - one.arrived; waited >= least && !s.gone.Load() && (one.user == 0 || !seen[one.user]) {
			seen[one.user], waits = true, append(waits, waited)
		}
	}
	r.mu.Unlock()
	slices.Sort(waits)
	slices.Reverse(waits)
	return waits
}

// resumeLag is how long the latest users have waited for their resumes.
func (ep *epoch) resumeLag() time.Duration {
	waits := ep.resumes.longWaits(minTailLag)
	if len(waits) < minLate {
		return 0
	}
	scopes := 0
	for _, s := range ep.shards {
		for range s.roster.all {
			scopes++
		}
	}
	if enough := max(minLate, scopes/tailShare); len(waits) >= enough {
		return waits[enough-1]
	}
	return 0
}
