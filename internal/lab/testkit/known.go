package testkit

import "testing"

// KnownBug marks a test as expected to fail, for a bug in docs/known-issues.md. The name is
// its id or that of its file in journal/, and wrong is what the test found amiss. Once nothing is, the test
// fails, so that the mark and its line there go with the bug.
func KnownBug(t testing.TB, name string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("%s no longer shows: make this an ordinary test, and take it out of the known issues", name)
	}
	t.Logf("as expected, %s shows: %v", name, wrong)
}
