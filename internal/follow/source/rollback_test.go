package source

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// PostgreSQL sends the changes of these subtransactions from its disk, and then omits their rollback.
func TestRowsThatWereRolledBackNeverArrive(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, write := range map[string]func(m *mirror, exec func(string)){
		"a new reader starts inside the subtransaction": func(m *mirror, exec func(string)) {
			exec(fill("notes", 100, 10_000))
			m.catchUp()
			m.confirm()
			m.takeOver()
			exec(fill("notes", 50_000, 1))
		},
		"a row has a huge value": func(_ *mirror, exec func(string)) {
			exec("INSERT INTO notes SELECT 100, string_agg(md5(i::text), '') FROM generate_series(1, 300000) i")
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), notes)
			writer := pgtest.Connect(t, m.ownerURL)
			exec := func(sql string) { must(writer.Exec(t.Context(), sql))(m.t) }
			exec("BEGIN; INSERT INTO notes VALUES (2, 'kept'); SAVEPOINT s")
			write(m, exec)
			m.catchUp()
			exec("ROLLBACK TO s; INSERT INTO notes VALUES (3, 'kept'); COMMIT")
			m.verify()
		})
	}
}

// Nothing that the subtransaction changes is published, so no message has its ID.
func TestAReceiptThatWasRolledBackNeverArrives(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const huge = "INSERT INTO unread SELECT string_agg(md5(i::text), '') FROM generate_series(1, 300000) i;"
	for name, c := range map[string]struct {
		write, ending string
		// takeOver has a new reader start inside the savepoint, and failure has another transaction roll back meanwhile.
		takeOver, failure bool
		arrives           bool
		streams           int
	}{
		"rolled back, with a new reader": {write: "INSERT INTO unread SELECT '' FROM generate_series(1, 10000);", ending: "ROLLBACK TO s", takeOver: true, streams: 3},
		"kept, with a spill":             {write: huge, ending: "RELEASE s", arrives: true, streams: 1},
		"kept, beside a rollback":        {write: fill("notes", 100, 5000), ending: "RELEASE s", failure: true, arrives: true, streams: 1},
		"rolled back, with a spill":      {write: huge, ending: "ROLLBACK TO s", streams: 2},
	} {
		t.Run(name, func(t *testing.T) {
			m := prepare(t, server.NewDatabase(t), notes)
			must(setup.Install(t.Context(), m.ownerURL, setup.Options{KeepPassword: true, LeaveOut: []string{"public.unread"}}))(t)
			m.exec("CREATE TABLE unread (body text)")
			m.copy()
			check(t, m.connect())
			var arrived bool
			m.observe = func(e *entry.Entry) { arrived = arrived || len(e.Receipts) > 0 }
			check(t, m.stream.countSpills(t.Context(), m.stream.generation))
			writer := pgtest.Connect(t, m.ownerURL)
			exec := func(sql string) { must(writer.Exec(t.Context(), sql))(t) }
			exec("BEGIN; INSERT INTO notes VALUES (2, 'kept'); SAVEPOINT s;" + receipt.SQL + ";" + c.write)
			if c.failure {
				m.exec("BEGIN; INSERT INTO notes VALUES (3, 'gone'); ROLLBACK")
			}
			m.catchUp()
			if c.takeOver {
				m.confirm()
				m.takeOver()
				exec("INSERT INTO unread VALUES ('')")
				m.catchUp()
			}
			exec(c.ending + "; COMMIT")
			m.verify()
			wantEqual(t, "the receipt's arrival", arrived, c.arrives)
			wantEqual(t, "streams", m.streams, c.streams)
		})
	}
}

