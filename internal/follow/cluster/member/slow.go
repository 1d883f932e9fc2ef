package member

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A reader whose link is too slow for the log still renews its lease, since heartbeats and statuses are small.
// It hands over. Every link may be as slow, so it is more patient each time.
const (
	slowLinkFor = 2 * time.Second
	// slipAfter is how far behind the reader a node's log must be to count as slipping.
	slipAfter = 2 * time.Second
	// forgiveAfter is how long after a handover that patience is forgotten.
	forgiveAfter = 10 * time.Minute
)

// slip is where a peer stood when it last kept up with the reader.
type slip struct {
	head, gap lsn.Position
}

// watchLinks runs at each of a reader's ticks.
func (m *Member) watchLinks() {
	r, s := m.reader, &m.candidacy
	var reason string
	limit, longWork := s.linkPatience.stretch(slowLinkFor), m.disk.Costly || m.feed.Kind == Copy
	if !longWork {
		r.freeAt = m.awake
	}
	switch outrun := m.outrunsMajority(); {
	case longWork && m.disk.Choked && !s.leftLongWork && m.hasSuccessor():
		// By then the slow link has taken as long as all that would be lost.
		reason, limit = "its link from the database crawls", max(longWorkFor, (m.awake-r.freeAt)/2)
	case longWork:
	case m.disk.Choked && r.standby != "":
		reason = "its link from the database is too slow for the log"
	case outrun:
		reason = "its link to most nodes is too slow for the log"
	}
	if m.awake-s.slowLinkAt > forgiveAfter {
		s.linkPatience = 0
	}
	if reason == "" {
		r.slowFor = max(0, r.slowFor-TickEvery)
	} else if r.slowFor += TickEvery; r.slowFor > limit {
		s.slowLinkAt, s.leftLongWork = m.awake, s.leftLongWork || longWork
		s.linkPatience.grow()
		m.giveWay(reason)
	}
}

// outrunsMajority reports whether most of the roster gets the log, could take more, and yet falls further behind.
func (m *Member) outrunsMajority() bool {
	roster, due, outrun := m.reader.lease.Roster, m.heads.at(m.awake-slipAfter), 0
	for _, p := range m.mesh.peers {
		gap := m.head.Position - min(p.Head, m.head.Position)
		able := m.live(p) && p.History == m.history && !m.excused(p) && !p.Unfit && slices.Contains(roster, p.address)
		if !able || p.Head >= due || p.slip == (slip{}) {
			p.slip = slip{p.Head, gap}
		} else if p.Head > p.slip.head && gap > p.slip.gap {
			outrun++
		}
	}
	return 2*outrun > len(roster)
}
