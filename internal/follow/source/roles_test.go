package source

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const staff = `CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff; CREATE ROLE auditor BYPASSRLS;
	CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE notes OWNER TO clerk; GRANT SELECT ON notes TO staff, auditor`

func role(cat *catalog.Catalog, name string) catalog.Role {
	if r := cat.Role(name); r != nil {
		return *r
	}
	return catalog.Role{}
}

func clerkIsStaff(c *catalog.Catalog) bool {
	return slices.Contains(role(c, "clerk").Inherits, "staff")
}

// around runs statements with an insert into notes before, between and after them, while the reader
// looks away. It gives the catalog that each insert is judged under.
func (m *mirror) around(statements ...string) []*catalog.Catalog {
	m.t.Helper()
	m.catchUp()
	before := m.catalog()
	m.insertAround(statements...)
	return m.atInserts(before, m.verify(), len(statements)+1)
}

func (m *mirror) insertAround(statements ...string) {
	m.t.Helper()
	for _, sql := range append([]string{""}, statements...) {
		m.exec(sql)
		m.exec("INSERT INTO notes SELECT coalesce(max(id), 0) + 1 FROM notes")
	}
}

func (m *mirror) atInserts(cat *catalog.Catalog, entries []*entry.Entry, want int) (catalogs []*catalog.Catalog) {
	m.t.Helper()
	for _, e := range entries {
		if cat = lastCatalog(cat, e); countOps([]*entry.Entry{e}, entry.Insert) > 0 {
			catalogs = append(catalogs, cat)
		}
	}
	if len(catalogs) != want {
		m.t.Fatalf("%d inserts came in %d entries", want, len(catalogs))
	}
	return catalogs
}

// doubts names the roles that each catalog doubts, among those that the tests use.
func doubts(catalogs []*catalog.Catalog) string {
	var all []string
	for _, cat := range catalogs {
		names := slices.DeleteFunc([]string{"staff", "clerk", "auditor", "anon"}, func(name string) bool { return !cat.Doubts(name) })
		all = append(all, strings.Join(names, " "))
	}
	return strings.Join(all, "|")
}

const everyone = "staff clerk auditor anon"

func TestAChangeOfRolesActsAtItsOwnCommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for change, before := range map[string]func(*catalog.Catalog) bool{
		"REVOKE staff FROM clerk":                        clerkIsStaff,
		"CREATE TABLE other (); REVOKE staff FROM clerk": clerkIsStaff,
		"BEGIN; SAVEPOINT s; REVOKE staff FROM clerk; CREATE TEMP TABLE t (); DROP TABLE t; COMMIT": clerkIsStaff,
		"ALTER ROLE auditor NOBYPASSRLS":                func(c *catalog.Catalog) bool { return role(c, "auditor").BypassRLS },
		"ALTER ROLE auditor RENAME TO inspector":        func(c *catalog.Catalog) bool { return c.Role("auditor") != nil },
		"GRANT auditor TO clerk":                        func(c *catalog.Catalog) bool { return len(role(c, "clerk").Inherits) == 1 },
		"REASSIGN OWNED BY clerk TO staff":              func(c *catalog.Catalog) bool { return c.TableNamed("public", "notes").Owner == "clerk" },
		"REASSIGN OWNED BY clerk TO postgres":           func(c *catalog.Catalog) bool { return c.TableNamed("public", "notes").Owner == "clerk" },
		"ALTER ROLE ALL SET search_path = public, auth": func(c *catalog.Catalog) bool { return !strings.Contains(c.Settings["search_path"].Value, "auth") },
	} {
		t.Run(change, func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), staff)
			defer m.exec("DROP TABLE notes; DROP ROLE IF EXISTS staff, clerk, auditor, inspector; ALTER ROLE ALL RESET ALL")
			at := m.around(change)
			if !before(at[0]) || before(at[1]) || at[0].Doubt != nil || at[1].Doubt != nil {
				t.Errorf("the old roles hold before it: %v, and after it: %v; the doubts are %q", before(at[0]), before(at[1]), doubts(at))
			}
		})
		t.Run(change+", and a migration before it is noticed", func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), staff)
			defer m.exec("DROP TABLE notes; DROP ROLE IF EXISTS staff, clerk, auditor, inspector; ALTER ROLE ALL RESET ALL")
			changed := "clerk"
			if strings.HasPrefix(change, "ALTER ROLE auditor") {
				changed = "auditor"
			}
			at := m.around(change, "CREATE TABLE later ()")
			if !before(at[0]) || before(at[1]) && !at[1].Doubts(changed) || before(at[2]) || at[0].Doubt != nil || at[2].Doubt != nil {
				t.Errorf("the old roles hold: %v, %v, %v; the doubts are %q", before(at[0]), before(at[1]), before(at[2]), doubts(at))
			}
		})
	}
}

