package pgtest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// NewStandby runs a streaming standby of the server.
func (s *Server) NewStandby(t testing.TB) *Server {
	t.Helper()
	standby := Start(t, s.settings...)
	standby.Follow(t, s)
	return standby
}

// Follow makes the server a streaming standby of another, from a new base backup.
func (s *Server) Follow(t testing.TB, primary *Server) {
	t.Helper()
	s.Crash(t)
	testkit.Check(t, os.RemoveAll(filepath.Join(s.dir, "data")))
	s.password = primary.password
	s.Run(t, "pg_basebackup", "--pgdata=data", "--dbname="+primary.URL(), "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	s.Restart(t)
}

// CopySlotsOf restarts a standby, or a primary that was stopped cleanly, as a standby that keeps copies of the
// primary's failover slots. Its own slot there is named standby.
func (s *Server) CopySlotsOf(t testing.TB, primary *Server) {
	t.Helper()
	s.Stop(t)
	Exec(t, primary.URL(), "SELECT pg_create_physical_replication_slot('standby', true) WHERE 'standby' NOT IN (SELECT slot_name FROM pg_replication_slots)")
	s.WriteFile(t, "data/standby.signal", nil)
	s.settings = append(slices.Clone(s.settings),
		"primary_conninfo="+primary.URL(), "primary_slot_name=standby", "hot_standby_feedback=on", "sync_replication_slots=on")
	s.Restart(t)
}

// AwaitSlotCopy returns when the standby has a logical slot that would outlast its promotion. That slot must be moving.
func (s *Server) AwaitSlotCopy(t testing.TB, primary *Server) {
	t.Helper()
	conn := Connect(t, s.URL())
	defer conn.Close(t.Context())
	testkit.Eventually(t, "the standby to copy a slot", func() (copied bool) {
		// The reload wakes the worker that copies slots, which sleeps for up to 30 s.
		const sql = "SELECT pg_reload_conf() AND EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)"
		testkit.Check(t, conn.QueryRow(t.Context(), sql).Scan(&copied))
		Exec(t, primary.URL(), "SELECT pg_log_standby_snapshot(), pg_sleep(0.2)")
		return copied
	})
}

// Promote makes a standby take writes, on a new timeline.
func (s *Server) Promote(t testing.TB) {
	t.Helper()
	Exec(t, s.URL(), "SELECT pg_promote()")
}

// RemoveFile deletes one of the server's, such as data/standby.signal.
func (s *Server) RemoveFile(t testing.TB, name string) {
	t.Helper()
	testkit.Check(t, os.Remove(filepath.Join(s.dir, name)))
}
