//go:build !race

package hugepages

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyMemoryThatIsMostlyInUseIsGathered(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 5*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A kernel that refuses has no huge pages anyway.
	start := uintptr(unsafe.Pointer(&memory[0]))
	first := (start + pageBytes - 1) &^ (pageBytes - 1)
	for page, bytes := range []int{pageBytes, pageBytes / 4, pageBytes * 3 / 4} {
		used := memory[int(first-start)+page*pageBytes:][:bytes]
		for i := range used {
			used[i] = 1
		}
	}
	if got, want := mostlyResident(span{start, start + 5*pageBytes}), []uintptr{first, first + 2*pageBytes}; !slices.Equal(got, want) {
		t.Errorf("got %#x, want %#x", got, want)
	}
}
