package cluster

import (
	"math"
	"os"
	"path"
	"runtime"
	runtimemetrics "runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Replaced rows may take one part in pastShare of the memory. The collector's headroom doubles that.
const pastShare = 4

// By default the tables may take one part in tablesShare, and the cache of their image one in cacheShare.
const tablesShare, cacheShare = 3, 32

// sharedMemory is what those shares are of. The rest is for buffers and the like, which take the same on any node.
func sharedMemory() int64 {
	const fixedBytes = 384 << 20
	return max(MemoryLimit()-fixedBytes, MemoryLimit()/2)
}

func (c *Config) cacheBytes() int64 { return min(sharedMemory()/cacheShare, c.MaxTablesBytes) }

// limitHeap keeps garbage and clients from taking Go's heap past the node's memory. It leaves room for the image's cache, which is
// outside the heap, and for about as much again that the cache's allocator holds.
func (c *Config) limitHeap() {
	const marginShare, minMarginBytes, maxMarginShare, reserveShare = 16, 192 << 20, 4, 3
	margin := min(max(MemoryLimit()/marginShare, minMarginBytes), MemoryLimit()/maxMarginShare)
	heap := MemoryLimit() - margin - 2*c.cacheBytes()
	memory.LimitHeap(heap)
	// No commit can be refused, so clients never get the room for replaced rows. That is less where the tables were given most.
	reserve := min(sharedMemory()/pastShare, max(heap-c.MaxTablesBytes, 0)/reserveShare)
	c.Memory.SetLimit(memory.Limit{Bytes: heap, Reserve: reserve, Overdraft: margin / 2})
}

// tableAccounts is one replica's part of the node's memory.
type tableAccounts struct {
	config        *Config
	tables, cache memory.Account
}

func (c *Config) openAccounts() *tableAccounts {
	return &tableAccounts{c, c.Memory.Account(memory.Tables, 0), c.Memory.Account(memory.DiskCache, 0)}
}

func (a *tableAccounts) count(tables *store.Store) {
	a.tables.Resize(tables.Stats().MemoryBytes)
	if tables.ReadsDisk() {
		a.cache.Resize(a.config.cacheBytes())
	}
}

func (a *tableAccounts) close() {
	a.tables.Resize(0)
	a.cache.Resize(0)
}

// memoryUsed is what this process has taken from the system, and not given back.
func memoryUsed() int64 {
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	runtimemetrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

// MemoryLimit is the least that is known to bound this process: the machine's memory, its control
// groups', its own limits and GOMEMLIMIT.
func MemoryLimit() int64 { return memoryLimit() }

// memoryLimit is found once, before limitHeap can lower Go's.
var memoryLimit = sync.OnceValue(findMemoryLimit)

func findMemoryLimit() int64 {
	limit := uint64(memory.HeapLimit())
	limit = min(limit, besideThreads(ownLimit(), runtime.GOMAXPROCS(0)))
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if machine, err := proc.Meminfo(); err == nil && machine.MemTotalBytes != nil {
			limit = min(limit, *machine.MemTotalBytes)
		}
	}
	if self, err := procfs.Self(); err == nil {
		groups, _ := self.Cgroups() // Without any, there is no such limit.
		for _, group := range groups {
			limit = min(limit, groupLimit("/sys/fs/cgroup", group.Path, "memory.max"), groupLimit("/sys/fs/cgroup/memory", group.Path, "memory.limit_in_bytes"))
		}
	}
	return int64(limit)
}

// besideThreads is about what a limit on addresses or data leaves. It counts each thread's whole stack,
// used or not, and the holes in Go's heap.
func besideThreads(limit uint64, cores int) uint64 {
	const otherThreads, holesShare = 2, 6
	return limit - min(uint64(cores+fetchersWithin(limit)+otherThreads)*stackBytes()+limit/holesShare, limit/2)
}

// fetchersWithin is how many reads of the disk the log may have under way, under such a limit. Each takes a thread.
func fetchersWithin(limit uint64) int {
	const minFetchers, stacksShare = 8, 16
	return int(min(max(limit/stacksShare/stackBytes(), minFetchers), store.MaxFetchers))
}

// ownLimit is the lesser of the process's limits on addresses and on data.
func ownLimit() uint64 {
	limit := uint64(math.MaxUint64)
	for _, resource := range []int{syscall.RLIMIT_AS, syscall.RLIMIT_DATA} {
		if own := (syscall.Rlimit{}); syscall.Getrlimit(resource, &own) == nil {
			limit = min(limit, own.Cur)
		}
	}
	return limit
}

// stackBytes is the size of a thread's stack.
func stackBytes() uint64 {
	const usualStackBytes = 8 << 20
	var stack syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_STACK, &stack) != nil || stack.Cur > math.MaxInt32 {
		return usualStackBytes
	}
	return stack.Cur
}

// groupLimit is the least number in the files of a control group and of those above it.
func groupLimit(root, group, file string) uint64 {
	text, _ := os.ReadFile(path.Join(root, group, file)) // One that is missing, or says "max", is no limit.
	limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		limit = math.MaxUint64
	}
	if above := path.Dir(group); above != group {
		limit = min(limit, groupLimit(root, above, file))
	}
	return limit
}
