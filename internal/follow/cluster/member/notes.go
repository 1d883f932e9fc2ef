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
	optionsFor   = 2 * time.Second
	maxFormer    = 64
	maxForebears = 8
)

// Memory says whose notes are on a disk.
type Memory struct {
	// History is the last that the node has held on the database's word, and Roster the last that it has heard of, sorted.
	History lsn.History
	Roster  []string
	// Former has the latest of the nodes that have left the roster. They may come back, and go on without this one.
	Former []string
	// Held has the latest of its earlier histories, to any of which a restore may return.
	Held []lsn.History
}

// Origin says what a history has replaced. It tells the nodes that were away then from another cluster's.
type Origin struct {
	// Of is that history, and Histories has the latest of those before it.
	Of        lsn.History   `json:"of"`
	Histories []lsn.History `json:"histories"`
	// Nodes has the one that started it, and those that it or the lease remembered.
	Nodes []string `json:"nodes"`
}

// originOf is for a history that this node starts in the place of a lease's.
func (m *Member) originOf(history lsn.History, l lease) Origin {
	histories, nodes := append(slices.Clone(l.Origin.Histories), l.History), append(slices.Clone(l.Roster), m.address)
	if n := &m.notes; !n.otherSecret {
		histories, nodes = append(histories, n.History), append(nodes, n.Roster...)
	}
	histories = slices.Compact(slices.DeleteFunc(histories, func(h lsn.History) bool { return h == 0 }))
	slices.Sort(nodes)
	return Origin{history, histories[max(0, len(histories)-maxForebears):], slices.Compact(nodes)}
}

// isTiedTo takes no holder's word, since that may have come from the same other cluster a moment before. Nor does
// the node's own name count, which it keeps when its directory is swapped.
func (m *Member) isTiedTo(o Origin) bool {
	n := &m.notes
	held := func(history lsn.History) bool { return history == n.History || slices.Contains(n.Held, history) }
	known := func(address string) bool {
		return address != m.address && (slices.Contains(n.Roster, address) || slices.Contains(n.Former, address))
	}
	return o.Of != 0 && o.Of == m.current && (slices.ContainsFunc(o.Histories, held) || slices.ContainsFunc(o.Nodes, known))
}

type notes struct {
	Memory
	// origin is the last that the node has read, or heard from a reader.
	origin                 Origin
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
	if p.Origin.Of != 0 && (p.Leading || p.Origin.Of == m.current) {
		m.notes.origin = p.Origin
	}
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
	m.notes.origin = l.Origin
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
	next.Held = n.Held
	if n.History != 0 && n.History != next.History {
		next.Held = append(slices.Clone(n.Held[max(0, len(n.Held)+1-maxForebears):]), n.History)
	}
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
// the secret. A restore ends it, and then only the secret and the new one's Origin are left.
func (m *Member) judgeNotes() {
	n := &m.notes
	if !n.unsettled {
		return
	}
	holders := m.livePeers(func(p *peer) bool { return p.History != 0 && p.History == m.current })
	switch {
	case n.History != 0 && n.History == m.current:
		m.settle(true)
	case len(m.livePeers(func(p *peer) bool { return p.Founding })) > 0, m.isTiedTo(n.origin):
		m.settle(!n.otherSecret)
	case len(holders) == 0:
		n.strangersSince = 0
	case n.strangersSince == 0:
		n.strangersSince = m.awake
	case m.awake-n.strangersSince >= gossipEvery+settleFor:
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
