// Package frugal makes the collector run more often while memory is short.
package frugal

import (
	"runtime/debug"
	"sync"
)

// Percent is the collector's headroom meanwhile. Rows have no pointers, so the further cycles cost little.
const Percent = 20

// wanted counts those that want it, since one process may run several nodes.
var wanted struct {
	sync.Mutex
	users, usualPercent int
}

// Begin keeps garbage from doubling the heap, until end is called.
func Begin() (end func()) {
	wanted.Lock()
	defer wanted.Unlock()
	if wanted.users++; wanted.users == 1 {
		wanted.usualPercent = debug.SetGCPercent(Percent)
	}
	return func() {
		wanted.Lock()
		defer wanted.Unlock()
		if wanted.users--; wanted.users == 0 {
			debug.SetGCPercent(wanted.usualPercent)
		}
	}
}
