package source

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const notes = "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'first')"

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestEntryIsOneCommit(t *testing.T) { onEachPrimary(t, testEntryIsOneCommit) }

func testEntryIsOneCommit(t *testing.T, db string) {
	m := follow(t, db, notes)
	before, started := m.slot().Head, time.Now()
	m.exec("INSERT INTO notes SELECT i, md5(i::text) FROM generate_series(2, 40001) i; DELETE FROM notes WHERE id = 2")
	after, ended := m.slot().Head, time.Now()
	changed := m.verify()
	if len(changed) != 1 || len(changed[0].Ops) != 40001 {
		t.Fatalf("got %d entries with %d inserts, want one with 40,000 and a delete", len(changed), countOps(changed, entry.Insert))
	}
	if e := changed[0]; e.Position <= before || e.Position > after || e.CommitMicros < started.UnixMicro() || e.CommitMicros > ended.UnixMicro() {
		t.Errorf("the commit is at %s and %d, want it in (%s, %s] and near %d", e.Position, e.CommitMicros, before, after, ended.UnixMicro())
	}
}

// Large transactions overlap, and roll back parts of themselves. PostgreSQL fails on this when it is
// asked to send transactions before they commit.
func TestLargeTransactionsInterleave(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes+"; CREATE TABLE other (LIKE notes INCLUDING ALL)")
	fill := func(table string, from int) string { return fill(table, from, 5000) }
	a, b, c := pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL)
	for _, step := range []struct {
		conn    *pgx.Conn
		sql     string
		commits int
	}{
		{a, "BEGIN;" + fill("notes", 10000) + "SAVEPOINT outer_one; SAVEPOINT inner_one;" + fill("notes", 20000), 0},
		{b, "BEGIN;" + fill("other", 10000) + "SAVEPOINT s; ALTER TABLE other ADD n int;" + fill("other", 20000), 0},
		{c, "BEGIN;" + fill("notes", 30000), 0},
		{a, "RELEASE inner_one;" + fill("notes", 40000), 0},
		{c, "ROLLBACK; UPDATE notes SET body = 'small' WHERE id = 1", 1},
		{b, "ROLLBACK TO s;" + fill("other", 30000) + "ALTER TABLE other ADD m text DEFAULT 'm';" + fill("other", 40000), 0},
		{a, "ROLLBACK TO outer_one;" + fill("notes", 20000), 0},
		{b, "COMMIT", 1},
		{a, "COMMIT", 1},
		{c, "BEGIN; SAVEPOINT s;" + fill("notes", 50000), 0},
		{c, "ROLLBACK TO s; COMMIT; BEGIN; UPDATE notes SET body = 'last' WHERE id = 1; DELETE FROM other WHERE id = 10000; COMMIT", 1},
	} {
		must(step.conn.Exec(t.Context(), step.sql))(t)
		if got := len(slices.DeleteFunc(m.catchUp(), setsOnlyTheCatalog)); got != step.commits {
			t.Fatalf("%s: got %d entries, want %d", step.sql, got, step.commits)
		}
	}
	m.verify()
}

func setsOnlyTheCatalog(e *entry.Entry) bool {
	return len(e.Ops) == 1 && e.Ops[0].Kind == entry.SetCatalog
}

// A transaction that began first and commits last must not be stepped over by a confirmation, and
// a new stream repeats the unconfirmed commits so that they can be compared.
func TestResume(t *testing.T) { onEachPrimary(t, testResume) }

func testResume(t *testing.T, db string) {
	m := follow(t, db, notes)
	slow := pgtest.Connect(t, m.ownerURL)
	must(slow.Exec(t.Context(), "BEGIN; INSERT INTO notes VALUES (2, 'slow')"))(t)
	m.exec("INSERT INTO notes VALUES (3, 'quick')")
	m.verify()
	confirmed := m.confirm()
	m.exec("CREATE TABLE later (id int); INSERT INTO later VALUES (1); UPDATE notes SET body = 'again' WHERE id = 1")
	held := m.verify()[0]
	m.stream.Close()
	must(slow.Exec(t.Context(), "COMMIT"))(t)

	check(t, m.connect())
	if m.stream.Start() != confirmed {
		t.Errorf("the stream starts at %s, want %s", m.stream.Start(), confirmed)
	}
	first := must(m.stream.Next(t.Context()))(t)[0]
	if first.Position != held.Position || first.CommitMicros != held.CommitMicros || len(first.Ops) > 0 {
		t.Errorf("the first entry is %+v, want the commit at %s without ops", first, held.Position)
	}
	m.stream.Close()
	check(t, m.connect())
	if n := countOps(m.verify(), entry.Insert); n != 1 {
		t.Errorf("got %d inserts after resuming, want 1", n)
	}
}

