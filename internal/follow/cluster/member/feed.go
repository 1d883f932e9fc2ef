package member

import (
	"cmp"
	"errors"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
)

// feed is the state of the current Feed.
type feed struct {
	Feed
	// activeAt is when bytes last came, and levelAt when no peer was last found well ahead.
	activeAt, levelAt time.Duration
	// connected is set once a Follow has reached its peer.
	connected bool
	// linked is set once the feed has been seen to continue this node's chain.
	linked bool
	// partial is set while a large batch is arriving.
	partial bool
	// fetched counts the bytes of a checkpoint, or of large batches since levelAt. The first came at fetchedFrom.
	fetched     int64
	fetchedFrom time.Duration

	// vouches are from the upstream, for positions that have not arrived.
	vouches   []chain.Proof
	vouchedAt time.Duration

	opened bool
	// firstBeat is the first heartbeat that began after the Stream did.
	firstBeat uint64
}

func (m *Member) start(next Feed) {
	if next.Kind.Installs() {
		m.setAside()
	}
	next.ID, next.After = m.feed.ID+1, m.head.Position
	m.feed = feed{Feed: next, activeAt: m.awake, levelAt: m.awake}
	m.host.Feed(next)
}

// setAside stops using the replica. It stays on disk until another is whole, because all nodes but
// one may be doing the same, and that one may die.
func (m *Member) setAside() {
	m.spare = cmp.Or(m.history, m.spare)
	m.hold(0, chain.Mark{})
}

func (m *Member) reopen() {
	if m.feed.Kind != Reopen {
		m.logger.Info("no peer has the tables, so this node goes back to its own")
		m.start(Feed{Kind: Reopen, History: m.spare})
	}
}

func (m *Member) hold(history lsn.History, head chain.Mark) {
	m.hadData = m.hadData || m.history != 0
	m.history, m.head, m.heads, m.relay.best, m.candidacy.behind = history, head, nil, nil, 0
	m.informed.Through = 0
	m.host.Inform(m.informed)
	m.disk = Disk{Start: head.Position, Durable: head.Position}
	m.announceSoon()
}

func (m *Member) append(batch *chain.Batch) {
	m.head = batch.Last
	m.host.Append(batch)
}

// Connected reports that a Follow has reached its peer, whose time to answer starts now.
func (m *Member) Connected(id uint64) {
	if id == m.feed.ID {
		m.feed.connected, m.feed.activeAt, m.feed.levelAt = true, m.awake, m.awake
	}
}

// Receiving reports that a Follow or a Fetch has got more of something large.
func (m *Member) Receiving(id uint64) {
	if id == m.feed.ID {
		m.feed.activeAt, m.feed.partial = m.awake, true
		m.candidacy.noteSign(m.awake)
	}
}

// Relayed takes the next batch of a Follow.
func (m *Member) Relayed(now time.Duration, id uint64, batch *chain.Batch) {
	if id != m.feed.ID || batch.Last.Position <= m.head.Position {
		return
	}
	m.now = now
	batch, err := batch.After(m.head)
	if err != nil {
		m.Ended(id, err)
		return
	}
	m.append(batch)
	m.candidacy.noteSign(m.awake)
	m.feed.activeAt, m.feed.linked, m.feed.partial, m.relay.patience = m.awake, true, false, 0
	m.redeemVouches()
	m.announceIfDue()
}

// Installed reports that a feed that Installs has a replica on disk. If it returns false the feed
// was too late, and the Host must not use that replica.
func (m *Member) Installed(id uint64, head chain.Mark) bool {
	if id != m.feed.ID {
		return false
	}
	m.hold(m.feed.History, head)
	m.relay.patience, m.relay.rates, m.spare, m.retold = 0, nil, 0, retold{}
	if m.feed.Kind == Copy {
		m.reader.created = 0
	}
	m.start(Feed{})
	return true
}

// Discarded reports that the Host found the replica damaged, and has dropped it.
func (m *Member) Discarded() {
	m.hold(0, chain.Mark{})
	m.start(Feed{})
}

// Ended reports that a feed has failed.
func (m *Member) Ended(id uint64, err error) {
	if id != m.feed.ID {
		return
	}
	m.relay.retryAt = m.awake + retryAfter
	switch kind := m.feed.Kind; {
	case errors.Is(err, chain.ErrFork), kind == Stream && errors.Is(err, ErrHistory):
		m.fork(err.Error())
	case errors.Is(err, chain.ErrRetold):
		m.logger.Info("this node's log ends with an earlier reader's doubts, so it will fetch the tables from a peer")
		m.retold = retold{history: m.history, head: m.head.Position, keepUntil: m.awake + dropAfter}
		m.setAside()
	case kind == Reopen:
		m.spare, m.retold = 0, retold{}
	case kind == Copy && errors.Is(err, ErrRefused) && !m.hadData:
		m.host.Stop(err)
	case kind == Copy:
		m.logger.Error("copying the tables failed, and will be tried again", "error", err)
		m.relay.retryAt = m.awake + recopyAfter
	case kind == Stream:
		m.logger.Warn("reading the database's log failed, and will be tried again", "error", err)
		m.streamEnded(err)
	default:
		m.logger.Debug("lost the upstream", "peer", m.feed.Peer, "error", err)
		m.shun(m.feed.Peer, slowFor)
		if m.feed.connected && m.feed.Peer == m.candidacy.signer {
			m.candidacy.noteHangUp(m.awake)
		}
		if m.feed.linked { // It worked until now, so trying another at once cannot spin.
			m.relay.retryAt = m.awake
		}
	}
	m.start(Feed{})
	m.act()
}
