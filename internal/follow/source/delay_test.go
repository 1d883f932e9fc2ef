package source

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	bulkRows, bulkBands = 40_000, 10
	smallWriters        = 8
	smallEvery          = 4 * time.Millisecond

	jobs = `CREATE TABLE jobs (id bigint PRIMARY KEY, region int, customer bigint, assignee bigint, status text, skill text,
			priority int, confidential boolean, title text, price numeric(10, 2), created timestamptz, due timestamptz);
		INSERT INTO jobs SELECT i, i %% 8400, i / 3, i %% 9000, 'open', 'boilers', i %% 5, false, 'Job ' || md5(i::text), i %% 999, now(), now()
			FROM generate_series(0, %d) i;
		CREATE TABLE visits (id int PRIMARY KEY, n int); INSERT INTO visits SELECT i, 0 FROM generate_series(0, 9999) i;`
	jobIndexes = "CREATE INDEX ON jobs (status, region, created, id); CREATE INDEX ON jobs (assignee, status)"
)

// BenchmarkLargeCommit gives the delay from PostgreSQL's commits to their entries, with an update of
// 40,000 rows each second beside 2,000 small ones. Indexes make the update run longer.
func BenchmarkLargeCommit(b *testing.B) {
	for _, indexes := range []string{jobIndexes, ""} {
		url := pgtest.Start(b, "fsync=on", "shared_buffers=1GB", "max_wal_size=8GB").URL()
		pgtest.Exec(b, url, fmt.Sprintf(jobs, bulkRows*bulkBands-1)+indexes)
		engineURL, err := setup.Install(b.Context(), url, setup.Options{})
		testkit.Check(b, err)
		for _, early := range []bool{false, true} {
			b.Run(fmt.Sprintf("indexes=%t/early=%t", indexes != "", early), func(b *testing.B) { measureDelays(b, url, engineURL, early) })
		}
	}
}

func measureDelays(b *testing.B, url, engineURL string, early bool) {
	s, err := Open(Config{URL: engineURL})
	testkit.Check(b, err)
	defer s.Close()
	s.late.Store(!early)
	tables, err := s.Copy(b.Context(), 1, store.Options{})
	testkit.Check(b, err)
	stream, err := s.Stream(b.Context(), 1, tables.Head(), tables.PinHead().Snapshot().Catalog(), func(*entry.Part) {})
	testkit.Check(b, err)
	defer stream.Close()

	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	var small, large, writing []time.Duration
	running.Go(func() {
		for entries, err := stream.Next(ctx); err == nil; entries, err = stream.Next(ctx) {
			for _, e := range entries {
				if delay := time.Since(time.UnixMicro(e.CommitMicros)); len(e.Ops) == bulkRows {
					large = append(large, delay)
				} else {
					small = append(small, delay)
				}
				stream.Confirm(e.Position)
			}
		}
	})
	for range smallWriters {
		conn := pgtest.Connect(b, url)
		running.Go(func() {
			for ticks := time.Tick(smallEvery); ctx.Err() == nil; <-ticks {
				_, _ = conn.Exec(ctx, "UPDATE visits SET n = n + 1 WHERE id = $1", rand.IntN(10_000))
			}
		})
	}
	for band := 0; b.Loop(); band = (band + 1) % bulkBands {
		began := time.Now()
		pgtest.Exec(b, url, fmt.Sprintf("UPDATE jobs SET due = due + '1 hour' WHERE id >= %d AND id < %[1]d + %d", band*bulkRows, bulkRows))
		writing = append(writing, time.Since(began))
		time.Sleep(time.Second)
	}
	stop()
	running.Wait()
	report := func(name string, delays []time.Duration, share float64) {
		slices.Sort(delays)
		b.ReportMetric(delays[int(share*float64(len(delays)-1))].Seconds()*1000, name+"-ms")
	}
	report("writing-p50", writing, 0.5)
	report("large-p50", large, 0.5)
	report("large-max", large, 1)
	report("small-p50", small, 0.5)
	report("small-p99", small, 0.99)
}
