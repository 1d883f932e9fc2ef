package collector

import (
	"runtime/metrics"
	"sync"
	"time"
)

// Marking takes a core and slows the others. A node can spare that at any time but after a large commit, whose own
// allocations are the likeliest to set it off. See journal/collector.md.

const (
	// postponeFor outlasts the gaps in a large transaction's stream, and the deliveries of its commit.
	postponeFor = 300 * time.Millisecond
	lookEvery   = 50 * time.Millisecond
	// postponedPercent is added to the usual headroom meanwhile.
	postponedPercent = 25
)

var postponement struct {
	sync.Mutex
	limitBytes uint64
	until      time.Time
	watched    bool
}

// AllowPostponing is told the most memory that the process may take. Until then, Postpone leaves the collector alone.
func AllowPostponing(limitBytes int64) {
	postponement.Lock()
	defer postponement.Unlock()
	postponement.limitBytes = uint64(limitBytes)
}

// Postpone puts off a collection that would start in the next moments, if the heap then stays well within the
// limit. It never starts one, and calls without end only give the collector a little more headroom.
func Postpone() {
	p := &postponement
	p.Lock()
	defer p.Unlock()
	p.until = time.Now().Add(postponeFor)
	if !p.watched && p.limitBytes > 0 {
		p.watched = true
		go watch(p.limitBytes)
	}
}

// watch lasts until the headroom is the usual one again, which may be only after the next cycle.
func watch(limitBytes uint64) {
	extra := 0
	for more := true; more; more = extra > 0 || stillWatched() {
		if wanted := readHeap().nextExtra(extra, IsPostponed(), limitBytes); wanted != extra {
			extra = wanted
			wish(func(w *wishes) { w.extraPercent = extra })
		}
		time.Sleep(lookEvery)
	}
}

// nextExtra gives what to add to the usual headroom, given what is added now. A change stops all goroutines for a
// moment, so there is none while a cycle is far off.
func (h heap) nextExtra(extra int, postponed bool, limitBytes uint64) int {
	usual, used := h.percent-extra, h.usedPercent()
	if usual <= 0 {
		return 0
	}
	if !postponed {
		// A tenth stays. A cycle that started with no headroom left would have every goroutine that allocates wait for it.
		return min(extra, max(used+usual/10-usual, 0))
	}
	if used >= usual/2 && h.goal+h.live/100*uint64(postponedPercent-extra) < limitBytes/4*3 {
		return postponedPercent
	}
	return extra
}

// IsPostponed reports whether other upkeep of the heap had better wait too.
func IsPostponed() bool {
	postponement.Lock()
	defer postponement.Unlock()
	return time.Now().Before(postponement.until)
}

// stillWatched ends the watch if the postponement is over.
func stillWatched() bool {
	p := &postponement
	p.Lock()
	defer p.Unlock()
	p.watched = time.Now().Before(p.until)
	return p.watched
}

// heap has sizes in bytes: what the last cycle marked, what the next is to end by, and what is allocated now.
// Until a cycle's garbage has been swept, that counts as allocated.
type heap struct {
	live, goal, objects uint64
	percent             int
}

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gogc:percent"},
	}
	metrics.Read(s)
	return heap{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), int(int64(s[3].Value.Uint64()))}
}

// usedPercent is the part of percent that is gone.
func (h heap) usedPercent() int {
	return int(float64(h.percent) * (float64(h.objects) - float64(h.live)) / max(float64(h.goal)-float64(h.live), 1))
}
