package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/fence"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// copyChunkBytes is how much of a table's text one goroutine decodes at a time.
	copyChunkBytes = 256 << 10
	progressEvery  = 2 * time.Second
)

// copier reads all tables at one exported snapshot, several at a time. A table that cannot be read
// there, or that would keep the slot unread for too long, is marked instead, and the stream copies it.
type copier struct {
	source *Source
	// snapshot is empty if the slot has none. Then every table is marked.
	snapshot string
	// published has each table's publication from before the slot was asked for. The slot has waited
	// for the writers that were open then. It is nil on the stand-in.
	published map[catalog.TableID]string
	// exporter is the connection that has the snapshot on PostgreSQL, and release, if set, makes it let go.
	exporter    uint32
	release     func() error
	loader      *store.Loader
	rows, bytes atomic.Int64

	mu sync.Mutex
	// room is what the tables that are yet to be read may take in the database.
	room    int64
	missed  []catalog.TableID
	drifted map[catalog.TableID][]int
}

func (c *copier) run(ctx context.Context, position lsn.Position, options store.Options) (*store.Store, error) {
	if err := c.awaitVisible(ctx); err != nil { // PostgreSQL prints definitions as queries see them.
		return nil, err
	}
	cat, err := c.describe(ctx)
	if err != nil {
		return nil, err
	}
	tables, err := c.plan(ctx, cat)
	if err != nil {
		return nil, err
	}
	defer c.source.copies.expect(nil)
	c.loader, c.drifted = store.NewLoader(cat, position, options), map[catalog.TableID][]int{}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	reading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if c.exporter != 0 {
		watcher.Go(func() {
			if err := c.source.awaitRival(ctx, reading, c.exporter, true); errors.Is(err, errRaced) {
				stop(err)
			}
		})
	}
	if c.hurries() {
		watcher.Go(func() {
			if c.awaitPressure(ctx, reading, position) {
				stop(errPressed)
			}
		})
	}
	workers, working := errgroup.WithContext(reading)
	workers.SetLimit(copyWorkers)
	go c.logProgress(working)
	for _, table := range tables {
		workers.Go(func() error { return c.copyTable(working, table) })
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	stop(nil)
	if c.release != nil {
		if err := c.release(); err != nil {
			return nil, err
		}
	}
	if len(c.missed)+len(c.drifted) > 0 {
		c.loader.Amend(cat.Marking(c.missed).Drifting(c.drifted))
	}
	return c.loader.Finish()
}

func (c *copier) describe(ctx context.Context) (cat *catalog.Catalog, err error) {
	describe := readCatalog
	if c.published != nil {
		describe = fence.Describe
		if err := c.source.pool.Renew(ctx, time.Now()); err != nil { // Only a new session has the latest settings.
			return nil, err
		}
	}
	err = c.atSnapshot(ctx, func(conn *pgx.Conn) error {
		cat, err = describe(ctx, conn)
		return err
	})
	return cat, err
}

// hiddenCommits tests for transactions that a snapshot sees and queries do not. A snapshot lists only those
// that are older than some transaction that has ended.
const hiddenCommits = `SELECT EXISTS (
	SELECT FROM pg_current_snapshot() present, pg_snapshot_in(textout($1)) exported, LATERAL (
		SELECT pg_snapshot_xip(present) UNION ALL
		SELECT xid8in(int8out(generate_series(int8in(xid8out(pg_snapshot_xmax(present))), int8in(xid8out(pg_snapshot_xmax(exported))) - 1)))) open (id)
	WHERE pg_visible_in_snapshot(id, exported))`

// awaitVisible returns once queries see all that the snapshot does. That is made from the log, so it has the
// commits that still wait for a synchronous standby, and that a failover could lose.
//
// This also protects the application's rows. The snapshot can have a commit that has yet to set its status, and before
// 15.20, 16.16, 17.12 and 18.7 a query that reads its rows then marks them as rolled back, for good. So read no table before this.
func (c *copier) awaitVisible(ctx context.Context) error {
	if c.published == nil || c.snapshot == "" {
		return nil
	}
	var exported string
	err := c.atSnapshot(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT textin(pg_snapshot_out(pg_current_snapshot()))").Scan(&exported)
	})
	exported = wellFormed(exported)
	report := rate.Sometimes{Interval: progressEvery}
	for hidden := true; err == nil && hidden; {
		if err = c.source.pool.QueryRow(ctx, hiddenCommits, exported).Scan(&hidden); err == nil && hidden {
			report.Do(func() {
				slog.Info("the copy waits for commits that queries do not see yet, as while a synchronous standby has not confirmed them")
			})
			err = wait.Sleep(ctx, yieldPoll)
		}
	}
	return err
}

