package member

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Besides the reader, only one node watches the control row: the standby that the reader names, or the second that it
// names once both are lost, or else the first in line of those that hear no reader. That is what keeps the number of database
// connections the same for a cluster of any size.

// candidacy is a node's relation to the lease.
type candidacy struct {
	standby, understudy bool
	// watchedFrom is that of the last Row.
	watchedFrom lsn.Position
	// backs is the standby's address, on the node that is second in line.
	backs string
	// contactAt is when there was last a sign of a working reader.
	contactAt time.Duration
	// decodedFor is how long the reader has been in touch while no heartbeat arrived, counted from
	// flowingAt. That is what a large transaction looks like. It runs down again as heartbeats arrive.
	flowingAt, decodedFor time.Duration
	// signAt is when a status of the reader's or any of the log last came, and silence is the longest gap
	// lately within one term. signer is that reader, and signTerm its term.
	signAt, silence time.Duration
	signer          string
	signTerm        uint64
	// A reader that was last heard before endedBy has ended, and not stalled.
	endedBy time.Duration
	// lonelyUntil spreads out the nodes that start together and cannot reach those that they join.
	lonelyUntil, restUntil, unfitUntil time.Duration

	// behind is the slot's position when the node last gave way for its short log. It is unfit until it is past
	// that, or two such nodes would hand the lease to each other.
	behind lsn.Position

	// founded is the last history that the node has seen without a roster, at foundedAt.
	founded   lsn.History
	foundedAt time.Duration

	// abandoned is the last term whose holder said that it had stopped.
	abandoned uint64

	// companyAt is when a peer that is not known to be kin was last heard to have data.
	companyAt time.Duration

	call                *call
	polledAt, visitedAt time.Duration
	// roundTrip is how long the last call took. It is zero from a break in the calls until the next answer.
	roundTrip time.Duration
	// keepUntil is how long the connection of the last call stays open.
	keepUntil time.Duration
	pollNow   bool
	reached   bool
	refused   bool
	failures  int
	// failure is why the last call failed, at failedAt.
	failure  error
	failedAt time.Duration
	// refusal is the last failure that needs an operator.
	refusal error
	// seizeFailed is set from a Seize that failed until one that succeeds.
	seizeFailed bool
	// hangs counts the calls that were slow to fail, since the last answer or proof.
	hangs       uint16
	absentSince time.Duration
	seen        Row
	seenAt      time.Duration
	// leftLongWork is set once the node has handed on long work for a slow link, until the cluster has caught up. Every link may be as slow.
	leftLongWork bool
	// slowLinkAt is when the node last gave way for a slow link.
	slowLinkAt   time.Duration
	linkPatience patience
	patience     patience
	// movedAt is when the node last gave way for its distance.
	movedAt      time.Duration
	movePatience patience
}

func (m *Member) orphan() bool {
	return m.reader == nil && m.awake-m.candidacy.contactAt >= silentAfter
}

func (m *Member) polling() bool { return m.awake-m.candidacy.polledAt < silentAfter }

func (m *Member) unfit() bool {
	s := &m.candidacy
	behind := s.behind != 0 && m.history == m.current && !m.reaches(s.behind)
	return behind || m.awake < s.unfitUntil || m.disk.Stalled || s.call != nil && m.awake-s.call.askedAt > slowCall+loginTrips*m.distance
}

func (m *Member) noteLeader(p *peer, old Status) {
	s := &m.candidacy
	if p.Leading && p == m.leader() {
		// A reader that has lost its way to the database can learn it only from here.
		if r := m.reader; r != nil && !m.leading() && p.Version > r.row.Version {
			m.giveWay("another node has taken over")
		}
		m.learnDatabase(p.Database, p.Echo)
		if m.orphan() {
			s.flowingAt = m.awake
		}
		s.contactAt, s.standby, s.understudy, s.backs = max(s.contactAt, p.heardAt), p.Standby, p.Understudy, p.Backs
		m.relay.assigned = cmp.Or(p.Parent, m.relay.assigned)
		if p.Term != s.signTerm {
			s.signer, s.signTerm, s.signAt = p.address, p.Term, m.awake
		}
		s.noteSign(p.heardAt)
		s.decodedFor = min(max(s.decodedFor, s.contactAt-s.flowingAt-m.IdleLag()), longWorkFor)
		if p.Disk.Costly { // Heartbeats go on arriving between the blocks of such a transaction.
			s.decodedFor = longWorkFor
		}
	}
	if old.Term != 0 && p.Term == 0 {
		s.abandoned, s.pollNow = old.Term, true
	}
}