func TestRolesAreChangedFromAnotherDatabaseAndByPreparedTransactions(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "max_prepared_transactions=1")
	m := follow(t, server.NewDatabase(t), staff)
	m.catchUp()
	before := m.catalog()
	pgtest.Exec(t, server.URL(), "BEGIN; REVOKE staff FROM clerk; PREPARE TRANSACTION 'revoke'")
	m.insertAround("SELECT pg_switch_wal()")
	pgtest.Exec(t, server.URL(), "COMMIT PREPARED 'revoke'")
	m.insertAround()
	if at := m.atInserts(before, m.verify(), 3); !clerkIsStaff(at[1]) || clerkIsStaff(at[2]) || doubts(at) != "||" {
		t.Errorf("the membership holds before the commit: %v, and after it: %v; the doubts are %q", clerkIsStaff(at[1]), clerkIsStaff(at[2]), doubts(at))
	}
}

// Each case has an insert before, between and after its statements.
func TestOnlyUnknownAnswersAreDoubted(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff+`; CREATE ROLE idle; CREATE ROLE barred; CREATE ROLE viewer; CREATE ROLE admin CREATEROLE;
		CREATE POLICY bar ON notes AS RESTRICTIVE TO barred USING (false); GRANT barred TO admin WITH ADMIN OPTION;
		CREATE VIEW seen AS SELECT * FROM notes; ALTER VIEW seen OWNER TO viewer; CREATE ROLE gate NOINHERIT IN ROLE barred`)
	const between = "|" + everyone + "|"
	for _, test := range [][]string{
		// These leave no trace in any catalog.
		{"|clerk|", "GRANT barred TO clerk", "REVOKE barred FROM clerk"},
		{"|clerk|", "SET ROLE admin; GRANT barred TO clerk", "SET ROLE admin; REVOKE barred FROM clerk"},
		{"|staff clerk|", "GRANT barred TO staff", "REVOKE barred FROM staff"},
		{"|auditor|", "CREATE ROLE bridge IN ROLE barred ROLE auditor", "DROP ROLE bridge"},
		{"|auditor|auditor|auditor|", "GRANT idle TO auditor", "GRANT barred TO idle", "REVOKE barred FROM idle", "REVOKE idle FROM auditor"},
		// Before version 16, a role's own attribute says whether it passes on what it is a member of.
		{"|clerk|clerk|clerk|", "GRANT gate TO clerk", "ALTER ROLE gate INHERIT", "ALTER ROLE gate NOINHERIT", "REVOKE gate FROM clerk"},
		{"|clerk|", "GRANT pg_read_all_data TO clerk", "REVOKE pg_read_all_data FROM clerk"},
		{between, "ALTER DATABASE postgres SET search_path = public, auth", "ALTER DATABASE postgres RESET ALL"},
		{between, "ALTER DATABASE postgres OWNER TO clerk", "ALTER DATABASE postgres OWNER TO postgres"},
		{between, "GRANT barred TO viewer", "REVOKE barred FROM viewer"},

		{"|clerk|", "REVOKE staff FROM clerk", "GRANT staff TO clerk"},
		{"|auditor|", "ALTER ROLE auditor NOBYPASSRLS", "ALTER ROLE auditor BYPASSRLS PASSWORD 'a'"},
		{"|auditor|", "ALTER ROLE auditor RENAME TO other", "ALTER ROLE other RENAME TO auditor"},
		{between, "REASSIGN OWNED BY clerk TO idle", "REASSIGN OWNED BY idle TO clerk"},
		{between, "REASSIGN OWNED BY clerk TO postgres", "ALTER TABLE notes OWNER TO clerk"},
		{"|", "ALTER DATABASE postgres SET work_mem = 100"},
		{between, "ALTER DATABASE postgres SET search_path = public, auth", "ALTER DATABASE postgres RESET search_path"},
		{"|auditor|", "GRANT barred TO auditor", "CREATE TABLE first ()"},
		{"||", "CREATE TABLE second ()", "REVOKE barred FROM auditor"},

		{"|||", "ALTER ROLE clerk SET search_path = auth", "ALTER DATABASE template1 SET search_path = auth", "ALTER ROLE clerk RESET ALL"},
		{"||", "GRANT idle TO clerk", "REVOKE idle FROM clerk"},
		{"||", "GRANT barred TO postgres", "REVOKE barred FROM postgres"},
		{"|||", "ALTER ROLE clerk PASSWORD 'a'", "ALTER ROLE postgres CONNECTION LIMIT 99", "ALTER ROLE staff LOGIN"},
		{"||", "CREATE ROLE visitor IN ROLE staff", "DROP ROLE visitor"},
		{"|||", "SET ROLE clerk; CREATE TEMP TABLE t ()", "ANALYZE notes", "ALTER TABLE first OWNER TO clerk"},
		{"||", "BEGIN; GRANT barred TO clerk; ROLLBACK", "ALTER ROLE clerk SET work_mem = 100"},
	} {
		if got := doubts(m.around(test[1:]...)); got != test[0] {
			t.Errorf("%q: the doubts are %q, want %q", test[1:], got, test[0])
		}
	}
}

