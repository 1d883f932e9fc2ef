package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
)

// attemptLimit is how long an attempt may take. It is long because the attempt may be in a busy node's
// queue, where starting again would only add work. A silent node costs the time until the next attempt.
const attemptLimit = 45 * time.Second

// attempt is the outcome of a dial.
type attempt struct {
	node *node
	link *link
	err  error
}

// connect makes attempts until one opens a link, and then gives up the others. It fails if the client
// is closed or taken offline, or with an error that no attempt could mend. A spare, if there is one, is the first.
func (c *Client) connect(ctx context.Context, sp *spare) attempt {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.nodes.abandon()
	outcomes := make(chan attempt)
	if sp != nil {
		context.AfterFunc(ctx, sp.close)
		c.nodes.started(sp.node, time.Now())
		c.nodes.due = time.Now().Add(failoverSpread + rand.N(failoverSpread))
		go c.attempt(ctx, sp.node, outcomes, func(ctx context.Context, _ *node) (*link, error) { return sp.take(ctx) })
	}
	for {
		var turnsStale, due <-chan time.Time
		if left := c.markStaleness(time.Now()); left > 0 {
			turnsStale = time.After(left)
		}
		n, wait := c.nodes.next(time.Now())
		switch offline := c.isOffline(); {
		case offline && c.nodes.dialing > 0:
			return attempt{node: n, err: errOffline}
		case offline:
		case wait > 0:
			due = time.After(wait)
		default:
			c.nodes.started(n, time.Now())
			// A goroutine of its own also keeps the handshake's large stack out of one that lives long.
			go c.attempt(ctx, n, outcomes, c.dial)
			continue
		}
		select {
		case a := <-outcomes:
			if a.err == nil || finalError(a.err) != nil || ctx.Err() != nil {
				return a
			}
			c.nodes.ended(a.node)
			c.nodes.failed(a.node, a.err, false, time.Now())
			c.report(Event{Kind: EventDisconnected, URL: a.node.url, Err: a.err})
		case <-ctx.Done():
			return attempt{node: n, err: ctx.Err()}
		case <-due:
		case <-turnsStale:
		case <-c.wake:
		}
	}
}

func (c *Client) attempt(ctx context.Context, n *node, outcomes chan<- attempt, open func(context.Context, *node) (*link, error)) {
	limited, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	a := attempt{node: n, err: c.ensureToken(limited)}
	if a.err == nil {
		a.link, a.err = open(limited, n)
	}
	select {
	case outcomes <- a:
	case <-ctx.Done():
		if a.link != nil {
			_ = a.link.drop(ErrClosed)
		}
	}
}

func (c *Client) dial(ctx context.Context, n *node) (*link, error) {
	l, last := &link{node: n}, time.Now()
	lap := func() time.Duration {
		since := time.Since(last)
		last = last.Add(since)
		return since
	}
	dialer := ws.Dialer{NetDial: c.config.Dial, WrapConn: func(conn net.Conn) net.Conn {
		l.timing.TCP = lap()
		// A failed handshake gives its error again at the first write.
		if secure, ok := conn.(*tls.Conn); ok && c.shakeHands(ctx, secure) == nil {
			l.timing.TLS, l.timing.TLSResumed = lap(), secure.ConnectionState().DidResume
		}
		return conn
	}}
	dialer.TLSClient = func(conn net.Conn, host string) net.Conn {
		config := c.tls.Clone()
		config.ServerName, l.wire = cmp.Or(config.ServerName, host), &wire{Conn: conn}
		return tls.Client(l.wire, config)
	}
	conn, buffered, _, err := dialer.Dial(ctx, n.address)
	if err != nil {
		return nil, err
	}
	l.conn, l.timing.Upgrade = conn, lap()
	l.dialed = l.timing.TCP + l.timing.TLS + l.timing.Upgrade
	if buffered != nil {
		early, _ := buffered.Peek(buffered.Buffered())
		l.early = bytes.Clone(early)
		ws.PutReader(buffered)
	}
	return l, nil
}

// shakeHands gives up the client's ticket only if that may be why the handshake failed. One that is
// abandoned or cut off, as many are when a node is lost, says nothing against it.
func (c *Client) shakeHands(ctx context.Context, conn *tls.Conn) error {
	err := conn.HandshakeContext(ctx)
	_, broke := errors.AsType[*os.SyscallError](err)
	if err == nil || ctx.Err() != nil || broke || errors.Is(err, io.EOF) {
		return err
	}
	if ticket, ok := c.tls.ClientSessionCache.(*lastTicket); ok {
		ticket.session.Store(nil)
	}
	return err
}

// withTicket has a configuration resume sessions, unless it has a cache of its own, or a check of
// certificates that resuming would skip.
func withTicket(config *tls.Config) *tls.Config {
	config = cmp.Or(config, &tls.Config{}).Clone()
	if config.ClientSessionCache == nil && config.VerifyPeerCertificate == nil {
		config.ClientSessionCache = &lastTicket{}
	}
	return config
}

// lastTicket offers the latest session to every node, since they all share their keys for tickets.
// crypto/tls uses it only if the session's certificate covers the new node's name too.
type lastTicket struct {
	session atomic.Pointer[tls.ClientSessionState]
}

func (t *lastTicket) Get(string) (*tls.ClientSessionState, bool) {
	session := t.session.Load()
	return session, session != nil
}

// Put is given nil after any failure, which is for shakeHands to judge.
func (t *lastTicket) Put(_ string, session *tls.ClientSessionState) {
	if session != nil {
		t.session.Store(session)
	}
}
