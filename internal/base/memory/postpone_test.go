package memory

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// A model of Go's collector follows the policy through spells of work, of which some never seem to end.
func TestAHoldIsBoundedInBytesAndInTime(t *testing.T) {
	moves := map[move]int{}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		h := heapState{liveBytes: 1 << (20 + r.IntN(13)), usualPercent: []int{noCollection, 20, 100, 100, 400}[r.IntN(5)]}
		h.limitBytes = h.liveBytes + h.liveBytes<<r.IntN(8)/2
		var p policy
		var held time.Duration
		now := time.Unix(1, 0)
		for range 20 {
			busy, stepBytes := r.IntN(2) == 0, r.Int64N(1<<r.IntN(25))
			h.frugal = r.IntN(8) == 0
			for range r.IntN(1 << r.IntN(12)) {
				now, h.newBytes = now.Add(busyPoll), h.newBytes+stepBytes
				wasHeld := p.last == hold
				next := p.next(now, busy, h)
				moves[next]++
				held += busyPoll
				due := max(h.liveBytes, 4<<20) * int64(h.usualPercent) / 100
				switch {
				case next == hold && (!busy || h.frugal || h.usualPercent < 0 || held > 10*time.Second):
					t.Fatalf("seed %d: held for %v with %+v, busy %v", seed, held, h, busy)
				case next == hold && (h.newBytes > max(due+due/4, due+128<<20) || h.liveBytes+h.newBytes > h.limitBytes*3/4):
					t.Fatalf("seed %d: held with no room in %+v", seed, h)
				case next == catchUp && h.newBytes < due*8/10:
					t.Fatalf("seed %d: an early cycle with %+v", seed, h)
				case next == leave && wasHeld && !h.frugal && h.newBytes > due:
					t.Fatalf("seed %d: Go is left no headroom in %+v", seed, h)
				}
				if next != hold {
					held = 0
				}
				if next == catchUp || next == leave && due > 0 && h.newBytes > due {
					h.cycles, h.newBytes = h.cycles+1, 0
				}
			}
		}
	}
	if len(moves) != 3 {
		t.Errorf("the moves were %v", moves)
	}
}

const liveBytes = 32 << 20

var garbage []byte

// waste allocates a percentage of liveBytes.
func waste(percent int) {
	for range percent {
		garbage = make([]byte, liveBytes/100)
	}
}

// withHeld runs a test with the real collector just turned off. It gives the number of cycles since then.
func withHeld(t *testing.T, test func(p *pacer, now time.Time, cycles func() uint64)) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, liveBytes)
	defer runtime.KeepAlive(live)
	Collect()
	var p pacer
	now := time.Now()
	p.step(now, true)
	before := p.look().cycles
	test(&p, now, func() uint64 { return p.look().cycles - before })
	p.step(now, false)
	if percent := currentPercent(); percent != 100 {
		t.Errorf("the headroom stays at %d%%", percent)
	}
}

func TestACycleThatFallsDueRunsOnceAfterTheWork(t *testing.T) {
	for percent, want := range map[int]uint64{30: 0, 150: 1} {
		withHeld(t, func(p *pacer, now time.Time, cycles func() uint64) {
			waste(percent)
			p.step(now, true)
			if n := cycles(); n != 0 {
				t.Errorf("%d cycles ran amid the work", n)
			}
			p.step(now, false)
			if n := cycles(); n != want {
				t.Errorf("%d cycles followed work that took %d%% of the headroom", n, percent)
			}
		})
	}
}

func TestWorkThatNeverEndsIsCollected(t *testing.T) {
	withHeld(t, func(p *pacer, now time.Time, cycles func() uint64) {
		for range 12 {
			waste(50)
			p.step(now, true)
		}
		if n := cycles(); n != 1 {
			t.Errorf("%d cycles ran", n)
		}
	})
}

func TestTheLimitHoldsWhileNobodyLooks(t *testing.T) {
	defer debug.SetMemoryLimit(HeapLimit())
	withHeld(t, func(_ *pacer, _ time.Time, cycles func() uint64) {
		LimitHeap(3 * liveBytes)
		waste(600)
		if cycles() == 0 {
			t.Error("no cycle ran")
		}
	})
}

func TestFrugalityOverridesAHold(t *testing.T) {
	withHeld(t, func(p *pacer, now time.Time, _ func() uint64) {
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() {
				for range 200 {
					BeFrugal()()
				}
			})
		}
		for range 200 {
			p.step(now, true)
		}
		workers.Wait()
		end := BeFrugal()
		headroom.pace(noCollection) // The pacer had not seen it yet.
		if percent := currentPercent(); percent != FrugalPercent {
			t.Errorf("a frugal collector has a headroom of %d%%", percent)
		}
		end()
		p.step(now, true)
		if percent := currentPercent(); percent != noCollection {
			t.Errorf("afterwards the headroom is %d%%", percent)
		}
	})
}

func TestPostponeTurnsTheCollectorOffForAWhile(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	ctx, stop := context.WithCancel(t.Context())
	var pacing sync.WaitGroup
	defer pacing.Wait()
	defer stop()
	pacing.Go(func() { PaceCollector(ctx) })
	testkit.Eventually(t, "it is off", func() bool {
		Postpone()
		return currentPercent() == noCollection
	})
	testkit.Eventually(t, "it is on again", func() bool { return currentPercent() == 100 })
}
