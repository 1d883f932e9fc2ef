package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// The JSON lines are spelled out here, since scripts outside the project depend on them.
type (
	devLine struct {
		DB        string `json:"db"`
		JWTSecret string `json:"jwt_secret"`
		Demo      string
		Primary   *devProcess
		Nodes     []devProcess
	}
	devProcess struct {
		URL, Admin, Dir string
		PID             int
		Command         []string
		Env             map[string]string
	}
	watchLine struct {
		Event, Position, Reason, Code, Message string
		Columns                                []string
		Rows                                   [][]*string
	}
)

func startDev(t *testing.T, flags ...string) (*process, devLine) {
	t.Helper()
	dev := fanlight(t, append([]string{"dev", "--port", "0", "--json"}, flags...)...)
	var line devLine
	dev.next(t, &line)
	return dev, line
}

func (d *devLine) urls() string {
	var urls []string
	for _, node := range d.Nodes {
		urls = append(urls, node.URL)
	}
	return strings.Join(urls, ",")
}

func (d *devLine) watch(t *testing.T, urls string, args ...string) *process {
	t.Helper()
	flags := []string{"watch", "--json", "--url", urls, "--token", userToken(t, d.JWTSecret, "10"), "--after", position(t, d.DB).String()}
	return fanlight(t, append(flags, args...)...)
}

// nextChange skips the events that say only how fresh the result is.
func (p *process) nextChange(t *testing.T) (line watchLine) {
	t.Helper()
	for line.Event == "" || line.Event == "progress" || line.Event == "stale" || line.Event == "live" {
		line = watchLine{}
		p.next(t, &line)
	}
	return line
}

// expect reads the next change, whose position must be at or past a given one.
func (p *process) expect(t *testing.T, after client.Position, want watchLine) {
	t.Helper()
	got := p.nextChange(t)
	if at, err := client.ParsePosition(got.Position); err != nil || at < after {
		t.Fatalf("got %+v, want a position from %s on", got, after)
	}
	want.Position = got.Position
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatalf("watch printed another event (-want +got):\n%s", diff)
	}
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	ctx := bounded(t)
	for err := try(); err != nil; err = try() {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (p *devProcess) gone() error {
	if err := syscall.Kill(p.PID, 0); !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("%v is still there", p.Command)
	}
	return nil
}

func (p *devProcess) kill(t *testing.T) {
	t.Helper()
	check(t, syscall.Kill(p.PID, syscall.SIGKILL))
	eventually(t, p.gone)
}

