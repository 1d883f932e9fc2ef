package source

import (
	"bufio"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/nonblock"
)

const (
	// A quiet stream is read at once. A busy one is read every readEvery, after a burst of readBurst.
	readEvery  = time.Millisecond
	readBurst  = 16
	readBuffer = 256 << 10
	// trickle is more than small transactions bring in readEvery, and less than a large one does.
	trickle = 12 << 10

	// See narrow. The window allows 250 MB/s or more up to nearTrip.
	narrowWindow = 64 << 10
	nearTrip     = 250 * time.Microsecond
	pileUpFor    = 4 * time.Millisecond
)

// pacedConn reads a busy socket in batches. PostgreSQL writes each message by itself, and a reader
// that wakes for every one costs both sides more than decoding does. It lies below TLS, which hands
// over one record at a time.
type pacedConn struct {
	*nonblock.Conn
	timer   *nonblock.Timer
	buffer  *bufio.Reader
	limiter *rate.Limiter
	// last is how much the last read of the socket got.
	last int
	// tcp is nil for a local socket.
	tcp *net.TCPConn
	// narrowed is set before the stream starts, and large while that is amid a large transaction.
	narrowed, large atomic.Bool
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

func paced(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		socket, err := nonblock.Wrap(conn)
		if err != nil {
			return nil, err
		}
		timer, err := nonblock.NewTimer()
		if err != nil {
			socket.Close()
			return nil, err
		}
		tcp, _ := conn.(*net.TCPConn)
		return &pacedConn{
			Conn: socket, tcp: tcp, timer: timer, buffer: bufio.NewReaderSize(socket, readBuffer),
			limiter: rate.NewLimiter(rate.Every(readEvery), readBurst),
		}, nil
	}
}

// narrow makes PostgreSQL send large transactions about three times as fast. While TCP's window is open,
// each of its messages is a packet, which costs more than making the message. While the window is
// closed, they only join a queue. So the window is kept small, and Read lets the queue build up.
// For a distant primary, a small window would be the greater limit.
func (c *pacedConn) narrow() {
	if c.tcp == nil {
		return
	}
	if least, known := roundTrip(c.tcp); known && least <= nearTrip {
		c.narrowed.Store(c.tcp.SetReadBuffer(narrowWindow) == nil)
	}
}

func (c *pacedConn) Close() error {
	c.timer.Close()
	return c.Conn.Close()
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.buffer.Buffered() > 0 {
		return c.buffer.Read(p)
	}
	switch {
	case c.narrowed.Load() && c.last >= narrowWindow/2:
	case c.narrowed.Load() && c.large.Load():
		c.timer.Sleep(pileUpFor)
	case c.last < readBuffer/4:
		c.pause(c.limiter.Reserve().Delay())
	}
	n, err := c.buffer.Read(p)
	c.last = n + c.buffer.Buffered()
	return n, err
}

// pause also silences the socket, because Go's poller wakes for each packet even while no goroutine
// is reading. It does not while a large transaction arrives, which that was measured to slow down.
func (c *pacedConn) pause(delay time.Duration) {
	if delay > 0 && c.last < trickle {
		// A closed socket fails the next read.
		_ = c.SetLowWater(2 * trickle)
		defer func() { _ = c.SetLowWater(1) }()
	}
	c.timer.Sleep(delay)
}
