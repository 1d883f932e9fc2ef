package engine

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/live/match"
)

// yieldEvery is how often a crew lets other goroutines run. With every core busy, Go would leave the log's
// socket and the front lanes waiting for 10 ms at a time.
const yieldEvery = time.Millisecond

// crew is the goroutines that share out a wide commit, or many flushes, among a shard's part of the cores.
// The lane itself does nothing meanwhile.
type crew struct {
	taken   atomic.Int64 // of the job's items
	working sync.WaitGroup
	// mu guards the lane's members against workers that hand over at the same time.
	mu sync.Mutex
}

// muster runs work on each of the crew's goroutines, and waits until as many have said that they are done.
func (l *lane) muster(items int, work func()) {
	shards := len(l.shard.epoch.shards)
	l.crew.taken.Store(0)
	for range min(items, (runtime.GOMAXPROCS(0)+shards-1)/shards) { // Rounding up leaves no core idle.
		l.crew.working.Add(1)
		go work()
	}
	l.crew.working.Wait()
}

// share yields the numbers of the items that one goroutine takes.
func (c *crew) share(items int) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		since := clock()
		for i := int(c.taken.Add(1)); i <= items && yield(i-1); i = int(c.taken.Add(1)) {
			if clock()-since > yieldEvery {
				nonblock.Yield()
				since = clock()
			}
		}
	}
}

// callCrew finishes the commit in progress. The steps of a rear lane's first commit leave as soon as they
// are made. Any other commit is part of a backlog, whose steps share a write at the end of the batch.
func (l *lane) callCrew() {
	l.shard.epoch.metrics.wideCommits.Inc()
	at, now := match.MarkOf(&l.batch[0]), clock()
	if l.progress.opening || l.isFront() {
		for _, sc := range l.unflushed {
			if l.owesFlush(sc) && !sc.set.Touched() {
				sc.flush(at, now)
			}
		}
	}
	for _, set := range l.progress.touched {
		l.flushLater(set.Tag.(*scope)) // That also finds out when it is next due.
	}
	l.muster(len(l.progress.touched), l.workInCrew)
	l.progress.touched = nil
}

func (l *lane) workInCrew() {
	commit, w := &l.batch[0], l.hire(l.workInCrew)
	for i := range l.crew.share(len(l.progress.touched)) {
		sc := l.progress.touched[i].Tag.(*scope)
		if !w.step(sc, commit) {
			return
		}
		if l.progress.opening {
			sc.flush(match.MarkOf(commit), clock())
		}
	}
	w.dismiss()
	l.crew.working.Done()
}

func (l *lane) flushInCrew(scopes []*scope) {
	l.muster(len(scopes), func() {
		defer l.crew.working.Done()
		for i := range l.crew.share(len(scopes)) {
			l.flushMember(&l.members[scopes[i].slot], clock())
		}
	})
}
