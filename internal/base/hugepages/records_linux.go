//go:build !race

package hugepages

import (
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The collector and its write barrier spend most of their time looking up Go's records of the heap: tens of
// megabytes, read at random. Go maps those in small pieces as it goes, so they cannot be advised beforehand.

const gatherEvery = 10 * time.Second

// gatherRecords moves the process's memory outside a span onto huge pages, wherever it fills most of one. It
// returns if it cannot list that memory.
func gatherRecords(heap span) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	for range time.Tick(gatherEvery) {
		mappings, err := self.ProcMaps()
		if err != nil {
			return
		}
		for _, m := range mappings {
			if m.Inode != 0 || !m.Perms.Write || !m.Perms.Private || m.StartAddr < heap.to && heap.from < m.EndAddr {
				continue
			}
			for _, address := range mostlyResident(span{m.StartAddr, m.EndAddr}) {
				// That changes no content. It fails before Linux 6.1, and when there is no huge page to be had.
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, pageBytes, unix.MADV_COLLAPSE)
			}
		}
	}
}

// mostlyResident lists the places for a huge page in some memory that are over half in use.
func mostlyResident(memory span) (addresses []uintptr) {
	flags := make([]byte, pageBytes/os.Getpagesize())
	for address := (memory.from + pageBytes - 1) &^ (pageBytes - 1); address+pageBytes <= memory.to; address += pageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, pageBytes, uintptr(unsafe.Pointer(&flags[0]))); errno != 0 {
			break // It has been unmapped meanwhile.
		}
		resident := 0
		for _, flag := range flags {
			resident += int(flag & 1)
		}
		if 2*resident > len(flags) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