func (s *candidacy) noteSign(at time.Duration) {
	if gap := at - s.signAt; gap > 0 && s.signTerm != 0 {
		s.signAt, s.silence = at, max(s.silence-gap/forgetSilence, min(gap, leaseFor))
	}
}

// stopped reports whether the reader that named this node has fallen silent altogether. One that merely
// waits for the database goes on sending statuses. A process that is killed is silent long before it
// is gone, because the kernel frees its memory before it closes its sockets.
func (m *Member) stopped(row Row, l lease) bool {
	s := &m.candidacy
	return s.standby && row.Beat.Term == s.signTerm && len(l.Roster) > 0 && m.awake-s.signAt >= max(m.silenceLimit(m.peer(s.signer)), s.allowance())
}

// silenceLimit is longer for a peer that said it was strained, unless its process is known to have ended. See journal/a-strained-reader.md.
func (m *Member) silenceLimit(p *peer) time.Duration {
	s := &m.candidacy
	limit := max(stoppedAfter, 2*s.silence)
	if p != nil && p.Load.Strained && s.contactAt >= s.endedBy {
		limit = max(limit, leaseFor)
	}
	return s.patience.stretch(limit)
}

// noteHangUp follows the end of the connection for the reader's log, which a stalled process keeps open. Behind
// a proxy it is the only sign of a kill, since no port is closed. The last statuses may still be on their way.
func (s *candidacy) noteHangUp(awake time.Duration) { s.endedBy = awake + settleFor }

// allowance is how long the reader may be silent for its work's sake.
func (s *candidacy) allowance() time.Duration {
	if s.contactAt < s.endedBy {
		return 0
	}
	return s.decodedFor
}

// stepsUp reports whether this node is the second, and both the reader and the standby are lost, or have lost the database.
func (m *Member) stepsUp() bool {
	s := &m.candidacy
	lost := func(address string, signAt time.Duration) bool {
		p := m.peer(address)
		return p != nil && (p.gone || p.Leaving || p.Unfit && !p.Leading && m.orphan() && !m.unfit() || m.awake-max(p.heardAt, signAt) >= m.silenceLimit(p))
	}
	return s.backs != "" && lost(s.backs, longAgo) && lost(s.signer, s.signAt)
}

// MayWarmUp reports whether the node's connection is free to prepare for a takeover, since none is in sight.
func (m *Member) MayWarmUp() bool {
	s := &m.candidacy
	holder := m.peer(s.signer)
	doubted := m.awake-s.signAt > announceEvery+TickEvery || holder != nil && holder.gone
	return m.reader == nil && (s.call == nil || s.call.Kind == Read) && (!s.standby || !doubted || m.orphan())
}

// noteProof takes how much later the proof is than the one before.
func (s *candidacy) noteProof(awake, gained time.Duration) {
	s.contactAt, s.flowingAt, s.decodedFor, s.patience = awake, awake, max(0, s.decodedFor-min(gained, beatEvery)), 0
	s.hangs = 0
}

func (m *Member) standBy() {
	s := &m.candidacy
	if m.stepsUp() {
		m.logger.Info("the reader and its standby are both lost, so this node stands by")
		s.standby, s.backs, s.pollNow = true, "", true
	}
	if s.standby && m.orphan() && m.unfit() {
		s.standby = false
	}
	every := beatEvery
	stillFor, silent := m.awake-s.seenAt, m.awake-s.signAt > announceEvery
	if overdue := stillFor > m.beatPace() || silent && stillFor > beatEvery; s.standby && overdue && stillFor < 2*leaseFor && s.failures == 0 {
		every = TickEvery / 2 // The lease may be about to run out.
	}
	if s.call == nil && (s.pollNow || m.awake-s.polledAt >= every) && (s.standby || m.rehearses() || m.firstInLine()) && m.hasRoom() {
		m.poll(Read)
	}
}

