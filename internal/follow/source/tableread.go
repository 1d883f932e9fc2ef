package source

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/drift"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// yieldPoll is how long a read can keep a migration waiting, and the application behind that.
const yieldPoll = 50 * time.Millisecond

// patientReads is how many reads of a table give way before concurrent indexes must wait. A series of those would keep it stale.
const patientReads = 2

var (
	// errRaced means that a migration has the table, wants it, or has changed it since it was described.
	errRaced = errors.New("a migration came between")
	// errCut means that a read lost its connection.
	errCut = errors.New("the read was cut off")
	// errLarge means that a table is too large for the way in which it was to be copied.
	errLarge = errors.New("the table is large")
)

// tableRead reads the rows of one of PostgreSQL's tables at one snapshot. It goes at full speed, so that
// its lock and its snapshot are held only briefly, and gives way to anyone who waits for either.
type tableRead struct {
	table *catalog.Table
	// exported, if set, is the snapshot to read at. Otherwise the read takes its own.
	exported string
	// accept, if set, can end the read before any row is asked for. It may query on conn, which has the table's lock.
	accept func(ctx context.Context, conn *pgx.Conn, table tableFacts) error
	// only, if set, picks the rows.
	only *pageRange
	// raced counts the table's reads that have given way since the last whole one.
	raced int
	copytext.Chunking
	take func([]value.Row)
	// beside, if set, runs from when the rows are asked for, until ctx ends with the read. It must send nothing on conn.
	beside func(ctx context.Context, conn *pgconn.PgConn)
}

// tableFacts is what a read knows before it asks for rows.
type tableFacts struct {
	// snapshot is the text of the snapshot.
	snapshot string
	// file is the table's relfilenode, which has some pages. bytes includes its large values.
	file         uint32
	pages, bytes int64
	// rows is a guess from the statistics, or 0.
	rows int64
	// generates is set if it has a generated column.
	generates bool
}

// findings is what a read finds besides the rows.
type findings struct {
	tableFacts
	// drifted is to be the table's Drifted.
	drifted []int
}

// read gives the rows to take. After an error, take may have had some of the rows.
func (s *Source) read(ctx context.Context, t tableRead) (findings, error) {
	rows := copytext.NewDecoding(t.table, t.Chunking, t.take)
	if raced, ok := s.racedReads.Load(t.table.ID); ok {
		t.raced = raced.(int)
	}
	var found findings
	err := s.withWatchdog(ctx, func(watch func(*pgconn.PgConn)) (err error) {
		found, err = s.readText(ctx, t, rows, watch)
		return err
	})
	if err == nil || errors.Is(err, errHeld) || errors.Is(err, errWanted) {
		s.setbacks.noteContest(t.table.ID, err != nil)
	}
	switch {
	case errors.Is(err, errHeld):
		if t.exported == "" { // A first copy leaves the table to the stream.
			err = errors.Join(err, s.passAutovacuum(ctx, t.table.ID))
		}
	case errors.Is(err, errRaced):
		s.racedReads.Store(t.table.ID, t.raced+1)
	case err == nil:
		s.racedReads.Delete(t.table.ID)
		s.setbacks.addInterruptions(t.table.ID, -maxInterruptions)
	}
	return found, rows.Finish(err)
}

// readText is the part of a read that holds the lock.
func (s *Source) readText(ctx context.Context, t tableRead, rows *copytext.Decoding, watch func(*pgconn.PgConn)) (found findings, err error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	reading, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	err = s.pool.Work(reading, func(conn *pgx.Conn) error {
		pid := conn.PgConn().PID()
		watcher.Go(func() { stop(s.awaitRival(ctx, reading, pid, t.raced < patientReads)) })
		found, err = t.run(reading, s, conn, rows, func(conn *pgconn.PgConn) {
			if watch(conn); t.beside != nil {
				watcher.Go(func() { t.beside(reading, conn) })
			}
		})
		if err != nil && conn.IsClosed() { // The server may have ended a read that stalled.
			err = errors.Join(errCut, err)
		}
		_, _ = conn.Exec(reading, "ROLLBACK") // The pool does so if the read was stopped.
		return err
	})
	if err != nil && reading.Err() != nil {
		return findings{}, context.Cause(reading)
	}
	if slices.Contains([]string{sqlstate.NoTable, sqlstate.NoSchema, sqlstate.NoColumn, sqlstate.WrongKind, sqlstate.LockTimeout}, sqlstate.Of(err)) {
		return findings{}, errors.Join(errRaced, err)
	}
	return found, err
}

