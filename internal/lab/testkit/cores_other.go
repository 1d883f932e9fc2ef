//go:build !linux

package testkit

import "runtime"

// Cores lists the cores that this process may run on.
func Cores() []int {
	cores := make([]int, runtime.NumCPU())
	for i := range cores {
		cores[i] = i
	}
	return cores
}
