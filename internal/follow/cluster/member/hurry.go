package member

import (
	"slices"
	"time"
)

// Whoever waits for a proof can have it sooner. The reader then makes an early heartbeat, and any other node sends
// its upstream a status that asks for the same. Only the pace changes: the proofs are those of proof.go.

const (
	// beatGap is the least time between two heartbeats of either kind. With one statement at a time, the primary
	// sees at most 200 in any second, however many nodes and users ask.
	beatGap = 5100 * time.Microsecond
	// hurryGap is the least time between two statuses that hurry.
	hurryGap = time.Millisecond
	// While this many heartbeats or hurried statuses are unanswered, the log is late, and more would not help.
	// They would also push out of their queues those that it is about to answer.
	maxOpenBeats, maxOpenHurries = 8, 32
)

// haste is the state of the proofs that are wanted early.
type haste struct {
	// wantedAt is the latest instant that somebody needs proved. It may be just ahead.
	wantedAt time.Duration
	// sent has the stamps of the hurried statuses that no proof covers, and sentAt is the last of all.
	sent   []time.Duration
	sentAt time.Duration
	// wakeAt is when the Host will call Wake, if waking is set.
	wakeAt time.Duration
	waking bool
}

// WantProof asks for proofs as soon as they can be had, until one is as of an instant or later.
// Every commit that is in the primary's log by then is also flushed, and so sent.
func (m *Member) WantProof(now, asOf time.Duration) {
	m.now = now
	m.want(asOf)
}

// want acts in an event of its own, since a proof answers only the statuses that came before its instant.
func (m *Member) want(asOf time.Duration) {
	m.haste.wantedAt = max(m.haste.wantedAt, asOf)
	if m.reader != nil {
		m.wakeAt(m.reader.begunAt + beatGap)
	} else {
		m.wakeAt(m.haste.sentAt + hurryGap)
	}
}

func (m *Member) wakeAt(at time.Duration) {
	if h := &m.haste; !h.waking || at < h.wakeAt {
		h.wakeAt, h.waking = at, true
		m.host.WakeAfter(max(0, at-m.now))
	}
}

// Wake answers the Host's WakeAfter.
func (m *Member) Wake(now time.Duration) {
	m.now, m.haste.waking = now, false
	switch {
	case m.leaving:
	case m.reader != nil:
		m.act()
	default:
		m.hurryUpstream()
	}
}

// needsEarlyBeat is false for a reader that may have been deposed, or that would not see the heartbeat soon.
func (m *Member) needsEarlyBeat() bool {
	r := m.reader
	streaming := m.feed.Kind == Stream && m.feed.linked
	return m.haste.wantedAt >= r.begunAt && streaming && m.leading() && m.candidacy.failures == 0 && len(r.beats) < maxOpenBeats
}

// hurryUpstream does not repeat a status that is lost. The next ordinary one says the same.
func (m *Member) hurryUpstream() {
	h, upstream := &m.haste, m.peer(m.feed.Peer)
	h.sent = slices.DeleteFunc(h.sent, func(stamp time.Duration) bool { return stamp <= m.provedAt })
	if h.wantedAt < h.sentAt || m.feed.Kind != Follow || upstream == nil || len(h.sent) >= maxOpenHurries {
		return
	}
	if m.now-h.sentAt >= hurryGap {
		h.sent, h.sentAt, upstream.hurriedAt = append(h.sent, m.now), m.now, m.now
		m.send(upstream, m.status(false))
	}
	if h.wantedAt >= h.sentAt {
		m.wakeAt(h.sentAt + hurryGap)
	}
}
