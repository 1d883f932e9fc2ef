package pacing

import "time"

// A fixed window would cap a distant stream, and one that is wide enough for any rate is never closed. So there the window follows
// the sender: it is what that makes in one round trip, less or more until its messages wait for as long as they would be held.
const (
	// maxSteeredTrip bounds the delay that a change of rate causes, which is about two round trips.
	maxSteeredTrip = 15 * time.Millisecond
	// leastWindow has room for more than two of steeredSegment, or each would wait for a delayed acknowledgement.
	steeredSegment, leastWindow = 1400, 6 << 10
	// While the sender is not pressed, the window has openShare times what it needs. TCP cannot take back what it has offered,
	// so a far wider one would take long to close.
	openShare, leastOpenWindow, maxWindow = 2, 64 << 10, 16 << 20
	// The rate is measured over a round trip, or leastSpan.
	leastSpan = 2 * time.Millisecond
)

// steering chooses the window of a distant stream. It does no I/O.
type steering struct {
	leastTrip, i, p time.Duration
	window          int
	// rate is the sender's, in bytes a nanosecond.
	rate float64

	// These are from the start of the present span.
	readAt, sentAt time.Duration
	bytes          int
	// waited adds up the ages of those bytes.
	waited float64
}

func newSteering(leastTrip time.Duration) *steering {
	return &steering{leastTrip: leastTrip, i: Integral, p: Proportion, window: leastOpenWindow}
}

// steer takes the last read, and gives the window.
func (s *steering) steer(h *Holdback, bytes int, pressed bool) int {
	s.bytes, s.waited = s.bytes+bytes, s.waited+float64(bytes)*float64(h.age())
	span := h.readAt - s.readAt
	if span < max(s.leastTrip, leastSpan) {
		return s.window
	}
	// The times of sending show the sender's rate even while the window holds it back. Amid one huge message they stand still.
	if made := h.SentAt - s.sentAt; made > 0 {
		span = max(made, span/4)
	}
	s.rate += (float64(s.bytes)/float64(span) - s.rate) / 2
	late := time.Duration(s.waited/float64(max(s.bytes, 1))) - h.hold()
	s.readAt, s.sentAt, s.bytes, s.waited = h.readAt, h.SentAt, 0, 0
	if pressed {
		s.window = max(int(s.rate*float64(max(s.leastTrip*s.i/10+late*10/s.p, s.leastTrip/4))), leastWindow)
	} else {
		s.window = max(int(s.rate*float64(openShare*(s.leastTrip+time.Millisecond)+max(0, late))), leastOpenWindow)
	}
	s.window = min(s.window, maxWindow)
	return s.window
}

var Integral, Proportion time.Duration = 10, 20
