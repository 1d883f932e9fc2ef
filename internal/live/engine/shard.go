package engine

import (
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/window"
)

// maxShardLag is how far behind the log a shard's front lane may be and still take new subscriptions.
const maxShardLag = 2 * time.Second

// shard has the routes of its share of the scopes in one index. Each scope is a member of one of its lanes:
// the front lane, or for a while a rear one. See rear.go.
type shard struct {
	lane     // the front one
	epoch    *epoch
	router   window.Router
	arrivals arrivals

	// lanesMu guards rear, and is held while occupants pass from one lane to another.
	lanesMu sync.Mutex
	rear    []*lane

	// idle has workers that are kept for their scratch space.
	idleMu sync.Mutex
	idle   []*shardWorker
}

func newShard(ep *epoch) *shard {
	s := &shard{epoch: ep}
	s.lane = lane{shard: s, routes: s.router.NewLane(), pin: ep.tables.PinHead(), at: ep.log.Head(), until: never}
	s.atMicros.Store(s.at.ElapsedMicros)
	s.arrivals.from = s.at.Position
	return s
}

// lanes yields all of them, unlocked. No scope changes its lane meanwhile.
func (s *shard) lanes(yield func(*lane) bool) {
	s.lanesMu.Lock()
	defer s.lanesMu.Unlock()
	more := yield(&s.lane)
	for i := 0; more && i < len(s.rear); i++ {
		more = yield(s.rear[i])
	}
}

// needs is the position that the shard's scopes have to go on from, or one a little earlier.
func (s *shard) needs() lsn.Position {
	least := never
	for l := range s.lanes {
		if l.occupants.Load() > 0 {
			least = min(least, l.pin.Position())
		}
	}
	return least
}

// lockLaneOf gives the lane that has a scope, locked, or nil if the scope is off the shard.
func (s *shard) lockLaneOf(sc *scope) *lane {
	for {
		s.mu.Lock()
		s.takeArrivals(s.at.Position)
		l := sc.lane.Load()
		if l == &s.lane {
			return l
		}
		s.mu.Unlock()
		if l == nil {
			return nil
		}
		l.mu.Lock()
		if sc.lane.Load() == l && !l.closed {
			return l
		}
		l.mu.Unlock()
	}
}

// detach makes sure that a scope is off the shard.
func (s *shard) detach(sc *scope) {
	if l := s.lockLaneOf(sc); l != nil {
		defer l.mu.Unlock()
		l.remove(sc)
	}
}
