package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// A shard that is behind applies commits for up to maxUnflushed before it flushes. Socket writes
	// are half of its work, and the more steps share one, the sooner it catches up.
	maxUnflushed = 40 * time.Millisecond
	// sweepInterval is how often a shard looks for idle connections that are due a flush.
	sweepInterval = 10 * time.Millisecond
	// maxShardLag is how far behind the log a shard may be and still take new subscriptions.
	maxShardLag = 2 * time.Second
)

// shard applies each commit to the scopes that are attached to it.
//
// Its goroutine is not for life. When one scope's share of a commit proves expensive, it is too late
// to put that work down. So the goroutine keeps the scope, and starts another to carry on with the
// shard. That is why the shard's place in its work is kept here and not on a stack.
type shard struct {
	epoch *epoch
	// atMicros is at.ElapsedMicros, for those who do not hold mu.
	atMicros atomic.Int64
	// occupants counts the members and the arrivals.
	occupants atomic.Int64
	arrivals  arrivals

	// mu is held throughout a batch, and passes from one of the shard's goroutines to the next.
	mu      sync.Mutex
	router  window.Router
	members []member
	pin     *store.Pin
	// at is the last commit that all members have had.
	at match.Mark

	batch       []entry.Commit // starts with the commit in progress
	routed      bool           // whether that commit has been offered
	touched     []*window.Set  // those that have yet to apply it
	commitStart time.Duration
	unflushed   []*scope
	crew        crew

	sweptAt time.Duration
	until   lsn.Position // at most the first position of the members' alarms
}

// member is an attached scope, with what a sweep needs to know close at hand.
type member struct {
	scope *scope
	due   time.Duration
	alarm alarm
}

func newShard(ep *epoch) *shard {
	s := &shard{epoch: ep, pin: ep.tables.PinHead(), at: ep.log.Head(), until: never}
	s.atMicros.Store(s.at.ElapsedMicros)
	s.arrivals.from = s.at.Position
	return s
}

// run is entered with mu held.
func (s *shard) run() {
	w := s.newWorker(s.run)
	for {
		batch := s.batch
		if !w.applyBacklog() {
			return
		}
		// A node that is catching up with nobody on it delays nobody.
		if s.flush(); len(batch) > 0 && (len(s.members) > 0 || s.lag() < maxShardLag && s.epoch.config.Ready()) {
			observeSince(s.epoch.metrics.delivered, batch[0].CommitMicros)
		}
		position := s.at.Position
		s.pin.Advance(position)
		s.mu.Unlock()

		select {
		case <-s.epoch.log.Beyond(position):
		case <-s.epoch.ctx.Done():
		}

		s.mu.Lock()
		if s.epoch.ctx.Err() != nil {
			s.takeArrivals(never)
			s.releaseAll()
			s.mu.Unlock()
			return
		}
		s.takeBatch()
	}
}

// lag is how far the shard is behind the log, in the primary's time.
func (s *shard) lag() time.Duration {
	return time.Duration(s.epoch.log.Head().ElapsedMicros-s.atMicros.Load()) * time.Microsecond
}

// needs is the position that the shard's scopes have to go on from, or one a little earlier.
func (s *shard) needs() lsn.Position {
	if s.occupants.Load() == 0 {
		return never
	}
	return s.pin.Position()
}

func (s *shard) takeBatch() {
	run, ok := s.epoch.log.After(s.at.Position)
	switch s.batch = run.Commits(); {
	case !ok:
		head := s.epoch.log.Head()
		if s.takeArrivals(head.Position); len(s.members) > 0 {
			s.epoch.outrun()
		}
		s.releaseAll()
		s.batch, s.at = nil, head
	case len(s.batch) > 0:
		s.takeArrivals(s.batch[len(s.batch)-1].Position)
	default:
		s.takeArrivals(s.at.Position)
	}
}

// flush sends the batch's steps, and what else has come due.
func (s *shard) flush() {
	now := clock()
	for _, sc := range s.unflushed {
		if sc.unflushed {
			s.flushMember(&s.members[sc.slot], now)
		}
	}
	clear(s.unflushed)
	s.unflushed = s.unflushed[:0]
	if now < s.sweptAt+sweepInterval && s.at.Position < s.until {
		return
	}
	s.sweptAt, s.until = now, never
	for i := range s.members {
		m := &s.members[i]
		if m.due <= now {
			s.flushMember(m, now)
		}
		if m.alarm.position <= s.at.Position || m.alarm.time <= now {
			s.ring(m)
		}
		s.until = min(s.until, m.alarm.position)
	}
}

func (s *shard) flushMember(m *member, now time.Duration) {
	m.scope.unflushed = false
	m.due = m.scope.flush(s.markFor(m.scope), now)
}

// markFor is where an attached scope is: with the shard, unless it was attached ahead of it.
func (s *shard) markFor(sc *scope) match.Mark {
	if sc.at.Position > s.at.Position {
		return sc.at
	}
	return s.at
}

// detach makes sure that a scope is off the shard.
func (s *shard) detach(sc *scope) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takeArrivals(s.at.Position)
	if sc.slot != detached {
		s.remove(sc)
	}
}

func (s *shard) remove(sc *scope) {
	sc.at = s.markFor(sc)
	sc.away.moveTo(sc.at)
	s.occupants.Add(-1)
	sc.set.Attach(&sc.router, sc.at.Position)
	last := s.members[len(s.members)-1]
	s.members[sc.slot], last.scope.slot = last, sc.slot
	s.members[len(s.members)-1] = member{}
	s.members = s.members[:len(s.members)-1]
	sc.slot, sc.unflushed = detached, false
}

func (s *shard) releaseAll() { s.release(func(*scope) bool { return true }) }

// releaseTouched releases the scopes that have yet to have a migration, and that it bears on.
func (s *shard) releaseTouched(c *entry.Commit) {
	m := s.epoch.migrations.at(c, s.at)
	s.release(func(sc *scope) bool { return sc.at.Position < c.Position && m.touchesScope(sc) })
}

// release leaves some scopes to runners.
func (s *shard) release(picks func(*scope) bool) {
	for _, m := range slices.Backward(s.members) { // Removing one moves only the last.
		if picks(m.scope) {
			s.remove(m.scope)
			m.scope.wake(priorityLive, nil)
		}
	}
}
