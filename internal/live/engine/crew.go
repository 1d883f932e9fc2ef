package engine

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
)

// crewSlice is how long one of the crew works before it lets the log and the shards have its core.
const crewSlice = 2 * time.Millisecond

// crew is the goroutines that share out the shards' wide commits among all the node's cores.
type crew struct {
	turns *turns

	mu      sync.Mutex
	jobs    []*job // those with sets that nobody has taken
	working int
	// idle keeps workers for their scratch space.
	idle []*shardWorker
}

// job is what a shard has left of one commit.
type job struct {
	shard  *shard
	commit *entry.Commit
	before match.Mark
	sets   []*window.Set
	// due has when each set's scope next needs a flush, or zero if the scope has left the shard.
	due []time.Duration

	taken, finished atomic.Int64
	done            chan struct{}
}

// callCrew makes a job of the sets that have yet to apply the commit in progress.
func (s *shard) callCrew() *job {
	s.epoch.metrics.wideCommits.Inc()
	j := &job{
		shard: s, commit: &s.batch[0], before: s.at, done: make(chan struct{}),
		sets: slices.Clone(s.touched), due: make([]time.Duration, len(s.touched)),
	}
	s.touched = nil
	return j
}

func (c *crew) start(j *job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.jobs = append(c.jobs, j); c.working == 0 {
		c.turns.setCrewed(true)
	}
	for range min(len(j.sets), runtime.GOMAXPROCS(0)-c.working) {
		c.working++
		go c.work(nil)
	}
}

func (j *job) untaken() int64 { return int64(len(j.sets)) - j.taken.Load() }

func (j *job) finishOne() {
	if j.finished.Add(1) == int64(len(j.sets)) {
		close(j.done)
	}
}

func (j *job) isDone() bool { return j.finished.Load() == int64(len(j.sets)) }

// maxTaken bounds the sets that a worker takes at once, so that it can fetch ahead for the next.
// It takes at most a takenShare of those that are left, as some may be costly.
const maxTaken, takenShare = 8, 64

// take gives the places of some sets that nobody has taken.
func (j *job) take() (from, to int) {
	count := min(max(j.untaken()/takenShare, 1), maxTaken)
	end := j.taken.Add(count)
	return min(int(end-count), len(j.sets)), min(int(end), len(j.sets))
}

// work starts with the sets that a worker which has left had taken, if there was one.
func (c *crew) work(left *shardWorker) {
	w := c.hire()
	if left != nil {
		if w.shard, w.job, w.from, w.to = left.shard, left.job, left.from, left.to; !w.applyTaken() {
			return
		}
	}
	for c.assign(w) {
		for end := clock() + crewSlice; w.job.untaken() > 0 && clock() < end; {
			if w.from, w.to = w.job.take(); !w.applyTaken() {
				return
			}
		}
		nonblock.Yield()
	}
}

// applyTaken sends each user's step as soon as it is made. It reports whether the worker is still of the crew.
func (w *shardWorker) applyTaken() bool {
	j := w.job
	for w.from < w.to {
		i := w.from
		prefetchNext(j.sets[i:w.to])
		sc := j.sets[i].Tag.(*scope)
		if w.from++; !w.step(sc, j.commit) {
			return false
		}
		j.due[i] = sc.flush(match.MarkOf(j.commit), clock())
		j.finishOne()
	}
	return true
}

func (c *crew) hire() (w *shardWorker) {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := len(c.idle) - 1
	if last < 0 {
		w = newWorker(nil, func() { c.work(w) })
		return w
	}
	w, c.idle = c.idle[last], c.idle[:last]
	return w
}

// assign gives a worker the next job in turn, or else takes it back.
func (c *crew) assign(w *shardWorker) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.jobs = slices.DeleteFunc(c.jobs, func(j *job) bool { return j.untaken() <= 0 })
	if len(c.jobs) == 0 {
		w.shard, w.job, w.scope = nil, nil, nil
		if c.idle, c.working = append(c.idle, w), c.working-1; c.working == 0 {
			c.turns.setCrewed(false)
		}
		return false
	}
	w.shard, w.job = c.jobs[0].shard, c.jobs[0]
	c.jobs[copy(c.jobs, c.jobs[1:])] = w.job
	return true
}

// collect waits for a job, and notes when its scopes are next due.
func (s *shard) collect(j *job) {
	<-j.done
	s.roster.Lock()
	defer s.roster.Unlock()
	for i, due := range j.due {
		if due != 0 {
			s.members[j.sets[i].Tag.(*scope).slot].due = due
		}
	}
}
