package member

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A revocation is confirmed once the lease has it, and most nodes. Each statement on the control row tells the reader the
// lease's list, and each status passes on how old its sender's knowledge is. A node whose knowledge is older than InformedFor
// serves nobody, and the command waits that long for one that has just fallen silent. So no node that serves can lack it.

// InformedFor is how long a node may rely on its list of revocations.
const InformedFor = 2 * time.Second

// Informed says how current a node's revocations are. Its times are on the node's own clock.
type Informed struct {
	// AsOf is when the lease had no others.
	AsOf time.Duration
	// Through is a position in the log before which no other was confirmed.
	Through lsn.Position
	// AgreedAt is when most of the roster had no others, which counts while the database is down.
	AgreedAt time.Duration
}

// tidings is what a status says, once its list is covered.
type tidings struct {
	digest       uint64
	sentAt, asOf time.Duration
	history      lsn.History
	through      lsn.Position
}

func (m *Member) inform(asOf time.Duration, history lsn.History, through lsn.Position) {
	if history != m.history {
		through = 0
	}
	// A peer may have an entry that was confirmed while the database was down.
	hasNews := func(p *peer) bool { return p.awaited != nil && m.heard(p) && m.now-p.agreedAt > InformedFor }
	if m.notes.unsettled || m.now-m.informed.AsOf > InformedFor && slices.ContainsFunc(m.mesh.peers, hasNews) {
		asOf = longAgo
	}
	m.informed.AsOf, m.informed.Through = max(m.informed.AsOf, asOf), max(m.informed.Through, through)
	m.host.Inform(m.informed)
}

func (m *Member) hearRevocations(p *peer) {
	if !m.sharesWith(p) || p.Withheld || p.For != m.incarnation || p.Echo == 0 {
		p.awaited = nil
		return
	}
	told := &tidings{digest: p.Revocations, sentAt: p.Echo, asOf: longAgo, history: p.History, through: p.Cleared}
	if p.kin && !p.Unsettled && (p.Informs || p.Leading || m.leader() == nil) {
		told.asOf = p.Echo - p.Uninformed
	}
	// While revocations keep coming, the latest status is never covered. So an earlier one waits.
	if m.redeem(p, p.awaited) {
		p.awaited = nil
	}
	if !m.redeem(p, told) && p.awaited == nil {
		p.awaited = told
	}
}

func (m *Member) redeem(p *peer, told *tidings) bool {
	if told == nil || !m.host.Covers(p.address, p.Incarnation, told.digest) {
		return false
	}
	p.agreedAt = max(p.agreedAt, told.sentAt)
	m.inform(told.asOf, told.history, told.through)
	return true
}

func (m *Member) tendRevocations() {
	n := &m.notes
	if m.now-m.informed.AsOf < InformedFor/2 || len(n.Roster) == 0 || n.unsettled && (n.otherSecret || len(n.Roster) == 1 && !m.databaseIsDown()) {
		return
	}
	times := make([]time.Duration, len(n.Roster))
	for i, address := range n.Roster {
		times[i] = m.now
		if address != m.address {
			times[i] = m.peer(address).agreedAt
		}
	}
	slices.Sort(times)
	m.informed.AgreedAt = times[(len(times)-1)/2]
	m.host.Inform(m.informed)
}

// databaseIsDown reports whether no reader is known, and some node has tried in vain to be one.
func (m *Member) databaseIsDown() bool {
	somePeer := func(test func(*peer) bool) bool {
		return slices.ContainsFunc(m.mesh.peers, func(p *peer) bool { return m.heard(p) && m.sharesWith(p) && test(p) })
	}
	if m.leader() != nil || m.Leads() || somePeer(func(p *peer) bool { return p.hearsReader }) {
		return false
	}
	return m.unfit() || somePeer(func(p *peer) bool { return p.Unfit })
}

// mayServeUnseen reports whether a node that lacks an entry may be serving, on the database's side of a cut.
// This node's roster may be old, so those of its peers count too. A refused connection proves nothing, since a firewall refuses
// like a stopped node, and one that has said goodbye may be the first to come back.
func (m *Member) mayServeUnseen(stored []string) bool {
	known := slices.Clone(m.notes.Roster)
	for _, p := range m.mesh.peers {
		if slices.Contains(stored, p.address) {
			known = append(known, p.roster...)
		} else if p.kin {
			known = append(known, p.address)
		}
	}
	return slices.ContainsFunc(known, func(address string) bool {
		p := m.peer(address)
		idle := p != nil && m.heard(p) && p.Database == 0
		return !idle && !slices.Contains(stored, address)
	})
}

// RevokedIn gives the sealed list in a document of the control row.
func RevokedIn(document string) string {
	l, _ := parseLease(document) // Answered reports a bad one.
	return l.Revoked
}

// Incarnation is that of this node's statuses.
func (m *Member) Incarnation() uint64 { return m.incarnation }

// Leads reports whether the node holds the lease, and renews it.
func (m *Member) Leads() bool { return m.reader != nil && m.leading() }

// KeepRevoked has a reader put a sealed list into the lease, for as long as that has the one which the Host has read.
func (m *Member) KeepRevoked(read, wanted string) {
	if r := m.reader; r != nil {
		r.revoked.read, r.revoked.wanted = read, wanted
		m.amendLease()
		m.act()
	}
}

// Spread says where an entry of the revocations is.
type Spread struct {
	// Stored have it in force and on disk.
	Stored []string `json:"stored"`
	// Away are out of touch, and take it before they serve again.
	Away []string `json:"away,omitempty"`
	// Failed are in touch, or were a moment ago, and have not confirmed it.
	Failed []string `json:"failed,omitempty"`
	// InDatabase says that the lease has it.
	InDatabase bool `json:"in_database"`
}

// Verdict is the state of a command that changes the revocations.
type Verdict struct {
	Spread
	Confirmed bool
	// Ask lists the peers to pass the entry to.
	Ask []string
}

// Judge takes the nodes that have stored an entry, and whether the lease has it. Names has the names of the
// nodes that answer at Unheard addresses.
func (m *Member) Judge(stored []string, inDatabase bool, names map[string]string) Verdict {
	v := Verdict{Spread: Spread{Stored: slices.Sorted(slices.Values(stored)), InDatabase: inDatabase}}
	if !slices.Contains(stored, m.address) {
		v.Failed = []string{m.address}
	}
	roster := m.notes.Roster
	counts := func(p *peer) bool { return p != nil && (p.kin || p.mate || m.isListed(p.address)) }
	for _, p := range m.mesh.peers {
		name, stopped := names[p.address], p.gone || p.Leaving
		switch {
		case slices.Contains(stored, p.address):
			if p.leads && m.heard(p) && !inDatabase {
				v.Ask = append(v.Ask, p.address)
			}
		case !counts(p), name != p.address && (name == m.address || counts(m.peer(name))):
		case m.sharesWith(p) && !stopped && m.awake-p.heardAt < InformedFor+settleFor:
			v.Failed, v.Ask = append(v.Failed, p.address), append(v.Ask, p.address)
		default:
			v.Away = append(v.Away, p.address)
		}
	}
	leader := m.leader()
	lacking := slices.DeleteFunc(slices.Clone(roster), func(address string) bool { return slices.Contains(stored, address) })
	most := len(stored) > len(v.Away) && 2*len(lacking) < max(len(roster), 1)
	withoutDatabase := leader != nil && !leader.Informs || len(roster) > 0 && !m.mayServeUnseen(stored) && m.databaseIsDown()
	v.Confirmed = len(v.Failed) == 0 && most && (inDatabase || withoutDatabase)
	return v
}
