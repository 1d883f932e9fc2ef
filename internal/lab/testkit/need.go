package testkit

import (
	"os"
	"os/exec"
	"testing"
)

// Need gives the path of a program. Without it the test is skipped, except in CI, which installs them all.
func Need(t testing.TB, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("this test needs %s", program)
	}
	Check(t, err)
	return path
}
