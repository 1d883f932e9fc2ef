package peer

import (
	"context"
	"encoding/gob"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// refusedPause keeps a peer with another secret from costing ten handshakes a second.
const refusedPause = 500 * time.Millisecond

// dyingFor is about how long the kernel takes to close all sockets of a process.
const dyingFor = 10 * time.Millisecond

// link sends statuses to one peer. It holds only the latest, so a stuck peer costs nothing.
type link struct {
	address string
	latest  chan member.Status
	// hangUp ends the connection, if there is one. Network.mu guards it.
	hangUp context.CancelFunc
}

// Send never blocks. The status is dropped if another follows before it has left.
func (n *Network) Send(address string, status member.Status) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.links[address]
	if l == nil {
		l = &link{address: address, latest: make(chan member.Status, 1), hangUp: func() {}}
		n.links[address] = l
		n.workers.Go(func() { n.run(l) })
	}
	select {
	case <-l.latest:
	default:
	}
	l.latest <- status
}

// Redial drops the connection that Send uses. After a partition, a new one works long before TCP
// would retry on the old.
func (n *Network) Redial(address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[address]; l != nil {
		l.hangUp()
	}
}

// run connects whenever there is a status to send, until there has been none for a long time.
func (n *Network) run(l *link) {
	for {
		select {
		case status := <-l.latest:
			// If a connection breaks, dialling again at once tells whether the peer has died.
			// A dying process may close its listener a moment after its connections.
			if n.connect(l, status) && !n.connect(l, status) && wait.Sleep(n.ctx, dyingFor) == nil {
				n.connect(l, status)
			}
		case <-time.After(idleTimeout):
			n.mu.Lock()
			delete(n.links, l.address)
			n.mu.Unlock()
			return
		case <-n.ctx.Done():
			return
		}
	}
}

// connect sends statuses until the connection ends, and reports whether there was one.
func (n *Network) connect(l *link, status member.Status) bool {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	conn, encoder, err := n.dial(ctx, l.address, Request{Kind: statuses})
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		n.handler.Gone(l.address)
	case errors.Is(err, errHandshake) && !errors.Is(err, syscall.ECONNRESET):
		_ = wait.Sleep(ctx, refusedPause)
	}
	if err != nil {
		return false
	}
	n.mu.Lock()
	l.hangUp = cancel
	n.mu.Unlock()
	n.workers.Go(func() { awaitEnd(conn); cancel() })
	for encoder.Encode(status) == nil {
		select {
		case status = <-l.latest:
		case <-ctx.Done():
			return true
		}
	}
	return true
}

func (n *Network) receiveStatuses(socket net.Conn, decoder *gob.Decoder) {
	for {
		var status member.Status
		_ = socket.SetDeadline(time.Now().Add(idleTimeout))
		if decoder.Decode(&status) != nil {
			return
		}
		n.handler.Receive(status)
	}
}
