package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/node/status"
)

const tallySchema = "CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0); GRANT SELECT ON tally TO authenticated"

// audience is clients that watch a number which a writer counts up. Each must see every value once.
type audience struct {
	t       *testing.T
	db      string
	clients []*client.Client
	// moved counts the clients that had their next connection before they left.
	moved atomic.Int64
	// sentAway has the times at which clients left at their node's word.
	mu       sync.Mutex
	sentAway []time.Time
}

func newAudience(t *testing.T, cluster *local.Cluster, size int, urls ...string) *audience {
	a := &audience{t: t, db: cluster.DB}
	conn := pgtest.Connect(t, cluster.DB)
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	t.Cleanup(func() { stop(); writer.Wait() })
	writer.Go(func() {
		for wait.Sleep(ctx, 20*time.Millisecond) == nil {
			if _, err := conn.Exec(ctx, "UPDATE tally SET n = n + 1"); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}
	})
	for i := range size {
		first := i % len(urls)
		c := connect(t, client.Config{URLs: slices.Concat(urls[first:], urls[:first]), Token: userToken(t, cluster.JWTSecret, fmt.Sprint(i)), OnEvent: a.follower()})
		c.Subscribe(client.Query{SQL: "SELECT n FROM tally"})
		a.clients = append(a.clients, c)
	}
	for _, c := range a.clients {
		check(t, firstResult(t, c, "SELECT 1").Err)
	}
	return a
}

func (a *audience) follower() func(*client.Event) {
	last := -1
	return func(e *client.Event) {
		if e.Kind == client.EventFailed {
			a.t.Errorf("a client gave up: %v", e.Err)
		}
		if errors.Is(e.Err, client.ErrMoved) {
			a.moved.Add(1)
		}
		if codeOf(e.Err) == "57P01" || errors.Is(e.Err, client.ErrMoved) {
			a.mu.Lock()
			a.sentAway = append(a.sentAway, time.Now())
			a.mu.Unlock()
		}
		for _, change := range e.Changes {
			if change.Kind == client.ChangeRefused || len(change.Columns) > 0 && change.Columns[0].Name != "n" {
				continue
			}
			n := -1
			if len(change.Rows) == 1 {
				n, _ = strconv.Atoi(change.Rows[0][0].Text)
			}
			reset := change.Kind == client.ChangeReset && last < 0
			if !reset && (change.Kind != client.ChangeUpdate || n != last+1) {
				a.t.Errorf("after %d came %d, by %s %s %v", last, n, change.Kind, change.Reason, change.Err)
			}
			last = n
		}
	}
}

// catchUp waits until every client has all commits so far.
func (a *audience) catchUp() {
	a.t.Helper()
	at := position(a.t, a.db)
	for _, c := range a.clients {
		check(a.t, c.Reach(bounded(a.t), at))
	}
}

// restart stops and starts each node in turn, with env added to its environment.
func (a *audience) restart(nodes []*local.Node, env map[string]string) {
	a.t.Helper()
	for _, node := range nodes {
		node.Stop()
		if ended := node.ExitError().Error(); !strings.Contains(ended, "(exit status 0)") {
			a.t.Error(ended)
		}
		maps.Copy(node.Env, env)
		check(a.t, node.Start())
		check(a.t, node.WaitReady(bounded(a.t)))
		a.catchUp()
	}
}

func startTally(t *testing.T, config local.Config) *local.Cluster {
	cluster := startDatabase(t, config)
	pgtest.Exec(t, cluster.DB, tallySchema)
	startNodes(t, cluster)
	return cluster
}

