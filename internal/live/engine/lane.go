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
	// A lane that is behind applies commits for up to maxUnflushed before it flushes. Socket writes
	// are half of its work, and the more steps share one, the sooner it catches up.
	maxUnflushed = 40 * time.Millisecond
	// maxCrowdedBatch is how long a lane goes on with a batch of crowded commits. Each takes milliseconds,
	// so within maxUnflushed few steps would share a write.
	maxCrowdedBatch = 200 * time.Millisecond
	// sweepInterval is how often a lane looks for idle connections that are due a flush.
	sweepInterval = 10 * time.Millisecond
)

// lane applies each commit to those of a shard's scopes that are its members.
//
// Its goroutine is not for life. When one scope's share of a commit proves expensive, it is too late
// to put that work down. So the goroutine keeps the scope, and starts another to carry on with the
// lane. That is why the lane's place in its work is kept here and not on a stack.
type lane struct {
	shard *shard
	// atMicros is at.ElapsedMicros, for those who do not hold mu.
	atMicros atomic.Int64
	// occupants counts the members, and for a front lane the arrivals.
	occupants atomic.Int64

	// mu is held throughout a batch, and passes from one of the lane's goroutines to the next.
	mu      sync.Mutex
	routes  *window.Lane
	members []member
	pin     *store.Pin
	// at is the last commit that all members have had.
	at match.Mark
	// closed is set once a rear lane has ended.
	closed bool

	batch      []entry.Commit // starts with the commit in progress
	batchStart time.Duration
	// crowdedSteps counts the scopes that the batch's crowded commits have reached.
	crowdedSteps int
	progress     progress
	// unflushed may list a scope twice, or one that has left.
	unflushed []*scope
	crew      crew

	sweptAt time.Duration
	until   lsn.Position // at most the first position of the members' alarms
}

// progress is how far a lane has come with a commit.
type progress struct {
	routed bool
	// reached is the sets that were offered it, and touched those that have yet to apply it.
	reached, touched []*window.Set
	start            time.Duration
	// opening is set for the commit that a rear lane was made for.
	opening bool
}

// member is an attached scope, with what a sweep needs to know close at hand.
type member struct {
	scope *scope
	due   time.Duration
	alarm alarm
}

func (l *lane) isFront() bool { return l == &l.shard.lane }

// run is entered with mu held.
func (l *lane) run() {
	ep, w := l.shard.epoch, l.hire(l.run)
	for {
		batch := l.batch
		if !w.applyBacklog() {
			return
		}
		// A node that is catching up with nobody on it delays nobody.
		if l.flush(); len(batch) > 0 && (len(l.members) > 0 || l.lag() < maxShardLag && ep.config.Ready()) {
			observeSince(ep.metrics.delivered, batch[0].CommitMicros)
		}
		if !l.isFront() && l.rejoin() {
			w.dismiss()
			l.mu.Unlock()
			return
		}
		position := l.at.Position
		l.pin.Advance(position)
		l.mu.Unlock()

		select {
		case <-ep.log.Beyond(position):
		case <-ep.ctx.Done():
		}

		l.mu.Lock()
		if ep.ctx.Err() != nil {
			l.takeArrivals(never)
			l.releaseAll()
			l.mu.Unlock()
			return
		}
		l.batchStart, l.crowdedSteps = clock(), 0
		l.takeBatch()
	}
}

// lag is how far the lane is behind the log, in the primary's time.
func (l *lane) lag() time.Duration {
	return time.Duration(l.shard.epoch.log.Head().ElapsedMicros-l.atMicros.Load()) * time.Microsecond
}

func (l *lane) takeBatch() {
	ep := l.shard.epoch
	run, ok := ep.log.After(l.at.Position)
	switch l.batch = run.Commits(); {
	case !ok:
		head := ep.log.Head()
		if l.takeArrivals(head.Position); len(l.members) > 0 {
			ep.outrun()
		}
		l.releaseAll()
		l.batch, l.at = nil, head
	case len(l.batch) > 0:
		l.takeArrivals(l.batch[len(l.batch)-1].Position)
	default:
		l.takeArrivals(l.at.Position)
	}
}

