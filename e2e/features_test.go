package e2e

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/bench/features"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// The command compares each result with the database's own, and fails if one differs.
func TestBenchFeatures(t *testing.T) {
	for name, flags := range map[string]func(*testing.T) []string{
		"stand-in":   func(*testing.T) []string { return nil },
		"PostgreSQL": func(t *testing.T) []string { return []string{"--db", pgtest.Start(t).URL()} },
	} {
		t.Run(name, func(t *testing.T) {
			bench := fanlight(t, append([]string{"bench-features", "--rows", "20000", "--users", "2", "--node-cores", "2", "--json"}, flags(t)...)...)
			var report features.Report
			bench.next(t, &report)
			bench.exits(t, 0)
			if len(report.Features) < 40 || len(report.Events) < 10 {
				t.Errorf("got %d features and %d events", len(report.Features), len(report.Events))
			}
			for _, timing := range report.Features {
				if timing.Refused != "" || timing.Resets > 0 || timing.ResumeMS <= 0 {
					t.Errorf("got %+v, want a resume and no refusal or reset", timing)
				}
			}
		})
	}
}
