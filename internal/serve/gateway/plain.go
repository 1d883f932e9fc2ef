package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/serve/auth"
)

// notWebSocket lists the ways in which an ordinary HTTP request fails the handshake.
var notWebSocket = []error{ws.ErrHandshakeBadProtocol, ws.ErrHandshakeBadMethod, ws.ErrHandshakeBadHost, ws.ErrHandshakeBadUpgrade, ws.ErrHandshakeBadConnection}

func isPlainHTTP(handshake error) bool {
	return slices.ContainsFunc(notWebSocket, func(err error) bool { return errors.Is(handshake, err) })
}

// servePlain has Config.HTTP answer the one request of a connection, of which start has been read.
func (c *connection) servePlain(start []byte) {
	g := c.gateway
	g.mu.Lock()
	g.plain[c] = true
	g.mu.Unlock()
	server := &http.Server{
		Handler:     http.MaxBytesHandler(g.config.HTTP, 3*int64(g.config.Limits.requestBytes())), // Percent-encoding can triple it.
		BaseContext: func(net.Listener) context.Context { return context.WithValue(context.Background(), connectionKey{}, c) },
		// This covers the request alone, and a response may take any time.
		ReadTimeout: g.config.Limits.Stall, MaxHeaderBytes: handshakeBytes,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelError),
	}
	server.SetKeepAlivesEnabled(false)
	conn := &plainConn{Conn: c.stream, client: c, input: io.MultiReader(bytes.NewReader(start), c.stream), closed: make(chan struct{})}
	_ = server.Serve(&plainListener{conn: conn}) // It ends when the connection is closed.

	// A health check is no client, so its end is not counted.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	c.socket.finish()
}

// plainConn is a connection as net/http expects it: writes block, and closing is left to the gateway.
type plainConn struct {
	net.Conn
	client  *connection
	input   io.Reader
	closing sync.Once
	closed  chan struct{}
	// late counts what was written after the cutoff, which cannot see the rest of a response.
	late int
}

func (p *plainConn) Read(b []byte) (int, error) { return p.input.Read(b) }

func (p *plainConn) Write(b []byte) (int, error) {
	if p.client.pastCutoff() {
		if p.late += len(b); p.late > smallBacklogBytes {
			p.client.socket.reset()
		}
	}
	n, err := p.Conn.Write(b)
	if err == nil {
		err = p.client.Drain(context.Background())
	}
	return n, err
}

func (p *plainConn) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return nil
}

// plainListener accepts one connection, and then waits for its end.
type plainListener struct {
	conn     *plainConn
	accepted bool
}

func (l *plainListener) Accept() (net.Conn, error) {
	if l.accepted {
		<-l.conn.closed
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *plainListener) Close() error { return nil }

func (l *plainListener) Addr() net.Addr { return l.conn.LocalAddr() }

type connectionKey struct{}

func connectionOf(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

// Serving gives the gateway that passed a request to Config.HTTP. It takes the request's context, as do SignIn and InPlace.
func Serving(ctx context.Context) *Gateway { return connectionOf(ctx).gateway }

// SignIn bounds a response by its token's expiry or revocation, and opens an account for what the handler holds.
func SignIn(ctx context.Context, grant auth.Grant) *Account {
	c := connectionOf(ctx)
	c.trust(grant.User)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cutAt(grant.Expires)
	if err := c.bear(&grant, bearer{}); err != nil {
		c.cutLocked(err)
	}
	return c.gateway.plainMemory.Open(c.payer)
}

// InPlace works on some bytes of a request, in the caller's turn if they are many. The work must wait for nothing.
func InPlace(ctx context.Context, bytes int, work func()) {
	if c, served := ctx.Value(connectionKey{}).(*connection); served && bytes >= costlyQueryBytes {
		defer c.gateway.reading.enter(c.payer, bytes > smallQueryBytes)()
	}
	work()
}

var errFull = errors.New("this node has all the connections that its limit on open files allows")

// DialSelf connects Config.HTTP to the gateway's own address. Both ends count as connections.
func (g *Gateway) DialSelf(ctx context.Context, network, address string) (net.Conn, error) {
	g.mu.Lock()
	if !g.findFiles(2) {
		g.mu.Unlock()
		return nil, errFull
	}
	g.dialed++
	g.mu.Unlock()
	release := sync.OnceFunc(func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.dialed--
	})
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		release()
		return nil, err
	}
	return &dialedConn{conn, release}, nil
}

type dialedConn struct {
	net.Conn
	release func()
}

func (d *dialedConn) Close() error {
	defer d.release()
	return d.Conn.Close()
}
