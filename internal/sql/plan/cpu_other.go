//go:build !linux

package plan

import (
	"syscall"
	"time"
)

// readCPU has no clock for a thread here, and takes the process's.
func readCPU() cpuTime {
	var usage syscall.Rusage
	used := time.Duration(time.Now().UnixNano())
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		used = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return cpuTime{ofThread: used, ofProcess: used}
}
