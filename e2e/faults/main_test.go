package faults

import (
	"context"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// patience bounds each wait. It is far more than anything here needs on a busy machine.
const patience = 90 * time.Second

// program gives the processes a race detector and the checks of invariants if the test has them.
var program = func() *testkit.Command {
	info, _ := debug.ReadBuildInfo()
	return &testkit.Command{Root: "../..", Invariants: true, Race: slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})}
}()

var check, eventually = testkit.Check, testkit.Eventually

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// verdict finishes a run, and fails the test if a promise was broken.
func verdict(t *testing.T, run *checker.Run) *checker.Report {
	t.Helper()
	report, err := run.Finish(bounded(t))
	if report != nil {
		t.Log(report)
	}
	check(t, err)
	if len(report.Faults) > 0 {
		t.Error("promises were broken")
	}
	return report
}

// seamless is verdict for failures that should cost no reset, except those that the run was told to allow.
func seamless(t *testing.T, run *checker.Run) *checker.Report {
	t.Helper()
	report := verdict(t, run)
	if report.Resets["history"]+report.Resets["expired"] > 0 {
		t.Errorf("subscriptions were reset: %v", report.Resets)
	}
	return report
}

// copyDir replaces a directory with a copy of another, and keeps the files' owners.
func copyDir(t *testing.T, from, to string) {
	t.Helper()
	check(t, os.RemoveAll(to))
	if output, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		t.Fatalf("cp: %v\n%s", err, output)
	}
}
