package plan

import (
	"time"

	"golang.org/x/sys/unix"
)

func readCPU() cpuTime {
	for {
		now := cpuTime{thread: unix.Gettid(), ofThread: readClock(unix.CLOCK_THREAD_CPUTIME_ID), ofProcess: readClock(unix.CLOCK_PROCESS_CPUTIME_ID)}
		if now.thread == unix.Gettid() {
			return now
		}
	}
}

func readClock(id int32) time.Duration {
	var t unix.Timespec
	if unix.ClockGettime(id, &t) != nil {
		return time.Duration(time.Now().UnixNano())
	}
	return time.Duration(t.Nano())
}