// rehearses reports whether the node polls only to warm up.
func (m *Member) rehearses() bool {
	return m.candidacy.understudy && !m.candidacy.standby && !m.orphan()
}

func (m *Member) poll(kind CallKind) {
	if !m.polling() || !m.guest() {
		m.announceSoon()
	}
	if !m.polling() {
		m.candidacy.roundTrip = 0
	}
	m.candidacy.polledAt, m.candidacy.pollNow = m.awake, false
	m.ask(Call{Kind: kind})
}

// firstInLine reports whether it falls to this node to find out what has become of the reader. The nodes
// that have yet to visit the database have a line of their own.
func (m *Member) firstInLine() bool {
	s := &m.candidacy
	if !m.orphan() || m.awake < s.restUntil {
		return false
	}
	troubled := m.troubledZones()
	own := lineRank(m.unfit(), s.hangs, m.polling(), troubled[m.zone], m.history == 0 || m.database == 0)
	var wait time.Duration
	alone := true
	for _, p := range m.mesh.peers {
		wait = max(wait, settleFor)
		if !m.heard(p) {
			if !p.gone && !p.Leaving && p.address < m.address {
				wait += turnFor
			}
			continue
		}
		alone = false
		waits := p.Orphan || m.database == 0 && p.Database == 0
		if rank := lineRank(p.Unfit, p.Hangs, p.Polling, troubled[p.Zone], p.History == 0); waits && (rank < own || rank == own && p.address < m.address) {
			return false
		}
	}
	if alone && m.awake < s.lonelyUntil {
		return false
	}
	if !alone && m.database != 0 && m.awake-s.visitedAt < beatEvery {
		return false // Statuses count only from the visit on.
	}
	return m.polling() || m.awake-s.contactAt >= silentAfter+wait
}

// troubledZones gives those in which a node has trouble with the database. The others there probably share its route.
func (m *Member) troubledZones() map[string]bool {
	troubled := map[string]bool{m.zone: m.unfit()}
	for _, p := range m.livePeers(func(p *peer) bool { return p.Unfit }) {
		troubled[p.Zone] = true
	}
	return troubled
}

// lineRank is lower for a better candidate. One that has started keeps its place, or each newcomer
// would open another connection. Those whose calls hang go to the back, so that each gets a turn.
func lineRank(unfit bool, hangs uint16, polling, troubled, empty bool) int {
	rank := int(hangs)
	if unfit {
		rank += math.MaxUint16 + 1
	}
	for _, worse := range []bool{!polling, troubled, empty} {
		rank *= 2
		if worse {
			rank++
		}
	}
	return rank
}

// consider decides, from a fresh look at the row, whether to take the lease.
func (m *Member) consider(row Row, l lease, asked *call) {
	s := &m.candidacy
	if row.Beat.Term != s.seen.Beat.Term && s.seen.Beat.Term != 0 {
		s.patience.grow()
	}
	beating := row.Beat.Term == s.seen.Beat.Term && row.Beat.Number > s.seen.Beat.Number
	if len(l.Roster) == 0 {
		s.founded, s.foundedAt = l.History, m.awake
	}
	if row != s.seen {
		s.seen, s.seenAt = row, m.awake
	}
	if m.rehearses() {
		return
	}
	stillFor := asked.askedAt - s.seenAt
	if l.Format < leaseFormat {
		m.succeed(row, l, beating, stillFor)
		return
	}
	m.meet(l.Holder)
	holder := m.peer(l.Holder)
	timeout := m.leaseTimeout(l)
	ours := l
	ours.Holder, ours.Earlier = m.address, m.earlierNodes(l, m.awake)
	switch {
	case l.Holder == "", row.Beat.Term == s.abandoned,
		s.standby && row.Beat.Term == s.signTerm && holder != nil && holder.gone,
		stillFor >= goneLeaseFor && (holder == nil || holder.gone || m.heard(holder) && holder.Term == 0 || m.stopped(row, l)),
		stillFor >= timeout:
		if holder != nil && !holder.gone && holder.Term != 0 {
			m.logger.Info("the reader has stalled, so this node takes the lease", "silent_for", m.awake-s.signAt, "no_heartbeat_for", stillFor)
		}
		m.seize(row, ours)
	case holder == nil && beating:
		m.complain("another node has this node's name, and reads the database: give each its own --advertise", "name", m.address)
	case holder == nil || !m.orphan() || m.heard(holder):
	case m.mayContest(l):
		if _, continues := m.starved(l); !continues {
			ours.History, ours.Roster = 0, nil // The nodes that have it are out of reach, so waiting for them is of no use.
		}
		if beating && m.awake-max(s.contactAt, holder.silentSince()) >= timeout {
			// Seize alone could lose every race with the heartbeats. This stops them first.
			m.logger.Warn("asking a reader that is cut off from most nodes to give way", "reader", l.Holder)
			m.ask(Call{Kind: Swap, Old: row, Document: ours.document()})
		}
	case beating && (m.awake-s.contactAt > redialAfter || len(m.livePeers(anyPeer)) == 0):
		m.rest(holder)
	}
}

