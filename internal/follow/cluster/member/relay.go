package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// relay is the state behind a node's choice of upstream.
type relay struct {
	// best follows the furthest head among the peers that this node could follow.
	best    trail
	retryAt time.Duration
	// assigned is the last parent that a reader named.
	assigned string
	patience patience
	// hops grows with each upstream that was left for lag, until the node keeps up. If none of them
	// helped, the node itself is slow, and each change costs it more. behindAt is when it last lagged.
	hops     patience
	behindAt time.Duration
	// suppliedAt is when this node last had no need of a checkpoint.
	suppliedAt time.Duration
	// rates has the bytes a second of each peer that was left for sending a checkpoint or a large batch slowly.
	rates map[string]float64
}

// wantedHistory is the history to be on. A node gives up its own only on the primary's word.
func (m *Member) wantedHistory() lsn.History { return cmp.Or(m.current, m.history, m.spare) }

func (m *Member) hasHistory(p *peer) bool {
	return p.History != 0 && p.History == m.wantedHistory() && p.Forked != p.History
}

func (m *Member) canFollow(p *peer) bool {
	return m.hasHistory(p) && p.History == m.history && p.Disk.Start <= m.head.Position
}

func (m *Member) shun(address string, duration time.Duration) {
	if p := m.peer(address); p != nil {
		p.shunUntil = m.awake + duration
	}
}

func (m *Member) watchLag() {
	var best lsn.Position
	for _, p := range m.mesh.peers {
		if m.live(p) && m.canFollow(p) {
			best = max(best, p.Head)
		}
	}
	m.relay.best.record(m.awake, best)
	if m.disk.Backlogged || m.disk.Stalled && m.feed.partial {
		m.feed.activeAt = m.awake // The feed is waiting for this node.
	}
	level := m.relay.best.at(m.awake-lagFor) <= m.head.Position
	if m.disk.Backlogged || level {
		m.feed.levelAt = m.awake
		if m.feed.Kind == Follow {
			m.feed.fetched, m.relay.rates = 0, nil
		}
	}
	if !level {
		m.relay.behindAt = m.awake
	} else if m.awake-m.relay.behindAt > slowFor {
		m.relay.hops = 0
	}
}

// parent returns the peer that the reader told this node to follow, if any.
func (m *Member) parent() *peer {
	if leader := m.leader(); leader != nil {
		return m.peer(leader.Parent)
	}
	return nil
}

// choose returns the best of some peers to take data from, or nil: the parent, unless it is behind,
// then the reader, then whoever is furthest. A shunned peer is better than none.
func (m *Member) choose(peers []*peer) *peer {
	if len(peers) == 0 {
		return nil
	}
	parent, leader := m.parent(), m.leader()
	rank := func(p *peer) int {
		switch {
		case m.awake < p.shunUntil:
			return 3
		case p == parent && (p == leader || p.Head >= m.heads.at(m.awake-silentAfter)):
			return 0
		case p == leader:
			return 1
		}
		return 2
	}
	return slices.MinFunc(peers, func(a, b *peer) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(b.Head, a.Head)) })
}

// follow keeps the node supplied from its peers.
func (m *Member) follow() {
	switch {
	case m.awake < m.relay.retryAt, m.feed.Kind == Reopen:
	case m.feed.Kind == Fetch && m.feed.History == m.wantedHistory():
		if m.awake-m.feed.activeAt > m.relay.patience.stretch(transferFor) {
			m.relay.patience.grow()
			m.shun(m.feed.Peer, transferFor+shunFor)
			m.start(Feed{})
		} else if m.leavesSlowSource(m.sources()) {
			m.start(Feed{})
		}
	case m.forked != 0 && m.forked == m.wantedHistory():
		if m.feed.Kind != NoFeed {
			m.start(Feed{})
		}
	default:
		parent := m.parent()
		upstreams := m.livePeers(func(p *peer) bool {
			return m.canFollow(p) && (p.Head > m.head.Position || p == parent || p.Leading)
		})
		if len(upstreams) == 0 {
			m.fetch()
			return
		}
		m.relay.suppliedAt = m.awake
		m.steer(upstreams)
	}
}

