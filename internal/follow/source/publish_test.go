package source

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

const grantedNotes = notes + "; GRANT SELECT ON notes TO anon"

// followAsAnon is follow for a cluster whose only role is anon.
func followAsAnon(t *testing.T, ownerURL, schema string) *mirror {
	t.Helper()
	m := prepare(t, ownerURL, schema)
	m.source.config.Roles = []string{"anon"}
	m.copy()
	check(t, m.connect())
	return m
}

func (m *mirror) ask(sql string) (text string) {
	m.t.Helper()
	conn := pgtest.Connect(m.t, m.ownerURL)
	defer conn.Close(m.t.Context())
	check(m.t, conn.QueryRow(m.t.Context(), "SELECT ("+sql+")::text").Scan(&text))
	return text
}

func (m *mirror) wantPublished(want string) {
	m.t.Helper()
	const sql = "ARRAY(SELECT tablename FROM pg_publication_tables WHERE schemaname = 'public' ORDER BY 1)"
	eventually(m.t, "the publication to be "+want, func() bool { m.beatAndApply(); return m.ask(sql) == want })
}

func TestAnOwnerWhoIsNoSuperuser(t *testing.T) {
	t.Parallel()
	_, owner := pgtest.Start(t).NewOwnedDatabase(t)
	m := followAsAnon(t, owner, grantedNotes+"; CREATE TABLE later (n int); INSERT INTO later VALUES (1)")
	if m.wantPublished("{notes}"); m.table("later").Unsupported == "" {
		t.Error("a table that is not published can be queried")
	}
	m.exec("GRANT SELECT ON later TO anon; UPDATE later SET n = 2")
	m.verify()
	wantEqual(t, "rows", len(m.storedRows(m.table("later"))), 1)
	m.exec("REVOKE SELECT ON notes FROM anon")
	m.wantPublished("{later}")
	m.exec("ALTER TABLE notes SET UNLOGGED; INSERT INTO notes VALUES (2, 'unseen'); ALTER TABLE notes SET LOGGED; GRANT SELECT ON notes TO anon")
	m.verify()
	wantEqual(t, "rows", len(m.storedRows(m.table("notes"))), 2)
}

func TestNoWriteIsLostWhenATableIsPublished(t *testing.T) {
	t.Parallel()
	m := followAsAnon(t, pgtest.Start(t).URL(), notes)
	early := pgtest.Connect(t, m.ownerURL)
	must(early.Exec(t.Context(), "BEGIN; INSERT INTO notes VALUES (-1, 'before it was published')"))(t)
	stop := writeUntil(t, m.ownerURL, 3, func(writer int, random *rand.Rand) string {
		return fmt.Sprintf("INSERT INTO notes VALUES (%d, 'a') ON CONFLICT (id) DO UPDATE SET body = notes.body || 'b'; SELECT pg_sleep(0.005)",
			3*random.IntN(100)+writer)
	})
	m.exec("GRANT SELECT ON notes TO anon")
	m.wantPublished("{notes}")
	for range 100 {
		m.beatAndApply()
	}
	must(early.Exec(t.Context(), "INSERT INTO notes VALUES (-2, 'after'); COMMIT"))(t)
	for range 5 {
		eventually(t, "the copy to end", func() bool { m.beatAndApply(); return !m.copying() })
		if rows := m.storedRows(m.table("notes")); !strings.Contains(rows[0], "before it was published") {
			t.Fatalf("the first row is %s", rows[0])
		}
		m.exec("REVOKE SELECT ON notes FROM anon")
		m.wantPublished("{}")
		m.exec("GRANT SELECT ON notes TO anon")
	}
	stop()
	m.verify()
}

func TestManyNewTablesShareCommits(t *testing.T) {
	t.Parallel()
	const tables = 200
	m := followAsAnon(t, pgtest.Start(t).URL(), grantedNotes)
	var migration strings.Builder
	for i := range tables {
		fmt.Fprintf(&migration, "CREATE TABLE t%d (id int PRIMARY KEY); INSERT INTO t%[1]d VALUES (%[1]d); GRANT SELECT ON t%[1]d TO anon;", i)
	}
	m.exec(migration.String())
	changed := m.verify()
	wantEqual(t, "rows", countOps(changed, entry.Insert), tables)
	if catalogs := countOps(changed, entry.SetCatalog); catalogs > 20 {
		t.Errorf("the log has %d catalogs", catalogs)
	}
}

func TestAnEditedPublicationIsRepaired(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	const alter = "ALTER PUBLICATION fanlight "
	for name, edit := range map[string]string{
		"no deletes":    alter + "SET (publish = 'insert, update, truncate')",
		"nothing":       alter + "SET (publish = '')",
		"dropped table": alter + "DROP TABLE notes",
		"own schema":    "CREATE TABLE fanlight.stray (id int PRIMARY KEY); " + alter + "ADD TABLE fanlight.stray",
		"row filter":    alter + "SET TABLE notes WHERE (id > 5), events_low",
		"column list":   alter + "SET TABLE notes (id), events_low",
		"by the root":   alter + "SET (publish_via_partition_root = true);" + alter + "ADD TABLES IN SCHEMA public",
		"more tables":   alter + "ADD TABLE private",
		"renamed":       alter + "RENAME TO other; DROP PUBLICATION other",
		"all tables":    "DROP PUBLICATION fanlight; CREATE PUBLICATION fanlight FOR ALL TABLES",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := followAsAnon(t, server.NewDatabase(t), grantedNotes+`; CREATE TABLE private (id int PRIMARY KEY);
				CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE events_low PARTITION OF events DEFAULT;
				GRANT SELECT ON events TO anon`)
			m.exec(edit)
			m.exec("DELETE FROM notes; INSERT INTO notes VALUES (2, 'b'); INSERT INTO events VALUES (1)")
			m.recover()
			m.wantPublished("{events_low,notes}")
			m.exec("UPDATE notes SET body = 'c'")
			m.verify()
		})
	}
}

func TestGeneratedColumnsComeFromTheLog(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	m := follow(t, db, `CREATE TABLE docs (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED);
		INSERT INTO docs VALUES (1, 'leaking boilers')`)
	logged := m.catalog().Release >= 18
	m.exec("INSERT INTO docs VALUES (2, 'new pipes')")
	m.verify()
	wantEqual(t, "whether the words are stored", strings.Contains(m.storedRows(m.table("docs"))[1], "'pipe':2"), logged)

	// Planning a query on the table would now run another role's code as the engine.
	m.exec(`CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN ASSERT current_user !~ '^fanlight'; RETURN 0; END $$;
		ALTER FUNCTION witness OWNER TO anon; CREATE INDEX ON docs ((id + witness())); ALTER TABLE docs ALTER id TYPE bigint`)
	m.verify()
	wantEqual(t, "whether the words are computed", m.table("docs").Columns[2].Generated != "", true)
}

// The grants are what a restore leaves if the default privileges are newer than the setup.
func TestNodesTakeBackDefaultPrivileges(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.exec(`ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO anon; GRANT ALL ON fanlight.control TO anon; ALTER TABLE notes ADD extra int`)
	owner := pgtest.Connect(t, m.ownerURL)
	eventually(t, "the control row to be closed", func() (closed bool) {
		m.catchUp()
		check(t, owner.QueryRow(t.Context(), "SELECT NOT has_table_privilege('anon', 'fanlight.control', 'UPDATE')").Scan(&closed))
		return closed
	})
}
