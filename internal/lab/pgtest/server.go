// Package pgtest starts throwaway PostgreSQL servers for tests.
package pgtest

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/workloads"
)

const startTimeout = time.Minute

// defaults come first on the server's command line, so that a test's own settings win.
var defaults = []string{
	"listen_addresses=127.0.0.1",
	"unix_socket_directories=",
	"wal_level=logical",
	"max_replication_slots=128",
	"max_wal_senders=128",
	"max_connections=400",
	"fsync=off",
	"timezone=UTC",
}

// Server is a PostgreSQL server on loopback that lasts as long as the test that started it.
type Server struct {
	bin       string
	dir       string
	port      int
	password  string
	settings  []string
	account   *syscall.Credential
	process   *os.Process
	exited    chan struct{}
	databases atomic.Int32
	owner     sync.Once
}

// Start runs a new server in the C.UTF-8 locale, ready for logical replication, with the
// workloads' prelude loaded. Settings look like "wal_level=replica". If PostgreSQL is not
// installed, the test is skipped.
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	s := &Server{bin: findPrograms(t), account: unprivileged(t), password: rand.Text(), settings: settings}
	// The directories of t.TempDir are closed to the server's account.
	dir, err := os.MkdirTemp("", "pgtest") //nolint:usetesting
	testkit.Check(t, err)
	s.dir = dir
	t.Cleanup(func() {
		s.signal(syscall.SIGQUIT)
		if t.Failed() {
			s.logCrashes(t)
		}
		testkit.Check(t, os.RemoveAll(dir))
	})
	if s.account != nil {
		testkit.Check(t, os.Chown(dir, int(s.account.Uid), int(s.account.Gid)))
	}
	initdb := s.Command("initdb", "--pgdata=data", "--username=postgres", "--auth=scram-sha-256",
		"--pwfile="+s.WriteFile(t, "password", []byte(s.password)), "--encoding=UTF8", "--locale=C.UTF-8", "--no-sync")
	if out, err := initdb.CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, out)
	}
	s.port = testkit.FreePort(t)
	s.Restart(t)
	for _, database := range []string{"postgres", "template1"} {
		Exec(t, s.databaseURL(database), workloads.Prelude)
	}
	return s
}

// URL logs the superuser in to the database postgres.
func (s *Server) URL() string { return s.databaseURL("postgres") }

// NewDatabase creates a database that holds only the prelude, and returns the superuser's URL.
func (s *Server) NewDatabase(t testing.TB, options ...string) string {
	t.Helper()
	name := fmt.Sprintf("test%d", s.databases.Add(1))
	Exec(t, s.URL(), "CREATE DATABASE "+name+" "+strings.Join(options, " "))
	return s.databaseURL(name)
}

// NewOwnedDatabase is NewDatabase for a database that belongs to the role app, as on a managed service.
// That role may replicate and make roles, and is no superuser. It returns both logins.
func (s *Server) NewOwnedDatabase(t testing.TB) (superuser, owner string) {
	t.Helper()
	superuser = s.NewDatabase(t)
	s.owner.Do(func() {
		Exec(t, superuser, "CREATE ROLE app LOGIN REPLICATION BYPASSRLS CREATEROLE PASSWORD '"+s.password+"'")
	})
	Exec(t, superuser, "ALTER DATABASE "+path.Base(superuser)+" OWNER TO app; ALTER SCHEMA auth OWNER TO app")
	return superuser, strings.Replace(superuser, "//postgres:", "//app:", 1)
}

// WriteFile stores a file that only the server may read, such as a TLS key, and returns its path.
func (s *Server) WriteFile(t testing.TB, name string, content []byte) string {
	t.Helper()
	file := filepath.Join(s.dir, name)
	testkit.Check(t, os.WriteFile(file, content, 0o600))
	if s.account != nil {
		testkit.Check(t, os.Chown(file, int(s.account.Uid), int(s.account.Gid)))
	}
	return file
}

// Run runs one of PostgreSQL's programs, such as pg_dump, and returns its output.
func (s *Server) Run(t testing.TB, program string, args ...string) []byte {
	t.Helper()
	var messages strings.Builder
	cmd := s.Command(program, args...)
	cmd.Stderr = &messages
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, &messages)
	}
	return out
}

// Stop shuts the server down cleanly.
func (s *Server) Stop(testing.TB) { s.signal(syscall.SIGINT) }

// Crash ends the server without a checkpoint, so that it must recover.
func (s *Server) Crash(testing.TB) { s.signal(syscall.SIGQUIT) }

// Restart stops the server if it is running, and starts it at the same address.
func (s *Server) Restart(t testing.TB) {
	t.Helper()
	s.Stop(t)
	args := []string{"-D", "data", "-p", strconv.Itoa(s.port)}
	for _, setting := range slices.Concat(defaults, s.settings) {
		args = append(args, "-c", setting)
	}
	logPath := filepath.Join(s.dir, "log")
	log, err := os.Create(logPath)
	testkit.Check(t, err)
	defer log.Close()
	server := s.Command("postgres", args...)
	server.Stderr = log
	testkit.Check(t, server.Start())
	exited := make(chan struct{})
	s.process, s.exited = server.Process, exited
	go func() {
		_ = server.Wait() // Crash makes it fail on purpose.
		close(exited)
	}()
	for deadline := time.Now().Add(startTimeout); ; {
		conn, err := pgconn.Connect(t.Context(), s.URL())
		if err == nil {
			testkit.Check(t, conn.Close(t.Context()))
			return
		}
		select {
		case <-time.After(20 * time.Millisecond):
			if time.Now().Before(deadline) {
				continue
			}
		case <-exited:
		}
		output, _ := os.ReadFile(logPath)
		t.Fatalf("PostgreSQL did not start: %v\n%s", err, output)
	}
}

// Aside runs a stopped server at another address, where its clients cannot find it, while use runs.
func (s *Server) Aside(t testing.TB, use func(url string)) {
	t.Helper()
	port := s.port
	s.port = testkit.FreePort(t)
	s.Restart(t)
	use(s.URL())
	s.Crash(t)
	s.port = port
}

var crashLine = regexp.MustCompile(`(?m)(?:^.*\n){0,3}^.*(?:PANIC:|was terminated by signal|exited with exit code [^1]).*\n.*`)

// logCrashes shows where the server's log tells of a process that ended abnormally.
func (s *Server) logCrashes(t testing.TB) {
	log, _ := os.ReadFile(filepath.Join(s.dir, "log")) // A server that never started has none.
	for _, lines := range crashLine.FindAll(log, 3) {
		t.Logf("PostgreSQL's log has:\n%s", lines)
	}
}

func (s *Server) signal(signal os.Signal) {
	if s.process != nil {
		_ = s.process.Signal(signal) // It fails only if the server has already exited.
		<-s.exited
		s.process = nil
	}
}

// Command prepares one of the server's programs, for a caller that expects it to fail.
func (s *Server) Command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.bin, program), args...)
	cmd.Dir = s.dir
	cmd.SysProcAttr = childAttributes(s.account)
	return cmd
}

func (s *Server) databaseURL(database string) string {
	return fmt.Sprintf("postgres://postgres:%s@127.0.0.1:%d/%s", s.password, s.port, database)
}
