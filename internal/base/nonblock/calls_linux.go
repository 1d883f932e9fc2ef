package nonblock

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A call that never sleeps is never interrupted, so none of these tries again.

func outcome(n, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func read(fd int, p []byte) (int, error) {
	return outcome(unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p))))
}

func send(fd int, p []byte) (int, error) {
	return outcome(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0))
}

// Ready takes the events that an epoll set has now.
func Ready(epoll int, events []unix.EpollEvent) (int, error) {
	return outcome(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0))
}

// Timer sleeps for short times, by the kernel's clock. While the garbage collector has the idle cores,
// Go's own timers fire 10 to 20 ms late.
type Timer struct {
	file    *os.File
	control func(func(fd uintptr)) error
	expiry  transfer
	count   [8]byte
}

// NewTimer makes a timer, which must be closed.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timer")}
	raw, err := t.file.SyscallConn()
	if err != nil {
		t.Close()
		return nil, err
	}
	t.control = raw.Control
	t.expiry.bind("read", read, raw.Read)
	return t, nil
}

// Sleep may return early, as it does once the timer is closed.
func (t *Timer) Sleep(d time.Duration) {
	if d <= 0 {
		return
	}
	t.expiry.mu.Lock()
	defer t.expiry.mu.Unlock()
	var err error
	set := func(fd uintptr) {
		err = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(d.Nanoseconds())}, nil)
	}
	if t.control(set) == nil && err == nil {
		_, _ = t.expiry.once(t.count[:])
	}
}

// Close frees the timer.
func (t *Timer) Close() { t.file.Close() }
