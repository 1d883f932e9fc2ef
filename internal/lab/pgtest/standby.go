package pgtest

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// NewStandby runs a streaming standby of the server.
func (s *Server) NewStandby(t testing.TB) *Server {
	t.Helper()
	standby := newServer(t, Programs(t), s.server.Settings)
	standby.Follow(t, s)
	return standby
}

// Follow makes the server a streaming standby of another, from a new base backup.
func (s *Server) Follow(t testing.TB, primary *Server) {
	t.Helper()
	testkit.Check(t, s.server.CopyFrom(t.Context(), primary.server))
	s.AwaitStream(t, primary)
}

// AwaitStream returns when the primary sends its log to the standby that started last. That takes logins
// sooner, and until then would miss even a clean shutdown.
func (s *Server) AwaitStream(t testing.TB, primary *Server) {
	t.Helper()
	started, err := s.server.Ask(t.Context(), "SELECT extract(epoch FROM pg_postmaster_start_time())")
	testkit.Check(t, err)
	testkit.Eventually(t, "the standby to get the log", func() bool {
		sender, err := primary.server.Ask(t.Context(), `SELECT pid FROM pg_stat_replication JOIN pg_stat_activity USING (pid, backend_start)
			WHERE datid IS NULL AND pg_stat_replication.state = 'streaming' AND extract(epoch FROM backend_start) > `+started)
		testkit.Check(t, err)
		return sender != ""
	})
}

// CopySlotsOf restarts a standby, or a primary that was stopped cleanly, as a standby that keeps copies of the
// primary's failover slots. Its own slot there is named standby.
func (s *Server) CopySlotsOf(t testing.TB, primary *Server) {
	t.Helper()
	testkit.Check(t, s.server.CopySlotsOf(t.Context(), primary.server))
}

// AwaitSlotCopy returns when the standby has a logical slot that would outlast its promotion. That slot must be moving.
func (s *Server) AwaitSlotCopy(t testing.TB, primary *Server) {
	t.Helper()
	testkit.Eventually(t, "the standby to copy a slot", func() bool {
		copied, err := s.server.HasSlotCopies(t.Context(), primary.server, 1)
		testkit.Check(t, err)
		return copied
	})
}

// Promote makes a standby take writes, on a new timeline.
func (s *Server) Promote(t testing.TB) {
	t.Helper()
	Exec(t, s.URL(), "SELECT pg_promote()")
}
