// Package docs runs the samples in the README and the docs. A sample is changed only where it must be
// to run beside other tests: in its addresses, and in the size and length of a benchmark.
package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var (
	program = &testkit.Command{Root: "../.."}
	check   = testkit.Check
)

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

// newShell starts a shell in an empty directory.
func newShell(t *testing.T) *doctest.Shell { return doctest.NewShell(t, program.Path(t)) }

// newClone starts a shell in a copy of the source, with nothing built. What it installs goes elsewhere.
func newClone(t *testing.T) *doctest.Shell {
	sh := newShell(t)
	writeFiles(t, filepath.Join(sh.Dir, "fanlight"), readSource(t))
	sh.Set("GOBIN", t.TempDir())
	sh.Run(`cd fanlight; PATH="$GOBIN:$PATH"`)
	return sh
}

// readSource reads the repository's files by their paths. It leaves out what is built, which other
// tests may be rebuilding.
func readSource(t *testing.T) map[string]string {
	root, files := os.DirFS(testkit.Root()), map[string]string{}
	check(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".fanlight", "bin", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		// In a linked worktree .git is a file, through which a sample would commit to the real repository.
		case entry.Type().IsRegular() && entry.Name() != ".git":
			content, err := fs.ReadFile(root, path)
			files[path] = string(content)
			return err
		}
		return nil
	}))
	return files
}
