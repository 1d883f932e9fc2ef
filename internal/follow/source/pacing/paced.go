// Package pacing reads the socket of the logical log at the times that cost PostgreSQL's sender least.
package pacing

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
)

const (
	// A quiet stream is read at once. A busy one is read every readEvery, after a burst of readBurst.
	readEvery  = time.Millisecond
	readBurst  = 16
	readBuffer = 256 << 10
	// trickle is more than small transactions bring in readEvery, and less than a large one does.
	trickle = 16 << 10
)

// Conn reads a busy socket in batches. PostgreSQL writes each message by itself, and a reader
// that wakes for every one costs both sides more than decoding does. It lies below TLS, which hands
// over one record at a time.
type Conn struct {
	*nonblock.Conn
	// reading is needed because pgconn drains a failed connection while its background reader may still be at it.
	reading sync.Mutex
	timer   *nonblock.Timer
	buffer  *bufio.Reader
	limiter *rate.Limiter
	// last is how much the last read of the socket got, and readAt is when, counted from born.
	last   int
	ReadAt time.Duration
	// window is the size of the receive buffer, or zero if that is up to the kernel.
	window int
	// steering is set if the window is to follow the sender instead.
	steering *steering
	held     atomic.Pointer[Holdback]
	Born     time.Time
	// WaitsSince is when the read that waits for the socket began, counted from born. It is zero if none does.
	WaitsSince atomic.Int64
	// Waited is the time that earlier reads have waited.
	Waited atomic.Int64
	// Bytes counts what they have brought.
	Bytes atomic.Int64
	// UsedUp, once set, is called whenever all that was read from the socket has been used.
	UsedUp atomic.Pointer[func()]
}

// Dialer dials for the round trip that is set at the time, or leaves the window to the kernel if that is zero.
// TCP cannot take back a window that it has offered, or change the size of its segments.
func Dialer(roundTrip *atomic.Int64) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c := &Conn{Born: time.Now(), limiter: rate.NewLimiter(rate.Every(readEvery), readBurst)}
		var dialer net.Dialer
		switch trip := time.Duration(roundTrip.Load()); {
		case network == "unix" || trip == 0 || trip > maxSteeredTrip:
		case trip <= maxTrip:
			c.window = narrowWindow
			dialer.Control = func(_, _ string, socket syscall.RawConn) error { return narrow(socket, maxSegment, c.window) }
		default:
			c.steering = newSteering(trip)
			dialer.Control = func(_, _ string, socket syscall.RawConn) error { return narrow(socket, steeredSegment, 0) }
		}
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if c.Conn, err = nonblock.Wrap(conn); err != nil {
			return nil, err
		}
		if c.timer, err = nonblock.NewTimer(); err != nil {
			conn.Close()
			return nil, err
		}
		c.buffer = bufio.NewReaderSize(c.Conn, readBuffer)
		return c, nil
	}
}

// TripTo gives the least round trip of a pooled connection, or zero if that is not known.
func TripTo(conn *pgconn.PgConn) time.Duration {
	if tcp, ok := connect.Socket(conn.Conn()).(*nonblock.Conn).Conn.(*net.TCPConn); ok {
		if trip, known := roundTrip(tcp); known {
			return max(trip, time.Microsecond)
		}
	}
	return 0
}

// HoldBack starts to hold reads back if the window is narrow, or to steer it. The caller reads the socket from now on,
// and tells the result what it has read.
func (c *Conn) HoldBack() *Holdback {
	h := &Holdback{}
	if c.window > 0 || c.steering != nil {
		c.held.Store(h)
	}
	return h
}

// Close also ends a pause.
func (c *Conn) Close() error {
	c.timer.Close()
	return c.Conn.Close()
}

func (c *Conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.buffer.Buffered() > 0 {
		return c.buffer.Read(p)
	}
	if usedUp := c.UsedUp.Load(); usedUp != nil {
		(*usedUp)()
	}
	var delay time.Duration
	h, pressed := c.held.Load(), false
	if h != nil {
		delay, pressed = h.pause(time.Since(c.Born), c.last)
	}
	if c.steering != nil && h != nil && h.SentAt != 0 {
		clamp(c.Conn.Conn, c.steering.steer(h, c.last, pressed))
	}
	if pressed && c.steering == nil {
		c.timer.Sleep(delay)
	} else if !c.moreWaits(h) {
		c.pause(c.limiter.Reserve().Delay())
	}
	c.WaitsSince.Store(int64(time.Since(c.Born)))
	n, err := c.buffer.Read(p)
	readAt := time.Since(c.Born)
	c.Waited.Add(int64(readAt) - c.WaitsSince.Swap(0))
	c.last, c.ReadAt = n+c.buffer.Buffered(), readAt
	c.Bytes.Add(int64(c.last))
	if h != nil {
		h.readAt = readAt
	}
	return n, err
}

// Silence is how long a read has been waiting for a byte.
func (c *Conn) Silence() time.Duration {
	if since := c.WaitsSince.Load(); since != 0 {
		return time.Since(c.Born) - time.Duration(since)
	}
	return 0
}

// moreWaits reports whether the last read probably left some behind. A narrow window opens by whole
// segments, so a read can be short even then.
func (c *Conn) moreWaits(h *Holdback) bool {
	if h == nil || c.steering != nil {
		return c.last >= readBuffer/4
	}
	return c.last >= c.window*3/2 || c.last >= busyBytes && h.age() > freshFor
}

// pause also silences the socket, because Go's poller wakes for each packet even while no goroutine
// is reading. It does not while a large transaction arrives, which that was measured to slow down.
func (c *Conn) pause(delay time.Duration) {
	if delay > 0 && c.last < trickle {
		// A closed socket fails the next read.
		_ = c.SetLowWater(2 * trickle)
		defer func() { _ = c.SetLowWater(1) }()
	}
	c.timer.Sleep(delay)
}
