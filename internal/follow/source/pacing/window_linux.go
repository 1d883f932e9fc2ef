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

// narrow sets the receive buffer of a socket that has yet to connect.
func narrow(socket syscall.RawConn, window int) (err error) {
	closed := socket.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, window))
	})
	return errors.Join(closed, err)
}