func TestOnlyConfirmedCommitsMoveTheSlot(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := follow(t, server.NewDatabase(t), notes)
	m.catchUp()
	confirmed := m.confirm()
	pgtest.Exec(t, server.URL(), "CREATE TABLE elsewhere AS SELECT generate_series(1, 100000)")
	written := m.slot().Head
	eventually(t, "a keepalive past the other database's writes", func() bool { return lsn.Position(m.stream.sent.Load()) >= written })
	time.Sleep(3 * reportEvery)
	if got := m.slot().Confirmed; got != confirmed {
		t.Errorf("the slot moved by itself from %s to %s", confirmed, got)
	}
	check(t, m.source.markRestartPoint(t.Context(), m.generation))
	eventually(t, "heartbeats to release the other database's log", func() bool {
		m.exec("CHECKPOINT")
		m.catchUp()
		m.confirm()
		return m.slot().Restart >= written
	})
}

func TestDatabaseRestarts(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := follow(t, server.URL(), notes)
	for _, end := range []func(testing.TB){server.Stop, server.Crash} {
		m.exec("UPDATE notes SET body = body || 'a'")
		m.verify()
		m.confirm()
		m.exec("UPDATE notes SET body = body || 'b'")
		end(t)
		var err error
		for err == nil {
			_, err = m.stream.Next(t.Context())
		}
		if errors.Is(err, ErrHistory) || errors.Is(err, ErrUnprepared) {
			t.Fatalf("got %v, want an error to retry", err)
		}
		m.stream.Close()
		server.Restart(t)
		eventually(t, "a new stream", func() bool { return m.connect() == nil })
		eventually(t, "a working pool", func() bool { return m.source.pool.Ping(t.Context()) == nil })
		m.verify()
	}
}

func TestBrokenHistory(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "max_slot_wal_keep_size=1MB")
	for name, damage := range map[string]string{
		"dropped":  "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()",
		"advanced": "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE database = current_database()",
		"capped":   "SELECT pg_switch_wal(); CHECKPOINT; SELECT pg_switch_wal(); CHECKPOINT",
	} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, server.NewDatabase(t), notes)
			m.copy()
			m.exec("INSERT INTO notes VALUES (2)")
			m.exec(damage)
			wantError(t, m.connect(), ErrHistory)
			m.copy()
			check(t, m.connect())
			m.verify()
			if old := must(m.source.Slot(t.Context(), m.generation-1))(t); old.Exists {
				t.Error("the slot of the last generation is still there")
			}
		})
	}
	t.Run("primary behind", func(t *testing.T) {
		m := prepare(t, server.NewDatabase(t), notes)
		m.copy()
		_, err := m.source.Stream(t.Context(), m.generation, m.slot().Head+1<<30, m.catalog(), nil)
		wantError(t, err, ErrHistory)
	})
}

func TestStraySlotsAreDropped(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	m.exec("SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM unnest('{fanlight_postgres_0, fanlight_postgres_5, theirs}'::name[]) name")
	check(t, m.connect())
	conn := pgtest.Connect(t, m.ownerURL)
	eventually(t, "only the current slot and a stranger's to be left", func() bool {
		var names string
		check(t, conn.QueryRow(t.Context(), "SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots").Scan(&names))
		return names == "fanlight_postgres_1 theirs"
	})
}

func TestACopyFromBeforeTheFenceIsNotContinued(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.copy()
	old := must(catalog.Decode([]byte(`{"version": 2, "trigger": {"role_stamp": "x", "role_epoch": 0}, "doubt": {"answer": "0/1"}}`)))(t)
	_, err := m.source.Stream(t.Context(), m.generation, m.tables.Head(), old, nil)
	wantError(t, err, ErrHistory)
}

// The commit at the head must still be repeated.
func TestSkippedCommitsAreNotSent(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	for id := range 3 {
		m.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d, 'more')", 2+id))
	}
	held := m.verify()
	m.stream.Close()
	m.exec("DELETE FROM notes WHERE id = 1")
	skip, head := held[1].Position, held[2].Position
	stream := must(m.source.Lead(t.Context(), Start{Generation: m.generation, Skip: skip, Head: head, Catalog: m.catalog()}))(t)
	defer stream.Close()
	var got []*entry.Entry
	for countOps(got, entry.Delete) == 0 {
		got = append(got, must(stream.Next(t.Context()))(t)...)
	}
	if stream.Start() >= skip || got[0].Position <= skip || !slices.ContainsFunc(got, func(e *entry.Entry) bool { return e.Position == head }) {
		t.Errorf("a slot at %s that skips to %s began with %s, or did not repeat %s", stream.Start(), skip, got[0].Position, head)
	}
}
