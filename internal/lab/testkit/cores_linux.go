package testkit

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// Cores lists the cores that this process may run on, as taskset numbers them.
func Cores() []int {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		panic(err)
	}
	cores := make([]int, 0, runtime.NumCPU())
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}
