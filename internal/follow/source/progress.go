package source

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/base/progress"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const progressEvery = 2 * time.Second

// copyProgress is how far a first copy has come.
type copyProgress struct {
	rows atomic.Int64
	// read is set once all rows have come.
	read      atomic.Bool
	finishing progress.Meter
}

// describe takes the database's guess at the rows, which may be far off or missing.
func (p *copyProgress) describe(expected int64, took time.Duration) string {
	rows := p.rows.Load()
	if p.read.Load() {
		return fmt.Sprintf("has read all %d rows, and is %s", rows, cmp.Or(p.finishing.String(), "indexing them"))
	}
	return "has read " + describeRows(rows, expected, took)
}

func describeRows(rows, expected int64, took time.Duration) string {
	if rows == 0 || rows >= expected {
		return fmt.Sprintf("%d rows", rows)
	}
	return fmt.Sprintf("%d of about %d rows, and needs about %s for the rest", rows, expected, progress.Left(took, rows, expected))
}

// expectedRows is zero if the database has no guess.
func (s *Source) expectedRows(ctx context.Context, tables ...*catalog.Table) (rows int64) {
	const sql = "SELECT coalesce(sum(greatest(reltuples, 0)::int8), 0)::int8 FROM pg_class WHERE oid = ANY ($1)"
	ids := make([]uint32, len(tables))
	for i, table := range tables {
		ids[i] = uint32(table.ID)
	}
	_ = s.pool.QueryRow(ctx, sql, ids).Scan(&rows) // The copy meets any lasting error.
	return rows
}

// showProgress logs that of a copy of some tables, and has Waits tell of it, until stop is called.
func (c *copier) showProgress(ctx context.Context, tables []*catalog.Table) (stop func()) {
	var expected int64
	if c.published != nil {
		expected = c.source.expectedRows(ctx, tables...)
	}
	c.loader.Progress = &c.progress.finishing
	began := time.Now()
	return c.source.keepShowing(ctx, "copy", func() string {
		state := c.progress.describe(expected, time.Since(began))
		slog.Info("the copy of the tables " + state)
		return "The copy of all tables " + state + "."
	})
}

// showProgress has Waits tell of a later copy, until stop is called. It asks the database nothing about a short one.
func (r *recopier) showProgress(ctx context.Context, table *catalog.Table, sent *atomic.Int64) (stop func()) {
	began, expected := time.Now(), sync.OnceValue(func() int64 { return r.source.expectedRows(ctx, table) })
	return r.source.keepShowing(ctx, "later copy", func() string {
		return "Results that read " + tableName(table) + " wait for its copy, which has sent " + describeRows(sent.Load(), expected(), time.Since(began)) + "."
	})
}

func (s *Source) keepShowing(ctx context.Context, topic string, sentence func() string) (stop func()) {
	showing, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		defer s.waits.show(topic)
		for wait.Sleep(showing, progressEvery) == nil {
			s.waits.show(topic, sentence())
		}
	})
	return func() { cancel(); running.Wait() }
}
