package engine

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// timeSlice is how long a runner works before it goes behind all other waiting runners.
const timeSlice = 2 * time.Millisecond

// resumeTime is how long a resume that has begun goes ahead of those that have not. Behind thousands of
// them, it would have more to replay at each of its turns.
const resumeTime = 25 * time.Millisecond

// runner drives a scope while it is off its shard. It works only while it has a turn.
type runner struct {
	scope    *scope
	priority priority
	// away is that of its own scope, and slot its place among the absentees.
	away *whereabouts
	slot int
	pass *window.Pass // while run runs
	// pin keeps the tables readable from the scope's position on.
	pin       *store.Pin
	snapshot  store.Snapshot // that of its latest job
	turnSince time.Duration
	// flushedAt is when it last flushed amid a replay, or began a run of one.
	flushedAt time.Duration
	// worked is the length of its earlier turns.
	worked time.Duration
	// finishing is set while a resume is within resumeTime.
	finishing bool
	// catchingUp is set while it works towards the log's head, and not on a request at the head.
	catchingUp bool
	// abdicated is set once the scope has been handed to another scope's runner.
	abdicated bool
}

// passes saves a runner, which seldom lives a millisecond, from growing its scratch space anew.
var passes = sync.Pool{New: func() any { return new(window.Pass) }}

// newRunner lists the runner among the absentees, which it must leave.
func newRunner(sc *scope, p priority) *runner {
	r := &runner{scope: sc, priority: p, away: &sc.away}
	sc.epoch.absent.add(r)
	return r
}

func (r *runner) run() {
	sc := r.scope
	r.takeTurn() // Until it comes, the scope stays live on its shard.
	defer r.endTurn()
	defer sc.epoch.absent.remove(r)
	defer r.unpin()
	r.pass = passes.Get().(*window.Pass)
	defer passes.Put(r.pass)
	for {
		r.takeBack()
		if !sc.finishing.TryLock() {
			r.idle(sc.finishing.Lock)
		}
		sc.finishing.Unlock()
		for done := false; !done; {
			if r.serve(); r.abdicated {
				return
			}
			done = len(sc.sessions) == 0 || sc.settle()
		}
		if sc.rest() {
			return
		}
	}
}

// takeBack takes the scope off its shard, which may mean waiting for the end of a batch. Work of the first
// priority lets others have its turn meanwhile. Any other would get ahead of its place by that, and does so
// only for the long batch of a rear lane.
func (r *runner) takeBack() {
	sc := r.scope
	switch {
	case !sc.handedIn:
	case r.priority == priorityLive || sc.inRear():
		r.idle(func() { sc.shard.detach(sc) })
	default:
		sc.shard.detach(sc)
	}
	sc.handedIn = false
}

// serve runs commands until there are none, each at the log's head. They may never run out, so it
// sees to those who wait, and flushes, between them as often as a shard that is behind does.
func (r *runner) serve() {
	for flushedAt := clock(); !r.abdicated; {
		if clock()-flushedAt > maxUnflushed {
			r.attendAll()
			flushedAt = clock()
			r.scope.flush(r.scope.at, flushedAt)
		}
		sc := r.scope
		s, c := sc.nextCommand()
		sc.serving, sc.next = s, c
		if r.catchUp(never); c == nil {
			r.attendAll()
			r.rejoinIfStray()
			return
		}
		if c, sc.next = sc.next, nil; c != nil && !s.closed { // It goes with a session that has had to move.
			r.scope.set.User = s.who.Subject
			r.away.belongTo(s.who.Subject)
			c(r)
		}
		sc.serving = nil
		r.rejoinIfStray()
		r.pause()
	}
}

func (r *runner) takeTurn() {
	var reached lsn.Position
	if r.catchingUp {
		reached = lsn.Position(r.away.position.Load())
	}
	r.scope.epoch.turns.acquire(r.priority, r.away.user.Load(), reached)
	r.turnSince = clock()
}

func (r *runner) endTurn() { r.scope.epoch.turns.release(r.away.user.Load(), clock()-r.turnSince) }

// pause lets others work once the time slice is used up.
func (r *runner) pause() {
	if clock()-r.turnSince > timeSlice {
		if r.finishing = r.workTime() < resumeTime && (r.finishing || r.priority == priorityResume); r.finishing {
			r.priority = priorityLive
		} else {
			r.priority = priorityLong
		}
		r.yield()
	}
}

// yield keeps the turn while other goroutines run. Runners that woke together would otherwise each find it
// free, and queue for the core, where a ping would wait for a slice of each. That time is not the user's work.
func (r *runner) yield() {
	worked := clock() - r.turnSince
	runtime.Gosched()
	r.turnSince = clock() - worked
	r.idle(func() {})
}

// workTime is how long the runner has had a turn in all.
func (r *runner) workTime() time.Duration { return r.worked + clock() - r.turnSince }

// idle gives up the turn while block runs.
func (r *runner) idle(block func()) {
	r.worked = r.workTime()
	r.endTurn()
	block()
	r.takeTurn()
}

func (r *runner) wait(ctx context.Context, done <-chan struct{}) (err error) {
	r.idle(func() {
		select {
		case <-done:
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return err
}
