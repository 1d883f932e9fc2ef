package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// lightly keeps a run within two cores. These tests are about answers, and assert no speed.
var lightly = []string{"--size", "small", "--duration", "3s", "--warm-up", "0s", "--tps", "100", "--json"}

func startBench(t *testing.T, workload string, flags ...string) *process {
	t.Helper()
	return fanlight(t, append(append([]string{"bench", "--workload", "../workloads/" + workload}, lightly...), flags...)...)
}

// figures reads a run's line, and checks that it has the contract's fields and that all was right.
func figures(t *testing.T, bench *process) map[string]any {
	t.Helper()
	var line map[string]any
	bench.next(t, &line)
	bench.exits(t, 0)
	for name := range strings.FieldsSeq(`users subscriptions windows tps deliveries_per_s p50_ms p99_ms p999_ms first_result_p99_ms
		audited confirmed engine_cores bytes_per_delivery node_peak_rss_mb db_connections`) {
		if n, _ := line[name].(float64); n <= 0 {
			t.Errorf("%s is %v, want a positive number", name, line[name])
		}
	}
	for name := range strings.FieldsSeq("child_windows bulk_max_ms resume_p99_ms refused") {
		if _, ok := line[name].(float64); !ok {
			t.Errorf("%s is %v, want a number", name, line[name])
		}
	}
	if line["wrong"] != 0.0 || line["resets"] != 0.0 || line["tx_failed"] != 0.0 || line["db_connections"].(float64) > 8 {
		t.Errorf("want nothing wrong, reset or failed, and at most 8 database connections")
	}
	// Users who move between screens end with other subscriptions than they began with.
	finals, moves := line["final_results"].(float64), line["moves_per_s"]
	if line["confirmed"].(float64) < finals || finals < 0.9*line["subscriptions"].(float64) || (moves == nil || moves == 0.0) && finals != line["subscriptions"] {
		t.Errorf("the primary did not confirm every final result")
	}
	if strings.Contains(bench.stderr.String(), "subscription failed") {
		t.Errorf("a subscription failed")
	}
	if t.Failed() {
		t.Fatalf("bench printed %v\n%s", line, &bench.stderr)
	}
	return line
}

func TestBenchOnTallyhouse(t *testing.T) {
	line := figures(t, startBench(t, "tallyhouse", "--nodes", "3"))
	if line["users"] != 2000.0 || line["subscriptions"] != 4800.0 || line["child_windows"].(float64) < 200 {
		t.Errorf("got %v, want 2,000 users and 4,800 subscriptions, at least 200 of them children", line)
	}
}

func TestBenchCausesFaultsAndReportsTheWaits(t *testing.T) {
	bench := startBench(t, "tallyhouse", "--users", "300", "--at-once", "--duration", "12s", "--fault", "kill:reader@1s+1s", "--fault", "pause:follower@6s")
	var line struct {
		Users, Missing, Wrong, Resets int
		Faults                        []struct {
			Node   string
			ReadyS *float64 `json:"ready_s"`
		}
		Losses []struct {
			Node  string
			Users int
			MaxMS float64 `json:"max_ms"`
		}
	}
	bench.next(t, &line)
	bench.exits(t, 0)
	if line.Users != 300 || line.Missing+line.Wrong+line.Resets > 0 || len(line.Faults) != 2 || line.Faults[0].ReadyS == nil || line.Faults[1].ReadyS != nil {
		t.Fatalf("got %+v\n%s", line, &bench.stderr)
	}
	lost := 0
	for _, loss := range line.Losses {
		if loss.Node == line.Faults[0].Node && loss.MaxMS > 0 {
			lost += loss.Users
		}
	}
	if lost < 90 {
		t.Errorf("got %+v, want the waits of about 100 users of the killed node", line)
	}
}

func TestBenchAuditsTheDatabasesEvents(t *testing.T) {
	pgtest.NeedRelease(t, 17)
	migration := filepath.Join(t.TempDir(), "migration.sql")
	if err := os.WriteFile(migration, []byte("ALTER TABLE customers ADD extra text"), 0o600); err != nil {
		t.Fatal(err)
	}
	bench := startBench(t, "tallyhouse", "--postgres", pgtest.Programs(t), "--nodes", "1", "--users", "30", "--duration", "5s",
		"--fault", "migrate:"+migration+"@0s", "--fault", "reload@1s", "--fault", "failover@4s")
	var line struct {
		Audited, Wrong int
		TxFailed       int `json:"tx_failed"`
		Faults         []struct{ Node string }
	}
	bench.next(t, &line)
	bench.exits(t, 0)
	if line.Audited == 0 || line.Wrong > 0 || line.TxFailed == 0 || len(line.Faults) != 3 {
		t.Errorf("got %+v\n%s", line, &bench.stderr)
	}
}

func TestBenchMovesUsersBetweenScreens(t *testing.T) {
	line := figures(t, startBench(t, "issue_board", "--nodes", "1"))
	if line["missing"] != 0.0 || line["moves_per_s"].(float64) < 6 || line["first_results"].(float64) < 30 || len(line["queries"].([]any)) < 3 {
		t.Errorf("got %v, want about 12 moves a second, each with its first results", line)
	}
}

func TestBenchWithMerge(t *testing.T) {
	if line := figures(t, startBench(t, "tallyhouse", "--nodes", "1", "--merge")); line["merge"] != true {
		t.Errorf("got %v, want a run with merge", line)
	}
}

