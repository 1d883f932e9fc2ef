package cluster

import (
	"runtime/debug"
	"sync"
)

// frugalPercent is the collector's headroom while tables grow fast. Rows have no pointers, so the
// further cycles cost little.
const frugalPercent = 20

// frugal counts those that want it, since one process may run several nodes.
var frugal struct {
	sync.Mutex
	users, usualPercent int
}

// beFrugal keeps the garbage of filling tables from doubling the heap, until end is called.
func beFrugal() (end func()) {
	frugal.Lock()
	defer frugal.Unlock()
	if frugal.users++; frugal.users == 1 {
		frugal.usualPercent = debug.SetGCPercent(frugalPercent)
	}
	return func() {
		frugal.Lock()
		defer frugal.Unlock()
		if frugal.users--; frugal.users == 0 {
			debug.SetGCPercent(frugal.usualPercent)
		}
	}
}
