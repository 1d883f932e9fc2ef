package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// awayAcrossARestore gives two clients of myNotes that the log no longer reaches. The second holds a lost commit.
func awayAcrossARestore(t *testing.T) (late, undone *client, notes uint32) {
	h, now := newNotes(t, 0), time.Now()
	commitAfter := func(quiet time.Duration, from, rows int) {
		h.db.Ahead += quiet
		commits := h.db.Exec(fmt.Sprintf(`INSERT INTO numbers SELECT generate_series(%d, %d)`, from, from+rows-1))
		now = time.UnixMicro(commits[0].CommitMicros)
		h.engine.Advance(commits)
	}
	late, undone = h.connect(user(1)), h.connect(user(1))
	late.subscribe(myNotes)
	notes = undone.subscribe(myNotes)
	commitAfter(time.Second, -2, 1)
	commitAfter(time.Hour, -1, 1) // The first after a restore.
	for _, c := range []*client{late, undone} {
		c.sync()
		c.disconnect()
	}
	undone.commitMicros = now.Add(-time.Minute).UnixMicro()
	for i := range 3 {
		commitAfter(time.Minute, i*5000, 5000)
	}
	return late, undone, notes
}

func TestALostCommitIsAnnouncedAfterTheLogHasForgottenItsPosition(t *testing.T) {
	late, undone, notes := awayAcrossARestore(t)
	late.resume()
	late.want(notes, "initial 1", "expired 1")
	undone.resume()
	undone.want(notes, "initial 1", "history 1")
}

func TestALostCommitIsAnnouncedByANodeThatHasRestarted(t *testing.T) {
	_, undone, _ := awayAcrossARestore(t)
	h := undone.h
	h.engine.Install(undone.history, h.db.Store)
	if !h.engine.current.Load().lost(&delivery.Resume{Position: undone.position, CommitMicros: undone.commitMicros}) {
		t.Errorf("a lost commit at %s is taken for an expired one", undone.position)
	}
}