func TestBenchWithAdditionsAndATimeline(t *testing.T) {
	file := filepath.Join(t.TempDir(), "timeline")
	line := figures(t, startBench(t, "tallyhouse", "--nodes", "2", "--duration", "6s", "--users", "1000", "--timeline", file,
		"--with", "../workloads/additions/notice", "--with", "../workloads/additions/revoke"))
	deliveries := map[any]float64{}
	for _, timed := range line["timed"].([]any) {
		deliveries[timed.(map[string]any)["name"]] = timed.(map[string]any)["deliveries"].(float64)
	}
	if line["users"] != 1000.0 || line["bulks"] != 0.0 || deliveries["notice"] < 300 || deliveries["notice"] > 500 {
		t.Errorf("got %v, want 1,000 users, about 400 of whom get the notice", line)
	}
	text, err := os.ReadFile(file)
	check(t, err)
	samples := 0.0
	for text := range bytes.Lines(text) {
		var second struct{ Samples float64 }
		check(t, json.Unmarshal(text, &second))
		samples += second.Samples
	}
	if samples != line["samples"] || !bytes.Contains(text, []byte(`"timed":["notice"]`)) {
		t.Errorf("want %v samples and the notice in the timeline:\n%s", line["samples"], text)
	}
}

func TestBenchOnEveryWorkload(t *testing.T) {
	entries, err := os.ReadDir("../workloads")
	check(t, err)
	for _, entry := range entries {
		if !entry.IsDir() || entry.Name() == "additions" {
			continue
		}
		t.Run(entry.Name()+"/stand-in with TLS", func(t *testing.T) {
			if line := figures(t, startBench(t, entry.Name(), "--nodes", "1", "--tls")); line["tls"] != true {
				t.Errorf("got %v, want tls", line)
			}
		})
		t.Run(entry.Name()+"/PostgreSQL", func(t *testing.T) {
			figures(t, startBench(t, entry.Name(), "--nodes", "2", "--db", pgtest.Start(t).URL()))
		})
	}
}

func TestBenchOnARunningClusterWithWorkersThatJoin(t *testing.T) {
	cluster := startCluster(t, 2)
	// The port of a process that has ended is free, and no outgoing connection will take it.
	ended := startDatabase(t, local.Config{Nodes: 1})
	ended.Primary.Kill()
	address, secret := ended.Primary.Command[len(ended.Primary.Command)-1], local.NewSecret()

	bench := startBench(t, "tallyhouse", "--db", cluster.DB, "--url", strings.Join(cluster.URLs(), ","), "--jwt-secret", cluster.JWTSecret,
		"--admin", cluster.Nodes[0].Admin+","+cluster.Nodes[1].Admin, "--workers", "2", "--worker-listen", address, "--worker-secret", secret)
	stranger := fanlight(t, "bench-worker", "--join", address, "--worker-secret", "another")
	stranger.exits(t, 1)
	workers := []*process{
		fanlight(t, "bench-worker", "--join", address, "--worker-secret", secret),
		fanlight(t, "bench-worker", "--join", address, "--worker-secret", secret),
	}
	if line := figures(t, bench); line["workers"] != 2.0 || line["subscriptions"] != 4800.0 {
		t.Errorf("got %v, want 4,800 subscriptions on 2 workers", line)
	}
	for _, worker := range workers {
		worker.exits(t, 0)
	}
}

func TestBenchOnARunningClusterTakesLibpqsOptions(t *testing.T) {
	cluster := startDatabase(t, local.Config{Nodes: 1, DB: pgtest.Start(t).URL()}) // The stand-in takes any option.
	startNodes(t, cluster)
	figures(t, startBench(t, "tallyhouse", "--db", cluster.DB+"?keepalives=1&ssl_min_protocol_version=TLSv1.2",
		"--url", cluster.URLs()[0], "--jwt-secret", cluster.JWTSecret, "--admin", cluster.Nodes[0].Admin))
}

// waitUntilMeasuring waits until a benchmark's users are all signed in.
func (p *process) waitUntilMeasuring(t *testing.T) {
	t.Helper()
	eventually(t, func() error {
		if log := p.stderr.String(); !strings.Contains(log, "measuring") {
			return errors.New(log)
		}
		return nil
	})
}

func TestBenchAcrossARestartOfPostgreSQL(t *testing.T) {
	server := pgtest.Start(t)
	bench := startBench(t, "tallyhouse", "--db", server.URL(), "--duration", "12s")
	bench.waitUntilMeasuring(t)
	server.Restart(t)
	var line map[string]any
	bench.next(t, &line)
	bench.exits(t, 0)
	if line["wrong"] != 0.0 || line["resets"].(float64) > line["subscriptions"].(float64) || line["tx_failed"] == 0.0 || line["confirmed"].(float64) < 4800 {
		t.Errorf("got %v, want writes that failed, and every result right, with at most the one reset for unseen settings", line)
	}
}

func TestBenchFailsWhenResultsAreWrong(t *testing.T) {
	db := pgtest.Start(t).URL()
	bench := startBench(t, "chat", "--db", db, "--nodes", "1", "--duration", "5s")
	bench.waitUntilMeasuring(t)
	// The audit's login now finds another function called left. The nodes' users do not log in so, and keep the built-in one.
	pgtest.Exec(t, db, `CREATE SCHEMA other; GRANT USAGE ON SCHEMA other TO PUBLIC;
		CREATE FUNCTION other."left"(text, int) RETURNS text LANGUAGE sql RETURN 'other';
		ALTER ROLE CURRENT_USER SET search_path = other, pg_catalog, public`)
	var line struct{ Wrong int }
	bench.next(t, &line)
	bench.exits(t, 1)
	log := bench.stderr.String()
	if line.Wrong == 0 || !strings.Contains(log, "wrong: activity") || strings.Count(log, "wrong: ") != strings.Count(log, "wrong: activity") {
		t.Errorf("bench counts %d wrong, and said:\n%s", line.Wrong, &bench.stderr)
	}
}
