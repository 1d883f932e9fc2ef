package engine

import (
	"runtime"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// pace says how lanes treat wide commits. Tests change it, so that a few users make one.
type pace struct {
	// soloTime is how long a lane works on one commit before it counts as wide. It looks at the
	// time when the number of scopes left has none of the bits of uncheckedMask.
	soloTime      time.Duration
	uncheckedMask int
	// A commit that reaches more than uncheckedMask scopes is crowded. wideSteps is how many steps those
	// of one batch may make before they count as wide, and how many flushes are worth a crew.
	wideSteps int
}

var usualPace = pace{soloTime: 2 * time.Millisecond, uncheckedMask: 31, wideSteps: 512}

// longRouting is how many changes take so long to route that earlier steps should not wait for it.
const longRouting = 4096

// shardWorker is one of a lane's goroutines. This is the path of an ordinary commit.
type shardWorker struct {
	lane     *lane
	pass     window.Pass
	pause    func() // the method Pause
	snapshot store.Snapshot
	scope    *scope // the one being advanced
	// successor carries on with the worker's job, on a new goroutine, if the worker leaves it.
	successor func()
	// straggler is set once the worker has left its job to finish that scope.
	straggler *runner
}

func (l *lane) hire(successor func()) (w *shardWorker) {
	s := l.shard
	s.idleMu.Lock()
	defer s.idleMu.Unlock()
	if last := len(s.idle) - 1; last >= 0 {
		w, s.idle[last], s.idle = s.idle[last], nil, s.idle[:last]
	} else {
		w = new(shardWorker)
		w.pause = w.Pause
	}
	w.lane, w.successor = l, successor
	return w
}

// dismiss keeps a worker that is done with its job for the next hire.
func (w *shardWorker) dismiss() {
	s := w.lane.shard
	w.lane, w.successor, w.scope = nil, nil, nil
	s.idleMu.Lock()
	defer s.idleMu.Unlock()
	s.idle = append(s.idle, w)
}

// applyBacklog applies the lane's batch, and further ones while it is far behind. It reports
// whether it still drives the lane.
func (w *shardWorker) applyBacklog() bool {
	l := w.lane
	for w.applyBatch() {
		l.atMicros.Store(l.at.ElapsedMicros)
		if l.lag() < 2*maxUnflushed || clock()-l.batchStart > l.flushAfter() {
			return true
		}
		l.takeBatch()
	}
	return false
}

func (l *lane) flushAfter() time.Duration {
	if l.isFront() {
		return maxUnflushed
	}
	return maxCrowdedBatch
}

// applyBatch applies the rest of the lane's batch, or a part that has taken long. It reports whether it still drives the lane.
func (w *shardWorker) applyBatch() bool {
	l := w.lane
	for len(l.batch) > 0 {
		c := &l.batch[0]
		if !l.progress.routed {
			l.route(c)
		}
		if !w.applyCommit(c) {
			return false
		}
		if l.crowded() && clock()-l.batchStart > maxCrowdedBatch {
			l.batch = l.batch[:1]
		}
		l.at, l.batch, l.progress = match.MarkOf(c), l.batch[1:], progress{}
	}
	return true
}

func (l *lane) route(c *entry.Commit) {
	if reshapes(c, l.at) {
		l.releaseTouched(c)
	} else if len(c.Changes) >= longRouting {
		l.flushSteps()
	}
	reached := l.routes.Route(c)
	l.progress = progress{routed: true, reached: reached, touched: reached}
	if l.crowded() {
		l.crowdedSteps += len(reached)
	}
}

func (l *lane) crowded() bool { return len(l.progress.reached) > l.shard.epoch.pace.uncheckedMask }

func (w *shardWorker) applyCommit(c *entry.Commit) bool {
	l := w.lane
	p, pace := &l.progress, &l.shard.epoch.pace
	if p.opening {
		l.callCrew()
	}
	for len(p.touched) > 0 {
		if len(p.touched)&pace.uncheckedMask == 0 && l.shareOut() {
			break
		}
		sc := p.touched[0].Tag.(*scope)
		if p.touched = p.touched[1:]; !w.step(sc, c) {
			return false
		}
		l.flushLater(sc)
	}
	return true
}

// shareOut reports whether the commit in progress has proved wide, and a rear lane or the crew has taken the rest.
func (l *lane) shareOut() bool {
	p, pace := &l.progress, &l.shard.epoch.pace
	if p.start == 0 {
		p.start = clock()
	}
	wide := len(p.touched) >= pace.wideSteps || clock()-p.start > pace.soloTime
	if (wide || l.crowdedSteps >= pace.wideSteps) && l.leaveBehind() {
		return true
	}
	if wide {
		l.callCrew()
	}
	return wide
}

// step applies a commit to one scope. It reports whether the worker still has its job.
func (w *shardWorker) step(sc *scope, c *entry.Commit) bool {
	w.scope, w.snapshot = sc, w.lane.pin.At(c.Position)
	sc.advance(&w.pass, window.Job{Kind: window.Commit, Tables: &w.snapshot, NowMicros: c.NowMicros, Worker: w}, c)
	sc.send(match.MarkOf(c), w.pause)
	if w.straggler == nil {
		return true
	}
	sc.at = match.MarkOf(c)
	sc.flush(sc.at, clock())
	w.straggler.unpin()
	w.straggler.endTurn()
	sc.finishing.Unlock()
	sc.wake(w.straggler.priority, nil)
	sc.epoch.absent.remove(w.straggler)
	return false
}

// Wait implements window.Worker.
func (w *shardWorker) Wait(cause wait.Cause, done <-chan struct{}) error {
	w.Pause()
	return w.straggler.Wait(cause, done)
}

// Abandoned implements window.Worker.
func (*shardWorker) Abandoned() error { return nil }

// Pause is called amid long work on a scope. The first time, it takes the scope off the shard
// and starts the worker's successor. From then on the worker takes turns as a runner does.
func (w *shardWorker) Pause() {
	if w.straggler != nil {
		w.straggler.pause()
		return
	}
	l, sc := w.lane, w.scope
	sc.epoch.metrics.handOvers.Inc()
	w.straggler = newRunner(sc, priorityLive)
	w.straggler.pass, w.straggler.catchingUp = &w.pass, true
	w.straggler.repin(w.snapshot.Position()) // The lane's pin is earlier, so this cannot fail.
	sc.finishing.Lock()
	l.crew.mu.Lock()
	l.remove(sc)
	l.crew.mu.Unlock()
	go w.successor()
	runtime.Gosched()
	w.straggler.takeTurn()
}
