package nonblock

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cachedBytes is the most that is copied from the page cache without telling the scheduler.
const cachedBytes = 64 << 10

// ReadAt is file.ReadAt for many small reads, of which some wait for the disk.
//
// An ordinary read keeps its processor until the monitor thread takes that away, so a few readers can idle all
// cores. This one asks the page cache without waiting, and otherwise gives its processor away first.
func ReadAt(file *os.File, p []byte, offset int64) (int, error) {
	raw, err := file.SyscallConn()
	if err != nil || len(p) == 0 || len(p) > cachedBytes || offset < 0 {
		return file.ReadAt(p, offset)
	}
	var whole bool
	_ = raw.Control(func(fd uintptr) { // The ordinary read meets any error again.
		buffer := unix.Iovec{Base: &p[0]}
		buffer.SetLen(len(p))
		whole = readVector(fd, &buffer, offset, unix.RWF_NOWAIT) == len(p) || readAsleep(fd, &buffer, offset) == len(p)
	})
	if whole {
		return len(p), nil
	}
	return file.ReadAt(p, offset)
}

// Scatter tells the kernel that a file will be read in small pieces and in no order, so that it reads nothing ahead.
func Scatter(file *os.File) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) }) // It is only advice.
	}
}

// readVector gives -1 for an error. The stack must not grow in it, or in readAsleep.
//
//go:nosplit
//go:norace
func readVector(fd uintptr, buffer *unix.Iovec, offset int64, flags uintptr) int {
	n, _, _ := syscall.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(buffer)), 1, uintptr(offset), uintptr(offset>>32), flags)
	return int(n)
}

//go:nosplit
//go:norace
//go:noinline
func readAsleep(fd uintptr, buffer *unix.Iovec, offset int64) int {
	enterBlockingCall()
	n := readVector(fd, buffer, offset, 0)
	exitCall()
	return n
}

// The runtime promises to keep these two: see go.dev/issue/67401.
//
//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()
