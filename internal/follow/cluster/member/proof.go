package member

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
)

// Freshness needs no agreement between clocks, only an order of events. A heartbeat commits after
// everything that had committed when the reader began it, which gives the reader a proof as of that
// moment. A status that had arrived by then was sent earlier still, so the reader can vouch to its
// sender: "this position covers everything as of your stamp". That is a proof on the sender's own
// clock, and it vouches for its followers in the same way.

// maxWaiting bounds each queue of things that wait for a proof, at about a minute's worth. Dropping
// one only makes a node look staler than it is.
const maxWaiting = 600

func enqueue[T any](queue []T, item T) []T {
	return append(queue[max(0, len(queue)-maxWaiting):], item)
}

// question is a status that has not been vouched for yet.
type question struct {
	stamp, receivedAt time.Duration
	history           lsn.History
	head              lsn.Position
	hurried           bool
}

func (m *Member) noteQuestion(p *peer, hurried bool) {
	if !p.kin {
		return
	}
	p.questions = enqueue(p.questions, question{p.Stamp, m.now, p.History, p.Head, hurried})
	if hurried {
		m.want(m.now)
	}
}

// noteVouch takes a vouch from any peer as news of the current history. It counts as a proof only
// if it comes down the chain that this node is on, since a position means nothing across a fork.
func (m *Member) noteVouch(p *peer) {
	if p.Vouch.History == 0 {
		return
	}
	m.learnHistory(p.Vouch.History, p.Vouch.At)
	m.learnDatabase(p.Database, p.Vouch.At)
	f := &m.feed
	if f.Kind == Follow && f.Peer == p.address && f.linked && p.Vouch.History == m.history && p.Vouch.At > f.vouchedAt {
		f.vouches, f.vouchedAt = enqueue(f.vouches, p.Vouch), p.Vouch.At
		m.redeemVouches()
	}
}

// redeemVouches proves those whose positions have arrived.
func (m *Member) redeemVouches() {
	f := &m.feed
	for len(f.vouches) > 0 && f.vouches[0].Position <= m.head.Position {
		m.prove(f.vouches[0])
		f.vouches = f.vouches[1:]
	}
}

func (m *Member) learnHistory(history lsn.History, asOf time.Duration) {
	if asOf > m.currentAt {
		m.current, m.currentAt = history, asOf
	}
}

// prove takes a proof, and answers the questions that came before it.
func (m *Member) prove(proof chain.Proof) {
	if proof.At <= m.provedAt || m.forked == m.history {
		return
	}
	m.candidacy.noteProof(m.awake, proof.At-m.provedAt)
	if leader := m.leader(); leader != nil && !leader.Disk.Costly && m.now-proof.At < silentAfter {
		m.candidacy.decodedFor = min(m.candidacy.decodedFor, applyingFor) // The log has caught up, so a takeover would throw nothing away.
		m.candidacy.leftLongWork = false
	}
	m.provedAt = proof.At
	m.host.Prove(proof)
	for _, p := range m.mesh.peers {
		hurried := false
		for len(p.questions) > 0 && p.questions[0].receivedAt < proof.At {
			q := p.questions[0]
			p.questions = p.questions[1:]
			if q.history == proof.History && q.head >= proof.Position {
				m.fork("a peer holds commits that the primary has lost")
				break
			}
			p.vouchGiven = chain.Proof{History: proof.History, Position: proof.Position, At: q.stamp}
			hurried = hurried || q.hurried
		}
		if hurried {
			m.send(p, m.status(false))
		}
	}
	m.announceVouches()
	if m.haste.wantedAt >= m.provedAt {
		m.want(m.haste.wantedAt) // Too many may have been unanswered.
	}
}

// fork gives up the history that this node holds. The news spreads until the reader replaces it.
func (m *Member) fork(reason string) {
	if m.forked != m.history {
		m.forked = m.history
		m.logger.Warn("the history cannot be continued, so the tables will be copied again", "reason", reason)
		m.announceSoon()
	}
}

func (m *Member) noteFork(p *peer) {
	if p.Forked != 0 && p.Forked == m.history {
		m.fork("reported by " + p.address)
	}
}

// Diverged reports that an entry of a history does not fit the tables. Every node would find the
// same, so only a new copy helps.
func (m *Member) Diverged(history lsn.History, err error) {
	if history == m.history {
		m.fork(err.Error())
	}
}
