package memory

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// Go's collector is common to the process, which may run several nodes. Only this package may force it or set its
// limits, so that no wish undoes another: lab/layers checks that. See journal/collector.md.

// FrugalPercent is the collector's headroom while memory is short. Rows have no pointers, so the further cycles cost little.
const FrugalPercent = 20

// headroom is how far garbage may grow the heap before a collection, as a percentage of what is alive.
var headroom struct {
	sync.Mutex
	frugal, usualPercent int
}

// BeFrugal keeps garbage from doubling the heap, until end is called.
func BeFrugal() (end func()) {
	h := &headroom
	h.Lock()
	defer h.Unlock()
	h.frugal++
	if h.frugal == 1 {
		h.usualPercent = debug.SetGCPercent(FrugalPercent)
	}
	return func() {
		h.Lock()
		defer h.Unlock()
		h.frugal--
		if h.frugal == 0 {
			debug.SetGCPercent(h.usualPercent)
		}
	}
}

// Collect returns once all that is garbage now has been freed. It takes a core for as long as marking lasts.
func Collect() { runtime.GC() }

// Release is Collect, and also gives the free memory back to the system.
func Release() { debug.FreeOSMemory() }

// HeapLimit is the size that the collector keeps Go's memory under, whatever its headroom. At first that is GOMEMLIMIT.
func HeapLimit() int64 { return debug.SetMemoryLimit(-1) }

// LimitHeap never raises HeapLimit.
func LimitHeap(bytes int64) {
	headroom.Lock()
	defer headroom.Unlock()
	debug.SetMemoryLimit(min(HeapLimit(), bytes))
}
