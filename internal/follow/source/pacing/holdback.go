package pacing

import "time"

// PostgreSQL's sender is one process, and writes each message by itself. While TCP's window is open, each
// is a packet, which costs more than making the message. While it is closed, they only join a queue.
//
// So the window is kept narrow, and while the sender is pressed, a message is read only some time after it
// was sent. More than a window is then always waiting, and it leaves in full packets.
const (
	// Within maxTrip, narrowWindow carries more than a sender makes of ordinary rows. A primary that is
	// further away gets a window that is steered.
	narrowWindow = 16 << 10
	maxTrip      = 250 * time.Microsecond
	// maxSegment lets several segments fit the window. Loopback's own would never be sent.
	maxSegment = 4000

	// In longestHold even ordinary commits fill two windows. But every commit waits for it, and a sender that has
	// a backlog fills them in shortestHold. So the hold is that, and one part in holdShare of the sender's lateness.
	shortestHold, longestHold = 2 * time.Millisecond, 8 * time.Millisecond
	holdShare                 = 4

	// A sender is pressed if one read brings busyBytes, and a large transaction is arriving or its commits
	// were sent later than holding them would make them. It is taken to stay so for a while after each.
	busyBytes  = 4 << 10
	LargeBytes = 64 << 10
	afterLarge = 30 * time.Millisecond
	// The clocks can be compared only while reads are not held. So a stream that nobody waits for is left alone for compareFor in compareEvery.
	compareFor, compareEvery = 100 * time.Millisecond, 5 * time.Second
	// A busy stream's last message is younger than freshFor, unless more are queued behind it.
	freshFor = time.Millisecond
)

// Holdback decides when to read. Its times are on the primary's clock or on the node's, and those need not agree.
type Holdback struct {
	// These are about the last read: when it returned, when its last message was sent, the least time from
	// a commit to its sending, and whether it ended amid a large transaction.
	readAt, SentAt, lag time.Duration
	committed, Large    bool
	// Unhurried is set while the commits come by another way first. Holding them then costs nothing, and spares the sender.
	Unhurried bool

	// offset is the node's clock less the primary's, with the time in transit.
	offset time.Duration
	// leastLag is about what the primary's disk takes. It rises slowly, so that it can be learnt again.
	leastLag, leastLagAt time.Duration
	pressedUntil         time.Duration
	started              bool
}

// NoteCommit takes the time of a commit in the last message.
func (h *Holdback) NoteCommit(at time.Duration) {
	if lag := h.SentAt - at; !h.committed || lag < h.lag {
		h.lag, h.committed = lag, true
	}
}

// age is how long the last message had waited when it was read.
func (h *Holdback) age() time.Duration { return h.readAt - h.SentAt - h.offset }

// hold is how long after its sending a message is read while the sender is pressed.
func (h *Holdback) hold() time.Duration {
	if h.Unhurried {
		return longestHold
	}
	return min(shortestHold+max(0, h.lag-h.leastLag)/holdShare, longestHold)
}

// pause says how long to wait before the next read, if the sender is pressed. The last read got some bytes.
func (h *Holdback) pause(now time.Duration, bytes int) (_ time.Duration, pressed bool) {
	if h.SentAt == 0 {
		return 0, false
	}
	// A message cannot arrive before it was sent. That it seems late tells of the clocks only if it was
	// not held back, and no others were queued behind it.
	if offset := h.readAt - h.SentAt; offset < h.offset || !h.started {
		h.offset, h.started = offset, true
	} else if h.readAt >= h.pressedUntil && bytes < narrowWindow/2 {
		h.offset += (offset - h.offset) / 16
	}
	late := false
	if h.committed {
		h.leastLag, h.leastLagAt = max(0, min(h.lag, h.leastLag+(now-h.leastLagAt)/1000)), now
		late, h.committed = h.lag > 2*h.leastLag+longestHold, false
	}
	switch {
	case h.Unhurried:
		if now%compareEvery > compareFor {
			h.pressedUntil = now + longestHold
		}
	case bytes < busyBytes:
	case h.Large:
		h.pressedUntil = now + afterLarge
	case late:
		h.pressedUntil = max(h.pressedUntil, now+longestHold)
	}
	return h.SentAt + h.offset + h.hold() - now, now < h.pressedUntil
}
