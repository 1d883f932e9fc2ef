package member

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A checkpoint lies a minute in the past, so a node that has fetched one cannot continue the history until it has the
// log too. If all followers did that at once, only the reader's disk would have what the slot has let go. So one waits.

// retold is about a replica that was set aside for an earlier reader's doubts.
type retold struct {
	history lsn.History
	head    lsn.Position
	// It is of no use after keepUntil, since the reader then confirms without it.
	keepUntil time.Duration
}

// isWithin reports whether a peer at some position leaves the replica nothing to add. Positions of another history do not compare.
func (r retold) isWithin(history lsn.History, position lsn.Position) bool {
	return history != r.history || position >= r.head
}

// keepsRetold reports whether the node must not fetch yet: only one peer has as much as it would give up, and another is getting there.
func (m *Member) keepsRetold() bool {
	if m.awake >= m.retold.keepUntil || m.retold.history != m.wantedHistory() {
		return false
	}
	hasAsMuch := func(p *peer) bool { return m.hasHistory(p) && (p.Leading || p.Disk.Durable >= m.retold.head) }
	goesFirst := func(p *peer) bool { return !hasAsMuch(p) && (m.hasHistory(p) || p.Loading || p.address < m.address) }
	return len(m.livePeers(hasAsMuch)) < 2 && len(m.livePeers(goesFirst)) > 0
}
