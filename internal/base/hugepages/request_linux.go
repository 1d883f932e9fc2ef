//go:build !race

package hugepages

import (
	"os"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fanlight/fanlight/internal/base/memory"
)

func request(bytes int) {
	if !wanted() || addressesAreLimited() {
		return
	}
	// Go would end the process if the system refused so much address space.
	trial, err := unix.Mmap(-1, 0, bytes+trialMarginBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	start := advise(bytes)
	memory.Release()
	go touchAhead(start, uintptr(bytes))
}

// advise gives the address of an allocation that is garbage at once.
//
// If any of it was used before, make would clear it all, and so make it resident. A Builder never clears its room.
func advise(bytes int) uintptr {
	var room strings.Builder
	room.Grow(bytes)
	room.WriteByte(0)
	pages := unsafe.Slice(unsafe.StringData(room.String()), bytes)
	_ = unix.Madvise(pages[smallHeapBytes:], unix.MADV_HUGEPAGE) // Without the advice, pages are as usual.
	return uintptr(unsafe.Pointer(unsafe.SliceData(pages)))
}

// addressesAreLimited reports whether untouched memory counts towards a limit. Go never gives addresses back, so
// threads and C's heap could then find none left.
func addressesAreLimited() bool {
	return slices.ContainsFunc([]int{unix.RLIMIT_AS, unix.RLIMIT_DATA}, func(resource int) bool {
		var limit unix.Rlimit
		return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
	})
}

// trialMarginBytes allows for Go's rounding and records.
const trialMarginBytes = 256 << 20

// wanted is false under strict accounting too, where untouched memory is denied to other processes.
func wanted() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return strings.Contains(string(mode), "[madvise]") && strings.TrimSpace(string(overcommit)) != "2"
}