// succeed takes over from an earlier release, once its nodes have stopped. Their history ends with them.
func (m *Member) succeed(row Row, l lease, beating bool, stillFor time.Duration) {
	switch {
	case beating:
		m.host.Stop(fmt.Errorf("the node %s of an earlier release follows this database. %s", l.Holder, UpgradeSteps))
	case stillFor >= retiredFor:
		m.seize(row, lease{Format: leaseFormat, Holder: m.address, Generation: l.Generation})
	}
}

// leaseTimeout is longer while a takeover would throw away long work, which is also when a reader is
// most likely to stall: a first copy, or a large transaction.
func (m *Member) leaseTimeout(l lease) time.Duration {
	s := &m.candidacy
	if len(l.Roster) == 0 {
		return max(s.patience.stretch(leaseFor), longWorkFor)
	}
	return max(s.patience.stretch(leaseFor)+m.wayAllowance(m.peer(l.Holder)), s.allowance())
}

func (m *Member) seize(row Row, l lease) {
	m.ask(Call{Kind: Seize, Old: row, Beat: entry.Beat{Term: m.rand.Uint64()>>1 | 1}, Document: l.document()})
}

// starved gives this node and the others that hear no reader, and whether one of them could read on from the slot.
// That lets go only of what most of the roster has, and so what one of any half of it has.
func (m *Member) starved(l lease) (addresses []string, continues bool) {
	holders := 0
	add := func(address string, history, spare lsn.History) {
		addresses = append(addresses, address)
		if slices.Contains(l.Roster, address) && cmp.Or(history, spare) == l.History {
			holders++
		}
	}
	add(m.address, m.history, m.spare)
	for _, p := range m.livePeers(func(p *peer) bool { return p.Orphan }) {
		add(p.address, p.History, p.Spare)
	}
	return addresses, 2*holders >= len(l.Roster)
}

// mayContest reports whether those nodes should take the lease from one that is renewing it.
// That must not cost the history, unless it has only just begun without them.
func (m *Member) mayContest(l lease) bool {
	s := &m.candidacy
	starved, continues := m.starved(l)
	switch {
	case len(l.Roster) == 0:
		return false // Each side would start the first copy again.
	case continues && !slices.Contains(l.Roster, l.Holder):
		return true // It has taken the lease in a stall of the database, and is waiting for these nodes' log.
	}
	served := 1
	for _, address := range l.Roster {
		if address != l.Holder && !slices.Contains(starved, address) {
			served++
		}
	}
	justBegun := s.founded == l.History && m.notes.History != l.History && m.awake-s.foundedAt < majorityFor
	return len(starved) > served && (continues || justBegun)
}

// rest leaves the database alone for a while, because the reader works and this node is cut off.
func (m *Member) rest(holder *peer) {
	s := &m.candidacy
	s.restUntil = m.awake + time.Second + m.jitter(2*turnFor*time.Duration(len(m.mesh.peers)))
	// The standby that the reader named may not have heard that it was replaced.
	s.standby = s.standby && m.awake-s.contactAt < redialAfter
	if m.awake-holder.silentSince() >= redialAfter {
		m.complain("cannot reach the node that reads the database: check its peer address and the cluster secret", "reader", holder.address)
	}
}
