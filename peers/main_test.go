package main

import (
	"log/slog"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/peers/trial"
)

// Zero is left out, so that the tests need none of its packages.
func TestEachSystemDeliversWhatPostgreSQLAnswers(t *testing.T) {
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("the comparison needs Linux and taskset")
	}
	server, bin := pgtest.Start(t), t.TempDir()
	if output, err := exec.Command("go", "build", "-o", bin, ".", "../cmd/fanlight").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, system := range []string{"fanlight", "polling"} {
		t.Run(system, func(t *testing.T) {
			config := &trial.Config{
				System: system, Users: []int{100, 40}, Watched: 60, Cores: testkit.Cores(), Seed: 1, Port: testkit.FreePorts(t, 2*runtime.NumCPU()),
				Size: "small", Set: map[string]int{"users": 200, "regions": 4, "tps": 100},
				WarmUp: 100 * time.Millisecond, Duration: 2 * time.Second, Patience: time.Minute, PollBatch: 7, PollConnections: 2,
				DB: server.URL(), Root: "..", Fanlight: filepath.Join(bin, "fanlight"), Self: filepath.Join(bin, "peers"),
				Log: slog.New(slog.DiscardHandler),
			}
			var reports []*trial.Report
			testkit.Check(t, trial.Run(t.Context(), config, func(r *trial.Report) { reports = append(reports, r) }))
			if len(reports) != 2 || reports[0].Subscriptions != 240 || reports[1].Subscriptions != 96 {
				t.Fatalf("the reports are %v", reports)
			}
			for _, r := range reports {
				// A snapshot can see two commits in another order than the log has them, but seldom does.
				if len(r.Delays) == 0 || r.Behind > 0 || len(r.Troubles) > 0 || r.Unknown > r.Results/20 {
					t.Error(r)
				}
			}
		})
	}
}
