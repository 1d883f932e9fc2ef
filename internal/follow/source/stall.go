package source

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

const (
	// A stall is counted in looks, so that a pause of this process is none.
	stallLookEvery = 250 * time.Millisecond
	// stallLimit is the first. It is costlyPatience times as long while another stream would have much to read again.
	stallLimit, costlyPatience = 20 * time.Second, 4
)

// ErrStalled ends a stream that gets the log and does not do its work. Another node may do better.
var ErrStalled = errors.New("the reader makes no progress")

// passage is how far commits have got through a stream.
type passage struct {
	// arrived and taken are the positions of the last commit from the socket, and of the last that Next gave.
	arrived, taken atomic.Uint64
	// awaited is set during Next.
	awaited atomic.Bool
}

// watchProgress ends a stream whose commits do not pass or whose slot does not move. Each wait has its own
// bound, but a link that trickles or a statement that fails again and again passes them all. A commit that waits for a synchronous standby is no
// stall, since no other stream could pass it. The database may be the cause in other ways too, so the limit grows.
func (st *Stream) watchProgress(ctx context.Context) error {
	var taken, answers uint64
	var heldFor, unconfirmedFor time.Duration
	for wait.Sleep(ctx, stallLookEvery) == nil {
		takenBefore, answersBefore := taken, answers
		taken, answers = st.passage.taken.Load(), st.fence.Awaited()
		works := taken != takenBefore || answers != answersBefore
		heldFor += stallLookEvery
		if works || taken >= st.passage.arrived.Load() || !st.passage.awaited.Load() {
			heldFor = 0
		}
		unconfirmedFor += stallLookEvery
		if !st.guard.asking.Load() || st.guard.answered.Swap(false) {
			unconfirmedFor = 0
		}
		limit := st.source.stallPatience.Stretch(st.source.stallLimit)
		stalledFor := max(heldFor, unconfirmedFor)
		if stalledFor < limit || st.Costly() && stalledFor < costlyPatience*limit {
			continue
		}
		if st.source.stallPatience.Outlast(limit); stalledFor == heldFor {
			return fmt.Errorf("%w: commits have arrived, and none has passed for %v", ErrStalled, heldFor)
		}
		return fmt.Errorf("%w: it has been unable to move the slot for %v", ErrStalled, unconfirmedFor)
	}
	return nil
}
