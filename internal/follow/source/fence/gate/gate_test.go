package gate

import (
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

// Transaction 7 may have begun after the tick, and logged a change before the witness's start.
func TestAWitnessThatStartsAfterTheLastTickClearsNothing(t *testing.T) {
	for from, want := range map[int]int{0: 1, recordRoom: 0} {
		migrations, tick := NewPossibleMigrations(), &Tick{Activity: Activity{Written: firstPosition, Next: 7}, Snapshot: Snapshot{Next: 7}}
		g := New(Config{PageBytes: physical.PageBytes, Witness: true}, migrations)
		g.BeginRound(start)
		migrations.NoteTick(&tick.Activity)
		g.EndRound(tick, true, start)
		write := &transaction{id: 8, position: firstPosition + 2*recordRoom}
		g.Hold([]*decode.Commit{write.commit()}, start)
		g.Testify(physical.Testimony{From: firstPosition + lsn.Position(from), To: write.position})
		g.Glanced(&Glance{Activity: Snapshot{Next: 9, Running: []uint32{7}}.Activity(write.position)})
		if got := g.Cleared(start); got != want {
			t.Errorf("one that starts %d bytes after it clears %d commits", from, got)
		}
	}
}

// Transaction 7 has its ID and no lock at the first tick, and may log its commit before the glance.
func TestATransactionThatATickMissedIsHarmlessOnlyUpToThatTick(t *testing.T) {
	all := NewPossibleMigrations()
	all.NoteTick(&Activity{Written: 10, Next: 8})
	all.noteGlance(&Activity{Written: 20, UnseenFrom: 7, Next: 8})
	last := Activity{Written: 30, Running: []uint32{7}, Next: 8}
	if all.NoteTick(&last); last.complete != 10 {
		t.Errorf("commits pass up to %d", last.complete)
	}
}
