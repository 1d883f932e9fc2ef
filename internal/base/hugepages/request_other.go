//go:build !linux || race

package hugepages

// The race detector would touch its shadow of the whole allocation.
func request(int) {}
