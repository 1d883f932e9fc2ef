//go:build !race

package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"testing"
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