// steer changes upstream if the present one is dead, silent or slow, or if the tree has changed.
func (m *Member) steer(upstreams []*peer) {
	f, upstream := &m.feed, m.peer(m.feed.Peer)
	lagging, quiet := m.awake-f.levelAt, m.awake-f.activeAt
	timeout := lagFor
	if f.partial || m.live(upstream) && upstream.Loading {
		timeout = transferFor
	}
	restart := false
	switch {
	case f.Kind != Follow:
		restart = true
	case lagging > 0 && quiet > m.quietLimit(upstream, timeout):
		m.relay.patience.grow()
		m.relay.hops.grow()
		m.shun(f.Peer, shunFor)
		restart = true
	case f.partial && quiet < silentAfter:
		// Starting a large batch again is slower than all but a very slow upstream.
		ahead := slices.DeleteFunc(upstreams, func(p *peer) bool { return p.Head <= m.head.Position })
		if lagging >= transferFor && m.leavesSlowSource(ahead) {
			m.start(Feed{Kind: Follow, History: m.history, Peer: m.choose(m.fastest(ahead)).address})
		}
		return
	case lagging > m.relay.hops.stretch(slowFor) && f.linked && timeout == lagFor:
		m.relay.hops.grow()
		m.shun(f.Peer, shunFor)
	case !m.live(upstream):
	case m.relay.hops > 1 && f.linked && upstream.Head > m.head.Position:
		return // The tree can wait until the node has caught up.
	case !f.linked && upstream.Head > m.head.Position:
		return // It has not had its chance yet.
	default:
		if best := m.choose(upstreams); m.awake < best.shunUntil || best != m.parent() && !best.Leading {
			return
		}
	}
	if best := m.choose(upstreams); restart || best != upstream {
		m.logger.Debug("following", "peer", best.address, "after", m.head.Position)
		m.start(Feed{Kind: Follow, History: m.history, Peer: best.address})
	}
}

// quietLimit is how long an upstream may send nothing while others have more.
func (m *Member) quietLimit(upstream *peer, timeout time.Duration) time.Duration {
	if m.live(upstream) && m.feed.linked && timeout == lagFor {
		return max(m.relay.patience, m.relay.hops).stretch(timeout)
	}
	if m.live(upstream) && !m.feed.connected {
		return max(dialFor, m.relay.patience.stretch(timeout))
	}
	return m.relay.patience.stretch(timeout)
}

// fetch takes a checkpoint if a peer has what this node lacks, and no log reaches back far enough.
func (m *Member) fetch() {
	sources := m.fastest(m.sources())
	if len(sources) == 0 || m.current == 0 {
		if len(sources) == 0 && m.spare != 0 && m.spare == m.wantedHistory() {
			m.reopen()
		}
		m.relay.suppliedAt = m.awake
		return
	}
	var wait time.Duration
	if parent := m.parent(); m.live(parent) && !m.hasHistory(parent) {
		// If the parent gets it first, a first copy spreads down the tree and spares the reader.
		wait = silentAfter
		if parent.Loading {
			wait = majorityFor
		}
	} else if m.history == m.current {
		wait = silentAfter // A peer with a longer log may yet turn up.
	}
	if m.awake-m.relay.suppliedAt >= wait && !m.keepsRetold() {
		// The reader is spared if another will do, since everyone's updates share its network link.
		if slices.ContainsFunc(sources, func(p *peer) bool { return !p.Leading && m.awake >= p.shunUntil }) {
			sources = slices.DeleteFunc(sources, func(p *peer) bool { return p.Leading })
		}
		source := m.choose(sources)
		m.logger.Info("taking a checkpoint from a peer", "peer", source.address)
		m.start(Feed{Kind: Fetch, History: m.current, Peer: source.address})
	}
}
