package engine

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/window"
)

// The scopes that a wide commit reaches get a rear lane, which gives them that commit and then all that follow.
// The lane that they left goes on at once. A rear lane ends when it has caught up with the front one, so the
// watchers of a hot row keep theirs for as long as they are behind. No route moves: see window.Lane.

// maxRearLanes bounds those of a shard, since each probes every change. Past it, a lane waits for its crew.
const maxRearLanes = 4

func (sc *scope) inRear() bool {
	l := sc.lane.Load()
	return l != nil && !l.isFront()
}

// leaveBehind gives the members that the commit in progress has reached to a new lane, if that may help
// others. Those that have applied it go too, as the next commit to a hot row would reach them again.
func (l *lane) leaveBehind() bool {
	s, p := l.shard, &l.progress
	s.lanesMu.Lock()
	defer s.lanesMu.Unlock()
	// The last lane is kept for the front one, which has most of the bystanders.
	if spare := maxRearLanes - len(s.rear); spare == 0 || !l.isFront() && (spare == 1 || len(p.reached) >= len(l.members)) {
		return false
	}
	pin, err := s.epoch.tables.Pin(l.pin.Position())
	if err != nil {
		return false
	}
	rear := &lane{shard: s, routes: s.router.NewLane(), pin: pin, at: l.at, until: never, batch: l.batch, batchStart: clock()}
	rear.atMicros.Store(l.at.ElapsedMicros)
	rear.mu.Lock()
	rear.progress = progress{routed: true, opening: true, touched: slices.Clone(p.touched)}
	rear.progress.reached = rear.progress.touched
	l.handTo(rear, p.reached)
	p.touched = nil
	s.rear = append(s.rear, rear)
	s.epoch.metrics.rearLanes.Inc()
	go rear.run()
	return true
}

func (l *lane) handTo(rear *lane, sets []*window.Set) {
	for _, set := range sets {
		// One that was handed over amid the commit is its runner's.
		if sc := set.Tag.(*scope); sc.lane.Load() == l {
			rear.add(l.unlist(sc))
			rear.flushLater(sc)
		}
	}
	rear.occupants.Store(int64(len(rear.members)))
	l.occupants.Add(-int64(len(rear.members)))
}

// rejoin ends a rear lane that has flushed, unless the front one has taken a batch that its members lack.
func (l *lane) rejoin() bool {
	s, a := l.shard, &l.shard.arrivals
	s.lanesMu.Lock()
	defer s.lanesMu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(l.members) > 0 && (l.at.Position < a.from || s.epoch.ctx.Err() != nil) {
		return false
	}
	for len(l.members) > 0 {
		a.members = append(a.members, l.unlist(l.members[len(l.members)-1].scope))
	}
	s.occupants.Add(l.occupants.Swap(0))
	s.rear = slices.DeleteFunc(s.rear, func(other *lane) bool { return other == l })
	l.closed = true
	l.pin.Release()
	return true
}