func (p *devProcess) ready() error {
	response, err := http.Get(p.Admin + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

func TestDevAndWatchFollowTheContract(t *testing.T) {
	dev, cluster := startDev(t, "--empty")
	if len(cluster.Nodes) != 3 {
		t.Fatalf("dev started %d nodes, want 3", len(cluster.Nodes))
	}
	for _, node := range cluster.Nodes {
		check(t, node.ready())
	}
	pgtest.Exec(t, cluster.DB, `
		CREATE TABLE notes (id int PRIMARY KEY, tag text, title text);
		GRANT SELECT ON notes TO authenticated;
		INSERT INTO notes VALUES (1, 'a,b', NULL), (2, 'other', NULL)`)
	query, columns := []string{"--param", "a,b", "SELECT id, title FROM notes WHERE tag = $1"}, []string{"id", "title"}
	watch := cluster.watch(t, cluster.urls(), query...)
	watch.expect(t, 1, watchLine{Event: "reset", Reason: "initial", Columns: columns, Rows: [][]*string{{new("1"), nil}}})
	retitle := func(title string) {
		t.Helper()
		before := position(t, cluster.DB)
		pgtest.Exec(t, cluster.DB, "UPDATE notes SET title = '"+title+"'")
		watch.expect(t, before+1, watchLine{Event: "update", Rows: [][]*string{{new("1"), &title}}})
	}
	retitle("Boiler")

	first := cluster.Nodes[0]
	first.kill(t)
	retitle("after a failover")
	if first.ready() == nil {
		t.Fatal("a node that was killed came back by itself")
	}
	start(t, first.Env, first.Command...)
	eventually(t, first.ready)
	cluster.watch(t, first.URL, query...).expect(t, 1, watchLine{Event: "reset", Reason: "initial", Columns: columns, Rows: [][]*string{{new("1"), new("after a failover")}}})

	cluster.Primary.kill(t)
	start(t, cluster.Primary.Env, cluster.Primary.Command...)
	eventually(t, func() error { return local.Reach(t.Context(), cluster.DB) })
	retitle("after a restart of the primary")

	pgtest.Exec(t, cluster.DB, "REVOKE SELECT ON notes FROM authenticated")
	if got := watch.nextChange(t); got.Event != "error" || got.Code != "42501" || got.Message != "permission denied for table notes" {
		t.Fatalf("after a revoke, watch printed %+v", got)
	}
	watch.exits(t, 1)

	check(t, dev.Process.Signal(syscall.SIGINT))
	dev.exits(t, 0)
	for _, node := range cluster.Nodes[1:] {
		check(t, node.gone())
	}
}

func TestDevKeepsItsDirAndHasTheDemo(t *testing.T) {
	dir := t.TempDir()
	dev, first := startDev(t, "--dir", dir, "--nodes", "1")
	board := first.watch(t, first.urls(), "SELECT id FROM jobs WHERE region_id = 1 AND status = 'open'")
	if got := board.nextChange(t); got.Event != "reset" || len(got.Rows) == 0 {
		t.Fatalf("the demo's board starts with %+v", got)
	}
	if got := board.nextChange(t); got.Event != "update" {
		t.Fatalf("the demo's traffic gave %+v", got)
	}
	pgtest.Exec(t, first.DB, "CREATE TABLE kept (id int PRIMARY KEY); GRANT SELECT ON kept TO authenticated; INSERT INTO kept VALUES (7)")
	check(t, dev.Process.Signal(syscall.SIGTERM))
	dev.exits(t, 0)
	check(t, errors.Join(first.Primary.gone(), first.Nodes[0].gone()))

	_, second := startDev(t, "--dir", dir, "--nodes", "1")
	if second.JWTSecret != first.JWTSecret {
		t.Error("the secret changed, so earlier tokens no longer work")
	}
	second.watch(t, second.urls(), "SELECT id FROM kept").expect(t, 1, watchLine{Event: "reset", Reason: "initial", Columns: []string{"id"}, Rows: [][]*string{{new("7")}}})
}

func TestDevLeavesAnotherClustersSetupAlone(t *testing.T) {
	db := pgtest.Start(t).URL()
	password := func() (verifier string) {
		check(t, pgtest.Connect(t, db).QueryRow(t.Context(), "SELECT rolpassword FROM pg_authid WHERE rolname = ANY (fanlight.option('engine'))").Scan(&verifier))
		return verifier
	}
	fanlight(t, "setup", "--db", db).exits(t, 0)
	before := password()

	dev, cluster := startDev(t, "--db", db, "--empty", "--nodes", "1")
	second := fanlight(t, "dev", "--db", db, "--empty", "--port", "0")
	if second.exits(t, 1); !strings.Contains(second.stderr.String(), "already follows") {
		t.Errorf("a second cluster said %q", &second.stderr)
	}
	cluster.watch(t, cluster.urls(), "SELECT 1 AS n").expect(t, 1, watchLine{Event: "reset", Reason: "initial", Columns: []string{"n"}, Rows: [][]*string{{new("1")}}})
	if password() != before {
		t.Error("the engine's password was changed")
	}
	check(t, dev.Process.Signal(syscall.SIGINT))
	if dev.exits(t, 0); !strings.Contains(dev.stderr.String(), "setup --undo") {
		t.Errorf("it left a slot, and said %q", &dev.stderr)
	}
}

func TestDevStartsAgainAfterARevocation(t *testing.T) {
	db := pgtest.Start(t).URL()
	fanlight(t, "setup", "--db", db).exits(t, 0)
	for range 2 {
		dev, cluster := startDev(t, "--db", db, "--empty", "--nodes", "1")
		untilItPasses(t, "revoke", "--admin", cluster.Nodes[0].Admin, "--claim", "sub=ann")
		check(t, dev.Process.Signal(syscall.SIGINT))
		dev.exits(t, 0)
	}
}

// The database also has an auth.jwt() that fails without a token.
func TestDevTakesTheURLsThatSetupDoes(t *testing.T) {
	socket := pgtest.SocketDir(t)
	db := pgtest.Start(t, "unix_socket_directories="+socket).URL()
	pgtest.Exec(t, db, "CREATE OR REPLACE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN current_setting('request.jwt.claims')::jsonb")
	for _, address := range []string{db + "?keepalives=1&gssencmode=disable", strings.Replace(db, "127.0.0.1", url.PathEscape(socket), 1)} {
		dev, _ := startDev(t, "--db", address, "--empty", "--nodes", "1")
		check(t, dev.Process.Signal(syscall.SIGINT))
		dev.exits(t, 0)
	}
}

func TestDevOnPostgreSQLLeavesNoSlotBehind(t *testing.T) {
	for _, stop := range []syscall.Signal{syscall.SIGINT, syscall.SIGHUP} {
		t.Run(stop.String(), func(t *testing.T) {
			if stop == syscall.SIGHUP && signal.Ignored(stop) {
				t.Skip("under nohup, dev ignores it too")
			}
			devLeavesNoSlotBehind(t, stop)
		})
	}
}

func devLeavesNoSlotBehind(t *testing.T, stop syscall.Signal) {
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO authenticated; INSERT INTO notes VALUES (1)")
	dev, cluster := startDev(t, "--db", db, "--empty", "--nodes", "2")
	cluster.watch(t, cluster.urls(), "SELECT id FROM notes").expect(t, 1, watchLine{Event: "reset", Reason: "initial", Columns: []string{"id"}, Rows: [][]*string{{new("1")}}})
	check(t, dev.Process.Signal(stop))
	dev.exits(t, 0)

	var slots int
	check(t, pgtest.Connect(t, db).QueryRow(t.Context(), "SELECT count(*) FROM pg_replication_slots").Scan(&slots))
	if _, err := os.Stat(cluster.Nodes[0].Dir); slots != 0 || err == nil {
		t.Errorf("%d slots remain, and looking for a node's data gives %v", slots, err)
	}
}

func TestDevChangesNothingInADatabaseThatItRefuses(t *testing.T) {
	const everything = "SELECT (SELECT count(*) FROM pg_class) + (SELECT count(*) FROM pg_namespace) + (SELECT count(*) FROM pg_file_settings)"
	good, physical := pgtest.Start(t).URL(), pgtest.Start(t, "wal_level=replica").URL()
	pgtest.Exec(t, good, "DROP SCHEMA auth CASCADE; CREATE TABLE customers (id int)")
	pgtest.Exec(t, physical, "DROP SCHEMA auth CASCADE")
	for _, c := range []struct {
		db, says string
		flags    []string
		status   int
	}{
		{good, `such as "customers": give --empty`, nil, 1},
		{good, "short enough to guess", []string{"--empty", "--jwt-secret", "secret"}, 80},
		{physical, "wal_level is not logical", []string{"--empty"}, 1},
	} {
		conn := pgtest.Connect(t, c.db)
		var before, after int
		check(t, conn.QueryRow(t.Context(), everything).Scan(&before))
		dev := fanlight(t, append([]string{"dev", "--port", "0", "--db", c.db}, c.flags...)...)
		dev.exits(t, c.status)
		check(t, conn.QueryRow(t.Context(), everything).Scan(&after))
		if !strings.Contains(dev.stderr.String(), c.says) || after != before {
			t.Errorf("it added %d objects and said %q, want a mention of %q", after-before, &dev.stderr, c.says)
		}
	}
}

func TestDevLeavesAnApplicationsSchemaAuthClosed(t *testing.T) {
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "DROP SCHEMA auth CASCADE; CREATE SCHEMA auth; CREATE TABLE auth.users (id int PRIMARY KEY); GRANT SELECT ON auth.users TO PUBLIC")
	_, cluster := startDev(t, "--db", db, "--empty", "--nodes", "1")
	if got := cluster.watch(t, cluster.urls(), "SELECT id FROM auth.users").nextChange(t); got.Message != "permission denied for schema auth" {
		t.Errorf("watch printed %+v", got)
	}
}
