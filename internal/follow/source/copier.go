package source

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// copyChunkBytes is how much of a table's text one goroutine decodes at a time.
	copyChunkBytes = 256 << 10
	progressEvery  = 2 * time.Second
)

// copier reads all tables at one exported snapshot, several at a time.
type copier struct {
	pool     *pgxpool.Pool
	snapshot string
	catalog  *catalog.Catalog
	loader   *store.Loader
	// waiting holds the tables that no worker has taken.
	waiting chan *catalog.Table
	rows    atomic.Int64
}

func (c *copier) run(ctx context.Context, position lsn.Position, options store.Options) (*store.Store, error) {
	if err := c.atSnapshot(ctx, func(conn *pgx.Conn) error { return c.readCatalog(ctx, conn) }); err != nil {
		return nil, err
	}
	c.loader = store.NewLoader(c.catalog, position, options)
	c.waiting = make(chan *catalog.Table, len(c.catalog.Tables))
	for _, table := range c.catalog.Tables {
		if table.Schema != decode.Schema && table.Unsupported == "" && !table.Partitioned {
			c.waiting <- table
		}
	}
	close(c.waiting)

	workers, ctx := errgroup.WithContext(ctx)
	go c.logProgress(ctx)
	for range min(copyWorkers, len(c.waiting)) {
		workers.Go(func() error {
			return c.atSnapshot(ctx, func(conn *pgx.Conn) error { return c.work(ctx, conn) })
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	if len(c.waiting) > 0 {
		return nil, errRaced
	}
	return c.loader.Finish()
}

func (c *copier) logProgress(ctx context.Context) {
	for wait.Sleep(ctx, progressEvery) == nil {
		slog.Info("copying the tables", "rows", c.rows.Load(), "tables_waiting", len(c.waiting))
	}
}

func (c *copier) atSnapshot(ctx context.Context, read func(*pgx.Conn) error) error {
	return c.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		// The pool discards a connection that an error leaves inside the transaction.
		for _, sql := range []string{
			"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
			"SET TRANSACTION SNAPSHOT '" + strings.ReplaceAll(c.snapshot, "'", "''") + "'",
		} {
			if _, err := conn.Exec(ctx, sql); err != nil {
				return err
			}
		}
		if err := read(conn.Conn()); err != nil {
			return err
		}
		_, err := conn.Exec(ctx, "ROLLBACK")
		return err
	})
}

func (c *copier) readCatalog(ctx context.Context, conn *pgx.Conn) (err error) {
	if c.catalog, err = readCatalog(ctx, conn); err != nil || c.catalog.Trigger == nil {
		return err
	}
	if len(c.catalog.Copying()) > 0 {
		return errRaced
	}
	found, err := checkRoles(ctx, conn)
	if err == nil && found.stamp != c.catalog.Trigger.RoleStamp {
		return errRaced
	}
	return err
}

// work copies tables until none is waiting. On PostgreSQL a worker takes no table before it has all
// its locks. Otherwise it could wait behind DDL that in turn waits for another worker to finish.
func (c *copier) work(ctx context.Context, conn *pgx.Conn) (err error) {
	if c.catalog.Trigger != nil {
		var intact bool
		if err := conn.QueryRow(ctx, "SELECT fanlight.hold_tables()").Scan(&intact); err != nil || !intact {
			return err
		}
	}
	for table := range c.waiting {
		if err = c.copyTable(ctx, conn, table); err != nil {
			break
		}
	}
	latest, readErr := readCatalog(ctx, c.pool)
	switch {
	case readErr == nil && !sameNames(c.catalog, latest):
		return errRaced
	case err != nil:
		return err
	}
	return readErr
}

// sameNames reports whether all that old names is still named so. COPY finds tables and columns,
// and prints enum labels, by their latest names and not by the snapshot's.
func sameNames(old, latest *catalog.Catalog) bool {
	if old.Trigger == nil {
		return true // The stand-in keeps names by position too.
	}
	sameName := func(a, b *catalog.Column) bool { return a.Name == b.Name && a.Type == b.Type }
	for _, table := range old.Tables {
		now := latest.Table(table.ID)
		if table.Unsupported == "" && (now == nil || now.Schema != table.Schema || now.Name != table.Name ||
			!slices.EqualFunc(table.Columns, now.Columns, sameName)) {
			return false
		}
	}
	return reflect.DeepEqual(old.Enums, latest.Enums)
}

func (c *copier) copyTable(ctx context.Context, conn *pgx.Conn, table *catalog.Table) error {
	return copyTable(ctx, conn, table, copyChunkBytes, runtime.GOMAXPROCS(0), func(rows []value.Row) {
		c.loader.Add(table.ID, rows...)
		c.rows.Add(int64(len(rows)))
	})
}

// copyTable calls take with the rows of each chunk of text, from several goroutines at once.
func copyTable(ctx context.Context, conn *pgx.Conn, table *catalog.Table, chunkBytes, goroutines int, take func([]value.Row)) error {
	format := decode.NewCopy(table)
	var decoders errgroup.Group
	decoders.SetLimit(goroutines)
	lines := &lineChunker{chunkBytes: chunkBytes, full: func(text string) {
		decoders.Go(func() error {
			rows, err := format.Rows(text)
			take(rows)
			return err
		})
	}}
	_, err := conn.PgConn().CopyTo(ctx, lines, copyStatement(table, format.Columns))
	if err == nil {
		lines.flush()
	}
	if decodeErr := decoders.Wait(); err == nil {
		err = decodeErr
	}
	if err != nil {
		return fmt.Errorf("table %s.%s: %w", table.Schema, table.Name, err)
	}
	return nil
}

func tableName(table *catalog.Table) string {
	return pgx.Identifier{table.Schema, table.Name}.Sanitize()
}

func copyStatement(table *catalog.Table, columns []string) string {
	sql := "COPY " + tableName(table)
	if len(columns) > 0 {
		quoted := make([]string, len(columns))
		for i, name := range columns {
			quoted[i] = pgx.Identifier{name}.Sanitize()
		}
		sql += " (" + strings.Join(quoted, ", ") + ")"
	}
	return sql + " TO STDOUT"
}

// lineChunker gathers writes into chunks that end with a line.
type lineChunker struct {
	chunkBytes int
	buffer     []byte
	full       func(text string)
}

func (w *lineChunker) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer, data...)
	if n := len(w.buffer); n >= w.chunkBytes && w.buffer[n-1] == '\n' {
		w.flush()
	}
	return len(data), nil
}

func (w *lineChunker) flush() {
	w.full(string(w.buffer))
	w.buffer = w.buffer[:0]
}