// The reader is away, so PostgreSQL finds the subtransaction rolled back while it sends a block. It
// drops the rest of the block, and with it the notice of the other session's migration.
func TestAMigrationBesideARollbackIsNotForgotten(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, migration := range map[string]string{
		"a new column":    "ALTER TABLE other ADD c int DEFAULT 7",
		"a new label":     "ALTER TYPE mood ADD VALUE 'new'",
		"a new field":     "ALTER TYPE pair ADD ATTRIBUTE y int",
		"a renamed label": "ALTER TYPE mood RENAME VALUE 'old' TO 'new'",
		"swapped columns": "ALTER TABLE other RENAME a TO x; ALTER TABLE other RENAME b TO a; ALTER TABLE other RENAME x TO b",
	} {
		t.Run(name, func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), notes+`; CREATE TYPE mood AS ENUM ('old'); CREATE TYPE pair AS (x int);
				CREATE TABLE other (id int PRIMARY KEY, a text, b text, mood mood, pair pair)`)
			m.stream.Close()
			writer := pgtest.Connect(t, m.ownerURL)
			must(writer.Exec(t.Context(), "BEGIN; SAVEPOINT s;"+fill("notes", 100, 1)))(t)
			m.exec(migration)
			must(writer.Exec(t.Context(), fill("notes", 200, 5000)+
				`ROLLBACK TO s; INSERT INTO other (id, a, b, mood, pair)
				VALUES (1, 'a', 'b', enum_last(NULL::mood), json_populate_record(NULL::pair, '{"x": 1, "y": 2}')); COMMIT`))(t)
			check(t, m.connect())
			m.verify()
		})
	}
}

func TestSavepointsAloneDoNotEndEarlySending(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.exec("ALTER TABLE notes ADD c int")
	m.catchUp()
	writer := pgtest.Connect(t, m.ownerURL)
	for _, sql := range []string{
		"BEGIN; SAVEPOINT a;" + fill("notes", 10_000, 5000), "SAVEPOINT b;" + fill("notes", 20_000, 5000),
		"ROLLBACK TO b;" + fill("notes", 30_000, 5000), "COMMIT",
	} {
		must(writer.Exec(t.Context(), sql))(t)
		m.catchUp()
	}
	m.verify()
	wantEqual(t, "streams", m.streams, 1)
}

func TestALargeTransactionRollsBackItsOwnMigration(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, away := range []bool{false, true} {
		m := follow(t, server.NewDatabase(t), `CREATE TYPE mood AS ENUM ('old');
			CREATE TABLE notes (id int PRIMARY KEY, body text, b text DEFAULT 'b', mood mood DEFAULT 'old')`)
		if away {
			m.stream.Close()
		}
		writer := pgtest.Connect(t, m.ownerURL)
		for i, sql := range []string{
			"BEGIN;",
			"SAVEPOINT s; ALTER TABLE notes RENAME body TO x; ALTER TABLE notes RENAME b TO body; ALTER TABLE notes RENAME x TO b;",
			"ALTER TYPE mood RENAME VALUE 'old' TO 'new';", "ROLLBACK TO s;", "COMMIT;",
		} {
			if must(writer.Exec(t.Context(), sql+fill("notes", 10_000*i, 3000)))(t); !away {
				m.catchUp()
			}
		}
		if away {
			check(t, m.connect())
		}
		m.verify()
	}
}

// PostgreSQL sends such a message early under the ID of the top transaction, and a reader of whole commits never gets it.
func TestAMessageLikeAHeartbeatThatWasRolledBackMakesNoEntry(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const emit = "SELECT pg_logical_emit_message(true, '%s', repeat('x', %d));"
	for name, messages := range map[string]string{
		"large":                   fmt.Sprintf(emit, decode.BeatPrefix, 300_000),
		"beside a large one":      fmt.Sprintf(emit, decode.BeatPrefix, 10) + fmt.Sprintf(emit, "other", 300_000),
		"beside rolled-back rows": fmt.Sprintf(emit, decode.BeatPrefix, 10) + "SAVEPOINT inner_one;" + fill("notes", 100, 5000) + "; ROLLBACK TO inner_one",
	} {
		t.Run(name, func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), notes)
			writer := pgtest.Connect(t, m.ownerURL)
			must(writer.Exec(t.Context(), "BEGIN; SELECT pg_current_xact_id(); SAVEPOINT s;"+messages))(t)
			m.catchUp()
			must(writer.Exec(t.Context(), "ROLLBACK TO s; COMMIT"))(t)
			m.verify()
			wantEqual(t, "the streams", m.streams, 2)
		})
	}
}
