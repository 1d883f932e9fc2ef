//go:build !linux

package gateway

import "syscall"

// trySend returns how much of p the kernel took.
func trySend(fd int, p []byte) int {
	n, _ := syscall.Write(fd, p)
	return max(n, 0)
}
