package host

import (
	"fmt"
	"testing"
	"time"
)

// A slow machine only lowers the counts, or wakes the cluster, after which they are taken again.
func TestAnIdleClusterIsQuiet(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.nodeFlags = []string{"--history", "5s"}
	s.start(3)
	watcher := s.connect(s.admin)
	counts := func() (beats, logins int) {
		row, err := lastRows(watcher.Exec(bounded(t), "SELECT beat, sessions FROM fanlight.control, pg_stat_database WHERE datname = current_database()"))
		check(t, err)
		_, err = fmt.Sscan(row, &beats, &logins)
		check(t, err)
		return beats, logins
	}
	// With a client there would be 40 heartbeats and 2 logins.
	eventually(t, "4 s with at most 11 heartbeats and no login", func() bool {
		beats, logins := counts()
		time.Sleep(4 * time.Second)
		laterBeats, laterLogins := counts()
		t.Logf("%d heartbeats and %d logins", laterBeats-beats, laterLogins-logins)
		return laterBeats > beats && laterBeats <= beats+11 && laterLogins == logins
	})
	check(t, s.cluster.WaitReady(bounded(t)))

	s.sql("INSERT INTO notes VALUES (2, 'while idle')")
	notes := s.view(notesQuery)
	_, logins := counts()
	eventually(t, "the reader to check its address again and again", func() bool {
		_, later := counts()
		return later >= logins+3
	})
	if sent, resets := notes.history(); len(sent) != 1 || len(resets) > 0 {
		t.Errorf("the results were %q, with the resets %q", sent, resets)
	}
}
