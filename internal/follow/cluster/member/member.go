// Package member decides what one node of a cluster does: whether it reads the primary's log, whom
// it takes the log from otherwise, and how fresh it is.
//
// A Member is a pure state machine. Events go in, work goes out through a Host, and it owns no
// socket, disk, clock or goroutine, so the same code runs in a seeded simulation.
//
// The data needs no consensus, because the primary has ordered it. The few decisions that need one
// answer are made by compare-and-swap on the primary's control row. What peers say about each other
// only steers: a wrong guess costs time, and never an answer.
package member

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
)

// Config describes a node at its start.
type Config struct {
	// Address is where peers reach the node, and its name among them.
	Address string
	Join    []string
	// Zone names the nodes that are close together and may fail together. It may be empty.
	Zone string
	// History and Head describe the replica on disk. They are zero if there is none.
	History lsn.History
	Head    chain.Mark
	Rand    *rand.Rand
	Logger  *slog.Logger
	// IdleAfter is how long the cluster must have had no client to be idle. With zero it never is.
	IdleAfter time.Duration
	// Memory is nil for a disk that no node has used. OtherSecret says that it was saved under a secret which this node lacks.
	Memory      *Memory
	OtherSecret bool
	// LeastFormat is the Format that a peer needs to follow all that this node may log.
	LeastFormat int
}

// Member is one node's state. Its methods are not safe for concurrent use. Those that take now want
// the time since the node started, on a monotonic clock, read no earlier than the event.
type Member struct {
	host        Host
	address     string
	join        []string
	zone        string
	incarnation uint64
	rand        *rand.Rand
	logger      *slog.Logger

	// now is real time, and is used only for proofs. Timeouts use awake, which stands still while
	// the process does. A node that was paused or starved therefore blames nobody else for it.
	now, awake, tickedAt time.Duration

	history lsn.History
	head    chain.Mark
	disk    Disk
	heads   trail
	// diskCall is the last Disk.Call, which was first seen at diskCallAt.
	diskCall   uint64
	diskCallAt time.Duration
	// spare is the history of a replica that is still on disk, while the node tries for a better one.
	spare  lsn.History
	retold retold
	// hadData is set once the node has given up a replica.
	hadData bool
	// forked is a history whose nodes have been seen to disagree. It must be replaced.
	forked lsn.History
	// current is the history that the primary was last known to have, as of currentAt.
	current   lsn.History
	currentAt time.Duration
	provedAt  time.Duration
	// database is the one that this node's URL was last known to lead to, as of databaseAt.
	database   Database
	databaseAt time.Duration
	// distance is a bare round trip to it, which is to be measured again at remeasureAt.
	distance, remeasureAt time.Duration

	mesh      mesh
	notes     notes
	informed  Informed
	candidacy candidacy
	relay     relay
	feed      feed
	haste     haste
	idle      idleness
	reader    *reader // nil unless this node believes that it holds the lease
	leaving   bool
	load      Load
	parsed    parsedLease
	// leastFormat is Config's. A peer below it was last in touch at earlierAt.
	leastFormat int
	earlierAt   time.Duration

	complainAt time.Duration
}

// New returns a Member that acts from its first Tick.
func New(config Config, host Host) *Member {
	m := &Member{
		host: host, address: config.Address, join: config.Join, zone: config.Zone, rand: config.Rand, logger: config.Logger,
		incarnation: config.Rand.Uint64() | 1, history: config.History, head: config.Head, databaseAt: longAgo,
	}
	m.candidacy = candidacy{contactAt: -silentAfter, unfitUntil: longAgo, polledAt: longAgo, companyAt: longAgo}
	m.haste, m.mesh.vouchedAt = haste{wantedAt: longAgo}, longAgo
	m.idle = idleness{after: config.IdleAfter, busyUntil: config.IdleAfter}
	m.leastFormat, m.informed = config.LeastFormat, Informed{AsOf: longAgo, AgreedAt: longAgo}
	if config.Memory != nil {
		m.notes = notes{Memory: *config.Memory, unsettled: true, otherSecret: config.OtherSecret}
	}
	for _, address := range slices.Concat(config.Join, m.notes.Roster) {
		m.meet(address)
	}
	if len(config.Join) > 0 && !slices.Contains(config.Join, config.Address) {
		m.candidacy.lonelyUntil = m.jitter(lonelyStart)
	}
	return m
}

// Tick moves time on.
func (m *Member) Tick(now time.Duration) {
	m.awake += min(now-m.tickedAt, 2*TickEvery)
	m.now, m.tickedAt = now, now
	m.watchDisk()
	m.heads.record(m.awake, m.head.Position)
	m.tendPeers()
	m.tendNotes()
	m.tendRevocations()
	m.watchUse()
	m.watchLag()
	if m.reader != nil {
		m.tendRoster()
		m.amendLease()
		m.watchLinks()
	}
	if m.reader != nil {
		m.watchDistance()
	}
	m.act()
}

