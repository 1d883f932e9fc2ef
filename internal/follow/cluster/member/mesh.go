package member

import (
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
)

// Status is the only message between members. Each sends one to each of the others about ten times
// a second. It describes the sender in full, so a lost one does not matter.
type Status struct {
	From string
	// Incarnation is random, and tells a restarted node from the one before.
	Incarnation uint64
	// Stamp is the sender's clock, which began with its process. It comes back in Echo and Vouch.
	Stamp time.Duration
	// Format is that of the sender's directory, and passes from Host to Host. Up to release 0.3.0 it is zero.
	Format int
	// Zone is the operator's name for the sender's place, if any.
	Zone string
	// Distance is a bare round trip to the primary, or zero if that is unknown.
	Distance time.Duration
	// Assigned is the Parent that the sender was last given, which the next reader keeps.
	Assigned string

	// Database is the one that the sender follows, once it has been there.
	Database Database
	// Record passes from Host to Host, also between nodes that have yet to find the same Database.
	// Timeline is the part of it that release 0.2.0 sends and reads.
	Record   lsn.Timeline
	Timeline lsn.FlatTimeline
	// OptionsNumber and Options are the Host's too, and count only between kin. The second is sent only while some peer lacks it.
	OptionsNumber int64
	Options       string
	// Revocations is the digest of the sender's list. The Host sets it, and the options, unless they are Withheld.
	Revocations uint64
	// Uninformed is the age of the sender's Informed.AsOf, and Cleared its Informed.Through. Only a sender with Informs says them,
	// or keeps the revocations in the lease.
	Informs    bool
	Uninformed time.Duration
	Cleared    lsn.Position
	// Unsettled is set until the sender knows whose notes are on its disk.
	Unsettled bool

	History lsn.History
	Head    lsn.Position
	Disk    Disk
	Forked  lsn.History
	// Spare is the history of a replica that the sender could go back to.
	Spare lsn.History

	// Term is set while the sender believes that it holds the lease, and Leading while its
	// heartbeats also succeed. Version is then that of the control row.
	Term    uint64
	Leading bool
	Version uint64
	// Founding is set while that reader starts a new history.
	Founding bool
	// Orphan is set if the sender hears of no reader, and Polling if it is watching the control row.
	Orphan, Polling bool
	// Guest is set if the sender may have a connection to the primary, and is not the reader.
	Guest bool
	// Cold is set unless the sender has watched the database's roles since before its Head. Earlier releases never set it.
	Cold bool
	// Unfit is set if the sender has just had trouble with the primary or as the reader.
	Unfit bool
	// Hangs counts its calls to the primary that were slow to fail, in this outage.
	Hangs uint16
	// RoundTrip is how long its last call to the primary took, or zero if that is unknown.
	RoundTrip time.Duration
	// Loading is set while the sender receives a checkpoint or a large batch.
	Loading bool
	Leaving bool
	Load    Load
	// BusyFor is how long the cluster must stay awake, as far as the sender knows. Up to release 0.3.0, MayIdle is never set.
	MayIdle bool
	BusyFor time.Duration
	// Peers is sent now and then, so that every node comes to know every other.
	Peers []string
	// Roster is the sender's saved one. It comes with Peers, and so does Origin.
	Roster []string
	Origin Origin

	// The rest is about the recipient, as it was in the incarnation For.
	For uint64
	// Echo is the last Stamp that the sender got. When it rises, the link works both ways.
	Echo time.Duration
	// Vouch is a proof as of one of the recipient's stamps.
	Vouch chain.Proof
	// Hurry is the last Stamp that the recipient was asked to vouch for as soon as it can.
	Hurry time.Duration
	// Listed says that the recipient is in the sender's saved roster, and Withheld that it is told nothing of the sender's notes.
	Listed, Withheld bool
	// The reader tells each node whom to follow, and one that it is next in line. It gives the one after that the standby's address in Backs.
	Parent  string
	Standby bool
	Backs   string
	// Understudy tells a node to warm up as a standby would, but to leave the lease to the standby.
	Understudy bool
}

type mesh struct {
	peers                  []*peer // sorted by address
	announceAt, gossipedAt time.Duration
	// vouchedAt is when a proof last prompted statuses to all, or is about to.
	vouchedAt time.Duration
}

