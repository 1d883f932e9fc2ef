package faults

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/e2e/faults/checker"
)

var running struct {
	checker.Config
	duration    time.Duration
	allowResets bool
}

func init() {
	flag.StringVar(&running.DB, "db", "", "the `URL` of a running cluster's database, as its owner")
	flag.Func("url", "its nodes' `URLs`, with commas between them", func(urls string) error {
		running.URLs = strings.Split(urls, ",")
		return nil
	})
	flag.StringVar(&running.JWTSecret, "jwt-secret", "", "its nodes' JWT secret")
	flag.StringVar(&running.Binary, "fanlight", "", "the `path` of the fanlight command, to check its watch too")
	flag.IntVar(&running.Lanes, "lanes", 4, "the number of writers")
	flag.IntVar(&running.Rate, "rate", 50, "the commits a second of each writer")
	flag.IntVar(&running.Users, "users", 7, "the number of clients for each writer")
	flag.Uint64Var(&running.Seed, "seed", 1, "chooses the transactions")
	flag.DurationVar(&running.duration, "duration", time.Minute, "how long to write")
	// This lets a run check rows across faults that must reset, which is no gain to measure. It is off because a needless
	// reset is a bug. Turn it on for a restore or an outage beyond the history. See journal/fault-checker.md for the
	// checker.
	flag.BoolVar(&running.allowResets, "allow-resets", false, "pass even if subscriptions were reset")
}

// TestRunningCluster checks a cluster that someone else runs and breaks. By the end of the duration
// its database and a node must be up again.
func TestRunningCluster(t *testing.T) {
	if running.DB == "" {
		t.Skip("give -db, -url and -jwt-secret")
	}
	run, err := checker.Start(bounded(t), running.Config)
	check(t, err)
	t.Cleanup(run.Close)
	t.Logf("every client is live; recording for %v", running.duration)
	time.Sleep(running.duration)
	report := verdict(t, run)
	if len(report.Resets) > 0 && !running.allowResets {
		t.Errorf("subscriptions were reset: %v", report.Resets)
	}
}
