package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// Go's collector is common to the process, which may run several nodes. Only this package may force it or set its
// limits, so that no wish undoes another: lab/layers checks that. See journal/collector.md.

// FrugalPercent is the collector's headroom while memory is short. Rows have no pointers, so the further cycles cost little.
const FrugalPercent = 20

// noCollection is the headroom at which only HeapLimit sets off a collection.
const noCollection = -1

// headroom is how far garbage may grow the heap before a collection, as a percentage of what is alive.
var headroom wishes

// wishes decide the headroom. Frugality comes first, since it protects the node.
type wishes struct {
	mu sync.Mutex
	// frugal counts the callers of BeFrugal. pacedPercent is what the pacer wants, or zero.
	frugal, pacedPercent int
	// usualPercent is GOGC, as it was when there was last no wish.
	usualPercent int
}

// change never turns the collector off, since Go then waits for a cycle that is under way.
func (w *wishes) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteUsual()
	do()
	switch {
	case w.frugal > 0:
		debug.SetGCPercent(FrugalPercent)
	case w.pacedPercent > 0:
		debug.SetGCPercent(w.pacedPercent)
	default:
		debug.SetGCPercent(w.usualPercent)
	}
}

// noteUsual needs mu.
func (w *wishes) noteUsual() {
	if w.frugal == 0 && w.pacedPercent == 0 {
		w.usualPercent = currentPercent()
	}
}

func (w *wishes) state() (usualPercent int, frugal bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteUsual()
	return w.usualPercent, w.frugal > 0
}

// pace sets the pacer's wish. With noCollection, it returns once no cycle is marking, and nobody else waits for that.
func (w *wishes) pace(percent int) {
	w.change(func() { w.pacedPercent = percent })
	if percent != noCollection {
		return
	}
	debug.SetGCPercent(noCollection)
	if _, frugal := w.state(); frugal {
		w.change(func() {})
	}
}

func currentPercent() int {
	sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(sample)
	return int(int64(sample[0].Value.Uint64()))
}

// BeFrugal keeps garbage from doubling the heap, until end is called. It overrides Postpone.
func BeFrugal() (end func()) {
	headroom.change(func() { headroom.frugal++ })
	return func() { headroom.change(func() { headroom.frugal-- }) }
}

// Collect returns once all that is garbage now has been freed. It takes a core for as long as marking lasts.
func Collect() { runtime.GC() }

// Release is Collect, and also gives the free memory back to the system.
func Release() { debug.FreeOSMemory() }

// HeapLimit is the size that the collector keeps Go's memory under, whatever its headroom. At first that is GOMEMLIMIT.
func HeapLimit() int64 { return debug.SetMemoryLimit(-1) }

// LimitHeap never raises HeapLimit.
func LimitHeap(bytes int64) {
	headroom.mu.Lock()
	defer headroom.mu.Unlock()
	debug.SetMemoryLimit(min(HeapLimit(), bytes))
}
