package source

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// stepTextBytes is about the most of a table's text that goes into one step.
	stepTextBytes = 128 << 10
	// yieldPoll is how long a read can keep a migration waiting, and the application behind that.
	yieldPoll = 50 * time.Millisecond
)

// tableRead is all rows of one table at one snapshot.
type tableRead struct {
	name     string
	snapshot string
	rows     int
	// steps holds packed Inserts.
	steps [][]byte
}

// readTable reads a table at full speed, so that its lock and its snapshot are held only briefly. It
// gives way with errRaced to anyone who wants the table to itself. COPY plans no query, so it runs
// none of the functions that the table's indexes call.
func (s *Source) readTable(ctx context.Context, id catalog.TableID) (*tableRead, error) {
	cat, err := readCatalog(ctx, s.pool)
	if err != nil {
		return nil, err
	}
	if cat.Table(id) == nil {
		return nil, errRaced
	}
	read := &tableRead{name: tableName(cat.Table(id))}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	reading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	watcher.Go(func() { stop(s.awaitRival(ctx, reading, id)) })
	err = s.pool.AcquireFunc(reading, func(conn *pgxpool.Conn) error { return read.fill(reading, conn.Conn(), id) })
	if err != nil && reading.Err() != nil {
		return nil, context.Cause(reading)
	}
	if state := sqlState(err); state == stateNoTable || state == stateNoSchema {
		return nil, errors.Join(errRaced, err)
	}
	return read, err
}

// awaitRival returns errRaced when someone waits to lock out the table's readers, or nil after the read.
func (s *Source) awaitRival(ctx, reading context.Context, id catalog.TableID) error {
	const sql = "SELECT EXISTS (SELECT FROM pg_locks JOIN pg_database d ON d.oid = database " +
		"WHERE datname = current_database() AND relation = $1 AND mode = 'AccessExclusiveLock' AND NOT granted)"
	for wait.Sleep(reading, yieldPoll) == nil {
		var waits bool
		if err := s.pool.QueryRow(ctx, sql, uint32(id)).Scan(&waits); err != nil {
			return err
		}
		if waits {
			return errRaced
		}
	}
	return nil
}

// fill leaves the connection inside its transaction after an error, and the pool then discards it.
func (t *tableRead) fill(ctx context.Context, conn *pgx.Conn, id catalog.TableID) error {
	// The lock comes before the snapshot, to which a table that was rewritten later would look empty.
	if _, err := conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '250ms'; "+
		"LOCK TABLE ONLY "+t.name+" IN ACCESS SHARE MODE"); err != nil {
		return err
	}
	cat, err := readCatalog(ctx, conn)
	if err != nil {
		return err
	}
	table := cat.Table(id)
	if table == nil || tableName(table) != t.name {
		return errRaced
	}
	// The node is serving, so most of its cores are left alone.
	decoders := (runtime.GOMAXPROCS(0) + 3) / 4
	var mu sync.Mutex
	err = copyTable(ctx, conn, table, stepTextBytes, decoders, func(rows []value.Row) {
		for run := range slices.Chunk(rows, stepOps) {
			step := packInserts(id, run)
			mu.Lock()
			t.steps, t.rows = append(t.steps, step), t.rows+len(run)
			mu.Unlock()
		}
	})
	if err != nil {
		return err
	}
	// The lock does not stop a rename of the schema, after which the name may be another table's.
	var same bool
	err = conn.QueryRow(ctx, "SELECT pg_current_snapshot()::text, to_regclass($1)::oid IS NOT DISTINCT FROM $2", t.name, uint32(id)).Scan(&t.snapshot, &same)
	if err != nil {
		return err
	}
	if !same {
		return errRaced
	}
	_, err = conn.Exec(ctx, "ROLLBACK")
	return err
}

func packInserts(table catalog.TableID, rows []value.Row) []byte {
	ops := make([]entry.Op, len(rows))
	for i, row := range rows {
		ops[i] = entry.Op{Kind: entry.Insert, Table: table, New: row}
	}
	return pack(ops...)
}
