package nonblock

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// WrapQuiet is Wrap for a socket that gets many packets for each read. Go's poller is woken by every one, even
// while nobody reads, and a sender on the same machine pays for that too. This socket is watched only while a call waits.
func WrapQuiet(conn net.Conn) (*Conn, error) {
	defer conn.Close()
	raw, err := rawOf(conn)
	if err != nil {
		return nil, err
	}
	s := &quietSocket{Conn: conn}
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(closed, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	if err := errors.Join(s.readable.open(s, unix.EPOLLIN), s.writable.open(s, unix.EPOLLOUT)); err != nil {
		s.Close()
		return nil, err
	}
	c := &Conn{Conn: s}
	c.in.bind("read", Read, s.readable.poll)
	c.out.bind("write", Send, s.writable.poll)
	return c, nil
}

// quietSocket has a descriptor that Go's poller does not know.
type quietSocket struct {
	net.Conn           // closed, and only gives the addresses
	fd                 int
	readable, writable watcher
	closed             atomic.Bool
}

func (s *quietSocket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *quietSocket) SetReadDeadline(t time.Time) error  { return s.readable.file.SetReadDeadline(t) }
func (s *quietSocket) SetWriteDeadline(t time.Time) error { return s.writable.file.SetReadDeadline(t) }

// Close closes the watchers first. That waits for their calls, which are all that use the descriptor.
func (s *quietSocket) Close() error {
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	return errors.Join(s.readable.file.Close(), s.writable.file.Close(), os.NewSyscallError("close", unix.Close(s.fd)))
}

// watcher is an epoll set that Go's poller watches, and that has the socket while a call waits for an event.
type watcher struct {
	socket *quietSocket
	event  unix.EpollEvent
	file   *os.File
	raw    syscall.RawConn

	// try is bound once, and the rest is the state of a call of poll.
	try      func(epoll uintptr) bool
	attempt  func(fd uintptr) bool
	watching bool
	err      error
}

func (w *watcher) open(s *quietSocket, event uint32) error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	modeErr := unix.SetNonblock(epoll, true) // NewFile polls only such a file.
	w.socket, w.event.Events, w.try = s, event, w.tryOrWatch
	w.file = os.NewFile(uintptr(epoll), "watcher")
	w.raw, err = w.file.SyscallConn()
	return errors.Join(modeErr, err)
}

// poll repeats an attempt on the socket until it is done. One goroutine calls it at a time.
func (w *watcher) poll(attempt func(fd uintptr) (done bool)) error {
	w.attempt, w.err = attempt, nil
	err := w.raw.Read(w.try)
	switch {
	case err == nil:
		return os.NewSyscallError("epoll_ctl", w.err)
	case w.socket.closed.Load():
		return net.ErrClosed
	}
	return err
}

func (w *watcher) tryOrWatch(epoll uintptr) (done bool) {
	fd := w.socket.fd
	if w.watching {
		w.watching, w.err = false, unix.EpollCtl(int(epoll), unix.EPOLL_CTL_DEL, fd, nil)
	}
	if w.err != nil || w.attempt(uintptr(fd)) {
		return true
	}
	w.err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, fd, &w.event) // That also finds what has come since the attempt.
	w.watching = w.err == nil
	return !w.watching
}
