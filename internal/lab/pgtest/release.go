package pgtest

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// RestartAs has the server claim another release from now on. It behaves as before.
func (s *Server) RestartAs(t testing.TB, major, minor int) {
	t.Helper()
	testkit.Check(t, s.server.RestartAs(t.Context(), major*10000+minor))
}
