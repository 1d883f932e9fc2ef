package pacing

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip is the least that the kernel has measured on a socket.
func roundTrip(conn *net.TCPConn) (least time.Duration, known bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket fails the next read.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				least, known = time.Duration(info.Min_rtt)*time.Microsecond, true
			}
		})
	}
	return least, known
}

// narrow sets the size of a socket's segments before it connects, and its receive buffer unless that is zero.
func narrow(socket syscall.RawConn, segment, buffer int) (err error) {
	closed := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment)
		if err == nil && buffer > 0 {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, buffer)
		}
	})
	return errors.Join(closed, err)
}

// clamp bounds the window, and leaves the buffer alone, so nothing that was offered can be dropped. The kernel's own tuning
// lifts the bound now and then. Where it fails, the stream only costs its sender more.
func clamp(conn net.Conn, window int) {
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, window) })
	}
}
