package node

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
)

// A caller of POST /query gives up after some time, and asks again. If a busy node began all calls, each would get a little of its work
// done in that time, and none would be answered. So while the cores are taken, only a few calls of one query are at work.

// placeTime is how long a call keeps others of its query out. So a costly one, or one that waits for a position, does not for long.
const placeTime = time.Second

// callers has a line for each query that is being asked.
type callers struct {
	// isBusy reports whether work queues for the cores.
	isBusy func() bool
	places int

	mu    sync.Mutex
	lines map[string]*callerLine
}

type callerLine struct {
	working int
	// waiting is in order of arrival. The newest is likeliest to be there for its answer, and the oldest must not starve, so they alternate.
	waiting    []chan struct{}
	oldestNext bool
}

func newCallers(isBusy func() bool) *callers {
	return &callers{isBusy: isBusy, places: 8 * runtime.GOMAXPROCS(0), lines: map[string]*callerLine{}}
}

// enter waits for a place, or until ctx ends. Either way the caller must call leave.
func (c *callers) enter(ctx context.Context, query string) (leave func(), err error) {
	granted := make(chan struct{})
	c.mu.Lock()
	line := c.lines[query]
	if line == nil {
		line = new(callerLine)
		c.lines[query] = line
	}
	line.waiting = append(line.waiting, granted)
	c.admit(query, line)
	c.mu.Unlock()

	select {
	case <-granted:
	case <-ctx.Done():
		if c.withdraw(line, granted) {
			return func() {}, context.Cause(ctx)
		}
	}
	release := sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		line.working--
		c.admit(query, line)
	})
	expiry := time.AfterFunc(placeTime, release)
	return func() {
		expiry.Stop()
		release()
	}, nil
}

// withdraw reports whether the caller was still waiting.
func (c *callers) withdraw(line *callerLine, granted chan struct{}) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(line.waiting, granted)
	if i >= 0 {
		line.waiting = slices.Delete(line.waiting, i, i+1)
	}
	return i >= 0
}

// admit lets at most two in, so that a line ends quickly once the cores are free, but not before that shows to be so.
func (c *callers) admit(query string, line *callerLine) {
	for range 2 {
		if len(line.waiting) == 0 || line.working >= c.places && c.isBusy() {
			break
		}
		i := len(line.waiting) - 1
		if line.oldestNext = !line.oldestNext; line.oldestNext {
			i = 0
		}
		close(line.waiting[i])
		line.waiting, line.working = slices.Delete(line.waiting, i, i+1), line.working+1
	}
	if line.working == 0 {
		delete(c.lines, query)
	}
}
