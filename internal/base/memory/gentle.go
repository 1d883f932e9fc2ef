package memory

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// Go marks on a quarter of the cores whatever else waits, so a node with less to spare falls behind. A gentle cycle
// marks in short turns instead, on about a third of that. It starts early enough to have the time, and if the node
// allocates too fast for that, it turns into one of Go's own.

const (
	// Marking a smaller heap is over before anything is late.
	minGentleBytes = 256 << 20
	// One starts and is hurried at so many hundredths of the usual headroom. Go starts none before 70.
	gentleFrom, gentleUntil = 50, 85
	// Go starts a cycle after two minutes without one.
	maxGentleGap  = 110 * time.Second
	maxGentleTime = 30 * time.Second
	// A turn of 0.3 ms is granted this often, for each coresPerTurn.
	turnEvery, coresPerTurn = time.Millisecond, 4
)

// cycleControls are what internal/lab/build adds to the runtime.
type cycleControls struct {
	start, hurry func()
	grant        func(turns int) (marking bool)
}

// HasGentleCycles reports whether this build has gentle cycles.
func HasGentleCycles() bool { return gentleCycles != nil }

var markingGently atomic.Bool

// IsMarkingGently reports whether a gentle cycle is under way.
func IsMarkingGently() bool { return markingGently.Load() }

func (h heapState) allowsGentleness() bool {
	return h.hasRoom() && h.newBytes < h.dueBytes()/100*gentleUntil
}

// wantsGentleCycle takes the time since the last cycle.
func (h heapState) wantsGentleCycle(gap time.Duration) bool {
	return h.liveBytes >= minGentleBytes && h.allowsGentleness() && (h.newBytes >= h.dueBytes()/100*gentleFrom || gap >= maxGentleGap)
}

// run returns once a cycle has ended, or is no longer gentle. It grants no turn while every core is wanted.
func (c *cycleControls) run(ctx context.Context, look func() heapState) {
	c.start()
	defer c.hurry()
	markingGently.Store(true)
	defer markingGently.Store(false)
	turns := max(1, runtime.GOMAXPROCS(0)/coresPerTurn)
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < maxGentleTime && look().allowsGentleness(); {
		granted := turns
		if IsPostponed() {
			granted = 0
		}
		for range busyPoll / turnEvery {
			if !c.grant(granted) {
				return
			}
			time.Sleep(turnEvery)
		}
	}
}
