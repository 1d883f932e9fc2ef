package primary

import (
	"archive/zip"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// openReleased opens a copy of the directory that a release wrote.
func openReleased(t *testing.T, release string) *DB {
	archive, err := zip.OpenReader("testdata/" + release + ".zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	path := t.TempDir()
	if err := os.CopyFS(path, archive); err != nil {
		t.Fatal(err)
	}
	dir, err := vfs.OpenDisk(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	db, err := Open(dir, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// expect runs statements, each followed by its values or its error's code.
func expect(t *testing.T, db *DB, script ...string) {
	t.Helper()
	session, err := db.Connect(Client{User: Superuser})
	if err != nil {
		t.Fatal(err)
	}
	defer session.Close()
	for i := 0; i < len(script); i += 2 {
		var got []string
		result, err := session.Exec(script[i])
		if err != nil {
			got = append(got, string(sqlerr.From(err).Code))
		}
		for _, row := range result.Rows {
			for _, column := range result.Output {
				got = append(got, string(value.AppendText(nil, row.Value(column))))
			}
		}
		if strings.Join(got, " ") != script[i+1] {
			t.Errorf("%s: got %v (%v), want %s", script[i], got, err, script[i+1])
		}
	}
}

func TestACheckThatAReleaseDidNotMarkNotValidAllowsANewType(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (n int CHECK (n < 9)); INSERT INTO t VALUES (-1); ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0) NOT VALID", "",
		"CREATE TABLE p (id int PRIMARY KEY); ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES p NOT VALID", "")
	for _, table := range db.Storage().Catalog().Tables {
		for _, check := range table.Checks {
			check.NotValid, check.Validated = false, false
		}
		for _, key := range table.ForeignKeys {
			key.NotValid = false
		}
	}
	expect(t, db, "ALTER TABLE t ALTER n TYPE bigint; ALTER TABLE p ALTER id TYPE bigint", "",
		"ALTER TABLE t ALTER n TYPE int USING n + 10", "23514", "INSERT INTO t VALUES (0)", "23514")
}

func TestAReleasesUcsBasicConflictsWithNoNewOne(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE old (code text COLLATE pg_c_utf8); INSERT INTO old VALUES ('a')", "") // So 5b3f869 stored both.
	stored := db.Storage().Catalog()
	stored.Version = 1
	stored.Upgrade()
	expect(t, db, `CREATE TABLE new (basic text COLLATE ucs_basic, utf text COLLATE pg_c_utf8, c text COLLATE "C"); INSERT INTO new VALUES ('a', 'a', 'a')`, "",
		"SELECT count(*) FROM old JOIN new ON code = basic AND utf <= code", "1",
		"SELECT code FROM old UNION SELECT basic FROM new", "a",
		"SELECT code < c FROM old, new", "42P22", "SELECT basic < utf FROM new", "42P22")
}

func TestReleasedDirectoriesOpenWhole(t *testing.T) {
	for release, want := range map[string]struct {
		small string
		slots int
	}{"4179e33": {"0A000", 1}, "5b3f869": {"1", 0}} {
		t.Run(release, func(t *testing.T) {
			db := openReleased(t, release)
			if slots := db.Storage().Slots.List(); len(slots) != want.slots || len(slots) > 0 && slots[0].Catalog.Version != catalog.Version {
				t.Errorf("the slots are %+v", slots)
			}
			expect(t, db,
				"SELECT id, length(body) FROM notes ORDER BY id", "1 9437184 2 0",
				"SELECT twice(2), auth.role() IS NULL", "4 t",
				"SELECT id FROM quotes WHERE is_small(net)", want.small,
				"CREATE OR REPLACE FUNCTION is_small(amount price) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT amount < 100'", "",
				"SELECT id FROM quotes WHERE is_small(net)", "1",
				"INSERT INTO quotes (net) VALUES (1) RETURNING id", "3",
				"ALTER TABLE quotes ADD secret text DEFAULT 'x'", "",
				"SELECT * FROM places", "1 40 Oslo",
				"DROP INDEX quotes_pkey", "2BP01",
			)
		})
	}
}

// The catalog is what the releases store for COLLATE ucs_basic and for CHECK (n < 9) NOT VALID.
func TestAnUpgradeKeepsUcsBasicAndNotValid(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (code text COLLATE pg_c_utf8, n int CHECK (n < 9)); INSERT INTO t VALUES ('é', 1)", "")
	stored := db.Storage().Catalog()
	for _, table := range stored.Tables {
		for _, check := range table.Checks {
			check.Validated = false
		}
	}
	stored.Version = 1
	stored.Upgrade()
	s := connect(t, db)
	var wrong error
	if n := number(t, s, "SELECT count(*) FROM t WHERE upper(code) = 'é'"); n != 1 {
		wrong = fmt.Errorf("upper leaves %d rows as they are, want 1", n)
	}
	testkit.KnownBug(t, "user-8", wrong)
	_, err := s.Exec("ALTER TABLE t ALTER n TYPE bigint USING n + 10")
	if err != nil && sqlerr.From(err).Code != "23514" {
		t.Fatal(err)
	}
	testkit.KnownBug(t, "user-8", err)
}

// The catalog is what the releases store for RETURN (SELECT max(n) FROM t). PostgreSQL follows the rename.
func TestAnUpgradeKeepsAStandardBodyBound(t *testing.T) {
	db := open(t, vfs.NewMemory())
	expect(t, db, "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE FUNCTION most() RETURNS int LANGUAGE sql AS 'SELECT (SELECT max(n) FROM t)'", "")
	stored := db.Storage().Catalog()
	stored.Version = 1
	stored.Upgrade()
	expect(t, db, "ALTER TABLE t RENAME n TO m; ALTER TABLE t ADD n int DEFAULT 2", "")
	var wrong error
	if n := number(t, connect(t, db), "SELECT most()"); n != 1 {
		wrong = fmt.Errorf("the function gives %d, want 1", n)
	}
	testkit.KnownBug(t, "user-8", wrong)
}

// The catalog is what the releases store for an index WHERE at < now().
func TestAReleasesMutableIndexStays(t *testing.T) {
	dir := vfs.NewMemory()
	db := open(t, dir)
	expect(t, db, "CREATE TABLE t (n int, at timestamptz); CREATE UNIQUE INDEX past ON t (n) WHERE at IS NULL", "")
	for _, table := range db.Storage().Catalog().Tables {
		if table.Name == "t" {
			table.Indexes[0].Where = "at < now()"
		}
	}
	expect(t, db, "ALTER TABLE t ADD note text; INSERT INTO t VALUES (1, '2020-01-01')", "")
	expect(t, open(t, dir.PowerCut(nil)), "INSERT INTO t VALUES (1, '2020-01-02')", "23505",
		"CREATE INDEX ON t (lower(note)); ALTER TABLE t ALTER n TYPE bigint", "",
		"CREATE INDEX ON t (n) WHERE at < now()", "42P17", "DROP INDEX past", "")
}
