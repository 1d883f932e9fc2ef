package host

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/lab/jstest"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// ordersSchema has a policy on a mapped setting and on a default, which 0.2.0 served undeclared.
const ordersSchema = `
	CREATE TABLE orders (id serial PRIMARY KEY, tenant text, region text, twice int GENERATED ALWAYS AS (id * 2) STORED);
	ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own ON orders USING (tenant = current_setting('app.tenant') AND region = current_setting('app.region'));
	CREATE TABLE cards (id int PRIMARY KEY); GRANT SELECT ON orders, cards TO authenticated;` + placeOrders

const (
	placeOrders = "INSERT INTO orders (tenant, region) VALUES ('ann', 'north'), ('bob', 'north'), ('ann', 'south')"
	ordersQuery = "SELECT count(*), sum(twice) FROM orders"
	// firstOrderQuery has one answer at every position.
	firstOrderQuery = "SELECT id, twice FROM orders WHERE id <= 3"
)

// The application writes throughout, and all clients are those of 0.2.0. One that gets an error does not come back.
func TestAnUpgradeByTheChangelogsSteps(t *testing.T) {
	t.Parallel()
	jstest.Require(t)
	s := newSite(t, ordersSchema)
	s.sqlAs(s.admin, "ALTER DATABASE postgres SET app.region = 'north'")
	old, current := buildReleased(t, optionsInSchema), s.binary
	s.binary = old
	s.start(3, "--setting", "app.tenant=sub", "--leave-out", "public.cards")
	watchers := []func(string){s.watch(old, ordersQuery), s.watchWithTypeScript(old, ordersQuery)}
	for _, await := range watchers {
		await("1 2")
	}
	stopWriting := s.keepRunning(placeOrders)

	s.binary = current
	s.fanlight("check", "--db", s.owner, "--fixed-setting", "app.region", ordersQuery)
	s.fanlight("setup", "--db", s.owner, "--fixed-setting", "app.region")
	for _, node := range s.readerLast() {
		node.Stop()
		node.Command[0] = current
		check(t, node.Start())
		check(t, node.WaitReady(bounded(t)))
		s.follow(old, "watch", "--json", "--url", node.URL, "--token", s.token(), firstOrderQuery)("1 2")
	}

	stopWriting()
	s.sql(placeOrders)
	want := s.answer("SET app.tenant = 'ann';" + ordersQuery)
	for _, await := range append(watchers, s.watch(old, ordersQuery), s.watchWithTypeScript(old, ordersQuery)) {
		await(want)
	}
	if s.sql(inAny+"'cards'") != "0" {
		t.Error("the table that was left out is published")
	}

	node := s.cluster.Nodes[0]
	node.Stop()
	wantRefusedDirectory(t, &node.Process, old)
	check(t, os.RemoveAll(node.Dir))
	check(t, node.Start())
	eventually(t, "a peer to say why it sends no checkpoint", func() bool {
		return slices.ContainsFunc(s.cluster.Nodes, func(peer *local.Node) bool {
			log, err := os.ReadFile(peer.Log)
			check(t, err)
			return strings.Contains(string(log), "cannot read this node's checkpoint")
		})
	})
}

func TestTheLastReleasesSetupKeepsTablesLeftOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.fanlight("setup", "--db", s.owner, "--leave-out", "public.notes")
	s.binary = buildReleased(t, optionsInSchema)
	s.fanlight("setup", "--db", s.owner)
	var wrong error
	if list := s.sql("SELECT fanlight.option('left_out')"); list != "{public.notes}" {
		wrong = fmt.Errorf("its nodes would leave out %s", list)
	}
	testkit.KnownBug(t, "earlier-setup", wrong)
}

// keepRunning repeats a statement as the owner, until stop is called.
func (s *site) keepRunning(statement string) (stop func()) {
	conn := s.connect(s.owner)
	running, cancel := context.WithCancel(s.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for wait.Sleep(running, 20*time.Millisecond) == nil {
			if err := conn.Exec(s.t.Context(), statement).Close(); err != nil {
				s.t.Errorf("the application's write failed: %v", err)
				return
			}
		}
	})
	stop = func() { cancel(); writer.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// readerLast orders the nodes by what the status command says.
func (s *site) readerLast() []*local.Node {
	nodes, place := s.cluster.Nodes, -1
	eventually(s.t, "the status to name the reader", func() bool {
		var status struct{ Reader string }
		check(s.t, json.Unmarshal([]byte(s.fanlight("status", "--json", "--admin", nodes[0].Admin)), &status))
		place = slices.IndexFunc(nodes, func(node *local.Node) bool { return node.Address() == status.Reader })
		return place >= 0
	})
	return slices.Concat(nodes[place+1:], nodes[:place+1])
}

// wantRefusedDirectory starts a stopped process with an earlier release's binary, which must not use its directory.
func wantRefusedDirectory(t *testing.T, process *local.Process, old string) {
	t.Helper()
	process.Command[0] = old
	check(t, process.Start())
	if outcome := fmt.Sprint(process.WaitReady(bounded(t))); !strings.Contains(outcome, "unknown format version") {
		t.Fatalf("the earlier release should refuse the directory, and gave: %s", outcome)
	}
}
