// Package collector says when Go's garbage collector runs: sooner while memory is short, and later while
// every core is wanted. Nothing else in a node may set its headroom.
package collector

import (
	"runtime/debug"
	"sync"
)

// FrugalPercent is the headroom while memory is short. Rows have no pointers, so the further cycles cost little.
const FrugalPercent = 20

// headroom is common to the process, which may run several nodes.
var headroom struct {
	sync.Mutex
	wishes
	usualPercent int
}

type wishes struct {
	frugal int
	// extraPercent is added to the usual headroom, for a collection that is or was put off.
	extraPercent int
}

// wish changes the wishes, and sets the headroom by them.
func wish(change func(*wishes)) {
	h := &headroom
	h.Lock()
	defer h.Unlock()
	if h.wishes == (wishes{}) {
		h.usualPercent = readHeap().percent
	}
	before := h.percent(h.usualPercent)
	change(&h.wishes)
	if after := h.percent(h.usualPercent); after != before {
		debug.SetGCPercent(after)
	}
}

func (w wishes) percent(usual int) int {
	switch {
	case w.frugal > 0:
		return FrugalPercent
	case usual >= 0:
		return usual + w.extraPercent
	}
	return usual
}

// BeFrugal keeps garbage from doubling the heap, until end is called.
func BeFrugal() (end func()) {
	wish(func(w *wishes) { w.frugal++ })
	return func() { wish(func(w *wishes) { w.frugal-- }) }
}
