package member

import (
	"errors"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// reader is the state of the node that holds the lease. Two nodes may both believe so for a moment.
// They then build the same chain, and confirm only what a majority holds, so that does no harm.
type reader struct {
	term  uint64
	row   Row
	lease lease
	// wanted is a change to the lease that has yet to be made, and swapped is set if the last
	// statement was such a change.
	wanted  *lease
	swapped bool

	beatNumber        uint64
	beatAt, renewedAt time.Duration
	beats             []beat // begun, and not yet seen in the stream
	// begunAt is when the last heartbeat of either kind began, in real time.
	begunAt time.Duration
	// mayEvict is set by a sign that the lease holds, and used up by each attempt on the slot. So a
	// deposed reader cannot go on evicting its successor.
	mayEvict bool

	// created is the history that this node has declared and is to copy.
	created   lsn.History
	createdAt time.Duration
	// officeAt is when the term began.
	officeAt time.Duration
	// revoked is the list that the Host wants in the lease, in the place of the one that it has read there.
	revoked struct{ read, wanted string }
	// confirmed is the slot's position, as far as is known.
	confirmed lsn.Position
	// workingAt is when the slot was last being read, and hopefulAt when somebody last had the data.
	workingAt, hopefulAt time.Duration
	// copyAt is when it will give up on a longer log and copy the tables, or zero if it awaits none.
	copyAt time.Duration
	// readAt is when the slot last gave a commit, or a reason to be opened again.
	readAt time.Duration
	// inheritUntil is how long it may take log from its peers, before it reads the slot.
	inheritUntil time.Duration

	// slowFor is how long a link has been too slow lately, and freeAt when there was last no long work.
	slowFor, freeAt time.Duration

	quorum  quorum
	parents map[string]string
	// second takes over if this node and the standby are lost together.
	standby, second string
	// understudy becomes the standby once it has warmed up.
	understudy string
	// farFor is how long the standby has been much nearer to the primary.
	farFor time.Duration
	// backedAt is when there was last a standby, or no peer to be one.
	backedAt time.Duration
}

type beat struct {
	number  uint64
	begunAt time.Duration
}

func (m *Member) takeOffice(row Row, l lease) {
	m.logger.Info("this node is now the reader")
	m.candidacy.standby, m.candidacy.understudy, m.candidacy.backs, m.relay.assigned = false, false, "", ""
	// Seizing counts as a heartbeat, which leaves the connection to the opening of the log.
	m.reader = &reader{
		term: row.Beat.Term, row: row, lease: l, mayEvict: true, officeAt: m.awake,
		beatAt: m.awake, begunAt: longAgo, renewedAt: m.awake, workingAt: m.awake, hopefulAt: m.awake, readAt: m.awake, backedAt: m.awake,
		quorum: quorum{metAt: m.awake}, freeAt: m.awake, inheritUntil: m.awake + inheritFor,
	}
	m.relay.retryAt = m.awake
	m.stayAwake(unquietFor)
	m.announceSoon()
}

func (m *Member) resign(reason string) {
	if m.reader == nil {
		return
	}
	m.logger.Info("this node is no longer the reader", "reason", reason)
	m.reader, m.candidacy.contactAt, m.candidacy.flowingAt = nil, m.awake, m.awake
	if m.feed.Kind == Stream || m.feed.Kind == Copy {
		m.start(Feed{})
	}
	m.announceSoon()
}

func (m *Member) giveWay(reason string) {
	m.candidacy.unfitUntil = m.awake + unfitFor
	m.resign(reason)
}

func (m *Member) leading() bool { return m.awake-m.reader.renewedAt < silentAfter }

// renewed takes the row as the reader's last statement left it.
func (m *Member) renewed(row Row, l lease) {
	r := m.reader
	if row.Beat.Term != r.term || l.Holder != m.address {
		m.resign("another node asked for the lease")
		return
	}
	if l.History != r.lease.History {
		r.confirmed, r.hopefulAt, r.quorum = 0, m.awake, quorum{metAt: m.awake}
	}
	if row.Version != r.row.Version {
		r.wanted = nil
	}
	r.row, r.lease, r.renewedAt, r.mayEvict = row, l, m.awake, true
}

func (m *Member) lead() {
	if m.hasSuccessor() && (m.disk.Stalled || m.feed.Kind == Stream && m.feed.linked && !m.disk.Costly && !m.keepsUp(m.address)) {
		m.giveWay("its disk does not keep up")
		return
	}
	m.leadFeed()
	r := m.reader
	if r == nil || m.candidacy.call != nil {
		return
	}
	// A slow primary makes a heartbeat always due, so the two statements take turns.
	switch {
	case r.wanted != nil && !r.swapped:
		r.swapped = true
		m.ask(Call{Kind: Swap, Old: r.row, Document: r.wanted.document()})
	case m.awake-r.beatAt >= m.beatPace()-TickEvery/2:
		m.beat(Heartbeat)
	case m.needsEarlyBeat():
		m.beat(EarlyBeat)
	}
}

// beat begins a heartbeat, or has the node woken when it may.
func (m *Member) beat(kind CallKind) {
	r := m.reader
	if m.now-r.begunAt < beatGap {
		m.wakeAt(r.begunAt + beatGap)
		return
	}
	if kind == Heartbeat {
		r.beatAt, r.swapped = m.awake, false
	}
	r.beatNumber++
	r.beats, r.begunAt = enqueue(r.beats, beat{r.beatNumber, m.now}), m.now
	m.ask(Call{Kind: kind, Beat: entry.Beat{Term: r.term, Number: r.beatNumber}, Idle: m.isIdle()})
}

// hasSuccessor reports whether a peer could do what this reader is doing.
func (m *Member) hasSuccessor() bool {
	if m.feed.Kind == Stream {
		return m.reader.standby != ""
	}
	return len(m.livePeers(func(p *peer) bool { return !p.Unfit })) > 0
}

// streamEnded gives way if a stream has brought no commit, and none has come for a while. Heartbeats
// are small, so they renew the lease over a link that loses the log.
func (m *Member) streamEnded(err error) {
	r, s := m.reader, &m.candidacy
	r.mayEvict = false
	if errors.Is(err, ErrReopen) {
		r.readAt = m.awake
	}
	if errors.Is(err, ErrStalled) && r.standby != "" {
		m.giveWay("it makes no progress")
	} else if m.feed.opened && m.head.Position == m.feed.After && r.standby != "" && m.awake-r.readAt > s.patience.stretch(giveWayAfter) {
		s.patience.grow()
		m.giveWay("it gets no log from the database")
	}
}

// leadFeed reads the slot if this node can continue the history, and otherwise sees to it that it can.
func (m *Member) leadFeed() {
	r := m.reader
	history := r.lease.History
	r.copyAt = 0
	switch {
	case history == 0 || history == m.forked:
		m.newHistory()
	case history == r.created:
		if !m.awaitsOptions() {
			m.useSlot(Copy)
		}
	case history == m.history && m.reaches(r.confirmed):
		r.hopefulAt = m.awake
		if m.inherits() {
			break
		}
		m.useSlot(Stream)
		m.watchSelf()
		return
	default:
		m.recoverHistory()
	}
	r.workingAt = m.awake
}

// watchSelf hands the lease to the standby if this node is holding up the whole cluster.
func (m *Member) watchSelf() {
	r := m.reader
	if m.starvesMajority() {
		m.giveWay("its statuses reach most nodes, and its log does not")
		return
	}
	timeout, reason := m.timeToOpen(), "it cannot open the log"
	if m.feed.opened {
		timeout, reason = lagFor, "its disk or its tables are too far behind"
	}
	if m.feed.opened && !m.disk.Backlogged {
		r.workingAt = m.awake
	} else if r.standby != "" && m.awake-r.workingAt > m.candidacy.patience.stretch(timeout) {
		m.candidacy.patience.grow()
		m.giveWay(reason)
	}
}

// timeToOpen allows for the way to the database, unless the standby has a shorter one and would open the log sooner.
func (m *Member) timeToOpen() time.Duration {
	roundTrip := m.candidacy.roundTrip
	if standby := m.peer(m.reader.standby); standby != nil && standby.RoundTrip > 0 {
		roundTrip = min(roundTrip, standby.RoundTrip)
	}
	return giveWayAfter + openingTrips*roundTrip
}

// starvesMajority reports whether most of the roster is in touch, and yet gets none of this node's
// log. A link that loses only large packets does that. Those nodes hear a reader, so they would wait.
func (m *Member) starvesMajority() bool {
	roster, since := m.reader.lease.Roster, m.awake-giveWayAfter
	starved := m.livePeers(func(p *peer) bool {
		if parent := m.peer(m.reader.parents[p.address]); m.live(parent) && parent.fedAt >= since {
			return false // A large batch is still on its way down the tree.
		}
		return p.fedAt < since && p.History == m.history && p.Head < m.heads.at(since) && slices.Contains(roster, p.address)
	})
	return 2*len(starved) > len(roster)
}

// reaches reports whether a stream from the slot's position would include this node's last commit.
// That overlap is the only way to tell that the primary has not been restored to its past.
func (m *Member) reaches(confirmed lsn.Position) bool {
	return m.head.Position > confirmed || m.head.IsOrigin() && m.head.Position == confirmed
}

func (m *Member) useSlot(kind FeedKind) {
	r := m.reader
	if (m.feed.Kind != kind || m.feed.History != r.lease.History) && r.mayEvict && m.awake >= m.relay.retryAt {
		r.mayEvict = false
		m.settle(!m.notes.otherSecret)
		m.start(Feed{Kind: kind, History: r.lease.History, Generation: r.lease.Generation, Skip: m.heads.before(m.head.Position)})
		m.feed.firstBeat = r.beatNumber + 1
	}
}

func (m *Member) newHistory() {
	r := m.reader
	if m.feed.Kind != NoFeed {
		m.start(Feed{})
	}
	if r.wanted == nil || r.wanted.History == r.lease.History {
		r.created, r.createdAt = r.lease.History.Next(m.rand.Uint64()), m.awake
		wanted := r.lease
		wanted.Origin = m.originOf(r.created, r.lease)
		wanted.History, wanted.Generation, wanted.Roster = r.created, r.lease.Generation+1, nil
		r.wanted = &wanted
		m.announceSoon()
	}
}

// recoverHistory gets what the slot no longer has from a peer, or in the end starts a new history.
func (m *Member) recoverHistory() {
	r := m.reader
	holders := m.livePeers(func(p *peer) bool {
		return p.History == r.lease.History && p.Forked != p.History && p.Head > r.confirmed
	})
	replaceable := slices.ContainsFunc(holders, func(p *peer) bool { return !p.Unfit })
	switch {
	case r.wanted != nil && r.wanted.History != r.lease.History:
	case m.feed.Kind == Reopen || len(holders) == 0 && m.spare == r.lease.History:
		r.hopefulAt = m.awake
		m.reopen()
	case len(holders) == 0:
		if waited, limit := m.awake-r.hopefulAt, m.waitForHolders(); waited >= limit {
			m.logger.Warn("no node can continue the history, so the tables will be copied again")
			m.newHistory()
		} else if waited > settleFor {
			r.copyAt = r.hopefulAt + limit
			m.complain("waiting for a node with a longer log, before copying the tables again", "roster", r.lease.Roster, "left", (limit - waited).Round(time.Second))
		}
	case replaceable && m.history != r.lease.History:
		m.giveWay("it has no copy of the tables, and another node has")
	case replaceable && m.awake-r.readAt > giveWayAfter:
		m.candidacy.behind = r.confirmed
		m.giveWay("its log is far behind another node's")
	default:
		r.hopefulAt = m.awake
		m.follow()
	}
}

// waitForHolders says how long to hope for a node that can continue the history. The first node up
// after an outage may have the shortest log, and a new copy resets every subscriber. A majority's
// word is not enough: some of them may have replaced the disks or the logs that they confirmed with.
func (m *Member) waitForHolders() time.Duration {
	l := m.reader.lease
	present, foreign, known := 0, 0, m.history == l.History
	for _, address := range l.Roster {
		m.meet(address)
		known = known || slices.Contains(m.join, address)
		if p := m.peer(address); p == nil || m.live(p) {
			present++
		} else if m.heard(p) && p.foreign {
			foreign++
		}
	}
	switch {
	case len(m.livePeers(func(p *peer) bool { return p.Spare == l.History })) > 0:
	case present == len(l.Roster):
		return settleFor
	case foreign > 0:
		return strangersFor // The database is a copy, with the original's roster.
	case present == 0 && !known && (len(l.Roster) == 1 || slices.Contains(m.join, m.address)):
		return strangersFor // This node replaces a single one, or its list is that of another cluster.
	}
	return majorityFor
}

// Opened reports that a Stream starts after the slot's confirmed position.
func (m *Member) Opened(id uint64, confirmed lsn.Position) {
	if id != m.feed.ID {
		return
	}
	m.reader.confirmed = confirmed
	if m.reaches(confirmed) {
		m.feed.opened, m.feed.linked = true, m.head.Position == confirmed
	} else {
		m.start(Feed{})
	}
}

// Streamed takes the next entries of a Stream.
func (m *Member) Streamed(now time.Duration, id uint64, run *chain.Run) {
	if id != m.feed.ID {
		return
	}
	m.now = now
	if m.feed.linked || m.findHead(run) {
		if batch := run.Link(m.head); batch != nil {
			m.append(batch)
			m.reader.readAt = m.awake
		}
		m.noteBeat(run)
	}
	m.announceIfDue()
}

// findHead looks for this node's last commit in the overlap. A restored primary keeps its identity
// and its slot, and shows itself only by going past that commit without it, or by not getting there.
func (m *Member) findHead(run *chain.Run) bool {
	items := run.Items()
	i := slices.IndexFunc(items, func(item chain.Item) bool { return item.Position >= m.head.Position })
	newBeat := run.Beat.Term == m.reader.term && run.Beat.Number >= m.feed.firstBeat
	switch {
	case i >= 0 && items[i].Position == m.head.Position && items[i].CommitMicros == m.head.CommitMicros:
		m.feed.linked = true
	case i >= 0 || newBeat:
		m.fork("the primary has lost commits that this node holds")
		m.start(Feed{})
	}
	return m.feed.linked
}

func (m *Member) noteBeat(run *chain.Run) {
	r := m.reader
	for run.Beat.Term == r.term && len(r.beats) > 0 && r.beats[0].number <= run.Beat.Number {
		if b := r.beats[0]; b.number == run.Beat.Number {
			m.prove(chain.Proof{History: m.history, Position: run.BeatPosition, At: b.begunAt})
		}
		r.beats = r.beats[1:]
	}
}