func TestAStoppingNodeSpreadsItsClientsOut(t *testing.T) {
	t.Parallel()
	const size = 400
	cluster := startTally(t, local.Config{Nodes: 2})
	first := cluster.Nodes[0]
	cluster.Nodes[1].Stop()
	a := newAudience(t, cluster, size, cluster.URLs()...)
	check(t, cluster.Nodes[1].Start())
	check(t, cluster.Nodes[1].WaitReady(bounded(t)))

	// A client that never hangs up keeps the node draining for a second, however slow this test is.
	lingering, err := net.Dial("tcp", strings.TrimPrefix(first.URL, "ws://"))
	check(t, err)
	defer lingering.Close()
	get(t, strings.Replace(first.URL, "ws", "http", 1)+"/healthz") // Connections are accepted in order.
	var stopping sync.WaitGroup
	began := time.Now()
	stopping.Go(first.Stop)
	testkit.Eventually(t, "the node says that it is stopping", func() bool {
		code, body := get(t, first.Admin+"/readyz")
		return code == http.StatusServiceUnavailable && strings.Contains(body, "shutting down")
	})
	stopping.Wait()
	a.catchUp()

	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.sentAway) < size/2 { // On a starved machine some may have left by themselves.
		t.Errorf("%d clients were sent away", len(a.sentAway))
	}
	if a.moved.Load() == 0 {
		t.Error("no client was handed over")
	}
	for i, at := range a.sentAway { // A busy machine can only make them later.
		if at.Sub(began) < time.Duration(i)*time.Millisecond {
			t.Fatalf("%d clients were sent away within %v", i+1, at.Sub(began))
		}
	}
}

func TestSecretsAreReplacedWhileClientsWatch(t *testing.T) {
	t.Parallel()
	cluster := startTally(t, local.Config{Nodes: 3})
	a := newAudience(t, cluster, 30, cluster.URLs()...)
	oldCluster, newCluster, newJWT := cluster.Nodes[0].Env["FANLIGHT_CLUSTER_SECRET"], local.NewSecret(), local.NewSecret()
	oldToken := userToken(t, cluster.JWTSecret, "late")

	a.restart(cluster.Nodes, map[string]string{
		"FANLIGHT_ALTERNATE_CLUSTER_SECRET": newCluster, "FANLIGHT_JWT_SECRET": newJWT, "FANLIGHT_PREVIOUS_JWT_SECRET": cluster.JWTSecret,
	})
	for i, c := range a.clients {
		c.SetToken(userToken(t, newJWT, fmt.Sprint(i)))
	}
	a.restart(cluster.Nodes, map[string]string{"FANLIGHT_CLUSTER_SECRET": newCluster, "FANLIGHT_ALTERNATE_CLUSTER_SECRET": oldCluster, "FANLIGHT_PREVIOUS_JWT_SECRET": ""})
	a.restart(cluster.Nodes, map[string]string{"FANLIGHT_ALTERNATE_CLUSTER_SECRET": ""})

	if err := firstResult(t, connect(t, client.Config{URLs: cluster.URLs(), Token: oldToken}), "SELECT 1").Err; codeOf(err) != "28000" {
		t.Errorf("a token of the old secret gave %v", err)
	}
	for _, node := range cluster.Nodes {
		waitForMetric(t, node, "fanlight_live_peers 2")
		waitForMetric(t, node, "fanlight_primary_copies_total 0")
	}
}

func TestTheDatabasePasswordIsReplacedWhileClientsWatch(t *testing.T) {
	t.Parallel()
	cluster := startTally(t, local.Config{Nodes: 3, DB: pgtest.Start(t).URL()})
	a := newAudience(t, cluster, 30, cluster.URLs()...)
	var c status.Cluster
	testkit.Eventually(t, "there is a standby", func() bool {
		c = clusterStatus(t, cluster.Nodes[0])
		return slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.Role == member.RoleStandby })
	})
	var inOrder []*local.Node
	for _, role := range []member.Role{member.RoleFollower, member.RoleStandby, member.RoleReader} {
		for _, n := range c.Nodes {
			if n.Role == role {
				inOrder = append(inOrder, cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *local.Node) bool { return slices.Contains(node.Command, n.Address) })])
			}
		}
	}
	password := local.NewSecret()
	output(t, 0, "setup", "--db", cluster.DB, "--engine-password", password)
	login, err := url.Parse(cluster.Nodes[0].Env["FANLIGHT_DB"])
	check(t, err)
	login.User = url.UserPassword(login.User.Username(), password)
	a.restart(inOrder, map[string]string{"FANLIGHT_DB": login.String()})
}

