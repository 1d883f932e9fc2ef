package engine

import (
	"fmt"
	"testing"
	"time"
)

func TestALostCommitIsAnnouncedAfterTheLogHasForgottenItsPosition(t *testing.T) {
	h, now := newNotes(t, 0), time.Now()
	commitAfter := func(quiet time.Duration, from, rows int) {
		now = now.Add(quiet)
		commits := h.db.Exec(fmt.Sprintf(`INSERT INTO numbers SELECT generate_series(%d, %d)`, from, from+rows-1))
		commits[0].CommitMicros, commits[0].NowMicros = now.UnixMicro(), now.UnixMicro()
		h.engine.Advance(commits)
	}
	late, undone := h.connect(user(1)), h.connect(user(1))
	lateNotes, undoneNotes := late.subscribe(myNotes), undone.subscribe(myNotes)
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
	late.resume()
	late.want(lateNotes, "initial 1", "expired 1")
	undone.resume()
	undone.want(undoneNotes, "initial 1", "history 1")
}