type peer struct {
	address string
	Status  // the last one
	// metAt is when the peer became known, and heardAt when its echo last rose.
	metAt, heardAt, redialedAt time.Duration
	// fedAt is when it was last seen to get more of the log, or to want none.
	fedAt time.Duration
	slip  slip
	// kin is set once the peer's process is known to follow this node's database, and foreign while it
	// has a reader of another.
	kin, foreign bool
	// mate is set if what both remember says that they are of one cluster, and the database has not said otherwise.
	mate bool
	// leads and hearsReader are its own word, whether it is kin or not. roster is the last that it has sent.
	leads, hearsReader bool
	roster             []string
	// hasLaterOptions is what the Host last said, and awaited a status whose revocations it has yet to cover.
	hasLaterOptions bool
	awaited         *tidings
	// agreedAt is when the peer last had no revocation that this node lacks, by this node's clock.
	agreedAt time.Duration
	// gone is set if nothing listens at the address, as was last found at goneAt.
	gone       bool
	shunUntil  time.Duration
	questions  []question
	vouchGiven chain.Proof
	// benchedUntil is how long any other is preferred as the standby.
	benchedUntil time.Duration
	// hurriedAt is the Hurry that it is sent.
	hurriedAt time.Duration
}

func (p *peer) silentSince() time.Duration { return max(p.metAt, p.heardAt) }

// live reports whether a peer is part of this node's cluster, and in touch.
func (m *Member) live(p *peer) bool { return m.heard(p) && p.kin }

// InTouch reports whether the peer at an address is live.
func (m *Member) InTouch(address string) bool { return m.live(m.peer(address)) }

func (m *Member) heard(p *peer) bool {
	return p != nil && !p.gone && !p.Leaving && m.awake-p.heardAt < silentAfter
}

func (m *Member) search(address string) (int, bool) {
	return slices.BinarySearchFunc(m.mesh.peers, address, func(p *peer, a string) int { return strings.Compare(p.address, a) })
}

// peer returns nil for an unknown address.
func (m *Member) peer(address string) *peer {
	if i, found := m.search(address); found {
		return m.mesh.peers[i]
	}
	return nil
}

func (m *Member) meet(address string) {
	if i, found := m.search(address); !found && address != m.address && address != "" {
		m.mesh.peers = slices.Insert(m.mesh.peers, i, &peer{address: address, metAt: m.awake, heardAt: longAgo, agreedAt: longAgo})
	}
}

// livePeers returns the live peers that pass a test, by address.
func (m *Member) livePeers(test func(*peer) bool) []*peer {
	var found []*peer
	for _, p := range m.mesh.peers {
		if m.live(p) && test(p) {
			found = append(found, p)
		}
	}
	return found
}

func anyPeer(*peer) bool { return true }

// leader returns the live peer that leads, if any. Of two believers it takes the later.
func (m *Member) leader() *peer {
	var leader *peer
	for _, p := range m.mesh.peers {
		if p.Leading && m.live(p) && (leader == nil || p.Version > leader.Version) {
			leader = p
		}
	}
	return leader
}

// Receive takes a peer's status.
func (m *Member) Receive(now time.Duration, status Status) {
	m.now = now
	m.meet(status.From)
	p := m.peer(status.From)
	if p == nil || status.Incarnation == p.Incarnation && status.Stamp < p.Stamp {
		return
	}
	old, wasLive, wasHeard := p.Status, m.live(p), m.heard(p)
	status = m.admit(p, status)
	if status.Incarnation != old.Incarnation {
		p.benchedUntil, p.awaited, p.gone = 0, nil, false // Something listens there again, though it may not hear this node.
		p.questions, p.vouchGiven, p.heardAt, p.metAt, old.Echo, old.Hurry = nil, chain.Proof{}, longAgo, m.awake, 0, 0
	}
	if status.For != m.incarnation {
		status.Echo, status.Vouch, status.Parent, status.Standby, status.Backs = old.Echo, chain.Proof{}, old.Parent, old.Standby, old.Backs
		status.Understudy = old.Understudy
	}
	p.Status = status
	if status.Head != old.Head || status.Loading || status.Disk.Backlogged || !wasLive {
		p.fedAt = m.awake
	}
	if status.Echo > old.Echo {
		p.heardAt, p.gone = m.awake, false
	}
	for _, address := range status.Peers {
		m.meet(address)
	}
	m.noteBusy(p)
	m.noteFork(p)
	m.noteQuestion(p, status.Hurry > old.Hurry)
	m.noteVouch(p)
	m.noteLeader(p, old)
	m.hearNotes(p)
	if status.Incarnation != old.Incarnation || !wasLive && m.live(p) || !wasHeard && m.heard(p) {
		m.send(p, m.status(true)) // Answering at once makes both ends live within two round trips.
	}
	if status.Term != 0 || old.Term != 0 {
		m.act() // What any other peer says can wait for the next tick.
	}
	m.announceIfDue()
}

