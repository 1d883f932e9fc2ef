package gate

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Transactions end in any order, and the stream has each before or after a snapshot does.
func TestACensusCountsExactlyTheSnapshotsBeforeAnUnknownTransactionEnds(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := Snapshot{Next: math.MaxInt32 - 50}
		census, unknown := newCensus(s, nil), uint32(s.Next)+random.Uint32N(150)
		var unsent []uint32
		var lastSafe lsn.Position
		for written := lsn.Position(1); written < 50; written++ {
			for range random.IntN(6) {
				if id := uint32(s.Next); id != unknown {
					unsent = append(unsent, id)
				}
				s.Running, s.Next = append(s.Running, uint32(s.Next)), s.Next+1
			}
			s.Running = slices.DeleteFunc(slices.Clone(s.Running), func(uint32) bool { return random.IntN(3) == 0 })
			unsent = slices.DeleteFunc(unsent, func(id uint32) bool {
				sent := random.IntN(3) == 0
				if sent {
					census.markHarmless(id)
				}
				return sent
			})
			seen := s.Activity(written)
			if seen.Runs(unknown) {
				lastSafe = written
			}
			census.add(seen)
			census.settle()
		}
		for _, id := range unsent {
			census.markHarmless(id)
		}
		census.settle()
		if census.counted.Written != lastSafe {
			t.Fatalf("seed %d: snapshot %d is counted, want %d", seed, census.counted.Written, lastSafe)
		}
	}
}

func TestACensusDoesNotTakeAVisibleTransactionForProbed(t *testing.T) {
	s := Snapshot{Next: 100}
	census := newCensus(s, []uint32{99})
	census.add(s.Activity(1))
	census.settle()
	if census.counted.Written != 0 {
		t.Error("a transaction that had its lock at the tick is taken for harmless")
	}
}

func TestACensusOutlastsALullOnlyWhileABusyStreamsWritersWait(t *testing.T) {
	now := time.Now()
	later, earlier := now.Add(time.Hour), now.Add(-time.Hour)
	for _, c := range []struct {
		name    string
		writers int
		busyAt  time.Time
		lasts   bool
	}{
		{"many writers", leastDammed, later, true},
		{"few writers", leastDammed - 1, later, false},
		{"not busy for long", leastDammed, earlier, false},
	} {
		var running []uint32
		for i := range c.writers {
			running = append(running, uint32(10+i))
		}
		s := Snapshot{Next: 100, Running: running}
		g := &Gate{counting: counting{busyAt: c.busyAt}, schedule: schedule{arrivedAt: earlier, roundAt: now}}
		g.beginCensus(&Tick{Activity: Activity{Running: running}, Snapshot: s}, now)
		if begun := g.counting.census != nil; begun != c.lasts {
			t.Errorf("%s: a census has begun: %v", c.name, begun)
		}
		g.counting.census = newCensus(s, running)
		g.tendCensus(now)
		if lasts := g.counting.census != nil; lasts != c.lasts {
			t.Errorf("%s: a census lasts: %v", c.name, lasts)
		}
		if g.roundDue(now).Sub(now) > IdleEvery {
			t.Errorf("%s: a census puts off the next tick", c.name)
		}
	}
}

func TestACensusWaitsLongerOnlyForTheSender(t *testing.T) {
	const written = 50
	now := time.Now()
	for _, c := range []struct {
		name     string
		streamed lsn.Position
		known    bool
		glances  int
	}{
		{"the stream may yet bring an ID", written - 1, false, maxSenderGlances},
		{"the stream has passed an unknown ID", written, false, maxIdleGlances},
		{"the stream is at the end of the log", written + 1, true, maxIdleGlances},
	} {
		census := newCensus(Snapshot{Next: 100}, nil)
		census.add(Snapshot{Next: 101}.Activity(written))
		census.add(Snapshot{Next: 101}.Activity(written + 1))
		census.streamed = c.streamed
		if c.known {
			census.markHarmless(100)
		}
		g := &Gate{counting: counting{census: census, busy: true}, schedule: schedule{arrivedAt: now}}
		for ; g.counting.census != nil && g.counting.idleGlances < 100; g.tendCensus(now) {
			g.counting.idleGlances++
		}
		if got := g.counting.idleGlances; got != c.glances {
			t.Errorf("%s: the census ends after %d idle glances, want %d", c.name, got, c.glances)
		}
	}
}

// Transaction 7 is logged between the tick and the first glance, is visible at the second, and still has its lock at the next tick.
func TestATransactionThatIsVisibleAndHasNotEndedStillHoldsCommitsUp(t *testing.T) {
	all := NewPossibleMigrations()
	all.NoteTick(&Activity{Written: 10, Next: 7})
	first := Activity{Written: 20, UnseenFrom: 7, Next: 8}
	all.noteGlance(&first)
	all.noteGlance(&Activity{Written: 30, UnseenFrom: 8, Next: 8})
	last := Activity{Written: 40, Running: []uint32{7}, Next: 8}
	if all.NoteTick(&last); first.complete != 10 || last.complete != 10 {
		t.Errorf("commits pass up to %d at the glance, and %d at the tick", first.complete, last.complete)
	}
}
