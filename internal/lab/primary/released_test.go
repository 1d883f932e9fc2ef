package primary

import (
	"archive/zip"
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// releasedDirectory is a copy of a directory that a release wrote.
func releasedDirectory(t *testing.T, release string) vfs.Dir {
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
	return dir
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
		"ALTER TABLE t ALTER n TYPE int USING n + 10", "0A000", "INSERT INTO t VALUES (0)", "23514")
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
			db := open(t, releasedDirectory(t, release))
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
				"SELECT * FROM places", "0A000",
				"CREATE OR REPLACE VIEW places AS SELECT id, net, city FROM quotes JOIN cities USING (id)", "",
				"SELECT * FROM places", "1 40 Oslo",
				"DROP INDEX quotes_pkey", "2BP01",
			)
		})
	}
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

// 5b3f869 made the table copied by CREATE TABLE AS, from a column with the collation "C" that held 'é'.
func TestAnEarlierCopyOfATableHasPlainColumns(t *testing.T) {
	expect(t, open(t, releasedDirectory(t, "copied-5b3f869")),
		"SELECT upper(word) FROM copied", "É",
		`ALTER TABLE copied ALTER word TYPE text COLLATE "C"`, "",
		"SELECT upper(word) FROM copied", "é")
}
