package cluster

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
)

func TestANodeAloneRestartsWithItsPast(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	n.config.Join = nil
	f.converge(n)
	before := n.seen()
	f.bump(20)
	n.stop()
	f.bump(20)
	began := time.Now()
	f.converge(n)
	after := n.seen()
	if after.history != before.history || n.metric("fanlight_primary_copies_total") != 0 {
		t.Error("the tables were copied again")
	}
	if oldest := after.tables.Oldest(); oldest > before.position {
		t.Errorf("the past reaches back to %s, want %s", oldest, before.position)
	}
	eventually(t, "the head is fresh", func() bool { return n.FreshAsOf(after.history, n.seen().position).After(began) })
	if !n.FreshAsOf(after.history, before.position).IsZero() || !n.FreshAsOf(after.history+1, n.seen().position).IsZero() {
		t.Error("an old position, or one of another history, is said to be fresh")
	}
}

// A node whose disk has failed leaves the cluster first, and then waits for its clients' connections to end.
func TestNoClientWaitsForANodeThatHasLeft(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	n.config.Join = nil
	f.converge(n)
	left := n.Cluster
	n.stop()
	var refused atomic.Bool
	go func() { refused.Store(!left.Rouse()) }()
	eventually(t, "the client is turned away", refused.Load)
}

func TestEveryNodeGetsEveryCommitThroughRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 6) // Enough for a second level in the relay.
	f.converge(f.nodes...)
	history := f.nodes[0].seen().history
	for range 2 {
		reader, others := f.reader()
		f.bump(10)
		reader.stop()
		f.bump(10)
		f.converge(others...)
		f.converge(f.nodes...)
	}
	for _, n := range f.nodes {
		if n.seen().installs != 1 {
			t.Errorf("%s replaced its tables", n.config.PeerListen)
		}
		n.stop()
	}
	f.bump(10)
	f.converge(f.nodes...)
	if f.nodes[0].seen().history != history {
		t.Error("the tables were copied again")
	}
}

func TestANodeComesBackWithAnyDisk(t *testing.T) {
	t.Parallel()
	foreign := newFixture(t, 1)
	foreign.converge(foreign.nodes...)
	foreign.nodes[0].stop()
	f := newFixture(t, 3)
	f.converge(f.nodes...)
	history := f.nodes[0].seen().history
	for name, spoil := range map[string]func(disk *vfs.Memory, others []*node) *vfs.Memory{
		"empty":   func(*vfs.Memory, []*node) *vfs.Memory { return vfs.NewMemory() },
		"foreign": func(*vfs.Memory, []*node) *vfs.Memory { return foreign.nodes[0].disk },
		"damaged": func(disk *vfs.Memory, _ []*node) *vfs.Memory {
			file, err := disk.Open("checkpoint")
			check(t, err)
			check(t, file.Truncate(200))
			return disk
		},
		"older than any log": func(disk *vfs.Memory, others []*node) *vfs.Memory {
			gone := others[0].seen().position
			f.fill()
			f.fill()
			for _, n := range others {
				eventually(t, "the log is trimmed", func() bool {
					start, _ := n.holding.Load().Bounds()
					return start > gone && n.metric("fanlight_log_bytes") <= minLogBytes && n.metric("fanlight_checkpoints_written_total") > 0
				})
			}
			return disk
		},
	} {
		n, others := f.reader()
		n.stop()
		f.converge(others...)
		n.disk = spoil(n.disk, others)
		f.converge(n)
		if n.seen().history != history || n.metric("fanlight_checkpoint_fetches_total") == 0 {
			t.Errorf("%s: the node did not take a peer's checkpoint", name)
		}
	}
}

func TestALostSlotStartsANewHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.converge(f.nodes...)
	history := f.nodes[0].seen().history
	f.stopNodes()
	eventually(t, "the slot is dropped", func() bool {
		_, err := f.owner.Exec(t.Context(), "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
		return err == nil
	})
	f.bump(5)
	f.converge(f.nodes...)
	if a, b := f.nodes[0].seen().history, f.nodes[1].seen().history; a == history || a != b {
		t.Errorf("history %d was followed by %d and %d", history, a, b)
	}
}

func TestARestoredPrimaryStartsANewHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.converge(f.nodes...)
	// The second time it is written to until it is past the nodes, so its position gives nothing away.
	for _, writes := range []int{0, 2000} {
		history, backup, count := f.nodes[0].seen().history, f.disk.Clone(), f.count
		f.bump(5)
		f.converge(f.nodes...)
		f.stopNodes()
		f.primary.Stop()
		f.startPrimary(backup)
		f.count = count
		f.bump(writes)
		if f.converge(f.nodes...); f.nodes[0].seen().history == history {
			t.Errorf("the history was kept after %d writes", writes)
		}
	}
}

func TestALaterFormatIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	const document = `{"format":99}`
	f.exec("UPDATE fanlight.control SET document = '" + document + "'")
	f.nodes[0].start()
	if err := f.nodes[0].Wait(); err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("got %v", err)
	}
	var after string
	if err := f.owner.QueryRow(t.Context(), "SELECT document FROM fanlight.control").Scan(&after); after != document {
		t.Errorf("the document is now %s (%v)", after, err)
	}
}

func TestAStuckConsumerHoldsUpNobody(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.converge(f.nodes...)
	reader, others := f.reader()
	func() {
		reader.gate.Lock()
		defer reader.gate.Unlock()
		f.bump(10)
		f.converge(others...)
		position := others[0].seen().position
		eventually(t, "the slot moves on", func() bool {
			return slices.ContainsFunc(f.nodes, func(n *node) bool { return n.Status().Confirmed >= position })
		})
		eventually(t, "the stuck node knows that it is stale", func() bool { return !reader.Ready() })
	}()
	f.converge(f.nodes...)
}

func TestAFullDiskStopsOnlyThatNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.converge(f.nodes...)
	full, others := f.reader()
	full.disk.SetCapacity(0)
	if err := full.Wait(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	f.converge(others...)
	full.Cluster = nil
	full.disk.SetCapacity(1 << 30)
	if f.converge(full); full.metric("fanlight_checkpoint_fetches_total") != 0 {
		t.Error("what the node had synced was no use")
	}
}

func TestMistakesGetClearErrors(t *testing.T) {
	t.Parallel()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer taken.Close()
	lockedDir := t.TempDir()
	locked, err := vfs.OpenDisk(lockedDir)
	check(t, err)
	defer locked.Close()
	for want, change := range map[string]func(*Config){
		"cannot use the database": func(*Config) {},
		"database URL":            func(c *Config) { c.DB = "postgres://:x" },
		"address already in use":  func(c *Config) { c.PeerListen = taken.Addr().String() },
		"--cluster-secret":        func(c *Config) { c.Secret = "" },
		"--advertise":             func(c *Config) { c.Advertise = "0.0.0.0:7000" },
		"--join":                  func(c *Config) { c.Join = []string{"nowhere"} },
		"another process":         func(c *Config) { c.Dir = lockedDir },
	} {
		config := Config{DB: "postgres://fanlight@" + freeAddress(t), Dir: t.TempDir(), PeerListen: "127.0.0.1:0", Secret: "test"}
		change(&config)
		c, err := Start(t.Context(), config, &node{t: t})
		if err == nil {
			err = c.Wait()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that mentions %q", err, want)
		}
	}
}
