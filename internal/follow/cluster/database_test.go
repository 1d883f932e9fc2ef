package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/storage"
)

func TestANodeAndTheStandInRefuseEachOthersDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.converge(n)
	n.stop()
	f.primary.Stop()
	if _, err := start(t.Context(), n.config, n, f.disk, nil); !errors.Is(err, changelog.ErrKind) {
		t.Errorf("the node got %v", err)
	}
	check(t, n.disk.Remove("checkpoint"))
	if _, err := storage.Open(n.disk, storage.Options{}); !errors.Is(err, changelog.ErrKind) {
		t.Errorf("the stand-in got %v", err)
	}
	f.startPrimary(f.disk)
	f.converge(n)
}

// The copy is of the whole disk, so it has the original's identifier, slot, lease and history.
func TestANodeOnACopyStaysOutOfTheOriginalsCluster(t *testing.T) {
	t.Parallel()
	original := newFixture(t, 2)
	original.converge(original.nodes...)
	original.reader()
	clone := newFixture(t, 1)
	clone.primary.Stop()
	clone.startPrimary(original.disk.Clone())
	clone.count = original.count
	clone.nodes[0].config.Join = nil
	clone.bump(100)
	clone.converge(clone.nodes...)
	for _, n := range original.nodes {
		n.stop()
		original.converge(original.nodes...)
	}
	clone.converge(clone.nodes...)
	if history := clone.nodes[0].seen().history; history == original.nodes[0].seen().history {
		t.Errorf("both databases have the history %d", history)
	}
}

func TestANodeWithAWrongLoginStopsAmongGoodPeers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.converge(f.nodes[:2]...)
	n := f.nodes[2]
	db, err := url.Parse(n.config.DB)
	check(t, err)
	db.User = url.UserPassword("nobody", "wrong")
	n.config.DB = db.String()
	n.start()
	eventually(t, "the node stops", func() bool { return n.ctx.Err() != nil })
	if err := n.Wait(); !errors.Is(err, member.ErrRefused) || n.seen().installs != 0 {
		t.Errorf("got %v after %d installs", err, n.seen().installs)
	}
}

// rewriteHeader changes the first line of a node's checkpoint.
func rewriteHeader(t *testing.T, disk vfs.Dir, change func(map[string]json.RawMessage)) {
	t.Helper()
	var content []byte
	check(t, changelog.ReadFile(disk, "checkpoint", func(r io.Reader) (err error) { content, err = io.ReadAll(r); return err }))
	line, rest, _ := strings.Cut(string(content), "\n")
	var header map[string]json.RawMessage
	check(t, json.Unmarshal([]byte(line), &header))
	change(header)
	check(t, changelog.WriteFile(disk, "checkpoint", func(w io.Writer) error {
		err := json.NewEncoder(w).Encode(header)
		_, restErr := io.WriteString(w, rest)
		return errors.Join(err, restErr)
	}))
}

func TestAnEarlierReleaseIsSucceededOnlyOnceItHasStopped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.converge(n)
	history := n.seen().history
	n.stop()
	rewriteHeader(t, n.disk, func(header map[string]json.RawMessage) { delete(header, "Format") })
	if err := n.disk.Remove(changelog.NodeFile); !errors.Is(err, fs.ErrNotExist) {
		check(t, err)
	}
	f.exec(fmt.Sprintf(`UPDATE fanlight.control SET document = '{"format":1,"holder":"old:1","history":%d,"generation":1,"roster":["old:1"]}'`, history))

	n.start()
	eventually(t, "the node stops", func() bool {
		f.exec("UPDATE fanlight.control SET beat = beat + 1")
		return n.ctx.Err() != nil
	})
	if err := n.Wait(); err == nil || !strings.Contains(err.Error(), member.UpgradeSteps) {
		t.Fatalf("got %v", err)
	}

	n.Cluster = nil
	if f.converge(n); n.seen().history == history || n.seen().installs != 1 {
		t.Error("the earlier release's copy was used")
	}
	eventually(t, "the old slot is dropped", func() bool {
		var slots int
		check(t, f.owner.QueryRow(t.Context(), "SELECT count(*) FROM pg_replication_slots").Scan(&slots))
		return slots == 1
	})
}

func TestAnEarlierReleasesDirectoryIsLeftAloneWhileTheDatabaseIsAway(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.converge(n)
	n.stop()
	f.primary.Stop()
	rewriteHeader(t, n.disk, func(header map[string]json.RawMessage) { header["Format"] = json.RawMessage("4") })
	var waits atomic.Bool
	n.config.Logger, n.config.Registerer = slog.New(adviceSeen{n.config.Logger.Handler(), "refused", &waits}), nil
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := start(ctx, n.config, n, n.disk, func() error { return nil })
		ended <- err
	}()
	eventually(t, "the node says that it waits", waits.Load)
	if cancel(); !errors.Is(<-ended, context.Canceled) || !replica.IsEarlier(n.disk) {
		t.Error("the node has started, or has changed the directory")
	}
}

func TestANodeSaysWhyItCannotTakeTheLease(t *testing.T) {
	t.Parallel()
	owner := pgtest.Start(t).URL()
	pgtest.Exec(t, owner, schema+"; GRANT SELECT ON counter TO anon")
	f := newFixture(t, 1)
	f.owner = pgtest.Connect(t, owner)
	n := f.nodes[0]
	install := func() {
		var err error
		n.config.DB, err = setup.Install(t.Context(), owner, setup.Options{})
		check(t, err)
	}
	const likeAnEarlierSetup = "DROP FUNCTION fanlight.keep_control"
	install()
	f.exec(likeAnEarlierSetup)
	n.start()
	eventually(t, "a new node stops", func() bool { return n.ctx.Err() != nil })
	if err := n.Wait(); err == nil || !strings.Contains(err.Error(), "run fanlight setup") {
		t.Fatalf("got %v", err)
	}

	n.Cluster = nil
	install()
	f.converge(n)
	n.stop()
	f.exec(likeAnEarlierSetup)
	var advised atomic.Bool
	n.config.Logger = slog.New(adviceSeen{n.config.Logger.Handler(), "run fanlight setup", &advised})
	n.start()
	eventually(t, "a node with data warns", advised.Load)
	n.stop() // This fails if it has stopped by itself.
}

// The database takes connections and says nothing, for longer than a node waits for one that is not there.
func TestANewNodeOutwaitsADatabaseThatTimesOut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer silent.Close()
	db, err := url.Parse(f.nodes[0].config.DB)
	check(t, err)
	target := db.Host
	db.Host = silent.Addr().String()
	f.nodes[0].config.DB = db.String()
	f.nodes[0].start()
	time.Sleep(callTimeout + time.Second)
	go func() {
		for node, err := silent.Accept(); err == nil; node, err = silent.Accept() {
			if primary, err := net.Dial("tcp", target); err == nil {
				pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }
				go pass(node, primary)
				go pass(primary, node)
			}
		}
	}()
	f.converge(f.nodes...)
}
