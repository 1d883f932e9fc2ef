package engine

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/live/match"
)

// crew is the goroutines that share out a wide commit among a shard's part of the cores. The shard
// itself does nothing meanwhile.
type crew struct {
	scopes []*scope
	until  time.Duration
	taken  atomic.Int64 // of scopes

	working sync.WaitGroup
	// mu guards idle, and the shard's members against workers that hand over at the same time.
	mu   sync.Mutex
	idle []*shardWorker
}

// callCrew applies the wide commit to scopes, in order, and sends their steps. It starts on no more
// after a time, and returns the number that it took.
func (s *shard) callCrew(scopes []*scope, until time.Duration) (taken int) {
	c := &s.crew
	c.scopes, c.until = scopes, until
	c.taken.Store(0)
	for range min(len(scopes), max(1, runtime.GOMAXPROCS(0)/len(s.epoch.shards))) {
		c.working.Add(1)
		go s.workInCrew()
	}
	c.working.Wait()
	c.scopes = nil
	return min(int(c.taken.Load()), len(scopes))
}

func (s *shard) workInCrew() {
	c, commit := &s.crew, s.debt.commit
	w := s.hire()
	for i := c.taken.Add(1); i <= int64(len(c.scopes)); i = c.taken.Add(1) {
		sc := c.scopes[i-1]
		if !sc.owes {
			continue
		}
		if !w.step(sc, commit) {
			return
		}
		now := clock()
		if sc.flush(match.MarkOf(commit), now); now > c.until {
			break
		}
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
