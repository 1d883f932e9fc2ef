// Package jstest installs and builds the TypeScript client for the tests that need it.
package jstest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Require skips the test if Node.js is missing. Under CI it fails instead.
func Require(t testing.TB) {
	t.Helper()
	for _, program := range []string{"node", "npm"} {
		if _, err := exec.LookPath(program); err != nil {
			testkit.Lacks(t, "Node.js 20 or later, and there is no "+program+" on the PATH")
		}
	}
}

// Source is the directory of the npm package.
func Source() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..", "..", "clients", "js")
}

// Build returns Source, with its node_modules and its dist up to date.
func Build(t testing.TB) string {
	t.Helper()
	Require(t)
	dir := Source()
	// The tests of several packages run at once.
	lock, err := os.Open(dir)
	testkit.Check(t, err)
	defer lock.Close()
	testkit.Check(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))

	remake(t, "node_modules", []string{"package-lock.json"}, "npm", "ci", "--ignore-scripts")
	remake(t, "dist", []string{"package.json", "package-lock.json", "tsconfig.json", "src", "test", "bench", "example"}, "npm", "run", "build")
	return dir
}

// remake runs a command that makes a directory, unless it was last made from the same inputs.
// Reading them also tells go test's cache that the test depends on them.
func remake(t testing.TB, output string, inputs []string, command ...string) {
	t.Helper()
	files, digest := os.DirFS(Source()), sha256.New()
	for _, input := range inputs {
		testkit.Check(t, fs.WalkDir(files, input, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := fs.ReadFile(files, path)
			fmt.Fprintf(digest, "%s %d %s", path, len(content), content)
			return err
		}))
	}
	stamp, want := filepath.Join(Source(), output, ".inputs"), fmt.Sprintf("%x", digest.Sum(nil))
	if have, _ := os.ReadFile(stamp); string(have) == want {
		return
	}
	testkit.Check(t, os.RemoveAll(filepath.Dir(stamp)))
	Run(t, command...)
	testkit.Check(t, os.WriteFile(stamp, []byte(want), 0o644))
}

// Run runs a command in the package's directory, and returns all that it printed.
func Run(t testing.TB, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = Source()
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}
