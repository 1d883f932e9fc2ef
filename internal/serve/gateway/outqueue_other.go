//go:build !linux

package gateway

// unacknowledged takes all that the kernel has accepted for delivered.
func unacknowledged(int) int { return 0 }
