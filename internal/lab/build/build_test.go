package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestTheChangedCollectorMissesNothingAndMarksOnlyInTurns(t *testing.T) {
	runChanged(t, "churn", "GODEBUG=gccheckmark=1")
}

func TestWhoeverWaitsForAGentleCycleNeedsNoTurns(t *testing.T) { runChanged(t, "waits") }

// runChanged runs a program of testdata with the changed collector.
func runChanged(t *testing.T, name string, settings ...string) {
	installed, err := findToolchain()
	if err != nil {
		t.Fatal(err)
	}
	if err := installed.misfit(); err != nil {
		testkit.Lacks(t, "an installed "+release)
	}
	program := filepath.Join(t.TempDir(), name)
	// With -trimpath, the packages' own build has compiled the same runtime.
	if err := build([]string{"-trimpath", "-o", program, "./testdata/" + name}); err != nil {
		t.Fatal(err)
	}
	for _, cores := range []string{"1", "4"} {
		command := exec.CommandContext(t.Context(), program)
		command.Env = append(append(os.Environ(), settings...), "GOMAXPROCS="+cores)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("on %s cores: %v\n%.2000s", cores, err, output)
		}
	}
}

func TestAGoThatTheChangesDoNotFitGetsNone(t *testing.T) {
	other := t.TempDir()
	if err := os.MkdirAll(filepath.Join(other, "src", "runtime"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(other, "src", "runtime", edits[0].file), []byte("package runtime"), 0o600); err != nil {
		t.Fatal(err)
	}
	for want, installed := range map[string]toolchain{
		"are for " + release: {GOVERSION: "go1.99.0", GOMODCACHE: "/modules"},
		"GOEXPERIMENT":       {GOVERSION: release + ".1", GOMODCACHE: "/modules", GOEXPERIMENT: "nogreenteagc"},
		"downloaded":         {GOVERSION: release + ".1", GOMODCACHE: "/modules", GOROOT: "/modules/toolchain"},
		"in 0 places":        {GOVERSION: release + ".1", GOMODCACHE: "/modules", GOROOT: other},
	} {
		if files, err := installed.changes(); files != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v got %d files and %v, want %q", installed, len(files), err, want)
		}
	}
}
