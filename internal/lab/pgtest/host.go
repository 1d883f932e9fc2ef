package pgtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Programs returns the directory of PostgreSQL's server programs, or skips the test.
func Programs(t testing.TB) string {
	t.Helper()
	if dir := os.Getenv("FANLIGHT_TEST_POSTGRES_BIN"); dir != "" {
		return dir
	}
	if initdb, err := exec.LookPath("initdb"); err == nil {
		// The other programs lie beside the real file, and perhaps not beside a link to it.
		initdb, err = filepath.EvalSymlinks(initdb)
		testkit.Check(t, err)
		return filepath.Dir(initdb)
	}
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		return filepath.Dir(debian[len(debian)-1])
	}
	testkit.Lacks(t, "a PostgreSQL server: install one, or set FANLIGHT_TEST_POSTGRES_BIN to the directory of its initdb")
	return ""
}

// Release is the major version of the servers that Start starts.
func Release(t testing.TB) (major int) {
	t.Helper()
	version, err := exec.CommandContext(t.Context(), filepath.Join(Programs(t), "postgres"), "--version").Output()
	testkit.Check(t, err)
	_, err = fmt.Sscanf(string(version), "postgres (PostgreSQL) %d", &major)
	testkit.Check(t, err)
	return major
}

// NeedRelease skips a test of what PostgreSQL lacks before some major version.
func NeedRelease(t testing.TB, major int) {
	t.Helper()
	if have := Release(t); have < major {
		t.Skipf("this test needs PostgreSQL %d, and the server is %d", major, have)
	}
}

// SocketDir makes a directory for a server's Unix socket. Its path is short, and the server's account may write in it.
func SocketDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/tmp", "socket") //nolint:usetesting // TMPDIR may be neither.
	testkit.Check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	testkit.Check(t, os.Chmod(dir, 0o777))
	return dir
}
