package host

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// patience bounds each wait. It is far more than anything here needs on a busy machine.
const patience = 90 * time.Second

var (
	program           = &testkit.Command{Root: "../..", Invariants: true}
	check, eventually = testkit.Check, testkit.Eventually

	// asSuperuser runs the tests with nodes that have a role of their own; what more that finds was not measured. It is
	// off because managed services give no superuser. Turn it on after a change to the setup. See
	// journal/following-from-outside.md.
	asSuperuser = flag.Bool("superuser", false, "make the application's owner a superuser")
)

func TestMain(m *testing.M) {
	defer program.Remove()
	m.Run()
}

func bounded(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// baseSchema has a table for the tests to change, and one that they leave alone.
const baseSchema = `
	CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'first');
	CREATE TABLE pulse (id int PRIMARY KEY, n int); INSERT INTO pulse VALUES (1, 0);
	GRANT SELECT ON notes, pulse TO authenticated;`

// site is an application's database, whose owner is no superuser, and the cluster that follows it.
type site struct {
	t      testing.TB
	server *pgtest.Server
	// owner and admin are the URLs of the application and of a superuser.
	owner, admin string
	binary       string
	cluster      *local.Cluster
	// engine is the URL that the first setup printed.
	engine    string
	nodeFlags []string
}

// newSite creates the database, and leaves Fanlight to start.
func newSite(t testing.TB, schema string, settings ...string) *site {
	t.Helper()
	settings = append([]string{"max_slot_wal_keep_size=10GB"}, settings...) // The owner could not set it.
	s := &site{t: t, server: pgtest.Start(t, settings...), binary: program.Path(t)}
	s.admin = s.server.URL()
	pgtest.Exec(t, s.admin, `CREATE ROLE app LOGIN REPLICATION BYPASSRLS CREATEROLE CREATEDB PASSWORD 'password';
		GRANT anon, authenticated TO app WITH ADMIN OPTION; ALTER DATABASE postgres OWNER TO app;
		ALTER SCHEMA auth OWNER TO app; ALTER FUNCTION auth.jwt OWNER TO app; ALTER FUNCTION auth.uid OWNER TO app; ALTER FUNCTION auth.role OWNER TO app`)
	if *asSuperuser {
		pgtest.Exec(t, s.admin, "ALTER ROLE app SUPERUSER")
	}
	login, err := url.Parse(s.admin)
	check(t, err)
	login.User = url.UserPassword("app", "password")
	s.owner = login.String()
	s.sql(baseSchema + schema)
	return s
}

func startSite(t testing.TB, schema string, settings ...string) *site {
	t.Helper()
	return newSite(t, schema, settings...).start(1)
}

// start runs setup, and starts nodes with the URL that it prints.
func (s *site) start(nodes int, flags ...string) *site {
	s.t.Helper()
	var err error
	s.cluster, err = local.Start(bounded(s.t), local.Config{Binary: s.binary, Nodes: nodes, DB: s.admin, Dir: s.t.TempDir()})
	check(s.t, err)
	s.t.Cleanup(s.close)
	s.engine = s.fanlight(append([]string{"setup", "--db", s.owner}, flags...)...)
	var peers []string
	for _, node := range s.cluster.Nodes {
		peers = append(peers, node.Command[slices.Index(node.Command, "--peer")+1])
	}
	secret := local.NewSecret()
	for _, node := range s.cluster.Nodes {
		node.Command = slices.Concat(node.Command, s.nodeFlags, []string{"--join", strings.Join(peers, ",")})
		node.Env = map[string]string{"FANLIGHT_DB": s.engine, "FANLIGHT_JWT_SECRET": s.cluster.JWTSecret, "FANLIGHT_CLUSTER_SECRET": secret}
	}
	s.startNodes()
	return s
}

func (s *site) startNodes() {
	s.t.Helper()
	for _, node := range s.cluster.Nodes {
		node.Command[0] = s.binary
		check(s.t, node.Start())
	}
	check(s.t, s.cluster.WaitReady(bounded(s.t)))
}

func (s *site) stopNodes() {
	for _, node := range s.cluster.Nodes {
		node.Stop()
	}
}

// interrupt leaves the first node "running", "paused" or "down", until resume is called.
func (s *site) interrupt(manner string) (resume func()) {
	switch node := s.cluster.Nodes[0]; manner {
	case "paused":
		check(s.t, node.Pause())
		return func() { check(s.t, node.Resume()) }
	case "down":
		node.Kill()
		return s.startNodes
	default:
		return func() {}
	}
}

// hasLogged reports whether any node has.
func (s *site) hasLogged(message string) bool {
	return slices.ContainsFunc(s.cluster.Nodes, func(node *local.Node) bool {
		log, err := os.ReadFile(node.Log)
		return err == nil && strings.Contains(string(log), message)
	})
}

func (s *site) awaitLog(message string) {
	s.t.Helper()
	eventually(s.t, "a node to log: "+message, func() bool { return s.hasLogged(message) })
}

func (s *site) close() {
	const tailBytes = 4000
	for _, node := range s.cluster.Nodes {
		node.Kill()
		log, _ := os.ReadFile(node.Log) // A node that never started has none.
		if strings.Contains(string(log), "\npanic: ") {
			s.t.Errorf("%s crashed", node.Name)
		}
		if s.t.Failed() {
			s.t.Logf("the log of %s ends:\n%s", node.Name, log[max(len(log)-tailBytes, 0):])
		}
	}
	check(s.t, s.cluster.Close())
}

// fanlight runs a command, and returns its output.
func (s *site) fanlight(args ...string) string {
	s.t.Helper()
	var messages strings.Builder
	command := exec.CommandContext(bounded(s.t), s.binary, args...)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil {
		s.t.Fatalf("fanlight %s: %v\n%s", args[0], err, &messages)
	}
	return strings.TrimSpace(string(output))
}

// sql runs statements as the owner, on a connection of their own, and gives the last one's rows.
func (s *site) sql(statements string) string {
	s.t.Helper()
	return s.sqlAs(s.owner, statements)
}

func (s *site) sqlAs(login, statements string) string {
	s.t.Helper()
	rows, err := s.try(login, statements)
	if err != nil {
		s.t.Fatalf("%v\nin: %s", err, statements)
	}
	return rows
}

func (s *site) try(login, statements string) (string, error) {
	conn := s.connect(login)
	defer conn.Close(s.t.Context())
	return lastRows(conn.Exec(bounded(s.t), statements))
}

// connect gives a session that does not take the defaults which some tests give the database.
func (s *site) connect(login string) *pgconn.PgConn {
	s.t.Helper()
	return pgtest.Connect(s.t, login+"?default_transaction_read_only=off&statement_timeout=0&idle_session_timeout=0&idle_in_transaction_session_timeout=0").PgConn()
}

func lastRows(running *pgconn.MultiResultReader) (string, error) {
	results, err := running.ReadAll()
	if err != nil {
		return "", err
	}
	var rows []client.Row
	for _, cells := range results[len(results)-1].Rows {
		row := make(client.Row, len(cells))
		for i, cell := range cells {
			row[i] = client.Cell{Text: string(cell), Null: cell == nil}
		}
		rows = append(rows, row)
	}
	return render(rows), nil
}

// render prints rows like "1 a; 2 NULL".
func render(rows []client.Row) string {
	lines := make([]string, len(rows))
	for i, row := range rows {
		cells := make([]string, len(row))
		for j, cell := range row {
			cells[j] = cell.Text
			if cell.Null {
				cells[j] = "NULL"
			}
		}
		lines[i] = strings.Join(cells, " ")
	}
	return strings.Join(lines, "; ")
}

// answer is what PostgreSQL gives the subscribers' user.
func (s *site) answer(query string) string {
	s.t.Helper()
	rows, err := s.try(s.admin, fmt.Sprintf(`SET ROLE authenticated; SET request.jwt.claims = '{"role": "authenticated", "sub": "ann"}'; %s`, query))
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return "error " + refusal.Code
	}
	check(s.t, err)
	return rows
}

// position includes every commit so far.
func (s *site) position() client.Position {
	s.t.Helper()
	position, err := client.ParsePosition(s.sql("SELECT pg_current_wal_lsn()"))
	check(s.t, err)
	return position
}

func (s *site) majorVersion() int {
	major, err := strconv.Atoi(s.sql("SELECT current_setting('server_version_num')::int / 10000"))
	check(s.t, err)
	return major
}
