package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/encode"
)

// connection is one client. It is the engine's delivery.Sink.
type connection struct {
	gateway *Gateway
	// stream is the socket, or TLS over it.
	stream net.Conn

	// mu is held while encoding and writing, and never while waiting or calling the engine.
	mu sync.Mutex
	// queued is nil, or a pooled buffer with protocol.Headroom and then records.
	queued  *[]byte
	encoder encode.Encoder
	// spool is nil unless a large step is being sent, and spooledBytes is its part of the backlog.
	spool        *spool
	spooledBytes atomic.Int64
	// printing belongs to the spool's goroutine.
	printing effort
	// lateBytes is the output since the connection was last within the limits on its backlog.
	lateBytes int
	// expires is when the latest token does, and stepsExpire when the one does that steps are computed
	// for. Zero is never. refreshes has the tokens that the engine has yet to take up.
	expires, stepsExpire time.Time
	refreshes            []credential
	upgraded             bool
	ended                bool
	// deflates is set in the handshake if messages may be compressed.
	deflates bool
	// cutoff is set while output may be left of a user before holder, who has the latest token.
	cutoff *cutoff
	holder holder
	// byRole is set once a query was allowed only for the role. Only the reader of requests uses it.
	byRole bool
	// reachedMicros is the commit time of the last position that it was sent, or zero.
	reachedMicros atomic.Int64

	// socket lies next to all else that a step touches, because by the next one none of it is cached.
	socket socket

	// mu guards subscriptions too.
	subscriptions subscriptions

	// So it does these. awaited is sorted.
	borne   borne
	caller  caller
	awaited []awaited

	// arrival is its place among the gateway's arrivals, also once it has left them.
	arrival *list.Element
	// watches is set once the connection has been a spare. The reader sets it, with the gateway's mu held.
	watches protocol.NodeID

	// Only the reader uses these. It is one goroutine at a time: see parking.
	input       *input
	session     delivery.Session
	takesAdvice bool
	takesOffers bool
	payer       Payer
	// arriving has the request that is being read.
	arriving *Account
	// resume starts the next one.
	resume func()
}

func newConnection(g *Gateway, conn net.Conn) (*connection, error) {
	c := &connection{gateway: g}
	c.payer = c.payerFor("")
	c.subscriptions = subscriptions{secret: g.config.CursorSecret, memory: g.queryMemory.Open(c.payer)}
	c.arriving, c.socket.memory = g.queryMemory.Open(c.payer), g.outputMemory.Open(c.payer)
	c.socket.memory.giveWay = c.giveWay
	c.stream = &c.socket
	if g.config.TLS != nil {
		c.stream = tls.Server(&c.socket, g.config.TLS)
	}
	return c, c.socket.open(g, conn)
}

func (c *connection) start(ctx context.Context) {
	if err := c.upgrade(); err != nil {
		c.close(ctx, err)
		return
	}
	c.enter(ctx)
}

// enter signs the client in, and then reads on in a new goroutine, which leaves behind the stack
// that the handshakes grew.
func (c *connection) enter(ctx context.Context) {
	if err := c.signIn(ctx); errors.Is(err, errParked) {
		return
	} else if err != nil {
		c.close(ctx, err)
		return
	}
	c.offerAdvice()
	c.offer(false)
	c.resume = func() { c.serve(ctx, c.serveRequest(ctx)) }
	go c.serve(ctx, nil)
}

// serve passes a signed-in client's requests to its session, unless there has been an error. It
// returns when it has parked the socket or closed the connection.
func (c *connection) serve(ctx context.Context, err error) {
	for ; err == nil; err = c.serveRequest(ctx) {
		if err = c.expectInput(protocol.SilenceLimit); err != nil {
			break
		}
		if err = c.input.peek(); errors.Is(err, errWouldWait) {
			if c.socket.park(c.resume) {
				return
			}
		} else if err != nil {
			break
		}
	}
	c.close(ctx, err)
}

func (c *connection) serveRequest(ctx context.Context) error {
	c.socket.amidRequest = true
	defer func() { c.socket.amidRequest = false; c.socket.arrived.Store(0) }()
	return c.input.next(c.gateway.config.Limits.requestBytes(), func(request protocol.Request, err error) error {
		return c.handle(ctx, &request, err)
	})
}

// expectInput gives the client this long to send something or to take its output, or less if its token expires sooner.
func (c *connection) expectInput(within time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		return errEnded
	}
	return c.socket.expectLife(within, c.expires)
}

func passed(expiry time.Time) bool { return !expiry.IsZero() && !time.Now().Before(expiry) }

// end stops all output, tells the client why, and wakes the reader to clean up.
func (c *connection) end(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLocked(err)
}

func (c *connection) endLocked(err error) {
	if c.ended {
		return
	}
	c.ended = true
	// Dropping what is queued loses nothing: the client resumes from the last step that it got.
	c.releaseQueued()
	cause, notice := explain(err)
	c.gateway.metrics.closed.WithLabelValues(cause).Inc()
	c.noteEnd(err, cause, notice)
	if c.spool != nil {
		c.spool.farewell = func() { c.sayFarewell(notice) }
	} else {
		c.sayFarewell(notice)
	}
	_ = c.socket.SetReadDeadline(time.Unix(1, 0))
}

// sayFarewell needs mu.
func (c *connection) sayFarewell(notice *protocol.Error) {
	if c.upgraded {
		if notice != nil {
			_ = protocol.WriteBatch(c.stream, protocol.AppendClose(newBatch(), notice))
		}
		_, _ = c.stream.Write(ws.CompiledCloseNormalClosure)
	}
	c.socket.finish()
}

// close is the reader's last act.
func (c *connection) close(ctx context.Context, err error) {
	c.mu.Lock()
	if failure := c.socket.failure(); failure != nil {
		err = failure
	} else if errors.Is(err, os.ErrDeadlineExceeded) && passed(c.expires) {
		err = ErrExpired
	}
	c.endLocked(err)
	c.mu.Unlock()
	last := c.planLastCutoff()
	defer last.Stop()
	if c.session != nil {
		c.session.Close()
		c.gateway.sessions.Add(-1)
	}
	// Closing a socket with unread input resets it, and the client might never learn why it ended.
	// One that is still taking its output gets all of it, while its token holds.
	_ = c.socket.expectLife(c.gateway.config.Limits.Stall, time.Time{})
	if c.session != nil {
		c.followRefreshes(ctx, last)
	}
	if _, err := io.CopyN(io.Discard, &c.socket, int64(c.gateway.config.Limits.queryBytes())); errors.Is(err, io.EOF) {
		c.awaitOutput()
	}
	if c.outputLags() {
		c.socket.reset() // Nothing could drop what the kernel holds of a closed socket.
	}
	c.socket.Close()
	c.mu.Lock()
	c.cancelCutoff()
	c.mu.Unlock()
	c.gateway.forget(c)
}
