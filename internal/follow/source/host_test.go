package source

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// recover does what a cluster would, until the tables are whole again: it takes the lease back, opens the
// stream again, or starts a new history.
func (m *mirror) recover() {
	m.t.Helper()
	eventually(m.t, "the reader to recover", func() bool {
		ctx, cancel := context.WithTimeout(m.t.Context(), time.Second)
		defer cancel()
		_, err := m.tryBeat(ctx)
		switch {
		case errors.Is(err, ErrConflict):
			m.beat = must(m.source.Seize(m.t.Context(), must(m.source.Control(m.t.Context()))(m.t), m.beat.Term+1, "again"))(m.t).Beat
		case errors.Is(err, ErrHistory):
			m.stream.Close()
			m.copy()
			check(m.t, m.connect())
		case err != nil && ctx.Err() == nil:
			m.stream.Close()
			_ = m.connect() // The next round sees its failure.
		}
		return err == nil && !m.copying()
	})
}

func TestTheApplicationNeverWaitsOrFails(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE audit (line text); GRANT SELECT ON audit TO anon")
	report := pgtest.Connect(t, db)
	must(report.Exec(t.Context(), "BEGIN; TABLE audit"))(t)
	migration := pgtest.Connect(t, db)
	m := followAsAnon(t, db, grantedNotes)
	must(migration.Exec(t.Context(), "BEGIN; CREATE TABLE pending (id int); ALTER TABLE notes ADD pending int"))(t)
	conn := pgtest.Connect(t, db)
	for _, sql := range []string{
		"SET lock_timeout = '2s'",
		"INSERT INTO audit VALUES ('a'); UPDATE audit SET line = 'b'",
		"CREATE TEMP TABLE scratch (id serial PRIMARY KEY)",
		"CREATE TABLE orders (id int NOT NULL); ALTER TABLE orders REPLICA IDENTITY FULL; GRANT SELECT ON orders TO anon",
		"ALTER TABLE orders ADD PRIMARY KEY (id)",
		"CREATE UNIQUE INDEX CONCURRENTLY by_id ON orders (id)",
		"REINDEX INDEX CONCURRENTLY by_id",
		"DROP INDEX CONCURRENTLY by_id",
		"CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n; CREATE UNIQUE INDEX ON totals (n)",
		"REFRESH MATERIALIZED VIEW CONCURRENTLY totals",
		"CREATE FUNCTION shard() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TABLE shard (); RETURN 1; END'; CREATE TABLE shards AS SELECT shard()",
	} {
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
		m.beatAndApply()
	}
	if m.table("audit").Copying == 0 {
		t.Error("a table that cannot be published yet is not marked")
	}
	must(report.Exec(t.Context(), "COMMIT"))(t)
	must(migration.Exec(t.Context(), "COMMIT"))(t)
	m.verify()
	wantEqual(t, "the identity", m.ask("SELECT relreplident FROM pg_class WHERE relname = 'orders'"), "f")
}

func TestUpdatesWorkAfterAKeyIsLost(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes+`; CREATE TABLE slugs (slug text NOT NULL); INSERT INTO slugs VALUES ('a');
		CREATE UNIQUE INDEX by_slug ON slugs (slug); ALTER TABLE slugs REPLICA IDENTITY USING INDEX by_slug`)
	conn, report := pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL)
	works := func(sql string) {
		eventually(t, sql+" to work", func() bool { _, err := conn.Exec(t.Context(), sql); return err == nil })
	}
	m.exec("ALTER TABLE notes DROP CONSTRAINT notes_pkey")
	works("UPDATE notes SET id = 2")

	must(report.Exec(t.Context(), "BEGIN; TABLE slugs"))(t)
	var dropping sync.WaitGroup
	dropping.Go(func() { m.exec("DROP INDEX CONCURRENTLY by_slug") })
	eventually(t, "the index to be out of use", func() bool { return m.ask("SELECT bool_or(indisreplident) FROM pg_index") == "false" })
	works("UPDATE slugs SET slug = 'b'")
	m.exec("UPDATE notes SET id = 3")
	eventually(t, "only that table to be marked", func() bool { m.beatAndApply(); return m.table("notes").Copying == 0 && m.table("slugs").Copying != 0 })
	must(report.Exec(t.Context(), "COMMIT"))(t)
	dropping.Wait()
	m.verify()
}

