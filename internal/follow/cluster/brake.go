package cluster

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// While a reader keeps old rows from being freed, commits may add pinnedBytesPerSecond to them.
	pinnedBytesPerSecond = 4 << 20
	pinnedPoll           = 10 * time.Millisecond
)

// brake holds the applier back while commits bring rows into memory faster than they can leave. Results are late
// meanwhile, and are marked so.
//
// Only commits free anything, and a reader may be waiting for one. So it never waits for memory, only for one round of
// Maintain or for a bounded time, and then lets the next commits pass whatever came of that.
type brake struct {
	// rounds takes a channel that is closed at the end of the round which it has begun.
	rounds chan chan struct{}
	// waiting tells Maintain not to rest.
	waiting atomic.Bool
	// bytes is that of the last strain, and belongs to the applier.
	bytes int64
}

// slow is called between commits, with no lock.
func (b *brake) slow(ctx context.Context, measure func() store.Strain) {
	strain := measure()
	added := strain.Bytes - b.bytes
	b.bytes = strain.Bytes
	if added == 0 || !strain.Unsaved && !strain.Pinned {
		return
	}
	b.waiting.Store(true)
	defer b.waiting.Store(false)
	if strain.Unsaved {
		b.awaitRound(ctx)
	}
	paid, cancel := context.WithTimeout(ctx, time.Duration(added)*(time.Second/pinnedBytesPerSecond))
	defer cancel()
	for measure().Pinned {
		if wait.Sleep(paid, pinnedPoll) != nil {
			return
		}
	}
}

func (b *brake) awaitRound(ctx context.Context) {
	done := make(chan struct{})
	select {
	case b.rounds <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// nextRound returns after a pause, or as soon as the applier waits. It fails once ctx has ended.
func (b *brake) nextRound(ctx context.Context, pause time.Duration) (end func(), ok bool) {
	select {
	case done := <-b.rounds:
		return func() { close(done) }, true
	case <-time.After(pause):
		return func() {}, true
	case <-ctx.Done():
		return nil, false
	}
}
