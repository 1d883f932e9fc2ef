package pgtest

import (
	"os"
	"path/filepath"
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
