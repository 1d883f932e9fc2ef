package doctest

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

const (
	// patience allows for a sample that builds the project on two busy cores.
	patience       = 15 * time.Minute
	outputPatience = 3 * time.Minute
	stopGrace      = 20 * time.Second
)

// Shell is one bash, so variables, the directory and background jobs last from one sample to the
// next. A command that fails ends the test. What the shell started is stopped when the test ends.
type Shell struct {
	// Dir is where it starts: an empty directory.
	Dir string

	t            testing.TB
	stdin        io.Writer
	scratch      string
	exited       chan struct{}
	replacements []string
	runs         int
}

// NewShell starts a shell with the fanlight command at binary first on its PATH.
func NewShell(t testing.TB, binary string) *Shell {
	t.Helper()
	s := &Shell{Dir: t.TempDir(), t: t, scratch: t.TempDir(), exited: make(chan struct{})}
	log, err := os.Create(filepath.Join(s.scratch, "output"))
	testkit.Check(t, err)
	defer log.Close()
	bash := exec.Command("bash", "-e", "-o", "pipefail")
	bash.Dir, bash.Stdout, bash.Stderr = s.Dir, log, log
	bash.Env = append(os.Environ(), "PATH="+filepath.Dir(binary)+string(filepath.ListSeparator)+os.Getenv("PATH"), "NO_COLOR=1")
	bash.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	s.stdin, err = bash.StdinPipe()
	testkit.Check(t, err)
	// Every job inherits this pipe, so its end shows that they have all gone.
	gone, held, err := os.Pipe()
	testkit.Check(t, err)
	defer held.Close()
	bash.ExtraFiles = []*os.File{held}
	testkit.Check(t, bash.Start())
	go func() {
		_ = bash.Wait()
		close(s.exited)
	}()
	t.Cleanup(func() {
		defer gone.Close()
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			_ = syscall.Kill(-bash.Process.Pid, signal) // It fails only if the group is empty.
			_ = gone.SetReadDeadline(time.Now().Add(stopGrace))
			if _, err := io.ReadAll(gone); err == nil {
				return
			}
		}
	})
	// If the test is killed, the shell reads the end of its input, and takes its own process group with it.
	s.source("trap 'kill 0' EXIT")
	return s
}

// Set exports a variable.
func (s *Shell) Set(name, value string) {
	s.t.Helper()
	s.source("export " + name + "='" + strings.ReplaceAll(value, "'", `'\''`) + "'")
}

// Replace changes a text in all later samples, such as a port that may be in use here.
func (s *Shell) Replace(old, replacement string) {
	s.replacements = append(s.replacements, old, replacement)
}

// Adapt makes the replacements in a sample that is not for the shell.
func (s *Shell) Adapt(code string) string {
	return strings.NewReplacer(s.replacements...).Replace(code)
}

// Run runs a sample, and returns what was printed meanwhile.
func (s *Shell) Run(code string) string {
	s.t.Helper()
	return s.source(s.Adapt(code))
}

// Start runs a sample whose last command does not end, and leaves that in the background.
func (s *Shell) Start(code string) *Shell {
	s.t.Helper()
	s.Run(strings.TrimSpace(code) + " &")
	return s
}

// Output is all that has been printed.
func (s *Shell) Output() string {
	s.t.Helper()
	output, err := os.ReadFile(filepath.Join(s.scratch, "output"))
	testkit.Check(s.t, err)
	return string(output)
}

// WaitOutput waits until a text has been printed.
func (s *Shell) WaitOutput(part string) {
	s.t.Helper()
	s.await("the output "+part, outputPatience, func() bool { return strings.Contains(s.Output(), part) })
}

func (s *Shell) source(code string) string {
	s.t.Helper()
	s.runs++
	script, before := filepath.Join(s.scratch, fmt.Sprint(s.runs)), len(s.Output())
	testkit.Check(s.t, os.WriteFile(script, []byte(code), 0o600))
	_, err := fmt.Fprintf(s.stdin, "source %[1]q </dev/null; : >%[1]q.done\n", script)
	testkit.Check(s.t, err)
	s.await("the end of:\n"+code, patience, func() bool {
		_, err := os.Stat(script + ".done")
		return err == nil
	})
	return s.Output()[before:]
}

func (s *Shell) await(what string, limit time.Duration, holds func() bool) {
	s.t.Helper()
	for deadline := time.After(limit); !holds(); {
		select {
		case <-s.exited:
			s.t.Fatalf("a command failed before %s\nThe shell printed:\n%s", what, s.Output())
		case <-deadline:
			s.t.Fatalf("gave up waiting for %s\nThe shell printed:\n%s", what, s.Output())
		case <-time.After(10 * time.Millisecond):
		}
	}
}
