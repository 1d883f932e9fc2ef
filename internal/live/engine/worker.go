package engine

import (
	"runtime"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// pace says how shards treat wide commits. Tests change it, so that a few users make one.
type pace struct {
	// soloTime is how long a shard works on one commit before it calls its crew. It looks at the
	// time when the number of scopes left has none of the bits of uncheckedMask.
	soloTime      time.Duration
	uncheckedMask int
}

var usualPace = pace{soloTime: 2 * time.Millisecond, uncheckedMask: 31}

// shardWorker is one of a shard's goroutines. This is the path of an ordinary commit.
type shardWorker struct {
	shard    *shard
	pass     window.Pass
	snapshot store.Snapshot
	scope    *scope // the one being advanced
	// successor carries on with the worker's job, on a new goroutine, if the worker leaves it.
	successor func()
	// straggler is set once the worker has left its job to finish that scope.
	straggler *runner
}

func (s *shard) newWorker(successor func()) *shardWorker {
	w := &shardWorker{shard: s, successor: successor}
	w.pass.Reader, w.pass.Pause, w.pass.Await = &w.snapshot, w.handOver, w.await
	return w
}

// applyBacklog applies the shard's batch, and further ones while it is far behind. It reports
// whether it still drives the shard.
func (w *shardWorker) applyBacklog() bool {
	s, start := w.shard, clock()
	for w.applyBatch() {
		s.atMicros.Store(s.at.ElapsedMicros)
		if s.lag() < 2*maxUnflushed || clock()-start > maxUnflushed {
			return true
		}
		s.takeBatch()
	}
	return false
}

// applyBatch applies the rest of the shard's batch. It reports whether it still drives the shard.
func (w *shardWorker) applyBatch() bool {
	s := w.shard
	for ; len(s.batch) > 0; s.batch, s.routed = s.batch[1:], false {
		c := &s.batch[0]
		if !s.routed {
			if reshapes(c, s.at) {
				s.releaseTouched(c)
			}
			s.touched, s.routed, s.commitStart = s.router.Route(c), true, 0
		}
		if !w.applyCommit(c) {
			return false
		}
		s.at = match.MarkOf(c)
	}
	return true
}

func (w *shardWorker) applyCommit(c *entry.Commit) bool {
	s := w.shard
	for len(s.touched) > 0 {
		if len(s.touched)&s.epoch.pace.uncheckedMask == 0 && s.overdue() {
			s.callCrew()
			break
		}
		sc := s.touched[0].Tag.(*scope)
		if s.touched = s.touched[1:]; !w.step(sc, c) {
			return false
		}
		s.flushLater(sc)
	}
	return true
}

func (s *shard) overdue() bool {
	if s.commitStart == 0 {
		s.commitStart = clock()
	}
	return clock()-s.commitStart > s.epoch.pace.soloTime
}

func (s *shard) flushLater(sc *scope) {
	if !sc.unflushed {
		sc.unflushed = true
		s.unflushed = append(s.unflushed, sc)
	}
}

// step applies a commit to one scope. It reports whether the worker still has its job.
func (w *shardWorker) step(sc *scope, c *entry.Commit) bool {
	w.scope, w.snapshot, w.pass.NowMicros = sc, w.shard.pin.At(c.Position), c.NowMicros
	sc.advance(&w.pass, c)
	sc.send(match.MarkOf(c), w.pass.Pause)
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

func (w *shardWorker) await(done <-chan struct{}) error {
	w.handOver()
	return w.straggler.await(done)
}

// handOver is called amid long work on a scope. The first time, it takes the scope off the shard
// and starts the worker's successor. From then on the worker takes turns as a runner does.
func (w *shardWorker) handOver() {
	if w.straggler != nil {
		w.straggler.pause()
		return
	}
	s, sc := w.shard, w.scope
	s.epoch.metrics.handOvers.Inc()
	w.straggler = newRunner(sc, priorityLive)
	w.straggler.pass, w.straggler.catchingUp = &w.pass, true
	w.straggler.repin(w.snapshot.Position()) // The shard's pin is earlier, so this cannot fail.
	sc.finishing.Lock()
	s.crew.mu.Lock()
	s.remove(sc)
	s.crew.mu.Unlock()
	go w.successor()
	runtime.Gosched()
	w.straggler.takeTurn()
}
