package connect

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/silence"
)

// lingerLimit is for a server that cannot be heard. By then idle_session_timeout has ended the session.
const lingerLimit = 2500 * time.Millisecond

// meter counts each connection from its login until its socket is closed. That includes one that has
// left the pool, and leaves out refused logins and cancel requests, which never become sessions.
// Every socket to the primary comes from here, and so has a bound on silence.
func (c *Connections) meter(config *pgconn.Config, open prometheus.Gauge) {
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &meteredConn{Socket: silence.Socket{Conn: conn}, open: open}, nil
	}
	config.AfterConnect = c.noteLogin
}

func (c *Connections) noteLogin(_ context.Context, conn *pgconn.PgConn) error {
	socket := meteredOf(conn.Conn())
	socket.open.Inc()
	if socket.counted.Store(true); socket.loginEnded != nil {
		socket.loginEnded(true)
	}
	c.silence.Watch(&socket.Socket, setup.SessionOf(conn), socket.Close)
	return nil
}

func meteredOf(socket net.Conn) *meteredConn { return silence.UnderTLS(socket).(*meteredConn) }

type meteredConn struct {
	silence.Socket
	open    prometheus.Gauge
	counted atomic.Bool
	// loginEnded, if set, is called at the login, or when the socket is closed with none.
	loginEnded func(succeeded bool)
	closed     atomic.Bool
	// place is set on an ordinary connection from the start of its login.
	place atomic.Pointer[place]
}

func (c *meteredConn) Close() error {
	if again := c.closed.Swap(true); c.counted.Swap(false) {
		c.open.Dec()
	} else if !again && c.loginEnded != nil {
		c.loginEnded(false)
	}
	if p := c.place.Swap(nil); p != nil {
		p.leave(linger(c.Conn))
	}
	return c.Socket.Close()
}

// linger hangs up, and keeps the socket open beyond its Close. What it returns waits for the other end to
// close too, which PostgreSQL does only once the session has left pg_stat_activity.
func linger(conn net.Conn) (gone func()) {
	socket := conn.(interface{ Plain() net.Conn }).Plain().(interface {
		File() (*os.File, error)
		CloseWrite() error
	})
	twin, err := socket.File()
	if err != nil { // The process is out of files.
		return func() { time.Sleep(lingerLimit) }
	}
	err = errors.Join(twin.SetDeadline(time.Now().Add(lingerLimit)), socket.CloseWrite())
	return func() {
		defer twin.Close()
		if err == nil {
			_, _ = io.Copy(io.Discard, twin) // Any end will do.
		}
	}
}

// unblocked keeps the frequent calls on a socket from waking Go's scheduler.
func unblocked(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return nonblock.Wrap(conn)
	}
}

// Socket gives what was dialled for a connection, under TLS and the meter.
func Socket(conn net.Conn) net.Conn { return meteredOf(conn).Conn }

// Waits reports whether a connection is being read or written just now.
func Waits(conn net.Conn) bool { return meteredOf(conn).Waits() }

// Hijack takes a connection from the driver. The caller must bound its silence from then on.
func Hijack(conn *pgconn.PgConn) (*pgconn.HijackedConn, error) {
	meteredOf(conn.Conn()).Release()
	return conn.Hijack()
}
