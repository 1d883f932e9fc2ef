package member

import (
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Host does a Member's I/O. No method blocks or calls the Member: outcomes come back later, as
// events.
type Host interface {
	// Send passes a status to a peer. It may be lost, or overtaken by a later one.
	Send(to string, status Status)
	// Redial drops the connection that Send uses, in case it is dead.
	Redial(peer string)
	// Call starts one statement on the control row, which ends in Answered or Failed within a
	// bounded time. At most one is under way.
	Call(Call)
	// Feed stops the last feed and starts this one. One that Installs first stops using the replica.
	Feed(Feed)
	// Append adds a batch that continues the replica's chain.
	Append(*chain.Batch)
	// Disk describes the replica.
	Disk() Disk
	// Confirm lets the primary drop its log up to a position, through the open Stream.
	Confirm(lsn.Position)
	// Prove reports a proof for a position that has been appended. Each is later than the last.
	Prove(chain.Proof)
	// Settle says, once, whether the notes that the node started with are this cluster's. If not, the Host drops them.
	Settle(own bool)
	// Remember saves what the next start gets as Config.Memory, after any notes that Settle has dropped.
	Remember(Memory)
	// LearnOptions takes those of a status, and reports whether the peer has later ones still.
	LearnOptions(Status) (lacks bool)
	// Covers reports whether a peer's list of revocations has nothing new. If it may, the Host fetches it from
	// that very process, since the next may have lost its disk.
	Covers(peer string, incarnation, digest uint64) bool
	// Inform says how current the node's revocations are.
	Inform(Informed)
	// WakeAfter has Wake called after a time, in place of any such call that is still to come.
	WakeAfter(time.Duration)
	// Stop ends the node.
	Stop(error)
}

// Disk is the state of a node's replica.
type Disk struct {
	// The log reaches back to Start, and is synced up to Durable.
	Start, Durable lsn.Position
	// Backlogged is set while the replica can take no more batches.
	Backlogged bool
	// Costly is set on a reader whose successor would have to read a large transaction again.
	Costly bool
	// Choked is set on a reader that falls behind because its link from the primary is too slow. During a Copy or
	// while it is Costly, that takes a link so slow that starting again on another would pay.
	Choked bool
	// Call numbers the oldest call to the disk that has yet to return, if any. The Member sets Stalled
	// when that has been the same for seconds.
	Call    uint64
	Stalled bool
}

// Row is the control row on the primary.
type Row struct {
	Version  uint64
	Beat     entry.Beat
	Document string
	// Database is where the row was read.
	Database Database
	// Distance is the Host's latest measure of a bare round trip to there, or zero. It is no part of the row.
	Distance time.Duration
	// WatchedFrom is the position since which the Host's session would have noticed a change to a role. It is no part of the row either.
	WatchedFrom lsn.Position
}

// CallKind names a statement. Each on the control row answers with the row as it left it.
type CallKind uint8

// The kinds of Call.
const (
	Read CallKind = iota + 1
	// Swap sets Document, if the row still has Old's version.
	Swap
	// Seize sets Document and starts Beat's term, if the row still has Old's version and heartbeat.
	Seize
	// Heartbeat commits Beat, if its term still holds.
	Heartbeat
	// Visit answers with the Database alone, and keeps no connection.
	Visit
	// EarlyBeat commits Beat for a proof alone. It renews no lease, and answers with no row.
	EarlyBeat
)

// Call is a statement on the control row.
type Call struct {
	Kind     CallKind
	Old      Row
	Beat     entry.Beat
	Document string
	// Idle is set on a heartbeat of either kind whose proof no client will rely on.
	Idle bool
}

// FeedKind names a source of data.
type FeedKind uint8

// The kinds of Feed. Any can end with Ended.
const (
	NoFeed FeedKind = iota
	// Follow reads Peer's log after a position: Connected, Receiving and Relayed.
	Follow
	// Fetch takes Peer's checkpoint: Receiving, then Installed.
	Fetch
	// Stream evicts other nodes from the primary and reads the slot: Opened, then Streamed.
	Stream
	// Copy evicts other nodes from the primary, makes the slot and copies the tables: Installed.
	Copy
	// Reopen takes up the replica that a Fetch was to replace, and has not: Installed.
	Reopen
)

// Installs reports whether a feed ends with another replica.
func (k FeedKind) Installs() bool { return k == Fetch || k == Copy || k == Reopen }

// Feed is where a node gets its data from. It has one at a time.
type Feed struct {
	// ID labels the feed's events. Those of an earlier feed are ignored.
	ID         uint64
	Kind       FeedKind
	History    lsn.History
	After      lsn.Position
	Peer       string
	Generation uint64
	// Skip is zero or a commit before After. A Stream need not repeat the commits up to it.
	Skip lsn.Position
}

// Errors that a Host reports, wrapped or not. Any other is worth another try.
var (
	// ErrConflict says that a Call's condition did not hold.
	ErrConflict = errors.New("the control row has changed")
	// ErrHistory says that the slot cannot continue the history.
	ErrHistory = errors.New("the history cannot be continued")
	// ErrReopen says that a Stream brought log, and that this node's next one will get further than another's.
	ErrReopen = errors.New("the stream must be opened again")
	// ErrStalled says that a Stream made too little progress, and that another node's may make more.
	ErrStalled = errors.New("the reader makes no progress")
	// ErrAbsent says that nothing is at the database's address.
	ErrAbsent = errors.New("there is no database at that address")
	// ErrRefused says that the database will go on refusing until an operator acts.
	ErrRefused = errors.New("the database refuses this node")
)
