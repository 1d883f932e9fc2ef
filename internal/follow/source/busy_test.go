package source

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// hold opens a transaction, and gives a test of whether a slot waits for it.
func (m *mirror) hold(conn *pgx.Conn) (awaited func() bool) {
	var id string
	must(conn.Exec(m.t.Context(), "BEGIN"))(m.t)
	check(m.t, conn.QueryRow(m.t.Context(), "SELECT pg_current_xact_id()::text").Scan(&id))
	return func() bool {
		return m.ask("EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = '"+id+"')") == "true"
	}
}

// copyAmid copies the tables while two transactions in turn keep each new slot waiting. amid runs when the slot
// waits for the second, after which it becomes consistent. The channel is closed when the copy has ended.
func (m *mirror) copyAmid(amid func()) <-chan struct{} {
	t := m.t
	holders := []*pgx.Conn{pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL)}
	first, done := m.hold(holders[0]), make(chan struct{})
	m.generation++
	go func() {
		defer close(done)
		var err error
		if m.tables, err = m.source.Copy(t.Context(), m.generation, store.Options{}); err != nil {
			t.Error(err)
		}
	}()
	eventually(t, "the slot to wait", first)
	second := m.hold(holders[1])
	must(holders[0].Exec(t.Context(), "COMMIT"))(t)
	eventually(t, "the slot to wait again", second)
	amid()
	must(holders[1].Exec(t.Context(), "COMMIT"))(t)
	return done
}

// copyBesideRollbacks copies the tables beside so many rollbacks in notes that the slot has no snapshot.
func (m *mirror) copyBesideRollbacks() {
	t := m.t
	old := pgtest.Connect(t, m.ownerURL)
	var awaited func() bool
	done := m.copyAmid(func() {
		awaited = m.hold(old)
		m.exec("DO $$ BEGIN FOR i IN 1..1000 LOOP INSERT INTO notes VALUES (2); ROLLBACK; END LOOP; END $$")
		m.exec("INSERT INTO notes VALUES (3)")
	})
	eventually(t, "a second attempt", func() bool { return t.Failed() || awaited() })
	must(old.Exec(t.Context(), "COMMIT"))(t)
	if <-done; t.Failed() {
		t.FailNow()
	}
	wantEqual(t, "whether the table is left for later", m.copying(), true)
}

func TestAFirstCopyBesideManyRollbacks(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copyBesideRollbacks()
	m.exec("INSERT INTO notes VALUES (4)")
	check(t, m.connect())
	m.verify()
}

// The catalog is then read after the slot's first position, so the log has rows of other shapes.
func TestAFirstCopyWithoutASnapshotBesideWritesAndMigrations(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes+`; CREATE TABLE counters AS SELECT i AS id, 0 AS n, 1 AS a, 2 AS b FROM generate_series(1, 10000) i;
		ALTER TABLE counters ADD PRIMARY KEY (id); CREATE TABLE events (n int); ALTER TABLE events REPLICA IDENTITY FULL`)
	m.copy() // It publishes the tables.
	writer := pgtest.Connect(t, m.ownerURL)
	var migrating, writing atomic.Bool
	migrating.Store(true)
	writing.Store(true)
	var writes sync.WaitGroup
	stop := func() { writing.Store(false); writes.Wait() }
	defer stop()
	writes.Go(func() {
		for i := 0; writing.Load(); i++ {
			sql := fmt.Sprintf("UPDATE counters SET n = n + 1, a = a + 1 WHERE id = %d; INSERT INTO events VALUES (%d); DELETE FROM events WHERE n = %d", i%100, i%50, i*7%50)
			if migrating.Load() {
				sql += "; ALTER TABLE counters RENAME a TO x; ALTER TABLE counters RENAME b TO a; ALTER TABLE counters RENAME x TO b"
			}
			if _, err := writer.Exec(t.Context(), sql); err != nil {
				t.Error(err)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	m.copyBesideRollbacks()
	migrating.Store(false)
	check(t, m.connect())
	m.catchUp()
	stop()
	m.verify()
}

func TestAFirstCopyShowsNoCommitThatWaitsForItsStandby(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t, "synchronous_standby_names=away", "synchronous_commit=local").URL(), notes)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	done := m.copyAmid(func() {
		waiting.Go(func() { m.exec("SET synchronous_commit = on; INSERT INTO notes VALUES (2)") })
		eventually(t, "the commit to wait", func() bool { return m.ask("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'") == "1" })
	})
	select {
	case <-done:
		t.Error("the copy ended while queries did not see the commit")
	case <-time.After(2 * time.Second):
	}
	m.exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	<-done
	check(t, m.connect())
	m.verify()
}

func TestALongFirstCopyKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	conn := must(m.source.conns.Replicate(t.Context()))(t)
	defer conn.Close(t.Context())
	check(t, conn.Exec(t.Context(), boundExport).Close())
	slot := must(pglogrepl.CreateReplicationSlot(t.Context(), conn, "long", "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "EXPORT_SNAPSHOT"}))(t)
	defer keepExported(t.Context(), conn)()

	m.exec("SELECT pg_sleep(7)") // The server ends a silent connection sooner.
	m.exec(beginAt(slot.SnapshotName))
}

// The read never ends by itself, since its text keeps trickling in.
func TestACopyGivesWayToAnIndexThatIsBuiltConcurrently(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes+"; CREATE TABLE long AS SELECT repeat('slowly ', 1000000)")
	network := m.useLossyNetwork()
	network.trickles.Store(true)
	buildBeside := func(read func()) {
		network.at.Store(new("slowly slowly"))
		var reading sync.WaitGroup
		defer reading.Wait()
		reading.Go(read)
		eventually(t, "the read to begin", func() bool { return network.at.Load() == nil })
		_, err := pgtest.Connect(t, m.ownerURL+"?lock_timeout=30s").Exec(t.Context(), "CREATE INDEX CONCURRENTLY ON notes (id)")
		if err != nil {
			network.trickles.Store(false)
			t.Error(err)
		}
	}
	buildBeside(m.copy)
	buildBeside(func() { check(t, m.connect()) })
	m.verify()
}

// onLongTables runs a test on a table whose text fits the socket, so that its session goes idle, and on one whose text does not.
func onLongTables(t *testing.T, test func(t *testing.T, m *mirror, table *catalog.Table, rows int)) {
	t.Parallel()
	for name, rows := range map[string]int{"small": 2, "large": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := prepare(t, pgtest.Start(t).URL(), fmt.Sprintf("CREATE TABLE long AS SELECT repeat('x', 100000) FROM generate_series(1, %d)", rows))
			test(t, m, must(setup.Describe(t.Context(), m.ownerURL))(t).TableNamed("public", "long"), rows)
		})
	}
}

