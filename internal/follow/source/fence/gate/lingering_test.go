package gate

import (
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

// scripted plays rounds of a gate that has no witness. All IDs are below 1000, and those from 500 on are commits'.
type scripted struct {
	*Gate
	written lsn.Position
	commits uint32
}

func newScripted() *scripted {
	s := &scripted{Gate: New(Config{PageBytes: physical.PageBytes}, NewPossibleMigrations()), written: firstPosition}
	s.migrations.NoteTick(&Activity{Written: s.written, Next: 1})
	return s
}

// commit brings one, and moves the log on by so many further records.
func (s *scripted) commit(further lsn.Position) {
	write := &transaction{id: 500 + s.commits, position: s.written + recordRoom}
	s.Hold([]*decode.Commit{write.commit()}, start)
	s.written, s.commits = write.position+further*recordRoom, s.commits+1
}

// round gives its suspects and the number of commits that pass. It calls excuse unless that is nil.
func (s *scripted) round(running, waiting []uint32, excuse func()) (suspects []uint32, passed int) {
	t := &Tick{Activity: Activity{Written: s.written, Running: running, Next: 1000}, Snapshot: Snapshot{Next: 1000, Running: running}, Waiting: waiting}
	s.BeginRound(start)
	s.migrations.NoteTick(&t.Activity)
	suspects = s.Suspects(t)
	if excuse != nil {
		excuse()
	}
	s.EndRound(t, true, start)
	passed = s.Cleared(start)
	s.Release(passed)
	return suspects, passed
}

func TestWritersThatAreWokenTogetherAreSearchedForOnlyOnceNoMoreEnd(t *testing.T) {
	s, writers := newScripted(), []uint32{1, 2, 3, 4, 5, 6, 7, 8}
	for range 2 * lingerTicks {
		s.commit(1)
		if suspects, passed := s.round(writers, writers, nil); len(suspects) > 0 || passed != 1 {
			t.Fatalf("while they wait, %d are suspects and %d commits pass", suspects, passed)
		}
	}
	s.commit(1)
	for i, running := range []int{8, 8, 6, 5, 2} {
		if suspects, passed := s.round(writers[:running], nil, nil); len(suspects)+passed > 0 {
			t.Fatalf("at tick %d after they woke, %d are suspects and %d commits pass", i, suspects, passed)
		}
	}
	if suspects, _ := s.round(writers[:2], nil, nil); !slices.Equal(suspects, writers[:2]) {
		t.Errorf("once no more end, %d are suspects", suspects)
	}
	if _, passed := s.round(nil, nil, nil); passed != 1 {
		t.Errorf("%d commits pass once all have ended", passed)
	}
}

func TestNoCensusBeginsBesideOneThatHasLongWaitedForALock(t *testing.T) {
	s, writer := newScripted(), []uint32{1}
	s.counting.busy, s.counting.sampledAt = true, start
	for tick := 1; tick <= 2*lingerTicks; tick++ {
		s.commit(1)
		s.round(writer, writer, nil)
		if counts := s.counting.census != nil; counts != (tick < lingerTicks) {
			t.Errorf("after tick %d there is a census: %v", tick, counts)
		}
	}
}

func TestTheCommitAtTheEndOfTheLogPassesOnlyThoseThatHaveBeenSearchedFor(t *testing.T) {
	s, job := newScripted(), []uint32{1}
	for range 2 { // The search counts only at its own position.
		s.commit(0)
		if _, passed := s.round(job, nil, func() { s.migrations.MarkHarmless(s.written, job...) }); passed != 0 {
			t.Error("it passes one that is only seen at work")
		}
		if _, passed := s.round(job, nil, func() { s.migrations.MarkSearched(s.written, Unchanged, job...) }); passed != 1 {
			t.Error("it waits for one that has changed nothing")
		}
	}
}
