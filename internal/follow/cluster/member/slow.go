package member

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A reader whose link or whose cores are too slow for the log still renews its lease, since heartbeats and statuses are small.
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
	case m.lacksCores():
		reason = "it lacks the cores to follow the log, and its standby has more"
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

// lacksCores reports whether the reader is behind with nothing to spare, beside a standby that could get much more.
// Among nodes that are all as slow, a takeover would only add to the work.
func (m *Member) lacksCores() bool {
	const little, muchMore = 0.1, 1.5
	standby := m.peer(m.reader.standby)
	behind := m.feed.Kind == Stream && m.feed.opened && m.now-m.provedAt > slipAfter
	return behind && standby != nil && m.load.KnowsSpare && m.load.Spare < little && standby.Load.Spare > little && standby.Load.Cores > muchMore*m.load.Cores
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