// Gone reports that nothing listens at a peer's address.
func (m *Member) Gone(address string) {
	if p := m.peer(address); p != nil {
		if s := &m.candidacy; !p.gone && p.Term != 0 && s.standby {
			s.pollNow = true
		}
		p.gone = true
		if m.candidacy.pollNow {
			m.act()
		}
	}
}

// isListed reports whether an address stays known however long it is silent.
func (m *Member) isListed(address string) bool {
	return slices.Contains(m.join, address) || slices.Contains(m.notes.Roster, address)
}

func (m *Member) tendPeers() {
	m.mesh.peers = slices.DeleteFunc(m.mesh.peers, func(p *peer) bool {
		return m.awake-p.silentSince() > forgetAfter && !m.isListed(p.address)
	})
	for _, p := range m.mesh.peers {
		if m.awake-max(p.silentSince(), p.redialedAt) > redialAfter {
			p.redialedAt = m.awake
			m.host.Redial(p.address)
		}
	}
}

// announceSoon sends statuses at the end of the current event.
func (m *Member) announceSoon() { m.mesh.announceAt = m.awake }

// announceVouches has statuses sent for a proof: at once for heartbeats at their usual pace, and hardly more often for early ones.
func (m *Member) announceVouches() {
	mesh := &m.mesh
	if mesh.vouchedAt <= m.awake {
		mesh.vouchedAt = max(m.awake, mesh.vouchedAt+vouchEvery)
	}
	mesh.announceAt = min(mesh.announceAt, mesh.vouchedAt)
}

func (m *Member) announceIfDue() {
	if m.awake >= m.mesh.announceAt && !m.leaving {
		m.announce()
	}
}

func (m *Member) announce() {
	m.mesh.announceAt = m.awake + announceEvery
	if m.isIdle() {
		m.mesh.announceAt = m.awake + beatEvery // Longer gaps would make peers slower to see a silence.
	}
	gossip := m.awake-m.mesh.gossipedAt >= gossipEvery
	if gossip {
		m.mesh.gossipedAt = m.awake
	}
	if m.reader != nil {
		m.arrange()
	}
	status := m.status(gossip)
	for _, p := range m.mesh.peers {
		if gossip || m.awake-p.silentSince() < redialAfter {
			m.send(p, status)
		}
	}
}

func (m *Member) status(withPeers bool) Status {
	status := Status{
		From: m.address, Incarnation: m.incarnation, Stamp: m.now, Database: m.database,
		History: m.history, Head: m.head.Position, Disk: m.disk, Forked: m.forked, Spare: m.spare,
		Orphan: m.orphan(), Polling: m.polling(), Guest: m.guest(), Unfit: m.unfit(), Hangs: m.candidacy.hangs, Leaving: m.leaving, Load: m.load,
		Loading: m.feed.Kind == Fetch || m.feed.partial, RoundTrip: m.candidacy.roundTrip, Cold: m.cold(),
		Zone: m.zone, Distance: m.distance, Assigned: m.relay.assigned, MayIdle: m.idle.after > 0, BusyFor: m.busyFor(),
		Unsettled: m.notes.unsettled, Informs: true, Uninformed: m.now - m.informed.AsOf, Cleared: m.informed.Through,
	}
	if r := m.reader; r != nil {
		status.Term, status.Leading, status.Version = r.term, m.leading(), r.row.Version
		status.Founding = r.created != 0
	}
	if withPeers {
		status.Roster, status.Origin = m.notes.Roster, m.notes.origin
		for _, p := range m.mesh.peers {
			if m.heard(p) && (p.kin || p.Database == 0) {
				status.Peers = append(status.Peers, p.address)
			}
		}
	}
	return status
}

func (m *Member) send(p *peer, status Status) {
	status.For, status.Echo, status.Vouch, status.Hurry = p.Incarnation, p.Stamp, p.vouchGiven, p.hurriedAt
	status.Listed, status.Withheld = slices.Contains(m.notes.Roster, p.address), !m.sharesWith(p)
	if r := m.reader; r != nil {
		status.Parent, status.Standby, status.Understudy = r.parents[p.address], p.address == r.standby, p.address == r.understudy
		if p.address == r.second {
			status.Backs = r.standby
		}
	}
	m.host.Send(p.address, status)
}
