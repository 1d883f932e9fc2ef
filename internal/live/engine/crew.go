package engine

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/live/match"
)

// crew is the goroutines that share out a wide commit among a shard's part of the cores. The shard
// itself does nothing meanwhile.
type crew struct {
	taken atomic.Int64 // of the shard's touched sets

	working sync.WaitGroup
	// mu guards idle, and the shard's members against workers that hand over at the same time.
	mu   sync.Mutex
	idle []*shardWorker
}

// callCrew finishes the commit in progress. Each user's step leaves as soon as it is made.
func (s *shard) callCrew() {
	s.epoch.metrics.wideCommits.Inc()
	at, now := match.MarkOf(&s.batch[0]), clock()
	for _, sc := range s.unflushed {
		if sc.unflushed && !sc.set.Touched() {
			sc.flush(at, now)
		}
	}
	for _, set := range s.touched {
		s.flushLater(set.Tag.(*scope)) // That also finds out when it is next due.
	}
	c := &s.crew
	c.taken.Store(0)
	shards := len(s.epoch.shards)
	for range min(len(s.touched), (runtime.GOMAXPROCS(0)+shards-1)/shards) { // Rounding up leaves no core idle.
		c.working.Add(1)
		go s.workInCrew()
	}
	c.working.Wait()
	s.touched = nil
}

func (s *shard) workInCrew() {
	c, commit := &s.crew, &s.batch[0]
	w := s.hire()
	for i := c.taken.Add(1); i <= int64(len(s.touched)); i = c.taken.Add(1) {
		sc := s.touched[i-1].Tag.(*scope)
		if !w.step(sc, commit) {
			return
		}
		sc.flush(match.MarkOf(commit), clock())
	}
	c.mu.Lock()
	c.idle = append(c.idle, w)
	c.mu.Unlock()
	c.working.Done()
}

// hire gives a worker of the crew. They are kept for their scratch space.
func (s *shard) hire() (w *shardWorker) {
	c := &s.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	last := len(c.idle) - 1
	if last < 0 {
		return s.newWorker(s.workInCrew)
	}
	w, c.idle = c.idle[last], c.idle[:last]
	return w
}
