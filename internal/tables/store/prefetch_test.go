package store

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Prefetch sees all entries of a batch at one head, so each may spoil what it found for the next.
func TestPrefetchChangesNoOutcome(t *testing.T) {
	choices := []entry.Op{
		update(job(1, "started", 1)), update(job(1, "done", 2)), update(job(1, statuses[1], 0)), insert(job(1, "open", 3)),
		{Kind: entry.Delete, Table: jobs, Old: job(1, "", 0)},
		{Kind: entry.Update, Table: jobs, Old: job(1, "", 0), New: job(7, "open", 4)},
		{Kind: entry.Truncate, Table: jobs},
	}
	n := len(choices)
	for pick := range n * n * n {
		var entries []*entry.Entry
		for i, choice := range []int{pick % n, pick / n % n, pick / n / n} {
			entries = append(entries, &entry.Entry{Position: lsn.Position(2 + i), Ops: choices[choice : choice+1]})
		}
		run := func(prefetched []*entry.Entry) (rows []value.Row, changes []entry.TableChange, failures int) {
			s := seeded(t, 3, time.Second)
			s.Prefetch(prefetched)
			for _, e := range entries {
				c, err := s.Apply(e)
				changes = append(changes, c.Changes...)
				if err != nil {
					failures++
				}
			}
			if len(s.prefetcher.rows) > 0 {
				t.Error("rows are kept alive after their batch")
			}
			return readAll(t, s.PinHead().Snapshot(), allJobs), changes, failures
		}
		rows, changes, failures := run(entries)
		wantRows, wantChanges, wantFailures := run(nil)
		if !slices.Equal(rows, wantRows) || !slices.Equal(changes, wantChanges) || failures != wantFailures {
			t.Fatalf("batch %d gave %v and %d failures, and without Prefetch %v and %d", pick, changes, failures, wantChanges, wantFailures)
		}
	}
}
