package testkit

import "runtime"

// LiveBytes is what the whole process holds on its heap, so a test that asks must not run in parallel.
func LiveBytes() int64 {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// LiveMiB is LiveBytes, rounded down.
func LiveMiB() int64 { return LiveBytes() >> 20 }
