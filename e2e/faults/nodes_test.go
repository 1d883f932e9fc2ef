package faults

import (
	"bytes"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/workload"
)

// pauseLength outlasts every timeout between nodes, and the 2 seconds after which results are stale.
const pauseLength = 5 * time.Second

func (r *rig) pause(p *local.Process, length time.Duration) {
	r.t.Helper()
	check(r.t, p.Pause())
	time.Sleep(length)
	check(r.t, p.Resume())
}

// stop sends SIGTERM, and expects a clean exit.
func (r *rig) stop(node *local.Node) {
	r.t.Helper()
	node.Stop()
	if err := node.ExitError(); !strings.Contains(err.Error(), "(exit status 0)") {
		r.t.Error(err)
	}
}

var extraTPS = flag.Float64("extra-tps", 0, "also run the small Tallyhouse workload's writes at this rate, in TestEachOfFourNodesFailsInTurn")

// addLoad is for measuring pauses under more load than a test machine can be trusted to carry.
func (r *rig) addLoad() {
	if *extraTPS == 0 {
		return
	}
	w, err := workload.Read(os.DirFS("../../workloads/tallyhouse"), "small")
	check(r.t, err)
	quiet := slog.New(slog.DiscardHandler)
	check(r.t, w.Load(bounded(r.t), r.DB, quiet))
	writer, err := w.StartWriter(r.t.Context(), workload.WriterConfig{DB: r.DB, TPS: *extraTPS, Seed: 1, Log: quiet})
	check(r.t, err)
	r.t.Cleanup(func() {
		writer.Stop()
		r.t.Logf("the extra load: %+v", writer.Counts())
	})
}

func TestEachOfFourNodesFailsInTurn(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*rig, *checker.Run, *local.Node){
		"killed": func(r *rig, run *checker.Run, node *local.Node) {
			node.Kill()
			r.settle(run)
			r.start(node)
		},
		"paused": func(r *rig, _ *checker.Run, node *local.Node) { r.pause(&node.Process, pauseLength) },
		"starved": func(r *rig, _ *checker.Run, node *local.Node) { // It gets a tenth of the time, in turns as long as a takeover.
			for range 10 {
				r.pause(&node.Process, 270*time.Millisecond)
				time.Sleep(30 * time.Millisecond)
			}
		},
		"emptied": func(r *rig, _ *checker.Run, node *local.Node) {
			node.Kill()
			check(r.t, os.RemoveAll(node.Dir))
			r.start(node)
		},
		"stopped": func(r *rig, _ *checker.Run, node *local.Node) {
			r.stop(node)
			r.start(node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onBothDatabases(t, func(t *testing.T, kind databaseKind) {
				r := start(t, kind, 4)
				r.addLoad()
				run := r.record()
				for left := slices.Clone(r.Nodes); len(left) > 0; {
					// The reader goes first whenever it can.
					next := max(slices.Index(left, r.withRole("reader")), 0)
					fail(r, run, left[next])
					left = slices.Delete(left, next, next+1)
					check(t, r.WaitReady(bounded(t)))
					r.settle(run)
				}
				report := seamless(t, run)
				if report.Replayed == 0 {
					t.Error("no client resumed")
				}
				if name == "stopped" && report.Moves+report.Closes["57P01"] == 0 {
					t.Error("no client was sent on by a node that was shutting down")
				}
			})
		})
	}
}

func TestAllNodesRestartWithNoNewCopy(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 3)
		run := r.record()
		for _, end := range []func(*local.Process){(*local.Process).Kill, (*local.Process).Stop} {
			for _, node := range r.Nodes {
				end(&node.Process)
			}
			time.Sleep(3 * time.Second)
			r.start(r.Nodes...)
			r.settle(run)
			if copies := r.metric("fanlight_primary_copies_total", r.Nodes...); copies != 0 {
				t.Errorf("the nodes copied the tables %v times", copies)
			}
		}
		seamless(t, run)
	})
}

func TestLosingEveryDiskCostsAReset(t *testing.T) {
	t.Parallel()
	r := start(t, standIn, 3)
	run := r.record()
	for _, node := range r.Nodes {
		node.Kill()
		check(t, os.RemoveAll(node.Dir))
	}
	r.start(r.Nodes...)
	r.settle(run)
	expectNewHistory(t, run)
}

// rewrite changes the last of a node's files that match a pattern.
func rewrite(t *testing.T, node *local.Node, pattern string, change func([]byte) []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.Dir, pattern))
	if len(paths) == 0 {
		t.Fatalf("%s has no file like %s: %v", node.Name, pattern, err)
	}
	content, err := os.ReadFile(paths[len(paths)-1])
	check(t, err)
	check(t, os.WriteFile(paths[len(paths)-1], change(content), 0o600))
}

func flipMiddle(content []byte) []byte {
	content[len(content)/2] ^= 0x10
	return content
}

func TestANodeCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*rig, *checker.Run, *local.Node){
		"old disk": func(r *rig, run *checker.Run, node *local.Node) {
			old := filepath.Join(r.Dir, "old")
			copyDir(r.t, node.Dir, old)
			r.start(node)
			r.settle(run)
			node.Kill()
			copyDir(r.t, old, node.Dir)
		},
		"torn log": func(r *rig, _ *checker.Run, node *local.Node) {
			rewrite(r.t, node, "*.log", func(log []byte) []byte { return append(log[:len(log)*2/3], bytes.Repeat([]byte{0xa5}, 300)...) })
		},
		"damaged log":        func(r *rig, _ *checker.Run, node *local.Node) { rewrite(r.t, node, "*.log", flipMiddle) },
		"damaged checkpoint": func(r *rig, _ *checker.Run, node *local.Node) { rewrite(r.t, node, "checkpoint", flipMiddle) },
		"damaged image": func(r *rig, _ *checker.Run, node *local.Node) {
			rewrite(r.t, node, "image-*.sst", func(file []byte) []byte { file[20] ^= 0x10; return file }) // in its first entries
		},
		// The other database has a table of the same name, and its positions are far ahead.
		"foreign disk": func(r *rig, _ *checker.Run, node *local.Node) {
			other := prepare(r.t, standIn, 1, nil)
			other.sql(counterTable + "; UPDATE counter SET n = -1; CREATE TABLE filler AS SELECT repeat('x', 1000) AS x FROM generate_series(1, 10000)")
			other.start(other.Nodes...)
			other.stop(other.Nodes[0])
			other.db.stop()
			copyDir(r.t, other.Nodes[0].Dir, node.Dir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, standIn, 3)
			r.sql(counterTable)
			run, node := r.record(), r.withRole("reader")
			node.Kill()
			spoil(r, run, node)
			r.sql(countUp)
			missed := r.position()
			time.Sleep(2 * time.Second) // A node may be that far behind, and still be ready.

			v := r.view(client.Config{URLs: []string{node.URL}}, client.Query{SQL: counterQuery})
			r.start(node)
			if applied := r.status(node).Applied; applied < missed || applied > r.position() {
				t.Errorf("the node is ready at %s, and the database was at %s before it started", applied, missed)
			}
			eventually(t, "a result", func() bool { return len(v.seen("reset initial")) > 0 })
			if got := v.values("reset initial")[0]; got != "1" {
				t.Errorf("its first answer is %s, want 1", got)
			}
			// It ends as the reader, and with every client.
			for _, other := range r.others(node) {
				r.stop(other)
				r.settle(run)
			}
			seamless(t, run)
		})
	}
}

func TestAFullDiskStopsOnlyItsNode(t *testing.T) {
	t.Parallel()
	r := prepare(t, standIn, 3, nil)
	full := r.Nodes[0]
	command := full.Command
	full.Command = slices.Concat([]string{"sh", "-c", `ulimit -f 2048 && exec "$0" "$@"`}, command)
	r.start(full)
	r.start(r.others(full)...)
	run := r.record()
	r.sql("CREATE TABLE filler AS SELECT md5(random()::text) AS x FROM generate_series(1, 150000)")
	eventually(t, "the node to stop", func() bool { status, _ := r.get(full, "/healthz"); return status == 0 })
	full.Stop()
	if err := full.ExitError().Error(); !strings.Contains(err, "exit status 1") || !strings.Contains(err, "file too large") {
		t.Errorf("want an exit that names the cause, and %s", err)
	}
	r.settle(run)
	full.Command = command
	r.start(full)
	seamless(t, run)
}

func TestANodeWithTheWrongSecretGetsNothingAndHarmsNobody(t *testing.T) {
	t.Parallel()
	r := prepare(t, standIn, 3, nil)
	stranger := r.Nodes[2]
	members := r.others(stranger)
	r.start(members...)
	run := r.record()
	secret := stranger.Env["FANLIGHT_CLUSTER_SECRET"]
	stranger.Env["FANLIGHT_CLUSTER_SECRET"] = local.NewSecret()
	check(t, stranger.Start())
	eventually(t, "a refusal in its log", func() bool {
		log, err := os.ReadFile(stranger.Log)
		return err == nil && bytes.Contains(log, []byte("cluster secret"))
	})
	time.Sleep(2 * pauseLength)
	if status := r.status(stranger); r.ready(stranger) || status.Applied != 0 {
		t.Errorf("the stranger has tables: %+v", status)
	}
	if peers := r.metric("fanlight_live_peers", members...); peers != 2 {
		t.Errorf("the two members count %v peers between them", peers)
	}
	r.settle(run)

	stranger.Kill()
	stranger.Env["FANLIGHT_CLUSTER_SECRET"] = secret
	r.start(stranger)
	seamless(t, run)
}
