package member

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Beside the tables, a node keeps notes that must outlast a restore of the database: the setup's options, and the
// revocations. So the database cannot vouch for them, and the disk may be another cluster's. A node therefore remembers who
// its cluster is. It holds its notes back until it has found that cluster again, and drops them if it has found another.

const (
	// optionsFor bounds the wait of a first copy for the options of the reader's peers.
	optionsFor = 2 * time.Second
	maxFormer  = 64
)

// Memory says whose notes are on a disk.
type Memory struct {
	// History is the last that the node has held on the database's word, and Roster the last that it has heard of, sorted.
	History lsn.History
	Roster  []string
	// Former has the latest of the nodes that have left the roster. They may come back, and go on without this one.
	Former []string
}

type notes struct {
	Memory
	unsettled, otherSecret bool
	// strangersSince is when the current history was first found in the hands of strangers alone, or zero.
	strangersSince time.Duration
}

// isMate stands in for the database while one of the two nodes has yet to reach it. A node on a copy of the
// whole disk has this node's history, but is not in its roster.
func (m *Member) isMate(p *peer, status Status) bool {
	n := &m.notes
	listed := slices.Contains(n.Roster, p.address) || len(n.Roster) == 0 && status.Listed
	alike := status.History == n.History || !n.unsettled && (status.History == 0 || n.History == 0)
	return listed && alike && (p.kin || m.database == 0 || status.Database == 0)
}

// sharesWith reports whether revocations pass between this node and a peer.
func (m *Member) sharesWith(p *peer) bool { return p.mate || p.kin && !m.notes.unsettled }

// hearNotes follows each status.
func (m *Member) hearNotes(p *peer) {
	m.judgeNotes()
	p.hasLaterOptions = p.kin && !m.notes.unsettled && m.host.LearnOptions(p.Status)
	if p.Roster != nil {
		p.roster = p.Roster
	}
	switch leads := p.Leading && p == m.leader() && p.History == m.current; {
	case len(p.Roster) > 0 && !p.Unsettled && (leads || p.mate && len(m.notes.Roster) == 0):
		m.remember(p.Roster)
	case leads && !p.Informs && p.Peers != nil: // An earlier release tells no roster.
		m.remember(slices.Compact(slices.Sorted(slices.Values(append([]string{p.address}, p.Peers...)))))
	}
	m.hearRevocations(p)
}

// readLease follows each statement on the control row, whose revocations the Host has merged.
func (m *Member) readLease(l lease, asked *call) {
	if m.judgeNotes(); l.History == m.history && len(l.Roster) > 0 {
		m.remember(l.Roster)
	}
	m.inform(asked.begunAt, asked.history, asked.head)
}

func (m *Member) tendNotes() {
	m.judgeNotes()
	m.remember(m.notes.Roster)
}

func (m *Member) remember(roster []string) {
	n, next := &m.notes, Memory{History: m.notes.History, Roster: roster}
	if m.history != 0 && m.history == m.current {
		next.History = m.history
	}
	if n.unsettled || next.History == n.History && slices.Equal(roster, n.Roster) {
		return
	}
	former := slices.DeleteFunc(slices.Concat(n.Former, n.Roster), func(address string) bool { return slices.Contains(roster, address) })
	next.Former = former[max(0, len(former)-maxFormer):]
	n.Memory = next
	for _, address := range roster {
		m.meet(address)
	}
	m.host.Remember(next)
	if m.reader != nil {
		m.mesh.gossipedAt = longAgo
		m.announceSoon()
	}
}

// judgeNotes looks for a tie to the cluster that follows this node's database. The history is the best, and outlasts a change of
// the secret. A restore ends it, and then only the secret and the names of the other nodes are left.
func (m *Member) judgeNotes() {
	n := &m.notes
	if !n.unsettled {
		return
	}
	holders := m.livePeers(func(p *peer) bool { return p.History != 0 && p.History == m.current })
	switch {
	case n.History != 0 && n.History == m.current:
		m.settle(true)
	case len(m.livePeers(func(p *peer) bool { return p.Founding })) > 0,
		slices.ContainsFunc(holders, func(p *peer) bool {
			return slices.Contains(n.Roster, p.address) || slices.Contains(n.Former, p.address)
		}):
		m.settle(!n.otherSecret)
	case len(holders) == 0:
		n.strangersSince = 0
	case n.strangersSince == 0:
		n.strangersSince = m.awake
	case m.awake-n.strangersSince >= silentAfter:
		m.settle(false)
	}
}

func (m *Member) settle(own bool) {
	n := &m.notes
	if !n.unsettled {
		return
	}
	n.unsettled = false
	if m.host.Settle(own); !own {
		n.Memory = Memory{}
		for _, p := range m.mesh.peers {
			p.mate, p.awaited, p.agreedAt = false, nil, longAgo
		}
	}
	m.host.Remember(n.Memory)
	m.announceSoon()
}

// awaitsOptions holds back a first copy, which after a restore would publish a table that only a peer knows to be left out.
func (m *Member) awaitsOptions() bool {
	return m.feed.Kind != Copy && m.awake-m.reader.createdAt < optionsFor &&
		slices.ContainsFunc(m.mesh.peers, func(p *peer) bool {
			return m.heard(p) && !p.foreign && (p.Unsettled || p.hasLaterOptions || p.kin && p.Withheld)
		})
}
