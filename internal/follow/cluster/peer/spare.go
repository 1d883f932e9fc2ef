package peer

import (
	"context"
	"net"
	"time"
)

// After a takeover every node wants the new reader's log at once, and updates and the slot wait for those
// connections. So each keeps one to the standby that is through its handshake, and has asked for nothing yet.

const (
	// A peer waits handshakeTimeout for a request, so a spare is replaced well before that.
	renewSpareAfter = handshakeTimeout * 4 / 10
	spareLife       = handshakeTimeout * 9 / 10
)

// spare is such a connection. It ends by itself unless expiry is stopped.
type spare struct {
	conn   net.Conn
	hangUp context.CancelFunc
	expiry *time.Timer
}

// Expect prepares a later Open of a peer's log. It never blocks, and must be repeated for as long as that is likely.
func (n *Network) Expect(address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[address]; l != nil && time.Since(l.spareDialedAt) > renewSpareAfter {
		l.spareDialedAt = time.Now()
		n.workers.Go(func() { n.dialSpare(l) })
	}
}

func (n *Network) dialSpare(l *link) {
	ctx, hangUp := context.WithCancel(n.ctx)
	expiry := time.AfterFunc(spareLife, hangUp)
	conn, err := n.shakeHands(ctx, l.address)
	if err != nil {
		hangUp()
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l.dropSpare()
	l.spare = &spare{conn, hangUp, expiry}
}

// dropSpare needs Network.mu.
func (l *link) dropSpare() {
	if l.spare != nil {
		l.spare.hangUp()
		l.spare = nil
	}
}

// takeSpare gives a connection that is closed when ctx ends, or nil.
func (n *Network) takeSpare(ctx context.Context, address string) net.Conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.links[address]
	if l == nil || l.spare == nil || !l.spare.expiry.Stop() {
		return nil
	}
	taken := l.spare
	l.spare = nil
	context.AfterFunc(ctx, taken.hangUp)
	return taken.conn
}
