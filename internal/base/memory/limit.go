package memory

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	// A use may always have one part in sureShare of its ceiling, so that no other use can shut it out.
	sureShare = 8
	// The collector's count is looked at this often.
	heapPoll = 50 * time.Millisecond
	// A node is short with less than one part in shortShare of its limit free. Its heap is then measured again after
	// staleHeap, since a node that refuses work may make too little garbage for a collection.
	shortShare = 8
	staleHeap  = 5 * time.Second
)

// Limit bounds all uses of Go's heap together.
type Limit struct {
	Bytes int64
	// Reserve is what Other may grow to at any time, and Overdraft how far the heap can pass Bytes for a while.
	Reserve, Overdraft int64
}

// SetLimit may be called at any time.
func (n *Node) SetLimit(limit Limit) { n.limit.Store(&limit) }

// isShort reports whether little of the limit is free.
func (n *Node) isShort() bool {
	limit := n.limit.Load()
	return limit != nil && limit.Bytes-n.counted()-n.Used(Other) < limit.Bytes/shortShare
}

// counted is what the holders of Go's heap have told of.
func (n *Node) counted() (bytes int64) {
	for use := range Uses {
		if use != DiskCache && use != Other {
			bytes += n.Used(use)
		}
	}
	return bytes
}

// Bound is what some uses may hold together: what all others and the reserve leave of the limit, up to a ceiling.
// Zero is no ceiling, and gives zero.
func (n *Node) Bound(ceiling int, of ...Use) int {
	if limit := n.limit.Load(); limit != nil {
		return n.shareOf(limit.Bytes-max(n.Used(Other), limit.Reserve), ceiling, of)
	}
	return ceiling
}

// LastBound is Bound for what is refused last, which may take the reserve and the overdraft too.
func (n *Node) LastBound(ceiling int, of ...Use) int {
	if limit := n.limit.Load(); limit != nil {
		return n.shareOf(limit.Bytes+limit.Overdraft-n.Used(Other), ceiling, of)
	}
	return ceiling
}

// shareOf is what some uses may have of the room for all that are counted.
func (n *Node) shareOf(room int64, ceiling int, of []Use) int {
	left := room - n.counted()
	for _, use := range of {
		left += n.Used(use)
	}
	return min(ceiling, max(int(left), 1+ceiling/sureShare))
}

// FollowHeap keeps Other at what the collector finds beyond the other uses, until ctx ends.
func (n *Node) FollowHeap(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	var cycles uint64
	var measured time.Time
	for before := n.counted(); wait.Sleep(ctx, heapPoll) == nil; before = n.counted() {
		if time.Since(measured) > staleHeap && n.isShort() {
			Collect()
		}
		if metrics.Read(samples); samples[0].Value.Uint64() != cycles {
			cycles, measured = samples[0].Value.Uint64(), time.Now()
			n.ledgers[Other].used.Store(max(int64(samples[1].Value.Uint64())-max(before, n.counted()), 0))
		}
	}
}
