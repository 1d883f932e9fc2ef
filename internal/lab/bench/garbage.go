package bench

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// A worker collects once it has allocated garbageBytes, and userGarbageBytes more for each user. At
// Tallyhouse's peak that takes about seven minutes.
const garbageBytes, userGarbageBytes = 64 << 20, 512 << 10

// limitMemory has the collector run before the worker takes more than two thirds of the machine,
// unless GOMEMLIMIT is lower. In a storm of handshakes, garbage comes faster than collectRarely collects it.
func limitMemory() {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := fs.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(*memory.MemTotalBytes)/3*2))
		}
	}
}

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
