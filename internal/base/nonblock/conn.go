// Package nonblock makes the system calls of a node's hot paths without telling Go's scheduler.
//
// The standard library announces every call, in case it blocks. That wakes the runtime's monitor
// thread, which then polls every 20 µs until all processors are idle again. A node goes idle and is
// woken by a socket about once a millisecond, so the monitor never rests: on a virtual machine it took
// a fifth of a core. The calls here cannot block, and wait in Go's poller as ordinary ones do.
//
// One announced call in each millisecond is enough to lose all of the gain. On systems other than
// Linux, all calls are ordinary ones.
package nonblock

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxBytes bounds one call, since the collector cannot stop a goroutine that is in one.
const maxBytes = 256 << 10

// Read reads from a descriptor that is in non-blocking mode, as those of package net are.
func Read(fd int, p []byte) (int, error) { return read(fd, p[:min(len(p), maxBytes)]) }

// Send writes what it can to a socket that is in non-blocking mode.
func Send(fd int, p []byte) (int, error) { return send(fd, p[:min(len(p), maxBytes)]) }

// Conn is a socket whose Read and Write wait as a net.Conn's do.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// Wrap takes over a socket of package net. If it fails, it closes the socket.
func Wrap(conn net.Conn) (*Conn, error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil, errors.Join(errors.New("the connection is not a socket"), conn.Close())
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	c := &Conn{Conn: conn, raw: raw}
	c.in.bind("read", Read, raw.Read)
	c.out.bind("write", Send, raw.Write)
	return c, nil
}

// Plain gives the socket that was wrapped.
func (c *Conn) Plain() net.Conn { return c.Conn }

func (c *Conn) Read(p []byte) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.in.once(p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, c.describe(&c.in, err)
}

func (c *Conn) Write(p []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = c.out.once(p[written:])
	}
	return written, c.describe(&c.out, err)
}

// describe gives an error the form that it has in package net.
func (c *Conn) describe(t *transfer, err error) error {
	if err == nil {
		return nil
	}
	if waiting, ok := errors.AsType[*net.OpError](err); ok {
		err = waiting.Err
	}
	return &net.OpError{Op: t.name, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// SetLowWater sets how many bytes must have arrived for the socket to wake a reader.
func (c *Conn) SetLowWater(bytes int) (err error) {
	closed := c.raw.Control(func(fd uintptr) { err = setLowWater(int(fd), bytes) })
	return errors.Join(closed, err)
}

// transfer is one direction of a descriptor. It holds the argument and the results of attempt, which is
// bound once, so that a call allocates nothing.
type transfer struct {
	name    string
	poll    func(attempt func(fd uintptr) bool) error
	attempt func(fd uintptr) bool

	mu  sync.Mutex
	p   []byte
	n   int
	err error
}

func (t *transfer) bind(name string, call func(int, []byte) (int, error), poll func(func(uintptr) bool) error) {
	t.name, t.poll = name, poll
	t.attempt = func(fd uintptr) bool {
		t.n, t.err = call(int(fd), t.p)
		return !errors.Is(t.err, syscall.EAGAIN)
	}
}

// once waits until one call moves some of p, or fails.
func (t *transfer) once(p []byte) (int, error) {
	t.p = p
	err := t.poll(t.attempt)
	t.p = nil
	if err != nil {
		return 0, err
	}
	return t.n, os.NewSyscallError(t.name, t.err)
}
