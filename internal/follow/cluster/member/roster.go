package member

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// quorum is the reader's record of what a majority of the roster has on disk.
type quorum struct {
	durable lsn.Position
	// metAt is when a majority last kept up.
	metAt time.Duration
	// Until contestedUntil, nodes that are cut off from the reader may not have had time to take the lease.
	contestedUntil time.Duration
}

func (m *Member) tendRoster() {
	// A roster that waits for the database is decided again, since a node may have come back meanwhile.
	r := m.reader
	var waiting []string
	if r.wanted != nil && r.wanted.History == r.lease.History {
		waiting, r.wanted = r.wanted.Roster, nil
	}
	if m.feed.Kind == Stream && m.feed.linked && m.forked != m.history {
		m.confirm()
		m.reviseRoster(waiting)
	} else {
		r.quorum.metAt = m.awake
	}
}

// durable returns how much of this node's history another has on disk.
func (m *Member) durable(address string) lsn.Position {
	if address == m.address {
		return m.disk.Durable
	}
	if p := m.peer(address); p != nil && p.History == m.history {
		return p.Disk.Durable
	}
	return 0
}

// confirm stays one step behind the majority, so that those nodes always have a commit that a new
// stream will repeat. See reaches.
func (m *Member) confirm() {
	r := m.reader
	if len(r.lease.Roster) == 0 {
		return
	}
	positions := make([]lsn.Position, len(r.lease.Roster))
	for i, address := range r.lease.Roster {
		positions[i] = m.durable(address)
	}
	slices.Sort(positions)
	durable := min(positions[(len(positions)-1)/2], m.head.Position)
	if durable > r.quorum.durable && r.quorum.durable > r.confirmed {
		r.confirmed = r.quorum.durable
		m.host.Confirm(r.confirmed)
	}
	r.quorum.durable = durable
}

// keepsUp is false for a node whose disk is more than dropAfter behind, for whatever reason.
func (m *Member) keepsUp(address string) bool {
	return m.durable(address) >= m.heads.at(m.awake-dropAfter)
}

// sound reports whether a peer is in a state to count.
func (m *Member) sound(p *peer) bool {
	return m.live(p) && p.History == m.history && m.keepsUp(p.address)
}

// reviseRoster adds the nodes that keep up and drops those that do not. That takes a majority of the
// old roster, or a reader that is cut off would make itself a majority. Without one it waits until
// it is unopposed, and for majorityFor at most: the log can be rebuilt from the primary, so the worst outcome is resets.
func (m *Member) reviseRoster(waiting []string) {
	r := m.reader
	roster := []string{m.address}
	for _, p := range m.mesh.peers {
		if m.sound(p) || slices.Contains(r.lease.Roster, p.address) && m.keepsUp(p.address) && !p.Leaving {
			roster = append(roster, p.address)
		}
	}
	slices.Sort(roster)
	m.noteContest()
	if m.majorityAgrees() {
		r.quorum.metAt = m.awake
	} else if !m.unopposed() && m.awake-r.quorum.metAt < majorityFor {
		return
	}
	if r.wanted == nil && !slices.Equal(roster, r.lease.Roster) {
		if !slices.Equal(roster, waiting) {
			m.logger.Info("changing the roster", "from", r.lease.Roster, "to", roster)
		}
		wanted := r.lease
		wanted.Roster = roster
		r.wanted = &wanted
	}
}

// noteContest allows for what delays a takeover: a database that does not answer, and long work. See leaseTimeout.
func (m *Member) noteContest() {
	r := m.reader
	if !m.leading() {
		r.quorum.contestedUntil = max(r.quorum.contestedUntil, m.awake+dropAfter)
	} else if m.disk.Costly || m.awake-r.readAt > dropAfter/2 {
		r.quorum.contestedUntil = m.awake + longWorkFor + dropAfter
	}
}

// unopposed reports whether the database has settled who goes on. A majority that could reach it would
// have taken the lease by now, so the nodes that are missing are no majority, or can serve nobody.
func (m *Member) unopposed() bool {
	r := m.reader
	return len(r.lease.Roster) > 0 && m.awake >= max(r.quorum.metAt+dropAfter, r.quorum.contestedUntil)
}

func (m *Member) majorityAgrees() bool {
	voters := m.reader.lease.Roster
	if len(voters) == 0 {
		voters = []string{m.address}
		for _, p := range m.livePeers(anyPeer) {
			voters = append(voters, p.address)
		}
	}
	votes, seats := 0, len(voters)
	for _, address := range voters {
		m.meet(address)
		if p := m.peer(address); p == nil || p.Leaving || m.sound(p) {
			votes++
		} else if m.excused(p) {
			seats--
		}
	}
	return 2*votes > seats
}

// excused reports whether a peer is known to be of no use, as against out of reach: its process has
// ended, or it says so itself. Waiting for it would only make the database keep log.
func (m *Member) excused(p *peer) bool {
	return p.gone || m.live(p) && (p.Disk.Stalled || p.Disk.Backlogged)
}