func TestATruncatedControlRowIsPutBack(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.exec("TRUNCATE notes, fanlight.control")
	m.exec("INSERT INTO notes VALUES (2, 'b')")
	m.verify()
	wantEqual(t, "the document", must(m.source.Control(t.Context()))(t).Document, "first")
	m.stream.Close()
	m.exec("TRUNCATE fanlight.control")
	wantEqual(t, "a newcomer's row", must(open(t, Config{URL: m.engineURL}).Control(t.Context()))(t),
		Control{Version: 1, Beat: entry.Beat{Term: 7}, Document: "first"})
}

func TestOthersLogicalMessagesMakeNoEntry(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.catchUp()
	var beats []entry.Beat
	m.observe = func(e *entry.Entry) { beats = append(beats, e.Beat) }
	m.exec("SELECT pg_logical_emit_message(true, 'outbox', '1 1'), pg_logical_emit_message(false, 'fanlight beat', '1 1')")
	m.exec("SELECT pg_logical_emit_message(true, 'outbox', repeat('x', 1000)) FROM generate_series(1, 1000)")
	m.exec("SELECT pg_logical_emit_message(true, 'fanlight beat', 'nonsense'); INSERT INTO notes VALUES (2, 'b')")
	m.verify()
	wantEqual(t, "the entries' beats", beats, []entry.Beat{{}, m.beat})
}

func TestAHeartbeatCannotBeForged(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.catchUp()
	var beats []entry.Beat
	m.observe = func(e *entry.Entry) { beats = append(beats, e.Beat) }
	for _, seal := range []string{"", " ", " GUESS"} {
		m.exec("SELECT pg_logical_emit_message(true, 'fanlight beat', concat(term, ' ', beat + 100, '" + seal + "')) FROM fanlight.control")
	}
	m.verify()
	wantEqual(t, "the entries' beats", slices.Compact(beats), []entry.Beat{{}, m.beat})
}

func TestAReadOnlyDefaultIsOverridden(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, notes+"; ALTER DATABASE postgres SET default_transaction_read_only = on")
	m := follow(t, db, "")
	m.exec("BEGIN READ WRITE; CREATE TABLE later AS SELECT 1 AS n; COMMIT")
	m.verify()
}

func TestARestoreOverTheLiveDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := followAsAnon(t, server.URL(), grantedNotes)
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", m.ownerURL))
	m.exec("INSERT INTO notes VALUES (2, 'lost')")
	server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname="+m.ownerURL, dump)
	m.exec("INSERT INTO notes VALUES (3, 'later')")
	m.recover()
	m.verify()
	wantEqual(t, "rows", len(m.storedRows(m.table("notes"))), 2)
}

func TestANodeIsNeverASynchronousStandby(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "synchronous_standby_names=*", "synchronous_commit=local").URL(), notes)
	m.beatAndApply()
	m.confirm()
	// This commit is not sent to the node, so only the guard holds back the position.
	var waiting sync.WaitGroup
	waiting.Go(func() {
		m.exec("SET synchronous_commit = on; SELECT pg_logical_emit_message(true, 'other', '')")
	})
	const waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
	eventually(t, "the commit to wait", func() bool { return m.ask(waits) == "1" })
	for started := time.Now(); time.Since(started) < 10*reportEvery; {
		m.beatAndApply()
		m.stream.Confirm(m.tables.Head())
	}
	wantEqual(t, "waiting commits", m.ask(waits), "1")
	m.exec("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	waiting.Wait()
	m.confirm()
}
