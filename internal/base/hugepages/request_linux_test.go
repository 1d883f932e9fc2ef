//go:build !race

package hugepages

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// The second allocation lies where the first was, so Go cannot know that it is clear.
func TestAdviceTouchesNoMemoryThoughTheHeapWasUsed(t *testing.T) {
	const bytes = 2 * smallHeapBytes
	resident := func() (pages int) {
		text, _ := os.ReadFile("/proc/self/statm")
		if _, err := fmt.Sscan(string(text), new(int), &pages); err != nil {
			t.Fatal(err)
		}
		return pages * os.Getpagesize()
	}
	before := resident()
	for range 2 {
		advise(bytes)
		runtime.GC()
	}
	if grown := resident() - before; grown > bytes/4 {
		t.Errorf("advising %d MiB made %d MiB resident", bytes>>20, grown>>20)
	}
}

func TestNoAddressesAreTakenUnderALimitOnThem(t *testing.T) {
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var usual unix.Rlimit
		err := unix.Getrlimit(resource, &usual)
		err = errors.Join(err, unix.Setrlimit(resource, &unix.Rlimit{Cur: min(usual.Cur, 1<<40), Max: usual.Max}))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Request(2 * minLimitBytes)
		runtime.ReadMemStats(&after)
		if !addressesAreLimited() || after.Sys-before.Sys > smallHeapBytes {
			t.Errorf("under limit %d it took %d MiB", resource, (after.Sys-before.Sys)>>20)
		}
		if err := errors.Join(err, unix.Setrlimit(resource, &usual)); err != nil {
			t.Fatal(err)
		}
	}
}
