package engine

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// timeSlice is how long a runner works before it goes behind all other waiting runners.
const timeSlice = 2 * time.Millisecond

// resumeTime is how long a resume that has begun goes ahead of those that have not. Behind thousands of
// them, it would have more to replay at each of its turns.
const resumeTime = 25 * time.Millisecond

// maxQueueWait is how long a costly start waits for room before it is told to try again. The user's
// other subscriptions wait with it.
const maxQueueWait = 15 * time.Second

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
	r.pass.Pause, r.pass.Await, r.pass.Queue = r.pause, r.await, r.queue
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
// priority lets others have its turn meanwhile. Any other would get ahead of its place by that.
func (r *runner) takeBack() {
	sc := r.scope
	switch {
	case !sc.handedIn:
	case r.priority == priorityLive:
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

func (r *runner) flushIfDue() {
	if now := clock(); now-r.flushedAt > maxUnflushed {
		r.scope.flush(r.scope.at, now)
		r.flushedAt = now
	}
}

// catchUp applies the log to the scope up to a position, or up to its present head.
func (r *runner) catchUp(upTo lsn.Position) {
	sc, log := r.scope, r.scope.epoch.log
	if len(sc.sessions) > 0 && !r.replay(min(upTo, log.Head().Position)) {
		for _, s := range slices.Clone(sc.sessions) {
			sc.close(s, refusal("this node has moved on from the connection's position"))
		}
	}
	if len(sc.sessions) > 0 {
		return
	}
	// Without windows there is nothing to replay.
	sc.at = log.Head()
	for !r.repin(sc.at.Position) {
		sc.at = log.Head()
	}
}

// replay reports whether the scope can go on.
func (r *runner) replay(upTo lsn.Position) bool {
	sc, ep := r.scope, r.scope.epoch
	if ep.ctx.Err() != nil || !r.repin(sc.at.Position) {
		return false
	}
	defer r.away.following.Store(false)
	r.catchingUp = true
	defer func() { r.catchingUp = false }()
	for r.away.moveTo(sc.at); sc.at.Position < upTo && len(sc.sessions) > 0; r.away.moveTo(sc.at) {
		run, ok := ep.log.After(sc.at.Position)
		if !ok {
			ep.outrun()
			return false
		}
		live := r.resuming() == nil
		r.flushedAt = clock()
		r.away.following.Store(live)
		run = run.UpTo(upTo)
		for c := range sc.router.Replay(run, r.pause) {
			r.away.elapsedMicros.Store(c.ElapsedMicros)
			if r.apply(c); live && c.Catalog.Doubt == nil { // A doubt may end within the run, and then marks nothing stale.
				r.flushIfDue()
			}
		}
		if sc.at = run.Last(); sc.at.Position < upTo {
			r.betweenRuns()
		}
	}
	return true
}

// betweenRuns looks after the clients during a long catch-up. One that is resuming is sent its
// steps in bulk, as fast as it reads. Others get theirs at once, and are never waited for.
func (r *runner) betweenRuns() {
	sc := r.scope
	sc.closeAbandoned()
	if s := r.resuming(); s != nil {
		r.pace(s)
	} else {
		sc.flush(sc.at, clock())
	}
	r.pause()
}

// resuming gives the scope's session, if it has one alone that has yet to have the steps that it missed.
func (r *runner) resuming() *session {
	if sc := r.scope; len(sc.sessions) == 1 && sc.at.Position < sc.sessions[0].replayTo {
		return sc.sessions[0]
	}
	return nil
}

// apply delivers one commit that has been routed to the scope.
func (r *runner) apply(c *entry.Commit) {
	sc := r.scope
	switch {
	case reshapes(c, sc.at):
		r.pass.Live = true
		r.reshape(c)
		r.pass.Live = false
	case sc.set.Touched():
		r.readAt(match.MarkOf(c))
		sc.advance(r.pass, c)
	default:
		return
	}
	sc.at = match.MarkOf(c)
	sc.send(sc.at, r.pause)
}

// drive has the runner work on another scope, which nothing else drives.
func (r *runner) drive(other *scope, work func()) {
	own, pin := r.scope, r.pin
	r.scope, r.pin = other, nil
	work()
	r.unpin()
	r.scope, r.pin = own, pin
}

// repin moves the pin to a position, and reports whether the tables can still be read there.
func (r *runner) repin(position lsn.Position) bool {
	r.away.position.Store(int64(position))
	if r.pin != nil && r.pin.Position() <= position {
		r.pin.Advance(position)
		return true
	}
	r.unpin()
	var err error
	r.pin, err = r.scope.epoch.tables.Pin(position)
	return err == nil
}

func (r *runner) unpin() {
	if r.pin != nil {
		r.pin.Release()
		r.pin = nil
	}
}

// readAt points the pass at a position. A read that needs a new index waits for it, without a turn.
func (r *runner) readAt(at match.Mark) {
	r.pass.NowMicros = at.NowMicros
	r.pass.Reader = r.pin.At(at.Position).Patient(r.await)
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

func (r *runner) await(done <-chan struct{}) error {
	r.pass.Idle()
	return r.wait(r.scope.epoch.ctx, done)
}

// queue is the Queue of the runner's pass.
func (r *runner) queue(admitted <-chan struct{}) error {
	ctx, cancel := context.WithTimeout(r.scope.epoch.ctx, maxQueueWait)
	defer cancel()
	return r.wait(ctx, admitted)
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
