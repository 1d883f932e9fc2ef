package cluster

import (
	"math"
	"os"
	"path"
	"runtime/debug"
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

func (c *Config) cacheBytes() int64 { return min(MemoryLimit()/cacheShare, c.MaxTablesBytes) }

// leaveRoomForCache keeps Go's heap from taking all memory, once the image's cache is in use. That is outside
// the heap, and so is what its allocator wastes, which grows with time.
func (c *Config) leaveRoomForCache() {
	debug.SetMemoryLimit(heapLimit(MemoryLimit(), c.cacheBytes(), residentBytes()-memoryUsed()))
}

// heapLimit leaves room for what is outside the heap now, or else for what a full cache and the pages that are touched ahead will take.
func heapLimit(limit, cache, outside int64) int64 {
	const marginShare = 32
	margin := limit / marginShare
	return max(limit-margin-max(outside, 2*cache+margin), limit/2)
}

// residentBytes is zero if the system does not tell.
func residentBytes() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return int64(stat.ResidentMemory())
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
		a.config.leaveRoomForCache()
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

// memoryLimit is found once, before leaveRoomForCache can lower Go's.
var memoryLimit = sync.OnceValue(findMemoryLimit)

func findMemoryLimit() int64 {
	limit := uint64(debug.SetMemoryLimit(-1))
	for _, resource := range []int{syscall.RLIMIT_AS, syscall.RLIMIT_DATA} {
		if own := (syscall.Rlimit{}); syscall.Getrlimit(resource, &own) == nil {
			limit = min(limit, own.Cur)
		}
	}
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