// balancers start a load balancer with a configuration from deploy/, in a directory of its own.
var balancers = map[string]struct {
	file    string
	command func(t *testing.T, dir, config string) []string
}{
	"haproxy": {"haproxy.cfg", func(_ *testing.T, _, config string) []string { return []string{"-db", "-f", config} }},
	"nginx": {"nginx.conf", func(t *testing.T, dir, config string) []string {
		main := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; include " + config + ";"
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			main += fmt.Sprintf(" %s_temp_path %[1]s;", kind)
		}
		check(t, os.WriteFile(filepath.Join(dir, "main.conf"), []byte(main+"}"), 0o600))
		return []string{"-p", dir, "-e", "stderr", "-c", "main.conf"}
	}},
}

func startBalancer(t *testing.T, name string, nodes []*local.Node) (address string, balancer *process) {
	program, dir := testkit.Need(t, name), t.TempDir()
	address = fmt.Sprint("127.0.0.1:", testkit.FreePort(t))
	text, err := os.ReadFile(filepath.Join("../deploy", balancers[name].file))
	check(t, err)
	replacements := []string{"bind :8400", "bind " + address, "listen 8400", "listen " + address}
	for i, node := range nodes {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7400", i+1), strings.TrimPrefix(node.URL, "ws://"))
	}
	config := strings.NewReplacer(replacements...).Replace(string(text))
	if strings.Contains(config, "10.0.0.") || !strings.Contains(config, address) {
		t.Fatalf("the configuration has addresses that are not the test's:\n%s", config)
	}
	path := filepath.Join(dir, balancers[name].file)
	check(t, os.WriteFile(path, []byte(config), 0o600))
	return address, start(t, nil, append([]string{program}, balancers[name].command(t, dir, path)...)...)
}

func TestAFleetBehindALoadBalancer(t *testing.T) {
	for name := range balancers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startDatabase(t, local.Config{Nodes: 3})
			nodes := cluster.Nodes
			address, _ := startBalancer(t, name, nodes)
			pgtest.Exec(t, cluster.DB, tallySchema)
			check(t, cluster.PrepareNodes(bounded(t), nil))
			for _, node := range nodes { // Nobody has heard of the third node.
				join := &node.Command[slices.Index(node.Command, "--join")+1]
				*join = (*join)[:strings.LastIndex(*join, ",")]
			}
			add := func(added ...*local.Node) {
				for _, node := range added {
					check(t, node.Start())
				}
				for _, node := range added {
					check(t, node.WaitReady(bounded(t)))
				}
			}
			add(nodes[:2]...)
			a := newAudience(t, cluster, 60, "ws://"+address)
			add(nodes[2])
			a.restart(nodes, nil)

			curl := start(t, nil, testkit.Need(t, "curl"), "-sSN", "--noproxy", "*", "--retry", "20", "--retry-delay", "1", "-f", "http://"+address+"/live",
				"-H", "Authorization: Bearer "+userToken(t, cluster.JWTSecret, "curl"), "--data-urlencode", "sql=SELECT n FROM tally")
			for curl.lines.Text() != "event: update" {
				if !curl.lines.Scan() {
					t.Fatalf("curl got no update: %s", &curl.stderr)
				}
			}
			check(t, curl.Cancel())

			// A node that hangs keeps its sockets, and a client has no other address to try.
			check(t, nodes[0].Pause())
			a.catchUp()
			check(t, nodes[0].Resume())
			check(t, nodes[0].WaitReady(bounded(t)))

			nodes[0].Stop()
			a.catchUp()
			nodes[1].Kill()
			a.catchUp()
		})
	}
}
