package gateway

import "golang.org/x/sys/unix"

func peerHungUp(fd int) bool {
	// Errors and resets are reported without being asked for. A poll that fails finds nothing.
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return n > 0
}
