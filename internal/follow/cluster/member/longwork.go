package member

import "time"

// longWork is what a node knows of the work that a takeover would throw away. A reader is most likely to
// stall during such work, and may then be silent for about as long as that has taken.
type longWork struct {
	// waitedFor is how long the reader has been in touch while no heartbeat arrived, counted from flowingAt.
	// That is what a large transaction looks like, but also a slow takeover, or this node's own catching up.
	flowingAt, waitedFor time.Duration
	// rereadUntil is when the waits that have ended no longer count.
	rereadUntil time.Duration
	// costlyFor is set by the reader's own word, and runs down as heartbeats arrive.
	costlyFor time.Duration
	// A reader that is last heard before endedBy has ended, and not stalled.
	endedBy time.Duration
}

func (w *longWork) noteContact(at time.Duration, costly bool) {
	w.waitedFor = min(max(w.waitedFor, at-w.flowingAt), longWorkFor)
	if costly { // Heartbeats go on arriving between the blocks of such a transaction.
		w.costlyFor = longWorkFor
	}
}

func (w *longWork) noteProof(awake, gained time.Duration) {
	w.rereadUntil = max(w.rereadUntil, awake+min(w.waitedFor, rereadFor))
	w.flowingAt, w.waitedFor = awake, 0
	w.costlyFor = max(0, w.costlyFor-min(gained, beatEvery))
}

// noteHangUp follows the end of the connection for the reader's log, which a stalled process keeps open. Behind
// a proxy it is the only sign of a kill, since no port is closed. The last statuses may still be on their way.
func (w *longWork) noteHangUp(awake time.Duration) { w.endedBy = awake + settleFor }

// allowance is how long a reader that was last heard at some time may be silent for its work's sake.
func (w *longWork) allowance(contactAt time.Duration) time.Duration {
	if contactAt < w.endedBy {
		return 0
	}
	return max(w.waitedFor, w.rereadUntil-contactAt, w.costlyFor)
}
