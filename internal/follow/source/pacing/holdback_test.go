package pacing

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// playedStream plays reads of a stream whose primary's clock is ahead by skew.
type playedStream struct {
	*Holdback
	now, skew time.Duration
}

// read takes a message of some age, with a commit that was sent after lag, and gives the pause that follows.
func (l *playedStream) read(bytes int, age, lag time.Duration) (time.Duration, bool) {
	l.now += ms
	l.readAt, l.SentAt = l.now, l.now+l.skew-age
	l.NoteCommit(l.SentAt - lag)
	return l.pause(l.now, bytes)
}

func calmStream(t *testing.T, lag time.Duration, reads int) *playedStream {
	t.Helper()
	l := &playedStream{Holdback: &Holdback{}, skew: time.Hour}
	pressed := false
	for range reads {
		_, pressed = l.read(busyBytes, 0, lag)
	}
	if pressed {
		t.Fatalf("a steady lag of %v presses the sender", lag)
	}
	return l
}

func TestReadsAreHeldOnlyWhileTheSenderIsPressed(t *testing.T) {
	l := calmStream(t, ms, 2000)
	if _, pressed := l.read(busyBytes-1, 0, 50*ms); pressed {
		t.Error("one slow commit holds back a quiet stream")
	}
	for _, age := range []time.Duration{0, 5 * ms, 20 * ms} {
		if pause, pressed := l.read(busyBytes, age, 50*ms); !pressed || pause != longestHold-age {
			t.Errorf("after a message %v old, got a pause of %v, %v", age, pause, pressed)
		}
	}
	l.now += longestHold
	if _, pressed := l.read(busyBytes, 0, ms); pressed {
		t.Error("reads are held back after the sender has caught up")
	}
	l.Large = true
	if _, pressed := l.read(busyBytes, 0, ms); !pressed {
		t.Error("a large transaction is not held back")
	}
}

func TestTheHoldGrowsWithTheSendersLateness(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{ms: shortestHold, 9 * ms: 4 * ms, time.Second: longestHold} {
		l := calmStream(t, ms, 2000)
		l.Large = true
		if pause, _ := l.read(busyBytes, 0, lag); (pause - want).Abs() > ms/100 {
			t.Errorf("a lag of %v gives a hold of %v, want %v", lag, pause, want)
		}
	}
}

func TestAStreamThatNobodyWaitsForIsHeldButForMoments(t *testing.T) {
	l := calmStream(t, ms, 2000)
	l.Unhurried = true
	free := 0
	for range compareEvery / ms {
		if pause, pressed := l.read(100, 0, ms); !pressed {
			free++
		} else if pause != longestHold {
			t.Fatalf("got a pause of %v", pause)
		}
	}
	if free == 0 || time.Duration(free)*ms > compareFor {
		t.Errorf("%d reads were not held", free)
	}
}

func TestASlowDiskIsNotAPressedSender(t *testing.T) { calmStream(t, 10*ms, 10_000) }

func TestHoldingSurvivesTimeAndJumpsOfTheClock(t *testing.T) {
	l := calmStream(t, ms, 2000)
	l.Large = true
	l.read(busyBytes, 0, ms)
	for range 100_000 {
		if pause, _ := l.read(busyBytes, shortestHold-ms, ms); pause != ms {
			t.Fatalf("the pause has crept to %v", pause)
		}
	}
	for _, jump := range []time.Duration{time.Minute, -time.Minute} {
		l.skew += jump
		if pause, _ := l.read(busyBytes, 0, ms); pause > shortestHold {
			t.Errorf("a jump of %v gives a pause of %v", jump, pause)
		}
		l.Large = false
		for range 1000 {
			l.read(busyBytes, 0, ms)
		}
		l.Large = true
		if pause, _ := l.read(busyBytes, 0, ms); (pause - shortestHold).Abs() > ms/10 {
			t.Errorf("a second after a jump of %v, the pause is %v", jump, pause)
		}
	}
}

func TestABacklogDoesNotLengthenTheHold(t *testing.T) {
	l := calmStream(t, ms, 2000)
	for range 100 {
		l.read(narrowWindow, 50*ms, ms)
	}
	l.Large = true
	if pause, _ := l.read(narrowWindow, 20*ms, ms); pause != shortestHold-20*ms {
		t.Errorf("a message that has waited 20 ms gives a pause of %v", pause)
	}
}
