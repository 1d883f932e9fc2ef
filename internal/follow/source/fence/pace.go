package fence

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

// After a burst there is one tick in tickEvery, which bounds what a busy stream costs the primary. See journal/fence-pace.md.
const (
	tickEvery = 2 * time.Millisecond
	tickBurst = 4
)

// clear counts the held commits that may pass, and makes a round if the first needs one.
func (f *Fence) clear(ctx context.Context) (int, error) {
	if f.needsRounds() {
		f.endCensus()
	}
	if n := f.answered(0); n > 0 {
		f.counting.idleGlances = 0
		return n, nil
	}
	if f.censusLasts() {
		return 0, nil
	}
	if pause := f.tickPace.Reserve().Delay(); pause > 0 {
		if err := wait.Sleep(ctx, pause); err != nil {
			return 0, err
		}
		f.takeMore()
	}
	n, err := f.round(ctx)
	if err == nil && f.calm != nil {
		f.takeMore()
		n = f.answered(n)
	}
	return n, err
}

// takeMore leaves the end of the queue for receive to find.
func (f *Fence) takeMore() {
	if f.heldBytes < queue.MaxBytes {
		_, _ = f.take()
	}
}

// answered extends a count of held commits by those that need no further tick.
func (f *Fence) answered(n int) int {
	if time.Since(f.tickedAt) >= idleEvery {
		return n
	}
	for n < len(f.held) && f.vouchesFor(f.held[n]) {
		n, f.blocked = n+1, 0
	}
	return n
}

// vouchesFor reports whether the census or the last tick answers for a commit, however late that arrived. What a
// tick finds depends on what was in the log before it, and not on what the sender had sent.
func (f *Fence) vouchesFor(c *decode.Commit) bool {
	if census := f.counting.census; census != nil && f.watch.clears(&census.counted, c) {
		return true
	}
	return f.calm != nil && f.watch.clears(&f.calm.endings, c)
}