// awaitRival returns errRaced when someone waits for a session's lock, and others queue behind. For a vacuum behind holdExpressions, that
// is errWanted. With forIndexes it also gives way to an index that is built concurrently, which waits for the snapshot. It returns nil after the read.
func (s *Source) awaitRival(ctx, reading context.Context, pid uint32, forIndexes bool) error {
	const sql = `SELECT every(mode = 'ShareUpdateExclusiveLock') FROM pg_locks WHERE CASE WHEN NOT granted AND CASE
			WHEN locktype = 'virtualxid' THEN $2
			WHEN locktype = 'relation' THEN mode IN ('ShareUpdateExclusiveLock', 'ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
			ELSE mode = 'AccessExclusiveLock' AND locktype <> 'tuple' END
		THEN $1 = ANY (pg_blocking_pids(pid)) END`
	for wait.Sleep(reading, yieldPoll) == nil {
		var vacuums *bool
		// A short question would wait for the read's own session, while the application waits for its lock.
		if err := s.pool.Work(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, sql, pid, forIndexes).Scan(&vacuums) }); err != nil {
			return err
		}
		switch {
		case vacuums == nil:
		case *vacuums:
			return errWanted
		default:
			return errRaced
		}
	}
	return nil
}

// inspectTable gives a row only if the table still has the file that it has in the snapshot, to which a
// truncated or rewritten one looks empty. COPY finds columns by their latest names, so those are given.
const inspectTable = `SELECT pg_current_snapshot()::text, relfilenode, file.pages, pg_table_size(c.oid),
		CASE WHEN relpages > 0 AND reltuples > 0 THEN int8(reltuples / relpages * file.pages) ELSE 0 END,
		ARRAY(SELECT CASE WHEN attisdropped THEN '' ELSE (pg_identify_object_as_address(c.tableoid, c.oid, attnum)).object_names[3] END
			FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
		ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '')
	FROM pg_class c, int8div(pg_relation_size(c.oid), int8in(textout(current_setting('block_size')))) file (pages)
	WHERE c.oid = $1 AND c.oid = to_regclass($2) AND relfilenode = pg_relation_filenode(c.oid)`

func (t *tableRead) run(ctx context.Context, s *Source, conn *pgx.Conn, rows *copytext.Decoding, watch func(*pgconn.PgConn)) (found findings, err error) {
	name, access := copytext.TableName(t.table), "READ ONLY"
	if drift.Compares(t.table) {
		access = "READ WRITE" // Only temporary objects are written, and rolled back.
	}
	// The lock comes before a snapshot of the read's own.
	if _, err := conn.Exec(ctx, begin(access, t.exported)+"; LOCK TABLE ONLY "+name+" IN ACCESS SHARE MODE NOWAIT"); err != nil {
		return findings{}, err
	}
	var names, generated []string
	err = conn.QueryRow(ctx, inspectTable, uint32(t.table.ID), name).Scan(&found.snapshot, &found.file, &found.pages, &found.bytes, &found.rows, &names, &generated)
	found.generates = len(generated) > 0
	same := slices.EqualFunc(t.table.Columns, names, func(c *catalog.Column, name string) bool { return c.Dropped && name == "" || c.Name == name })
	switch {
	case errors.Is(err, pgx.ErrNoRows), err == nil && !same:
		return findings{}, errRaced
	case err != nil:
		return findings{}, err
	case t.accept != nil:
		if err := t.accept(ctx, conn, found.tableFacts); err != nil {
			return findings{}, err
		}
	}
	if t.only != nil || len(generated) > 0 {
		if err := s.holdExpressions(ctx, conn, t.table.ID); err != nil {
			return findings{}, err
		}
	}
	if copytext.Selects(t.table, generated) {
		// An index may have been made since the table was described.
		if err := conn.QueryRow(ctx, "SELECT fanlight.logs_generated($1::oid)", uint32(t.table.ID)).Scan(&same); err != nil || !same {
			return findings{}, cmp.Or(err, errRaced)
		}
	}
	if len(generated) > 0 && (t.only == nil || t.only.recent) {
		if found.drifted, err = drift.Find(ctx, conn, t.table); err != nil {
			return findings{}, err
		}
	}
	if t.only == nil && copytext.Selects(t.table, generated) {
		if _, err := conn.Exec(ctx, copytext.Guarded); err != nil {
			return findings{}, err
		}
	}
	watch(conn.PgConn())
	if t.only == nil {
		err = rows.Read(ctx, conn.PgConn(), generated)
	} else {
		err = t.only.read(ctx, conn, t.table, found.tableFacts, rows)
	}
	if err != nil {
		return findings{}, err
	}
	// The lock does not stop a rename of the schema, after which the name may be another table's.
	err = conn.QueryRow(ctx, "SELECT to_regclass($1)::oid IS NOT DISTINCT FROM $2", name, uint32(t.table.ID)).Scan(&same)
	if err == nil && !same {
		err = errRaced
	}
	return found, err
}

// beginAt starts a transaction at an exported snapshot, or at one of its own if that is empty.
func beginAt(exported string) string { return begin("READ ONLY", exported) }

func begin(access, exported string) string {
	sql := "BEGIN ISOLATION LEVEL REPEATABLE READ " + access
	if exported != "" {
		sql += "; SET TRANSACTION SNAPSHOT '" + strings.ReplaceAll(exported, "'", "''") + "'"
	}
	return sql
}
