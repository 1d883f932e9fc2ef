package engine

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/match"
)

// absentees lists the scopes that are away from their shards, by their runners. A shard's position says
// nothing of them, so the log's retention and the node's lag look here too.
type absentees struct {
	// ever is set once the epoch has had a client.
	ever atomic.Bool

	mu      sync.Mutex
	runners []*runner
}

// whereabouts is what others may know of a scope that is away.
type whereabouts struct {
	// position is the last commit applied, and zero while the scope is on its shard or has had none.
	position, elapsedMicros atomic.Int64
	// following is set while it works through the log for clients that are not resuming.
	following atomic.Bool
	// user is a hash of its last command's user, and zero for a visitor.
	user atomic.Uint64
}

func (w *whereabouts) moveTo(at match.Mark) {
	w.position.Store(int64(at.Position))
	w.elapsedMicros.Store(at.ElapsedMicros)
}

var userSeed = maphash.MakeSeed()

func (w *whereabouts) belongTo(subject string) {
	if subject != "" {
		w.user.Store(maphash.String(userSeed, subject))
	}
}

func (a *absentees) add(r *runner) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r.slot, a.runners = len(a.runners), append(a.runners, r)
	a.ever.Store(true)
}

func (a *absentees) remove(r *runner) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.runners) - 1
	a.runners[r.slot], a.runners[last].slot = a.runners[last], r.slot
	a.runners = slices.Delete(a.runners, last, last+1)
}

// earliest is the least position among them.
func (a *absentees) earliest() lsn.Position {
	a.mu.Lock()
	defer a.mu.Unlock()
	least := never
	for _, r := range a.runners {
		if position := lsn.Position(r.away.position.Load()); position != 0 {
			least = min(least, position)
		}
	}
	return least
}

// One in lateShare of a node's users must be late for the node to be, and at least minLate.
const lateShare, minLate = 4, 8

// lag is how far behind a head so many users are at least, given the scopes that the shards have.
func (a *absentees) lag(head match.Mark, attached int) time.Duration {
	a.mu.Lock()
	var lags []int64
	all, seen := attached+len(a.runners), map[uint64]bool{}
	for _, r := range a.runners {
		if user := r.away.user.Load(); r.away.following.Load() && (user == 0 || !seen[user]) {
			seen[user], lags = true, append(lags, head.ElapsedMicros-r.away.elapsedMicros.Load())
		}
	}
	a.mu.Unlock()
	enough := max(minLate, all/lateShare)
	if len(lags) < enough {
		return 0
	}
	slices.Sort(lags)
	return time.Duration(lags[len(lags)-enough]) * time.Microsecond
}

// sumLags adds up how far behind a head they are, and counts them.
func (a *absentees) sumLags(head match.Mark) (sum time.Duration, scopes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.runners {
		// A resume knows its position before its time.
		if elapsed := r.away.elapsedMicros.Load(); elapsed != 0 && r.away.position.Load() != 0 {
			sum, scopes = sum+time.Duration(head.ElapsedMicros-elapsed)*time.Microsecond, scopes+1
		}
	}
	return sum, scopes
}
