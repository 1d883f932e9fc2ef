package faults

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/lab/local"
)

const (
	maxConnections = 8
	logTailBytes   = 6000
)

// rig is a cluster for one test. Whatever the test does, no process may crash or race, and the
// nodes may not exceed their share of the database's connections.
type rig struct {
	*local.Cluster
	t      *testing.T
	binary string
	db     database
	past   chronicle
	// These count the clients of stopAmidClients.
	toldOfStop, handedOver atomic.Int32
}

// prepare starts the database, and leaves the nodes to start.
func prepare(t *testing.T, kind databaseKind, nodes int, env map[string]string) *rig {
	t.Helper()
	r := &rig{t: t, binary: program.Path(t)}
	r.Cluster, r.db = kind(t, local.Config{Binary: r.binary, Nodes: nodes, Dir: t.TempDir()})
	t.Cleanup(r.close)
	check(t, r.PrepareNodes(bounded(t), env))
	r.watchConnections()
	r.watchTakeovers()
	return r
}

func start(t *testing.T, kind databaseKind, nodes int) *rig {
	t.Helper()
	r := prepare(t, kind, nodes, nil)
	r.start(r.Nodes...)
	return r
}

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|level=ERROR|^\S+ \S+ ERROR `)

func (r *rig) close() {
	for _, p := range r.Processes() {
		p.Kill()
	}
	check(r.t, r.Close()) // That frees its ports.
	for _, p := range r.Processes() {
		log, _ := os.ReadFile(p.Log) // A node that never started has none.
		if at := crashPattern.FindIndex(log); at != nil {
			r.t.Errorf("%s reported a fault in itself:\n%s", p.Name, log[at[0]:min(at[0]+logTailBytes, len(log))])
		} else if r.t.Failed() {
			r.t.Logf("the log of %s ends:\n%s", p.Name, log[max(len(log)-logTailBytes, 0):])
		}
	}
}

// start starts nodes, and waits until they are ready.
func (r *rig) start(nodes ...*local.Node) {
	r.t.Helper()
	for _, node := range nodes {
		check(r.t, node.Start())
	}
	for _, node := range nodes {
		check(r.t, node.WaitReady(bounded(r.t)))
	}
}

func (r *rig) watchConnections() {
	ctx, db, done := r.t.Context(), r.DB, make(chan int)
	go func() {
		most := 0
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			// This fails while a test has the database down.
			if text, err := query(ctx, db, "SELECT count(*) FROM pg_stat_activity WHERE usename LIKE 'fanlight%' AND pid <> pg_backend_pid()"); err == nil {
				count, _ := strconv.Atoi(text)
				most = max(most, count)
			}
		}
		done <- most
	}()
	r.t.Cleanup(func() {
		most := <-done
		r.t.Logf("the nodes held at most %d connections to the database", most)
		if most > maxConnections {
			r.t.Errorf("that is more than %d", maxConnections)
		}
	})
}

// record starts the checker and its load.
func (r *rig) record(adjust ...func(*checker.Config)) *checker.Run {
	r.t.Helper()
	config := checker.Config{DB: r.DB, URLs: r.URLs(), JWTSecret: r.JWTSecret, Binary: r.binary, Lanes: 2, Rate: 25, Users: 7, Seed: 1, Causes: r.causes}
	for _, change := range adjust {
		change(&config)
	}
	run, err := checker.Start(bounded(r.t), config)
	check(r.t, err)
	r.t.Cleanup(run.Close)
	return run
}

func (r *rig) settle(run *checker.Run) {
	r.t.Helper()
	check(r.t, run.Settle(bounded(r.t)))
}

// sql runs statements as the database's owner, and returns the first value of the last one.
func (r *rig) sql(statements string) string {
	r.t.Helper()
	text, err := query(bounded(r.t), r.DB, statements)
	check(r.t, err)
	return text
}

func (r *rig) positionOf(sql string) client.Position {
	r.t.Helper()
	position, err := client.ParsePosition(r.sql(sql))
	check(r.t, err)
	return position
}

// position includes every commit so far.
func (r *rig) position() client.Position { return r.positionOf("SELECT pg_current_wal_lsn()") }

// get asks a node's admin address. It gives the status 0 if there is no answer.
func (r *rig) get(node *local.Node, path string) (int, []byte) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.Admin+path, nil)
	check(r.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(r.t, err)
	return response.StatusCode, body
}

func (r *rig) ready(node *local.Node) bool {
	status, _ := r.get(node, "/readyz")
	return status == http.StatusOK
}

type nodeStatus struct {
	Role    string
	Applied client.Position
}

func (r *rig) status(node *local.Node) (status nodeStatus) {
	r.t.Helper()
	_, body := r.get(node, "/status")
	check(r.t, json.Unmarshal(body, &status))
	return status
}

// metric adds up the lines of /metrics that start with a prefix.
func (r *rig) metric(prefix string, nodes ...*local.Node) (sum float64) {
	r.t.Helper()
	for _, node := range nodes {
		status, body := r.get(node, "/metrics")
		if status != http.StatusOK {
			r.t.Fatalf("%s does not serve its metrics", node.Name)
		}
		for line := range strings.Lines(string(body)) {
			if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
				check(r.t, err)
				sum += value
			}
		}
	}
	return sum
}

// withRole finds the reader, the standby or a follower. Every node must be running.
func (r *rig) withRole(role string) (found *local.Node) {
	r.t.Helper()
	eventually(r.t, "a "+role, func() bool {
		for _, found = range r.Nodes {
			if r.status(found).Role == role {
				return true
			}
		}
		return false
	})
	return found
}

func (r *rig) others(node *local.Node) (others []*local.Node) {
	for _, other := range r.Nodes {
		if other != node {
			others = append(others, other)
		}
	}
	return others
}
