package memory

import (
	"context"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// Marking takes a core, and makes all other work a third dearer for as long as it lasts. A node that cannot spare so much
// falls behind either way, and catches up sooner if it lets the collector have every core. See journal/cheaper-marking.md.

const (
	// A heap with less to scan is marked in a few milliseconds.
	minScanBytes = 32 << 20
	// Go starts a cycle two minutes after the last, and gives that one no idle core.
	timedCycleAfter = 2*time.Minute - 5*quietPoll
	// A sprint is well under the second after which results are stale, and sprints take at most a sixth of the time.
	maxSprint, sprintEvery = 500 * time.Millisecond, 3 * time.Second
	sprintPoll             = 2 * time.Millisecond
)

// cycleWatch tells whether a cycle is marking, which Go does not say. But it counts the cycles that have ended, and
// the times that the collector has stopped all goroutines, which it does to begin one.
//
// It misses a cycle unless it has had a look since the last one ended. PaceCollector sees to that.
type cycleWatch struct {
	// These are from the first look after a cycle ended.
	ended, stops uint64
	since        time.Time
}

// look needs the counts in the order in which they were read.
func (w *cycleWatch) look(now time.Time, ended, stops uint64) (marking, mayUseIdleCores bool) {
	if w.since.IsZero() || ended != w.ended {
		*w = cycleWatch{ended, stops, now}
	}
	marking = stops != w.stops
	return marking, marking && now.Sub(w.since) < timedCycleAfter
}

// watched is the cycleWatch of Go's collector.
var watched = struct {
	sync.Mutex
	cycleWatch
	on      bool
	samples []metrics.Sample
}{samples: []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/pauses/stopping/gc:seconds"}, {Name: "/gc/scan/heap:bytes"}}}

func watchCycles(on bool) {
	watched.Lock()
	defer watched.Unlock()
	watched.on = on
}

// lookAtCycle overlooks the cycles of a small heap, and all without PaceCollector.
func lookAtCycle() (marking, mayUseIdleCores bool) {
	watched.Lock()
	defer watched.Unlock()
	if !watched.on {
		return false, false
	}
	metrics.Read(watched.samples)
	var stops uint64
	for _, count := range watched.samples[1].Value.Float64Histogram().Counts {
		stops += count
	}
	marking, mayUseIdleCores = watched.look(time.Now(), watched.samples[0].Value.Uint64(), stops)
	large := watched.samples[2].Value.Uint64() >= minScanBytes
	return marking && large, mayUseIdleCores && large
}

// IsMarking reports whether work that can wait had better do so.
func IsMarking() bool {
	marking, _ := lookAtCycle()
	return marking
}

// Sprinter is for the one goroutine that feeds all others. The zero Sprinter is ready to use.
type Sprinter struct{ notBefore time.Time }

// Sprint waits while the collector marks on the cores that this leaves idle, and says for how long.
func (s *Sprinter) Sprint(ctx context.Context) time.Duration {
	return s.sprintWhile(ctx, func() bool {
		_, mayUseIdleCores := lookAtCycle()
		return mayUseIdleCores
	})
}

func (s *Sprinter) sprintWhile(ctx context.Context, helps func() bool) time.Duration {
	began := time.Now()
	if began.Before(s.notBefore) || !helps() {
		return 0
	}
	s.notBefore = began.Add(sprintEvery)
	for time.Since(began) < maxSprint && helps() {
		if wait.Sleep(ctx, sprintPoll) != nil {
			break
		}
	}
	return time.Since(began)
}
