package client

import (
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTicks gives a file that has 8 bytes to read at each interval.
func kernelTicks(interval time.Duration) (io.ReadCloser, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	period := unix.NsecToTimespec(interval.Nanoseconds())
	if err := unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		_ = unix.Close(timer)
		return nil, err
	}
	return os.NewFile(uintptr(timer), "timer"), nil
}
