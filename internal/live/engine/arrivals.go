package engine

import (
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// arrivals holds the scopes that a shard takes on before its next batch. A busy shard is locked nearly
// all the time, so a runner that waited for it would waste its turn, and then find the shard ahead.
type arrivals struct {
	mu sync.Mutex
	// from is the end of the shard's batch, which is the least position that a scope may arrive at.
	from    lsn.Position
	members []member
}

// attach hands a scope to the shard, unless the shard has taken a batch that the scope lacks, or has stopped.
func (s *shard) attach(sc *scope, due time.Duration) bool {
	m, a := member{scope: sc, due: due, alarm: sc.alarm()}, &s.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	if sc.at.Position < a.from || s.epoch.ctx.Err() != nil {
		return false
	}
	a.members, sc.handedIn = append(a.members, m), true
	s.occupants.Add(1)
	sc.away.position.Store(0)
	return true
}

// takeArrivals makes members of the arrivals, if this is the front lane. Later ones must be at or past from. It needs mu.
func (l *lane) takeArrivals(from lsn.Position) {
	if !l.isFront() {
		return
	}
	a := &l.shard.arrivals
	a.mu.Lock()
	arrived := a.members
	a.members, a.from = nil, max(a.from, from)
	a.mu.Unlock()
	for _, m := range arrived {
		l.add(m)
	}
}
