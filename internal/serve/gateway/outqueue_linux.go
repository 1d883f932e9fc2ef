package gateway

import "golang.org/x/sys/unix"

// unacknowledged is the output that the kernel still holds for a socket.
func unacknowledged(fd int) int {
	bytes, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ) // A socket that fails this holds none.
	return bytes
}
