//go:build !race

package hugepages

import (
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fanlight/fanlight/internal/base/memory"
)

// The first touch of a huge page clears it, and a virtual machine's host may have to find it first. That can
// take 6 ms, and a large commit would meet a dozen such pages in a row. So they are touched ahead of the heap's growth,
// and what such a commit uses up is made good after it.

const (
	pageBytes  = 2 << 20
	touchEvery = 50 * time.Millisecond
	// A heap has a further aheadShare of its size touched, within these bounds.
	aheadShare, minAheadBytes, maxAheadBytes = 8, 64 << 20, 192 << 20
)

// touchAhead serves a heap that grows from an address, for so many bytes. It returns if the kernel refuses.
func touchAhead(start, bytes uintptr) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	var touched span
	for range time.Tick(touchEvery) {
		metrics.Read(samples)
		var used uintptr
		for _, s := range samples {
			used += uintptr(s.Value.Uint64())
		}
		for pages := touched.advance(used, bytes); pages.from < pages.to; pages.from += pageBytes {
			if memory.IsPostponed() && touched.stopAt(pages.from) {
				break
			}
			// That changes no content, so it does not matter what Go has there.
			address := (start + pages.from) &^ (pageBytes - 1)
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, max(address, start), pageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
				return
			}
		}
	}
}

// span is some offsets in the heap.
type span struct{ from, to uintptr }

// stopAt leaves the pages from an offset for the next advance, unless less than a quarter of them lie before it.
func (s *span) stopAt(offset uintptr) bool {
	if offset-s.from < (s.to-s.from)/4 {
		return false
	}
	s.to = offset
	return true
}

// advance takes the bytes in use, and gives what is to be touched now. Once those have fallen, as after a collection,
// Go may return any of the rest to the kernel, so all is touched again as they rise.
func (s *span) advance(used, limit uintptr) (fresh span) {
	if used < smallHeapBytes {
		return span{}
	}
	next := span{used &^ (pageBytes - 1), min(used+min(max(used/aheadShare, minAheadBytes), maxAheadBytes), limit) &^ (pageBytes - 1)}
	fresh = next
	if next.from >= s.from {
		fresh.from = max(next.from, s.to)
	}
	*s = next
	return fresh
}
