package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// These tests use real sockets, goroutines and a real primary. The simulation covers the timing.

const schema = `CREATE TABLE counter (id int PRIMARY KEY, n int NOT NULL);
	CREATE TABLE filler (id bigint PRIMARY KEY, body text NOT NULL);
	INSERT INTO counter VALUES (1, 0)`

var check, eventually = testkit.Check, testkit.Eventually

// fixture is a primary, whose counter rises by one in each commit, and some nodes.
type fixture struct {
	t       testing.TB
	primary *primarytest.Server
	disk    *vfs.Memory
	owner   *pgx.Conn
	count   int64
	nodes   []*node
}

func newFixture(t testing.TB, nodes int) *fixture {
	t.Helper()
	f := &fixture{t: t}
	var addresses []string
	for range nodes {
		addresses = append(addresses, freeAddress(t))
	}
	for _, address := range addresses {
		config := Config{
			Dir: "memory", PeerListen: address, Join: addresses, Secret: "test", Retain: time.Minute, MaxLogBytes: minLogBytes,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", len(f.nodes)),
		}
		f.nodes = append(f.nodes, &node{t: t, config: config, disk: vfs.NewMemory()})
	}
	f.startPrimary(vfs.NewMemory())
	f.exec(schema)
	return f
}

func (f *fixture) startPrimary(disk *vfs.Memory) {
	f.disk, f.primary = disk, primarytest.StartIn(f.t, disk, primary.Options{})
	f.owner = pgtest.Connect(f.t, f.primary.URL())
	for _, n := range f.nodes {
		n.config.DB = f.primary.EngineURL()
	}
}

func (f *fixture) stopNodes() {
	for _, n := range f.nodes {
		n.cancel()
	}
	for _, n := range f.nodes {
		n.stop()
	}
}

// freeAddress picks a port below those that the kernel hands out, so it stays free across a restart.
func freeAddress(t testing.TB) string { return fmt.Sprint("127.0.0.1:", testkit.FreePort(t)) }

func (f *fixture) exec(sql string) {
	f.t.Helper()
	_, err := f.owner.Exec(f.t.Context(), sql)
	check(f.t, err)
}

func (f *fixture) bump(times int) {
	f.t.Helper()
	for range times {
		f.exec("UPDATE counter SET n = n + 1")
		f.count++
	}
}

// fill commits about a megabyte that does not compress.
func (f *fixture) fill() {
	f.t.Helper()
	for range 10 {
		body := make([]byte, 50_000)
		for i := range body {
			body[i] = byte(rand.Uint32())
		}
		f.exec(fmt.Sprintf("INSERT INTO filler VALUES (%d, '%x')", rand.Int64(), body))
	}
}

// converge starts the nodes that are not running, and waits until all have one more commit.
func (f *fixture) converge(nodes ...*node) {
	f.t.Helper()
	for _, n := range nodes {
		if n.Cluster == nil {
			n.start()
		}
	}
	for _, n := range nodes {
		eventually(f.t, n.config.PeerListen+" is ready", n.Ready)
	}
	f.bump(1)
	for _, n := range nodes {
		eventually(f.t, n.config.PeerListen+" is current", func() bool { return n.seen().count == f.count && n.Ready() })
	}
}

func (f *fixture) reader() (reader *node, others []*node) {
	f.t.Helper()
	eventually(f.t, "the reader has a full roster", func() bool {
		i := slices.IndexFunc(f.nodes, func(n *node) bool { return len(n.Status().Roster) == len(f.nodes) })
		if i >= 0 {
			reader, others = f.nodes[i], slices.Delete(slices.Clone(f.nodes), i, i+1)
		}
		return i >= 0
	})
	return reader, others
}

// node is a Consumer that checks that the counter never skips or repeats.
type node struct {
	*Cluster
	t       testing.TB
	config  Config
	disk    *vfs.Memory
	metrics *prometheus.Registry
	cancel  context.CancelFunc
	// gate is held to block Advance.
	gate sync.Mutex

	mu    sync.Mutex
	state seen
}

type seen struct {
	history  lsn.History
	tables   *store.Store
	installs int
	position lsn.Position
	count    int64
}

func (n *node) seen() seen {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state
}

func (n *node) start() {
	n.t.Helper()
	n.startOn(n.disk, n)
}

func (n *node) startOn(dir vfs.Dir, consumer Consumer) {
	n.t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	n.cancel, n.state, n.metrics = cancel, seen{}, prometheus.NewRegistry()
	n.config.Registerer = n.metrics
	c, err := start(ctx, n.config, consumer, dir, func() error { return nil })
	check(n.t, err)
	n.Cluster = c
	n.t.Cleanup(func() { cancel(); _ = c.Wait() })
}

func (n *node) stop() {
	n.t.Helper()
	n.cancel()
	check(n.t, n.Wait())
	n.Cluster = nil
}

func (n *node) metric(name string) float64 {
	families, err := n.metrics.Gather()
	check(n.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	n.t.Fatalf("there is no metric %s", name)
	return 0
}

func (n *node) Install(history lsn.History, tables *store.Store) {
	pin := tables.PinHead()
	defer pin.Release()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.state = seen{history: history, tables: tables, installs: n.state.installs + 1, position: pin.Position()}
	for _, table := range pin.Snapshot().Catalog().Tables {
		if row, found := pin.Snapshot().Get(table.ID, value.Int(1)); found && table.Name == "counter" {
			n.state.count = row.Value(1).Int()
		}
	}
}

func (*node) Foresee([]entry.TableChange) {}

func (n *node) Advance(commits []entry.Commit) {
	n.gate.Lock()
	defer n.gate.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, commit := range commits {
		if commit.Position <= n.state.position {
			n.t.Errorf("%s came after %s", commit.Position, n.state.position)
		}
		n.state.position = commit.Position
		for _, change := range commit.Changes {
			if commit.Catalog.Table(change.Table).Name != "counter" {
				continue
			}
			if n.state.count++; change.New.Value(1).Int() != n.state.count {
				n.t.Errorf("the counter is %d at %s, want %d", change.New.Value(1).Int(), commit.Position, n.state.count)
			}
		}
	}
}