func (m *Member) watchDisk() {
	if m.disk = m.host.Disk(); m.disk.Call == 0 || m.disk.Call != m.diskCall {
		m.diskCall, m.diskCallAt = m.disk.Call, m.awake
	}
	limit := dropAfter
	if m.disk.Costly {
		limit = longWorkFor
	}
	if m.disk.Stalled = m.awake-m.diskCallAt > limit; m.disk.Stalled {
		m.complain("the disk does not answer", "for", (m.awake - m.diskCallAt).Round(time.Second))
	}
}

// Leave hands on the node's duties and tells its peers that it is going.
func (m *Member) Leave() {
	m.resign("the node is stopping")
	m.leaving = true
	m.start(Feed{})
	m.announce()
}

// act does whatever the state calls for. It is safe to call at any time.
func (m *Member) act() {
	switch {
	case m.leaving:
	case m.reader != nil:
		m.lead()
	case m.database == 0:
		m.visit()
	default:
		m.standBy()
		m.visit()
		m.follow()
	}
	m.announceIfDue()
}

// complain warns now and then of a state that lasts.
func (m *Member) complain(message string, args ...any) {
	if m.awake >= m.complainAt {
		m.complainAt = m.awake + complainEvery
		m.logger.Warn(message, args...)
	}
}

// jitter returns a random time below limit.
func (m *Member) jitter(limit time.Duration) time.Duration {
	return time.Duration(m.rand.Int64N(int64(limit)))
}

// Role is a node's part in reading the primary's log.
type Role string

// The roles.
const (
	RoleReader   Role = "reader"
	RoleStandby  Role = "standby"
	RoleFollower Role = "follower"
)

// View is a Member's state, for operators.
type View struct {
	Address  string       `json:"address"`
	Role     Role         `json:"role"`
	History  lsn.History  `json:"history"`
	Head     lsn.Position `json:"head"`
	Durable  lsn.Position `json:"durable"`
	Reader   string       `json:"reader,omitempty"`
	Upstream string       `json:"upstream,omitempty"`
	Zone     string       `json:"zone,omitempty"`
	// DistanceMillis is the last measure of a round trip to the database.
	DistanceMillis float64 `json:"database_round_trip_ms,omitempty"`
	// Refused is set while the database refuses the node, and Refusal says why.
	Refused bool   `json:"refused,omitempty"`
	Refusal string `json:"refusal,omitempty"`
	// DatabaseTrouble says why the node's latest calls to the database fail or hang, if they do.
	DatabaseTrouble string `json:"database_trouble,omitempty"`
	// Stalled is set while its disk does not answer.
	Stalled bool `json:"stalled,omitempty"`
	// Unbacked is set on a reader whose peers have all been unable to stand by for some seconds.
	Unbacked bool `json:"unbacked,omitempty"`
	// Awaited lists the absent nodes that may have the log which this reader lacks. After CopyIn it does without them.
	Awaited []string      `json:"awaited,omitempty"`
	CopyIn  time.Duration `json:"-"`
	// Only the reader knows Roster and Confirmed.
	Roster    []string     `json:"roster,omitempty"`
	Confirmed lsn.Position `json:"confirmed,omitempty"`
	Peers     []PeerView   `json:"peers"`
	// Unheard lists the addresses to join, and those of the last roster, under which no peer has spoken. Each is down, or another name for a node.
	Unheard []string `json:"unheard,omitempty"`
}

// PeerView is what a node last heard from a peer.
type PeerView struct {
	Address string       `json:"address"`
	Live    bool         `json:"live"`
	History lsn.History  `json:"history"`
	Head    lsn.Position `json:"head"`
	Durable lsn.Position `json:"durable"`
}

// View describes the node.
func (m *Member) View() View {
	view := View{Address: m.address, Role: RoleFollower, History: m.history, Head: m.head.Position, Durable: m.disk.Durable, Upstream: m.feed.Peer}
	view.Zone, view.DistanceMillis = m.zone, float64(m.distance.Microseconds())/1000
	view.Refusal, view.Stalled, view.DatabaseTrouble = m.refusal(), m.disk.Stalled, m.databaseTrouble()
	view.Refused = view.Refusal != ""
	if m.candidacy.standby {
		view.Role = RoleStandby
	}
	if p := m.leader(); p != nil {
		view.Reader = p.address
	}
	if r := m.reader; r != nil {
		view.Roster, view.Confirmed = r.lease.Roster, r.confirmed
		if r.copyAt > m.awake {
			view.CopyIn = r.copyAt - m.awake
			view.Awaited = slices.DeleteFunc(slices.Clone(r.lease.Roster), func(address string) bool {
				return address == m.address || m.live(m.peer(address))
			})
		}
		if m.awake-r.renewedAt < reportAfter {
			view.Role, view.Reader, view.Unbacked = RoleReader, m.address, m.awake-r.backedAt > reportAfter
		}
	}
	for _, p := range m.mesh.peers {
		if p.Incarnation != 0 && !p.foreign {
			view.Peers = append(view.Peers, PeerView{p.address, m.live(p), p.History, p.Head, p.Disk.Durable})
		} else if m.isListed(p.address) {
			view.Unheard = append(view.Unheard, p.address)
		}
	}
	return view
}
