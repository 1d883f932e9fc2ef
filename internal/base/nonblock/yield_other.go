//go:build !linux

package nonblock

import "runtime"

// Yield lets other goroutines go first.
func Yield() { runtime.Gosched() }
