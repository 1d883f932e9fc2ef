package source

import (
	"testing"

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
