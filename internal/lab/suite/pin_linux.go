package main

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// runOnCores runs a command that, with all that it starts, can use only these cores.
func runOnCores(cmd *exec.Cmd, cores []int) error {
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
			err = cmd.Run()
		}
		ended <- err
	}()
	return <-ended
}
