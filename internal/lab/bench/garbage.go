package bench

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// A worker collects once it has allocated garbageBytes, and userGarbageBytes more for each user. At
// Tallyhouse's peak that takes about seven minutes.
const garbageBytes, userGarbageBytes = 64 << 20, 512 << 10

// collectRarely takes over from Go's collector, which would run at least every two minutes. Each
// collection holds up thousands of clients for 100 ms or more, and in real use they share no heap.
func collectRarely(ctx context.Context, users int) {
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	percent := debug.SetGCPercent(-1)
	runtime.GC()
	go func() {
		defer debug.SetGCPercent(percent)
		for collected := allocated(); wait.Sleep(ctx, 100*time.Millisecond) == nil; {
			if allocated()-collected > uint64(garbageBytes+users*userGarbageBytes) {
				runtime.GC()
				collected = allocated()
			}
		}
	}()
}
