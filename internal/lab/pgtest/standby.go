package pgtest

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
)

// StartStandby runs a standby that streams from the server through a physical slot of this name.
func (s *Server) StartStandby(t testing.TB, slot string, settings ...string) *Server {
	t.Helper()
	standby := newServer(t, s.password, slices.Concat(s.settings, settings))
	standby.Run(t, "pg_basebackup", "--dbname="+s.URL(), "--pgdata=data", "--write-recovery-conf", "--create-slot", "--slot="+slot,
		"--checkpoint=fast", "--no-sync")
	standby.port = freePort()
	standby.Restart(t)
	return standby
}

// Promote makes a standby a primary.
func (s *Server) Promote(t testing.TB) {
	t.Helper()
	Exec(t, s.URL(), "SELECT pg_promote()")
}

// Beside gives a URL that reaches this server or that of another URL, whichever is the primary.
func (s *Server) Beside(t testing.TB, other string) string {
	t.Helper()
	address, err := url.Parse(other)
	if err != nil {
		t.Fatal(err)
	}
	address.Host += fmt.Sprintf(",127.0.0.1:%d", s.port)
	address.RawQuery = "target_session_attrs=primary"
	return address.String()
}
