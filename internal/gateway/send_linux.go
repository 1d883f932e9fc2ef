package gateway

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// trySend returns how much of p the kernel took. The call cannot block, so Go's scheduler need not
// know of it. If it did, it would give the processor of a slow one to another thread.
func trySend(fd int, p []byte) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
