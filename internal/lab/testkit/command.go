package testkit

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/base/invariants"
)

// Command is the fanlight command, built when a test first needs it. Call Remove from TestMain.
type Command struct {
	// Root is the path of the repository from the test's directory.
	Root string
	// Race builds it with the race detector.
	Race bool
	// Invariants builds it with that tag, if the test has it.
	Invariants bool

	once sync.Once
	path string
	err  error
}

// Path returns where the command is.
func (c *Command) Path(t testing.TB) string {
	t.Helper()
	c.once.Do(func() { c.err = c.build() })
	Check(t, c.err)
	return c.path
}

func (c *Command) build() error {
	// go test caches a result by the directories that the test read, and does not see the compiler read them.
	for _, dir := range []string{"client", "cmd", "internal", "workloads"} {
		if err := filepath.WalkDir(filepath.Join(c.Root, dir), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp("", "fanlight-bin-")
	if err != nil {
		return err
	}
	c.path = filepath.Join(dir, "fanlight")
	tags := "-tags="
	if c.Invariants && invariants.Enabled {
		tags += "invariants"
	}
	if output, err := exec.Command("go", "build", "-C", c.Root, fmt.Sprint("-race=", c.Race), tags, "-o", c.path, "./cmd/fanlight").CombinedOutput(); err != nil {
		return fmt.Errorf("building fanlight: %w\n%s", err, output)
	}
	return nil
}

// Remove deletes what Path built.
func (c *Command) Remove() {
	if c.path != "" {
		_ = os.RemoveAll(filepath.Dir(c.path))
	}
}