func TestTheServerEndsAReadWhoseNodeHasStalled(t *testing.T) {
	onLongTables(t, func(t *testing.T, m *mirror, table *catalog.Table, _ int) {
		conn := must(m.source.pool.Keep(t.Context()))(t)
		defer conn.Release()
		must(conn.Conn().Exec(t.Context(), beginAt("")+"; LOCK "+copytext.TableName(table)+" IN ACCESS SHARE MODE"))(t)
		frontend := conn.Conn().PgConn().Frontend()
		frontend.SendQuery(&pgproto3.Query{String: copytext.Statement(table, nil, nil)})
		check(t, frontend.Flush())
		m.exec("SET lock_timeout = '30s'; ALTER TABLE long ADD extra int")
	})
}

func TestSlowDecodersDoNotEndARead(t *testing.T) {
	onLongTables(t, func(t *testing.T, m *mirror, table *catalog.Table, want int) {
		// The first chunk takes longer than the server lets a session stall.
		linger, got := sync.OnceFunc(func() { time.Sleep(7 * time.Second) }), 0
		must(m.source.read(t.Context(), tableRead{table: table, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: 1}, take: func(rows []value.Row) {
			linger()
			got += len(rows)
		}}))(t)
		wantEqual(t, "rows", got, want)
	})
}

// Busy reports whether the database is there, but has no connection to spare or is starting or stopping.
func Busy(err error) bool {
	const tooManyClients, cannotConnectNow = "53300", "57P03"
	return sqlstate.Of(err) == tooManyClients || sqlstate.Of(err) == cannotConnectNow
}

func TestConcurrentIndexesDoNotKeepATableFromBeingRead(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes+"; CREATE TABLE long AS SELECT repeat('x', 100000) FROM generate_series(1, 8)")
	table := must(setup.Describe(t.Context(), m.ownerURL))(t).TableNamed("public", "long")
	ctx, stop := context.WithCancel(t.Context())
	var builds sync.WaitGroup
	defer builds.Wait()
	defer stop()
	builder := pgtest.Connect(t, m.ownerURL)
	builds.Go(func() {
		for ctx.Err() == nil {
			_, _ = builder.Exec(ctx, "REINDEX TABLE CONCURRENTLY notes") // The last is cut short.
		}
	})
	eventually(t, "a read to end", func() bool {
		_, err := m.source.read(ctx, tableRead{table: table, Chunking: copytext.Chunking{ChunkBytes: 1, Goroutines: 1}, take: func([]value.Row) { time.Sleep(4 * yieldPoll) }})
		return err == nil
	})
}
