//go:build !linux

package nonblock

import (
	"time"

	"golang.org/x/sys/unix"
)

func read(fd int, p []byte) (int, error) {
	n, err := unix.Read(fd, p)
	return max(n, 0), err
}

func send(fd int, p []byte) (int, error) {
	n, err := unix.Write(fd, p)
	return max(n, 0), err
}

// Timer sleeps for short times, by the kernel's clock. While the garbage collector has the idle cores,
// Go's own timers fire 10 to 20 ms late.
type Timer struct{}

// NewTimer makes a timer, which must be closed.
func NewTimer() (*Timer, error) { return &Timer{}, nil }

// Sleep may return early, as it does at a signal.
func (*Timer) Sleep(d time.Duration) {
	if d > 0 {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(d.Nanoseconds())))
	}
}

// Close frees the timer.
func (*Timer) Close() {}
