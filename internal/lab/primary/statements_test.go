package primary

import (
	"runtime/debug"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL allows these statements, and leaves each definition's meaning as it was.
func TestWhatWouldChangeADefinitionIsRefused(t *testing.T) {
	expect(t, open(t, vfs.NewMemory()),
		"CREATE TABLE docs (id int, team int, tags jsonb); CREATE TABLE access (team int); INSERT INTO docs VALUES (1, 100)", "",
		"CREATE POLICY own ON docs USING (EXISTS (SELECT FROM access files WHERE files.team = docs.team))", "",
		"ALTER TABLE docs RENAME TO files", "0A000",
		"CREATE VIEW tagged AS SELECT value FROM docs, jsonb_each(tags)", "",
		"ALTER TABLE docs ADD value int", "0A000",
		"CREATE FUNCTION may(bigint) RETURNS bool LANGUAGE sql AS 'SELECT $1 = 1'; CREATE POLICY allowed ON docs USING (may(team))", "",
		"CREATE FUNCTION may(int) RETURNS bool LANGUAGE sql AS 'SELECT true'", "0A000",
		"CREATE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 5'", "",
		"ALTER TABLE docs ADD tax int GENERATED ALWAYS AS (tax(team)) STORED", "",
		"CREATE OR REPLACE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 5'", "",
		"CREATE OR REPLACE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 4'", "0A000",
		"CREATE FUNCTION peek() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT team FROM access'", "",
		"ALTER TABLE docs ADD peeked int GENERATED ALWAYS AS (peek()) STORED", "0A000",
		"SELECT tax FROM docs", "20",
	)
}

func TestRoundedFloatsAreRefused(t *testing.T) {
	expect(t, open(t, vfs.NewMemory()), "SET extra_float_digits = 3; SHOW extra_float_digits", "3", "SET extra_float_digits = 0", "0A000")
}

func TestAnAlteredSequenceKeepsItsValueThroughAPowerCut(t *testing.T) {
	dir := vfs.NewMemory()
	expect(t, open(t, dir), "CREATE SEQUENCE q; SELECT setval('q', 40)", "40", "ALTER SEQUENCE q INCREMENT 2", "")
	expect(t, open(t, dir.PowerCut(nil)), "SELECT nextval('q')", "42")
}

func TestAValueThatAnotherTransactionStoredIsNotGivenAgain(t *testing.T) {
	dir := vfs.NewMemory()
	db := open(t, dir)
	expect(t, db, "CREATE TABLE t (id serial PRIMARY KEY)", "")
	number(t, connect(t, db), "BEGIN; SELECT nextval('t_id_seq')")
	expect(t, db, "INSERT INTO t VALUES (1)", "")
	expect(t, open(t, dir.PowerCut(nil)), "INSERT INTO t DEFAULT VALUES RETURNING id", "2")
}

func TestARewriteConflictsWithAnOlderSnapshot(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (cents int); INSERT INTO t VALUES (10)", "")
	old := connect(t, db)
	number(t, old, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	expect(t, db, "ALTER TABLE t ALTER cents TYPE int USING cents * 100", "")
	if _, err := old.Exec("DELETE FROM t"); err == nil || sqlerr.From(err).Code != "40001" {
		t.Errorf("got %v", err)
	}
}

func TestARestartThatIsRolledBackIsNotCheckpointed(t *testing.T) {
	dir := vfs.NewMemory()
	db := open(t, dir)
	expect(t, db,
		"CREATE TABLE notes (id serial); INSERT INTO notes SELECT FROM generate_series(1, 5)", "",
		"CREATE SEQUENCE s; SELECT setval('s', 100, false)", "100",
		"BEGIN; TRUNCATE notes RESTART IDENTITY; CHECKPOINT; ROLLBACK", "",
		"BEGIN; CREATE SEQUENCE dropped; SELECT setval('dropped', 9); CHECKPOINT; ROLLBACK", "",
		"CREATE SEQUENCE fresh", "",
	)
	expect(t, open(t, dir.PowerCut(nil)), "INSERT INTO notes DEFAULT VALUES RETURNING id, nextval('s'), nextval('fresh')", "6 100 1")
}

func TestALongCascadeNeedsNoStack(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db,
		"CREATE TABLE revisions (id int PRIMARY KEY, previous int REFERENCES revisions ON DELETE CASCADE); CREATE INDEX ON revisions (previous)", "",
		"INSERT INTO revisions SELECT n, nullif(n - 1, 0) FROM generate_series(1, 3000) n", "",
	)
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	expect(t, db, "DELETE FROM revisions WHERE id = 1; SELECT count(*) FROM revisions", "0")
}

func TestCopyIsOneStatementWhateverItsLineEnds(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, note text)", "")
	for data, want := range map[string]string{
		"1\t2\ta\n2\t\\N\tb\n":          "a b",
		"1\t2\ta\r\n2\t\\N\tb\r\n":      "a b",
		"1\t2\ta\r2\t\\N\tb\r\\.\n":     "a b",
		"1\t2\ta\\\nz\n2\t\\N\tb\\\\\n": "a\nz b\\",
		"1\t2\ta\n":                     "23503",
		"1\t1\ta\n2\t1\tb\r3\t1\tc\n":   "22P04",
	} {
		s := connect(t, db)
		statements, err := s.Parse("COPY t FROM STDIN")
		if err != nil {
			t.Fatal(err)
		}
		job, err := s.StartCopy(statements[0])
		if err != nil {
			t.Fatal(err)
		}
		if _, err = job.Run(nil, strings.NewReader(data)); err == nil {
			err = s.Sync()
			expect(t, db, "SELECT note FROM t ORDER BY id", want, "TRUNCATE t", "")
		}
		if s.Fail(); err != nil && string(sqlerr.From(err).Code) != want {
			t.Errorf("%q: got %v, want %s", data, err, want)
		}
	}
}

func TestSkipLockedNeverWaitsOnATableWithoutAKey(t *testing.T) {
	db := open(t, vfs.NewMemory())
	const pick = "SET lock_timeout = '10s'; SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	expect(t, db, "CREATE TABLE jobs (id int); INSERT INTO jobs VALUES (1), (2)", "", pick, "1")
	number(t, connect(t, db), "BEGIN; "+pick)
	expect(t, db, pick, "0A000")
}
