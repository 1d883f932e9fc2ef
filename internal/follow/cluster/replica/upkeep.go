package replica

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/tables/image"
)

// erasePoll is how often Erase looks whether Maintain has done its part.
const erasePoll = 100 * time.Millisecond

// Verify reads all of the checkpoint. The error matches changelog.ErrCorrupt if that is damaged.
func (r *Replica) Verify(progress Progress) error { return asCorrupt(r.image.Send(progress)) }

// Erase takes the rows and values that were gone by a position out of the checkpoint, and has the log cut there.
// It waits for Maintain, which must run beside it, and so until the history has passed that position.
func (r *Replica) Erase(ctx context.Context, position lsn.Position) error {
	r.expired.Store(uint64(position))
	for !r.hasPurged(position) {
		if err := wait.Sleep(ctx, erasePoll); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, r.image.Close)() // Nothing else ends a merge.
	return asCorrupt(r.image.Reclaim([]image.Span{{From: "\x00", To: image.Everything.To}}))
}

func (r *Replica) hasPurged(position lsn.Position) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.purged >= position
}
