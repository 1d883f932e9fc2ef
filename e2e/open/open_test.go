// Package open runs the checks of the open bugs that have no test of their own yet. Each is a script that drives
// the real programs from outside, and exits with bugShows while its bug does. Delete one with its bug's fix.
package open

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// bugShows differs from the status of a script that crashes.
const bugShows = 3

var program = &testkit.Command{Root: "../.."}

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

// The checks in steady show their bugs at each run.
func TestSteadyBugsShow(t *testing.T) {
	eachCheck(t, "steady", func(t *testing.T, bug string, wrong error) { testkit.KnownBug(t, bug, wrong) })
}

// The checks in racing need to win a race with a node's timers, or with its collector.
func TestRacingBugsShow(t *testing.T) {
	eachCheck(t, "racing", func(t *testing.T, bug string, wrong error) {
		if wrong == nil {
			t.Skip("it shows only by a race, which this run missed")
		}
		testkit.KnownBug(t, bug, wrong)
	})
}

func eachCheck(t *testing.T, folder string, judge func(t *testing.T, bug string, wrong error)) {
	scripts, err := filepath.Glob(filepath.Join("testdata", folder, "*.py"))
	testkit.Check(t, err)
	for _, script := range scripts {
		bug := strings.TrimSuffix(filepath.Base(script), ".py")
		t.Run(bug, func(t *testing.T) { judge(t, bug, runCheck(t, script)) })
	}
}

// runCheck gives what a script found amiss. One that ends without a verdict fails the test.
func runCheck(t *testing.T, script string) (wrong error) {
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, testkit.Need(t, "python3"), "-B", filepath.Join("e2e/open", script))
	cmd.Dir = program.Root
	cmd.Env = append(cmd.Environ(), "PYTHONPATH=e2e/open/testdata/lib", "FANLIGHT_BIN="+program.Path(t), "PG_BIN="+pgtest.Programs(t))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // It then stops its servers.
	cmd.WaitDelay = time.Minute
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	verdict, err := cmd.Output()
	if err == nil {
		return nil
	}
	if cmd.ProcessState.ExitCode() != bugShows {
		t.Fatalf("%v\n%s%s", err, verdict, &complaints)
	}
	return errors.New(strings.TrimSpace(string(verdict)))
}
