package cluster

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/tables/store"
)

func TestTheBrakeWaitsForOneRoundOrABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := brake{rounds: make(chan chan struct{})}
		go func() {
			for end, ok := b.nextRound(t.Context(), time.Hour); ok; end, ok = b.nextRound(t.Context(), time.Hour) {
				time.Sleep(time.Minute)
				end()
			}
		}()
		for _, step := range []struct {
			strain store.Strain
			want   time.Duration
		}{
			{store.Strain{Bytes: 1}, 0},
			{store.Strain{Bytes: 2, Unsaved: true}, time.Minute},
			{store.Strain{Bytes: 2, Unsaved: true, Pinned: true}, 0}, // a heartbeat
			{store.Strain{Bytes: 2 + 3*pinnedBytesPerSecond, Pinned: true}, 3 * time.Second},
		} {
			began := time.Now()
			b.slow(t.Context(), func() store.Strain { return step.strain })
			if took := time.Since(began).Round(time.Second); took != step.want {
				t.Errorf("under %+v it waited %v", step.strain, took)
			}
		}
	})
}

func TestALimitOnDataAlsoHoldsTheStacksOfThreads(t *testing.T) {
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_STACK, &usual))
	stack := min(usual.Max, 8<<20)
	check(t, syscall.Setrlimit(syscall.RLIMIT_STACK, &syscall.Rlimit{Cur: stack, Max: usual.Max}))
	defer func() { check(t, syscall.Setrlimit(syscall.RLIMIT_STACK, &usual)) }()
	if left := besideThreads(1<<30, 32); left > 1<<30-32*stack || besideThreads(1<<30, 5000) != 512<<20 {
		t.Errorf("32 cores leave %d MiB of 1,024", left>>20)
	}
	for _, limit := range []uint64{800 << 20, 2 << 30, 8 << 30} {
		if fetchers := fetchersWithin(limit); uint64(fetchers)*stack > limit/10 || besideThreads(limit, 1) > limit-limit/6-uint64(fetchers)*stack {
			t.Errorf("%d MiB have no room for the stacks of %d fetchers", limit>>20, fetchers)
		}
	}
}
