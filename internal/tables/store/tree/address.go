package tree

import (
	"sync/atomic"
	"unsafe"
)

// address is where a leaf starts. The collector does not follow it, which saves a cache miss for each leaf in every
// cycle, and for each edit during one. See journal/cheaper-marking.md.
//
// So whoever stores an address must keep its leaf alive for as long as anyone can load it. An arena does that for the
// leaves in its chunks, and a node for its others. A cycle spares all that was alive when it began, so a pointer that
// has been loaded is as good as any other.
type address struct{ first uintptr }

func addressOf(first *byte) address { return address{uintptr(unsafe.Pointer(first))} }

func (a *address) load() *byte {
	return (*byte)(atomic.LoadPointer((*unsafe.Pointer)(unsafe.Pointer(&a.first))))
}

func (a *address) store(first *byte) { atomic.StoreUintptr(&a.first, addressOf(first).first) }
