// Package open shows, from outside, the open bugs that have no test elsewhere. Each has a script in testdata/checks,
// which exits with 0 once its bug is fixed, or if CONTROL=1 leaves its trigger out. Delete a script when its fix
// brings a test of its own.
//
// The scripts need Python, cores of their own and up to six minutes each, and some miss their bug now and then. So
// they run only on request:
//
//	go test ./e2e/open -timeout 0 -bugs limit-collections
package open

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var wanted = flag.String("bugs", "", "run the scripts of the open bugs whose names match this, such as . for all")

func TestOpenBugs(t *testing.T) {
	if *wanted == "" {
		t.Skip("it runs only with -bugs")
	}
	scripts, err := filepath.Glob("testdata/checks/bug-*")
	testkit.Check(t, err)
	for _, script := range scripts {
		if name := strings.TrimPrefix(filepath.Base(script), "bug-"); regexp.MustCompile(*wanted).MatchString(name) {
			t.Run(name, func(t *testing.T) { testkit.KnownBug(t, name, run(t, script)) })
		}
	}
}

// run gives a script's last line as an error, if its bug shows.
func run(t *testing.T, script string) error {
	command := exec.CommandContext(t.Context(), testkit.Need(t, "python3"), filepath.Join("e2e/open", script))
	command.Dir, command.Env = "../..", os.Environ()
	if bin := os.Getenv("FANLIGHT_TEST_POSTGRES_BIN"); bin != "" {
		command.Env = append(command.Env, "PG_BIN="+bin)
	}
	output, err := command.CombinedOutput()
	if strings.Contains(string(output), "Traceback") {
		t.Fatalf("the script itself failed:\n%s", output)
	}
	if err == nil {
		return nil
	}
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return errors.New(lines[len(lines)-1])
}
