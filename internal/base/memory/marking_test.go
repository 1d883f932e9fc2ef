package memory

import (
	"context"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// In a model of Go's collector, an attempt to end a cycle may fail, and whole cycles pass between two looks.
func TestAWatchSeesEachCycleThatFollowsALookAndNoOther(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		var (
			w                   cycleWatch
			ended, stops        uint64
			marking, seenAtRest bool
			restedAt            time.Time
		)
		for now := time.Unix(1, 0); stops < 200; now = now.Add(time.Duration(r.Int64N(1 << r.IntN(38)))) {
			if r.IntN(3) == 0 {
				stops++
				if marking && r.IntN(4) > 0 {
					ended, marking, seenAtRest = ended+1, false, false
				} else {
					marking = true
				}
				continue
			}
			if !marking && !seenAtRest {
				seenAtRest, restedAt = true, now
			}
			got, mayUseIdleCores := w.look(now, ended, stops)
			if got && !marking || marking && seenAtRest && !got {
				t.Fatalf("seed %d: marking is %v, and was seen as %v", seed, marking, got)
			}
			if want := got && now.Sub(restedAt) < timedCycleAfter; seenAtRest && mayUseIdleCores != want {
				t.Fatalf("seed %d: after %v, idle cores are %v", seed, now.Sub(restedAt), mayUseIdleCores)
			}
		}
	}
}

func TestSprintsAreShortAndRare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Sprinter
		sprintFor := func(ctx context.Context, marking time.Duration) time.Duration {
			began := time.Now()
			return s.sprintWhile(ctx, func() bool { return time.Since(began) < marking })
		}
		ended, end := context.WithCancel(t.Context())
		end()
		for i, c := range []struct {
			ctx                  context.Context
			after, marking, want time.Duration
		}{
			{t.Context(), 0, 0, 0},
			{t.Context(), 0, 100 * time.Millisecond, 100 * time.Millisecond},
			{t.Context(), time.Second, time.Hour, 0},
			{t.Context(), 2 * time.Second, time.Hour, 500 * time.Millisecond},
			{ended, time.Minute, time.Hour, 0},
		} {
			time.Sleep(c.after)
			if took := sprintFor(c.ctx, c.marking); took != c.want {
				t.Errorf("sprint %d took %v, want %v", i, took, c.want)
			}
		}
	})
}

// This fails if a release of Go counts its stops in another way.
func TestGosOwnMarkingIsSeen(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(noCollection))
	watchCycles(true)
	defer watchCycles(false)
	type link struct {
		_    [7]*link
		next *link
	}
	var chain *link // No number of cores can mark it quickly.
	for range 2 * minScanBytes / 64 {
		chain = &link{next: chain}
	}
	defer runtime.KeepAlive(&chain)
	Collect()
	testkit.Eventually(t, "a cycle is seen", func() (seen bool) {
		if IsMarking() {
			t.Fatal("a cycle was seen while none ran")
		}
		var collecting sync.WaitGroup
		defer collecting.Wait()
		cycles := new(pacer).look().cycles
		collecting.Go(Collect)
		for !seen && new(pacer).look().cycles == cycles {
			seen = IsMarking()
		}
		return seen
	})
}