// wellFormed mends the text of a slot's snapshot, whose end can lie before its oldest transaction. It then sees all before that one.
func wellFormed(snapshot string) string {
	var oldest, next uint64
	if _, err := fmt.Sscanf(snapshot, "%d:%d:", &oldest, &next); err == nil && next < oldest {
		return fmt.Sprintf("%d:%[1]d:", oldest)
	}
	return snapshot
}

func (c *copier) logProgress(ctx context.Context) {
	for wait.Sleep(ctx, progressEvery) == nil {
		slog.Info("copying the tables", "rows", c.rows.Load())
	}
}

func (c *copier) atSnapshot(ctx context.Context, read func(*pgx.Conn) error) error {
	return c.source.pool.Work(ctx, func(conn *pgx.Conn) error {
		// The pool rolls back after an error.
		if _, err := conn.Exec(ctx, beginAt(c.snapshot)); err != nil {
			return err
		}
		if err := read(conn); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, "ROLLBACK")
		return err
	})
}

func (c *copier) copyTable(ctx context.Context, table *catalog.Table) error {
	var expected, taken atomic.Int64
	accept := func(_ context.Context, _ *pgx.Conn, facts tableFacts) error {
		expected.Store(facts.rows)
		c.source.copies.weigh(table, facts.bytes)
		return c.admit(facts.bytes)
	}
	read := tableRead{table: table, exported: c.snapshot, accept: accept, beside: c.watchLink, Chunking: copytext.Chunking{ChunkBytes: copyChunkBytes, Goroutines: runtime.GOMAXPROCS(0)}, take: func(rows []value.Row) {
		c.loader.Add(table.ID, rows...)
		size := 0
		for _, row := range rows {
			size += len(row)
		}
		c.rows.Add(int64(len(rows)))
		c.bytes.Add(int64(size))
		c.source.copies.advance(table.ID, taken.Add(int64(len(rows))), expected.Load())
	}}
	if c.published == nil { // The stand-in keeps names and rows by position, and has no locks.
		rows := copytext.NewDecoding(table, read.Chunking, read.take)
		return rows.Finish(c.atSnapshot(ctx, func(conn *pgx.Conn) error {
			reading, stop := context.WithCancel(ctx)
			defer stop()
			go c.watchLink(reading, conn.PgConn())
			return rows.Read(ctx, conn.PgConn(), nil)
		}))
	}
	found, err := findings{}, errRaced
	if c.snapshot != "" && c.published[table.ID] == table.Publication {
		found, err = c.source.read(ctx, read)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		c.source.copies.advance(table.ID, 1, 1)
		if len(found.drifted) > 0 {
			c.drifted[table.ID] = found.drifted
		}
		return nil
	case errors.Is(err, errLarge), errors.Is(context.Cause(ctx), errPressed):
		slog.Info("a table will be copied while the others are served", "table", copytext.TableName(table), "reason", cmp.Or(context.Cause(ctx), err))
	case errors.Is(err, errRaced), errors.Is(context.Cause(ctx), errRaced):
		slog.Info("a table will be copied later", "table", copytext.TableName(table), "reason", err)
	case (sqlstate.StatementFailed(err) || errors.Is(err, errCut)) && ctx.Err() == nil:
		slog.Warn("could not copy a table, and will retry", "table", copytext.TableName(table), "error", err)
	default:
		return err
	}
	c.missed = append(c.missed, table.ID)
	return nil
}