func (l *lane) flushLater(sc *scope) {
	if !sc.unflushed {
		sc.unflushed = true
		l.unflushed = append(l.unflushed, sc)
	}
}

// owesFlush reports whether a scope is still a member, and has steps that were not flushed.
func (l *lane) owesFlush(sc *scope) bool { return sc.lane.Load() == l && sc.unflushed }

// flushSteps sends the steps that were made so far.
func (l *lane) flushSteps() {
	owed := l.unflushed[:0]
	for _, sc := range l.unflushed {
		if l.owesFlush(sc) {
			sc.unflushed, owed = false, append(owed, sc)
		}
	}
	if len(owed) > 0 && len(owed) >= l.shard.epoch.pace.wideSteps {
		l.flushInCrew(owed)
	} else {
		now := clock()
		for _, sc := range owed {
			l.flushMember(&l.members[sc.slot], now)
		}
	}
	clear(l.unflushed)
	l.unflushed = l.unflushed[:0]
}

// flush sends the batch's steps, and what else has come due.
func (l *lane) flush() {
	l.flushSteps()
	now := clock()
	if now < l.sweptAt+sweepInterval && l.at.Position < l.until {
		return
	}
	l.sweptAt, l.until = now, never
	for i := range l.members {
		m := &l.members[i]
		if m.due <= now {
			l.flushMember(m, now)
		}
		if m.alarm.position <= l.at.Position || m.alarm.time <= now {
			l.ring(m)
		}
		l.until = min(l.until, m.alarm.position)
	}
}

func (l *lane) flushMember(m *member, now time.Duration) {
	m.scope.unflushed = false
	m.due = m.scope.flush(l.markFor(m.scope), now)
}

// markFor is where an attached scope is: with the lane, unless it was attached ahead of it.
func (l *lane) markFor(sc *scope) match.Mark {
	if sc.at.Position > l.at.Position {
		return sc.at
	}
	return l.at
}

// add makes a member of a scope that ignores the commits up to its own position.
func (l *lane) add(m member) {
	sc := m.scope
	sc.set.Join(l.routes, sc.at.Position)
	sc.slot, l.members = len(l.members), append(l.members, m)
	sc.lane.Store(l)
	l.until = min(l.until, m.alarm.position)
}

// unlist takes a scope out of the members, and notes its position in it.
func (l *lane) unlist(sc *scope) member {
	m, last := l.members[sc.slot], l.members[len(l.members)-1]
	l.members[sc.slot], last.scope.slot = last, sc.slot
	l.members[len(l.members)-1] = member{}
	l.members = l.members[:len(l.members)-1]
	sc.at, sc.slot, sc.unflushed = l.markFor(sc), detached, false
	return m
}

// remove takes a scope off the shard.
func (l *lane) remove(sc *scope) {
	l.unlist(sc)
	sc.away.moveTo(sc.at)
	l.occupants.Add(-1)
	sc.set.Attach(&sc.router, sc.at.Position)
	sc.lane.Store(nil)
}

func (l *lane) releaseAll() { l.release(func(*scope) bool { return true }) }

// releaseTouched releases the scopes that have yet to have a migration, and that it bears on.
func (l *lane) releaseTouched(c *entry.Commit) {
	m := l.shard.epoch.migrations.at(c, l.at)
	l.release(func(sc *scope) bool { return sc.at.Position < c.Position && m.touchesScope(sc) })
}

// release leaves some scopes to runners.
func (l *lane) release(picks func(*scope) bool) {
	for _, m := range slices.Backward(l.members) { // Removing one moves only the last.
		if picks(m.scope) {
			l.remove(m.scope)
			m.scope.wake(priorityLive, nil)
		}
	}
}
