package memory

import (
	"testing"
	"testing/synctest"
	"time"
)

func usualHeap(newBytes int64) heapState {
	return heapState{liveBytes: 1000 << 20, newBytes: newBytes, limitBytes: 8000 << 20, usualPercent: 100}
}

func TestAGentleCycleStartsOnlyWithRoomAhead(t *testing.T) {
	due := usualHeap(510 << 20)
	with := func(change func(*heapState)) heapState {
		h := due
		change(&h)
		return h
	}
	for name, c := range map[string]struct {
		heap heapState
		gap  time.Duration
		want bool
	}{
		"half of the headroom is gone": {due, 0, true},
		"less is":                      {usualHeap(490 << 20), time.Minute, false},
		"Go's own is nearly due":       {usualHeap(0), 115 * time.Second, true},
		"too little is left":           {usualHeap(900 << 20), 0, false},
		"a small heap":                 {with(func(h *heapState) { h.liveBytes, h.newBytes = 100<<20, 60<<20 }), 0, false},
		"a frugal node":                {with(func(h *heapState) { h.frugal = true }), 0, false},
		"near the limit":               {with(func(h *heapState) { h.limitBytes = 1900 << 20 }), 0, false},
		"GOGC=off":                     {with(func(h *heapState) { h.usualPercent = noCollection }), time.Hour, false},
	} {
		if got := c.heap.wantsGentleCycle(c.gap); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAGentleCycleGetsTurnsUntilItEndsOrMustHurry(t *testing.T) {
	defer busyUntil.Store(nil)
	for name, c := range map[string]struct {
		// It needs so many grants, and the heap grows by so much in each millisecond.
		needs    int
		msBytes  int64
		busy     bool
		lasts    time.Duration
		finishes bool
	}{
		"ordinary":            {needs: 2000, lasts: 2 * time.Second, finishes: true},
		"a large transaction": {needs: 2000, busy: true, lasts: 2*time.Second + busyFor, finishes: true},
		"a storm":             {needs: 2000, msBytes: 1 << 20, lasts: 360 * time.Millisecond},
		"no end":              {needs: 1 << 30, lasts: maxGentleTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			if busyUntil.Store(nil); c.busy {
				busyUntil.Store(new(time.Now().Add(busyFor)))
			}
			began, gentle, left := time.Now(), false, c.needs
			controls := cycleControls{start: func() { gentle = true }, hurry: func() { gentle = false }}
			controls.grant = func(turns int) bool {
				marking := gentle && left > 0
				left -= min(turns, 1)
				return marking
			}
			controls.run(t.Context(), func() heapState { return usualHeap(500<<20 + time.Since(began).Milliseconds()*c.msBytes) })
			if took := time.Since(began); gentle || took != c.lasts || left <= 0 != c.finishes {
				t.Errorf("%s: after %v, %d grants are missing, and gentle is %v", name, took, left, gentle)
			}
		})
	}
}
