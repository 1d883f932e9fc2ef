package member

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// A cluster is idle once no node has had a client for IdleAfter. Its reader then beats less often, within the same lease, and
// lets the Host check the database's address less often. So a proof from such a time is good for readiness, but not for a client.
//
// Every status says for how long its sender knows the cluster to be busy, and every recipient passes that on. The statuses that
// a proof answers have therefore woken the reader before it began that proof's heartbeat, by whatever relays they came.

// busyLogBytes is how much log in a second keeps the cluster awake, so that the slot of a busy database moves as often as ever.
const busyLogBytes = 256 << 10

// idleness is in real time.
type idleness struct {
	after, busyUntil, wokeAt time.Duration
}

// busyFor is zero while the cluster is idle.
func (m *Member) busyFor() time.Duration {
	if m.load.Serving {
		return m.idle.after
	}
	return max(0, m.idle.busyUntil-m.now)
}

func (m *Member) isIdle() bool { return m.idle.after > 0 && m.busyFor() == 0 }

// beatPace is the time between the heartbeats that renew the lease.
func (m *Member) beatPace() time.Duration {
	if m.isIdle() {
		return idleBeatEvery
	}
	return beatEvery
}

func (m *Member) stayAwake(duration time.Duration) {
	r := &m.idle
	if r.after > 0 && r.busyUntil <= m.now && duration > 0 {
		r.wokeAt = m.now
		m.announceSoon()
	}
	r.busyUntil = max(r.busyUntil, m.now+duration)
}

func (m *Member) noteBusy(p *peer) {
	switch {
	case p.foreign:
	case p.MayIdle:
		m.stayAwake(p.BusyFor)
	default:
		m.stayAwake(m.idle.after)
	}
}

func (m *Member) watchUse() {
	if m.load.Serving {
		m.stayAwake(m.idle.after)
	} else if m.reader != nil && !m.readsQuietly() {
		m.stayAwake(unquietFor)
	}
}

// readsQuietly is false while the log moves, and while the lease or the slot may be contested. A peer that has
// fallen silent may soon take this node for stopped, unless it sees heartbeats.
func (m *Member) readsQuietly() bool {
	missing := func(address string) bool {
		p := m.peer(address)
		return address != m.address && (!m.live(p) || m.awake-p.heardAt > stoppedAfter-2*TickEvery)
	}
	return m.feed.Kind == Stream && m.feed.linked && !m.disk.Costly && m.leading() &&
		m.head.Position < m.heads.at(m.awake-time.Second)+busyLogBytes && !slices.ContainsFunc(m.reader.lease.Roster, missing)
}

// Rouse says that a client has come. The client may be served once Roused.
func (m *Member) Rouse(now time.Duration) {
	m.now = now
	if m.stayAwake(m.idle.after); !m.Roused() {
		m.want(m.idle.wokeAt)
	}
}

// Roused reports whether no proof from an idle time can count as fresh: a later one has come, or they are all too old.
func (m *Member) Roused() bool {
	return !m.isIdle() && (m.provedAt >= m.idle.wokeAt || m.now-m.idle.wokeAt > protocol.StaleAfter)
}

// IdleLag is how much older than usual the latest proof may be because the cluster is or was idle.
func (m *Member) IdleLag() time.Duration {
	if m.Roused() {
		return 0
	}
	return idleBeatEvery - beatEvery
}
