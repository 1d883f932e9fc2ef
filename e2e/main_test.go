// Package e2e tests the fanlight binary as its users meet it: separate processes, real sockets,
// and the public client.
package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/audit"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// patience bounds each wait. It is far more than anything here needs on a busy machine.
const patience = 3 * time.Minute

var (
	program = &testkit.Command{Root: ".."}
	binary  = program.Path
	check   = testkit.Check
)

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// startDatabase starts a cluster's stand-in, unless config names a database. If the test fails,
// it shows every process's log.
func startDatabase(t *testing.T, config local.Config) *local.Cluster {
	t.Helper()
	config.Binary = binary(t)
	cluster, err := local.Start(bounded(t), config)
	check(t, err)
	t.Cleanup(func() {
		for _, p := range cluster.Processes() {
			if log, err := os.ReadFile(p.Log); t.Failed() && err == nil {
				t.Logf("the log of %s:\n%s", p.Name, log)
			}
		}
		check(t, cluster.Close())
	})
	return cluster
}

func startNodes(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	check(t, cluster.StartNodes(bounded(t), nil))
	check(t, cluster.WaitReady(bounded(t)))
}

func startCluster(t *testing.T, nodes int) *local.Cluster {
	t.Helper()
	cluster := startDatabase(t, local.Config{Nodes: nodes})
	startNodes(t, cluster)
	return cluster
}

// position includes every commit so far.
func position(t *testing.T, db string) client.Position {
	t.Helper()
	p, err := audit.CurrentPosition(bounded(t), db)
	check(t, err)
	return p
}

func sign(t *testing.T, secret string, claims map[string]any) string {
	t.Helper()
	token, err := auth.Sign(secret, claims)
	check(t, err)
	return token
}

func userToken(t *testing.T, secret, sub string) string {
	t.Helper()
	return sign(t, secret, map[string]any{"sub": sub, "role": "authenticated"})
}

func connect(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	c, err := client.New(config)
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

// process is a command that a test runs as a user would.
type process struct {
	*exec.Cmd
	lines  *bufio.Scanner
	stderr lockedBuffer
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// start runs a command with env added to the environment. It gets SIGTERM when the test ends.
func start(t *testing.T, env map[string]string, command ...string) *process {
	t.Helper()
	p := &process{Cmd: exec.CommandContext(bounded(t), command[0], command[1:]...)}
	p.Env, p.Stderr = os.Environ(), &p.stderr
	for name, value := range env {
		p.Env = append(p.Env, name+"="+value)
	}
	p.Cancel, p.WaitDelay = func() error { return p.Process.Signal(syscall.SIGTERM) }, time.Minute
	stdout, err := p.StdoutPipe()
	check(t, err)
	p.lines = bufio.NewScanner(stdout)
	check(t, p.Start())
	t.Cleanup(func() { _ = p.Wait() })
	return p
}

func fanlight(t *testing.T, args ...string) *process {
	t.Helper()
	return start(t, nil, append([]string{binary(t)}, args...)...)
}

// next reads a line of JSON.
func (p *process) next(t *testing.T, into any) {
	t.Helper()
	if !p.lines.Scan() {
		t.Fatalf("%v ended with %v, and wrote to stderr:\n%s", p.Args, p.Wait(), &p.stderr)
	}
	if err := json.Unmarshal(p.lines.Bytes(), into); err != nil {
		t.Fatalf("%v printed %q: %v", p.Args, p.lines.Text(), err)
	}
}

// exits waits for the end, and checks the exit code.
func (p *process) exits(t *testing.T, code int) {
	t.Helper()
	_ = p.Wait()
	if got := p.ProcessState.ExitCode(); got != code {
		t.Fatalf("%v exited with %d, want %d. It wrote to stderr:\n%s", p.Args, got, code, &p.stderr)
	}
}
