package client

import (
	"testing"
	"time"
	"unsafe"
)

func TestNodeClockIsNeverOptimistic(t *testing.T) {
	const nodeZero = -time.Hour // the true local time at which the node's clock read zero
	start := time.Now()
	var clock nodeClock
	for _, ping := range []struct {
		name           string
		sent, arrived  time.Duration
		atMostTooEarly time.Duration
	}{
		{"a slow first ping", 0, 3 * time.Second, 3 * time.Second},
		{"a quick one improves the bound", 4 * time.Second, 4010 * time.Millisecond, 10 * time.Millisecond},
		{"one held up by a paused node leaves it", 20 * time.Second, 30 * time.Second, 25 * time.Millisecond},
	} {
		reading := ping.arrived - nodeZero
		clock.sync(start.Add(ping.sent), reading, start.Add(ping.arrived))
		if early := start.Add(ping.arrived).Sub(clock.local(reading)); early < 0 || early > ping.atMostTooEarly {
			t.Errorf("%s: the estimate is %s early", ping.name, early)
		}
	}
}

// beforeStep gives a time as it would have been read before the wall clock was put forward.
func beforeStep(t time.Time, step time.Duration) time.Time {
	type readings struct{ wall, monotonic int64 }
	t = t.Add(-step)
	(*readings)(unsafe.Pointer(&t)).monotonic += int64(step)
	return t
}

func TestAStepOfTheWallClockMakesNoProofFollowALaterCall(t *testing.T) {
	now := time.Now()
	called := beforeStep(now, 5*time.Second)
	if !called.Equal(now) || called.Round(0).Equal(now.Round(0)) {
		t.Fatal("time.Time has another layout")
	}
	if (freshness{asOf: now.Add(-time.Second)}).covers(called) {
		t.Error("a proof from before the call covers it")
	}
	if !(freshness{asOf: now}).covers(called) {
		t.Error("a proof from the time of the call does not cover it")
	}
}
