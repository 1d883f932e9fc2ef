// Package remake builds what tests need in other languages, once for all the tests of all packages.
package remake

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

// Project is the directory of a client's source.
type Project string

// Client gives the project of that name in clients.
func Client(name string) Project {
	_, file, _, _ := runtime.Caller(0)
	return Project(filepath.Join(filepath.Dir(file), "..", "..", "..", "clients", name))
}

// Make runs a command that makes a directory, unless it was last made from the same inputs.
// Reading them also tells go test's cache that the test depends on them.
func (p Project) Make(t testing.TB, output string, inputs []string, command ...string) {
	t.Helper()
	// The tests of several packages run at once.
	lock, err := os.Open(string(p))
	testkit.Check(t, err)
	defer lock.Close()
	testkit.Check(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))

	files, digest := os.DirFS(string(p)), sha256.New()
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
	stamp, want := filepath.Join(string(p), output, ".inputs"), fmt.Sprintf("%x", digest.Sum(nil))
	if have, _ := os.ReadFile(stamp); string(have) == want {
		return
	}
	testkit.Check(t, os.RemoveAll(filepath.Dir(stamp)))
	p.Run(t, command...)
	testkit.Check(t, os.WriteFile(stamp, []byte(want), 0o644))
}

// Run runs a command in the project's directory, and returns all that it printed.
func (p Project) Run(t testing.TB, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir = string(p)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}