// The migration's document is written after the new owner's commit, and must not pass for its cause.
func TestANewOwnerIsNoticedDuringAMigration(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff+"; CREATE TABLE other (id int)")
	m.catchUp()
	before, blocker, migration, migrated := m.catalog(), pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL), make(chan error, 1)
	must(blocker.Exec(t.Context(), "BEGIN; SELECT FROM other"))(t)
	go func() {
		_, err := migration.Exec(t.Context(), "ALTER TABLE other ADD n int")
		migrated <- err
	}()
	eventually(t, "the migration to wait", func() (waits bool) {
		check(t, blocker.QueryRow(t.Context(), "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted").Scan(&waits))
		return waits
	})
	m.insertAround("REASSIGN OWNED BY clerk TO staff")
	must(blocker.Exec(t.Context(), "COMMIT"))(t)
	check(t, <-migrated)
	wantEqual(t, "doubts", doubts(m.atInserts(before, m.verify(), 2)), "|"+everyone)
}

// A reader may start from any entry that another has made, in the middle of a doubt too.
func TestEveryReaderBuildsTheSameEntries(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff)
	cat, start := m.catalog(), m.tables.Head()
	m.insertAround("GRANT auditor TO clerk", "CREATE TABLE other ()", "REVOKE auditor FROM clerk", "ALTER ROLE anon BYPASSRLS", "CREATE TABLE last ()")
	m.beat.Number++
	must(m.source.Heartbeat(t.Context(), m.beat))(t)
	read := func() (entries []*entry.Entry) {
		defer m.stream.Close()
		for !slices.ContainsFunc(entries, func(e *entry.Entry) bool { return e.Beat == m.beat }) {
			entries = append(entries, must(m.stream.Next(t.Context()))(t)...)
		}
		return entries[:slices.IndexFunc(entries, func(e *entry.Entry) bool { return e.Beat == m.beat })]
	}
	first := read()
	wantEqual(t, "doubts", doubts(m.atInserts(cat, first, 6)), "|"+strings.Repeat("clerk anon|", 4))
	for held := range first {
		head := start
		if held > 0 {
			head = first[held-1].Position
		}
		m.stream = must(m.source.Stream(t.Context(), m.generation, head, lastCatalog(cat, first[:held]...).Clone(), nil))(t)
		again := read()
		if len(again) != len(first) {
			t.Fatalf("after %d entries, a reader finds %d of %d", held, len(again), len(first))
		}
		for i, e := range again {
			want := *first[i]
			if i < held {
				want.Ops = nil
			}
			if string(entry.Append(nil, e)) != string(entry.Append(nil, &want)) {
				t.Errorf("after %d entries, entry %d is %+v, want %+v", held, i, e, want)
			}
		}
	}
}

