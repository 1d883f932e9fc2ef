package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// onCores does some work on a thread that, with all the processes that it starts, can use only these cores.
func onCores(cores []int, work func() error) error {
	var mask unix.CPUSet
	for _, core := range cores {
		mask.Set(core)
	}
	ended := make(chan error)
	go func() {
		// A child inherits the mask of the thread that starts it. This one stays locked, and so ends with the goroutine.
		runtime.LockOSThread()
		err := unix.SchedSetaffinity(0, &mask)
		if err == nil {
			err = work()
		}
		ended <- err
	}()
	return <-ended
}
