package memory

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Marking takes a core and slows the others. A node can spare that at any time but during a large transaction, whose own
// allocations are the likeliest to set it off. So the collector is turned off meanwhile, and a cycle that fell due runs afterwards.
//
// HeapLimit holds throughout, and Go enforces it. Collect and BeFrugal work as at other times.

const (
	// busyFor outlasts the gaps in a large transaction's stream, and the deliveries of its commit.
	busyFor = 500 * time.Millisecond
	// A cycle is put off for at most maxHold. It may be late by one part in slackShare of the usual headroom, or by minSlackBytes.
	maxHold                   = 10 * time.Second
	slackShare, minSlackBytes = 4, 128 << 20
	// The heap is looked at this often, while the node is busy and otherwise.
	busyPoll, quietPoll = 20 * time.Millisecond, time.Second
	// Go reckons the headroom of a smaller heap as if so much were alive.
	minLiveBytes = 4 << 20
)

var (
	// busyUntil is nil until the first call of Postpone.
	busyUntil  atomic.Pointer[time.Time]
	becameBusy = make(chan struct{}, 1)
)

// Postpone says that every core is wanted for the next half second. It never waits. Calls without end only
// give the collector a little more headroom, and none does anything without PaceCollector.
func Postpone() {
	wasBusy := IsPostponed()
	busyUntil.Store(new(time.Now().Add(busyFor)))
	if !wasBusy {
		select {
		case becameBusy <- struct{}{}:
		default:
		}
	}
}

// IsPostponed reports whether other upkeep of the heap had better wait too.
func IsPostponed() bool {
	until := busyUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// PaceCollector honours Postpone and runs gentle cycles, until ctx ends. A process runs it once.
func PaceCollector(ctx context.Context) {
	var p pacer
	defer headroom.pace(0)
	for ctx.Err() == nil {
		busy, pause := IsPostponed(), quietPoll
		if busy {
			pause = busyPoll
		}
		h := p.step(time.Now(), busy)
		if !busy && HasGentleCycles() && h.wantsGentleCycle(time.Since(p.collectedAt)) {
			gentleCycles.run(ctx, p.look)
		}
		select {
		case <-ctx.Done():
		case <-becameBusy:
		case <-time.After(pause):
		}
	}
}

// heapState is what a policy decides by.
type heapState struct {
	// cycles counts those that have ended. liveBytes is what the last one marked, and newBytes at least what was allocated since.
	cycles                          uint64
	liveBytes, newBytes, limitBytes int64
	usualPercent                    int
	frugal                          bool
}

// dueBytes is the usual headroom.
func (h heapState) dueBytes() int64 {
	return max(h.liveBytes, minLiveBytes) / 100 * int64(h.usualPercent)
}

func (h heapState) hasRoom() bool {
	return h.usualPercent > 0 && !h.frugal && h.liveBytes+h.newBytes < h.limitBytes/4*3 &&
		h.newBytes < h.dueBytes()+max(h.dueBytes()/slackShare, minSlackBytes)
}

// move is what to do with the collector.
type move uint8

const (
	leave   move = iota // to Go, with the usual headroom
	hold                // start no cycle
	catchUp             // run the cycle that was held back, and then leave
)

// policy has no clock and touches no collector.
type policy struct {
	last   move
	cycles uint64
	// since is the last time that the node was quiet, or a cycle had just ended.
	since time.Time
}

func (p *policy) next(now time.Time, busy bool, h heapState) move {
	if !busy || h.cycles != p.cycles || p.since.IsZero() {
		p.since, p.cycles = now, h.cycles
	}
	switch {
	case busy && h.hasRoom() && now.Sub(p.since) < maxHold:
		p.last = hold
	case p.last == hold && !h.frugal && h.newBytes >= h.dueBytes()/10*9:
		// Go would start this one with little or no headroom left, and have every goroutine that allocates wait for it.
		p.last = catchUp
	default:
		p.last = leave
	}
	return p.last
}

// pacer applies a policy to Go's collector.
type pacer struct {
	policy policy
	// cycles and allocated are from the last look. allocatedBefore is from the look before the last cycle ended.
	cycles                     uint64
	allocated, allocatedBefore int64
	// collectedAt is when a cycle was last seen to have ended.
	collectedAt time.Time
}

// step gives the heap as it has left it.
func (p *pacer) step(now time.Time, busy bool) heapState {
	h, wasHeld := p.look(), p.policy.last == hold
	switch p.policy.next(now, busy, h) {
	case hold:
		if currentPercent() != noCollection {
			headroom.pace(noCollection)
		}
	case catchUp:
		// Go starts no cycle before 70% of the headroom is gone. So none gets in first, which Collect would follow with another.
		headroom.pace(int(h.newBytes * 150 / max(h.liveBytes, minLiveBytes)))
		Collect()
		headroom.pace(0)
		return p.look()
	case leave:
		if wasHeld {
			headroom.pace(0)
		}
	}
	return h
}

func (p *pacer) look() heapState {
	s := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(s)
	h := heapState{cycles: s[0].Value.Uint64(), liveBytes: int64(s[1].Value.Uint64()), limitBytes: HeapLimit()}
	if h.cycles != p.cycles {
		p.cycles, p.allocatedBefore, p.collectedAt = h.cycles, p.allocated, time.Now()
	}
	p.allocated = int64(s[2].Value.Uint64())
	// Both are too much at times: Go counts the last cycle's garbage as objects until it has been swept.
	h.newBytes = min(p.allocated-p.allocatedBefore, int64(s[3].Value.Uint64())-h.liveBytes)
	h.usualPercent, h.frugal = headroom.state()
	return h
}