// The partition leaves its parent at the command's first commit, and the event trigger fires at its last.
func TestADetachActsAtItsFirstCommit(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff+`; CREATE TABLE visits (yr int) PARTITION BY LIST (yr);
		CREATE TABLE visits_30 PARTITION OF visits FOR VALUES IN (2030)`)
	before, reader := m.catalog(), pgtest.Connect(t, m.ownerURL)
	must(reader.Exec(t.Context(), "BEGIN; SELECT FROM visits"))(t)
	detacher, detached := pgtest.Connect(t, m.ownerURL), make(chan error, 1)
	go func() {
		_, err := detacher.Exec(t.Context(), "ALTER TABLE visits DETACH PARTITION visits_30 CONCURRENTLY")
		detached <- err
	}()
	eventually(t, "the first commit", func() (pending bool) {
		check(t, reader.QueryRow(t.Context(), "SELECT inhdetachpending FROM pg_inherits").Scan(&pending))
		return pending
	})
	m.insertAround()
	must(reader.Exec(t.Context(), "COMMIT"))(t)
	check(t, <-detached)
	wantEqual(t, "partitions", m.atInserts(before, m.verify(), 1)[0].TableNamed("public", "visits").Children, nil)
}

// The migration's document was written before the change, and commits after it.
func TestAnOpenMigrationDoesNotBringOldRolesBack(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff)
	m.catchUp()
	before, migration := m.catalog(), pgtest.Connect(t, m.ownerURL)
	must(migration.Exec(t.Context(), "BEGIN; REVOKE SELECT ON notes FROM staff"))(t)
	m.insertAround("REVOKE staff FROM clerk")
	must(migration.Exec(t.Context(), "COMMIT"))(t)
	m.insertAround()
	if at := m.atInserts(before, m.verify(), 3); doubts(at) != "|clerk|" || clerkIsStaff(at[2]) {
		t.Errorf("the doubts are %q, and the last insert is judged under %+v", doubts(at), role(at[2], "clerk"))
	}
}

func TestCopyHasCurrentRoles(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), staff)
	m.exec("REVOKE staff FROM clerk")
	m.copy()
	if got := role(m.catalog(), "clerk"); got.Name == "" || len(got.Inherits) > 0 {
		t.Errorf("the copy has %+v", got)
	}
}

// A commit that waits for a synchronous standby is in the stream, and no query can see it yet.
func TestCommitWaitsUntilACheckCanSeeItsRoles(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).URL()
	m := follow(t, url, staff)
	m.catchUp()
	waitFor := func(standby string) {
		m.exec("ALTER SYSTEM SET synchronous_standby_names = '" + standby + "'")
		m.exec("SELECT pg_reload_conf()")
		m.exec("CHECKPOINT") // The checkpointer is who tells the others of this setting.
	}
	waitFor("absent")
	writer, committed := pgtest.Connect(t, url), make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "SET synchronous_commit = on; REVOKE staff FROM clerk; INSERT INTO notes VALUES (1)")
		committed <- err
	}()
	owner := pgtest.Connect(t, url)
	eventually(t, "the commit waits for its standby", func() (waits bool) {
		check(t, owner.QueryRow(t.Context(), "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(&waits))
		return waits
	})
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		if entries, _ := m.stream.Next(ctx); countOps(entries, entry.Insert) > 0 {
			t.Error("the insert is delivered before its change of roles can be seen")
		}
	}

	waitFor("")
	check(t, <-committed)
	changed := m.verify()
	if countOps(changed[:1], entry.Insert) != 1 || lastCatalog(nil, changed[0]) == nil || clerkIsStaff(lastCatalog(nil, changed[0])) {
		t.Errorf("the insert is delivered under the old roles: %+v", changed[0])
	}
}

func TestSnapshotsSeeAcrossWraparound(t *testing.T) {
	s := must(entry.ParseSnapshot("4294967290:4294967300:4294967290,4294967299"))(t)
	for id, want := range map[uint32]bool{4294967289: true, 4294967290: false, 4294967295: true, 3: false, 4: false, 5: false} {
		if s.Sees(id) != want {
			t.Errorf("it sees %d: %v", id, !want)
		}
	}
}
