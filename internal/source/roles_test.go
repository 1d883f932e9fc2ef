package source

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/entry"
	"github.com/fanlight/fanlight/internal/pgtest"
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

// The commit right after a change that fires no trigger must already be judged under it, also if
// the reader was away, and also if other DDL came before the reader noticed.
func TestRoleChangePrecedesNextCommit(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	inherits := func(c *catalog.Catalog) bool { return slices.Contains(role(c, "clerk").Inherits, "staff") }
	for change, before := range map[string]func(*catalog.Catalog) bool{
		"REVOKE staff FROM clerk":                inherits,
		"ALTER ROLE auditor NOBYPASSRLS":         func(c *catalog.Catalog) bool { return role(c, "auditor").BypassRLS },
		"ALTER ROLE auditor RENAME TO inspector": func(c *catalog.Catalog) bool { return c.Role("auditor") != nil },
		"GRANT auditor TO clerk":                 func(c *catalog.Catalog) bool { return len(role(c, "clerk").Inherits) == 1 },
		"REASSIGN OWNED BY clerk TO staff":       func(c *catalog.Catalog) bool { return c.TableNamed("public", "notes").Owner == "clerk" },
	} {
		for _, then := range []string{"", "CREATE TABLE other ()"} {
			t.Run(change+" "+then, func(t *testing.T) {
				m := follow(t, server.NewDatabase(t), staff)
				defer m.exec("DROP TABLE notes; DROP ROLE IF EXISTS staff, clerk, auditor, inspector")
				m.catchUp()
				if !before(m.catalog()) {
					t.Fatal("the catalog is wrong before the change")
				}
				m.exec(change)
				m.exec("INSERT INTO notes VALUES (1)")
				m.exec(then)
				changed := m.verify()
				if countOps(changed[:1], entry.Insert) != 1 || before(lastCatalog(t, changed[0])) {
					t.Errorf("the insert is delivered under the old roles: %+v", changed[0])
				}
			})
		}
	}
}

// The partition leaves its parent at the command's first commit, and the trigger fires at its last.
func TestPendingDetachIsNoticed(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), `CREATE TABLE visits (yr int) PARTITION BY LIST (yr);
		CREATE TABLE visits_30 PARTITION OF visits FOR VALUES IN (2030)`)
	reader := pgtest.Connect(t, m.ownerURL)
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
	m.catchUp()
	wantEqual(t, "partitions", m.table("visits").Children, nil)
	must(reader.Exec(t.Context(), "COMMIT"))(t)
	check(t, <-detached)
}

func lastCatalog(t *testing.T, e *entry.Entry) *catalog.Catalog {
	t.Helper()
	for _, op := range slices.Backward(e.Ops) {
		if op.Kind == entry.SetCatalog {
			return op.Catalog
		}
	}
	t.Fatalf("the entry has no catalog: %+v", e)
	return nil
}

func TestRowSeenOnlyWhileRevokedIsNeverDelivered(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff)
	for _, sql := range []string{"REVOKE staff FROM clerk", "INSERT INTO notes VALUES (1)", "DELETE FROM notes", "GRANT staff TO clerk"} {
		m.exec(sql)
	}
	if changed := m.verify(); len(changed) != 1 {
		t.Errorf("got %d entries, want the insert and the delete as one", len(changed))
	}
}

func TestNewRoleMergesNothing(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff)
	for _, sql := range []string{"INSERT INTO notes VALUES (1)", "CREATE ROLE temp_clerk IN ROLE staff", "INSERT INTO notes VALUES (2)"} {
		m.exec(sql)
	}
	changed := append(m.verify(), m.catchUp()...)
	if len(changed) != 3 || m.catalog().Role("temp_clerk") == nil {
		t.Errorf("got %d entries, want two inserts and a catalog with the new role", len(changed))
	}
}

// Each change lies between two inserts that the reader has not read.
func TestOnlyChangesThatCanAlterAnAnswerMerge(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).URL()
	m := follow(t, url, staff+`; CREATE ROLE idle; CREATE ROLE spare BYPASSRLS; CREATE ROLE gone; CREATE ROLE relay;
		CREATE ROLE readers; CREATE ROLE barred; CREATE ROLE member IN ROLE readers;
		GRANT SELECT ON notes TO readers; CREATE POLICY bar ON notes AS RESTRICTIVE TO barred USING (false)`)
	for i, test := range []struct {
		change string
		merges bool
	}{
		{"ALTER ROLE idle PASSWORD 'a'", false},
		{"ALTER ROLE member PASSWORD 'a'", runsBefore16(t, url)},
		{"ALTER ROLE readers LOGIN CONNECTION LIMIT 3", false},
		{"ALTER ROLE spare NOBYPASSRLS", false},
		{"ALTER ROLE spare RENAME TO other", false},
		{"DROP ROLE gone", false},
		{"GRANT idle, relay TO member", false},
		{"REVOKE idle FROM member", false},
		{"GRANT barred TO relay", true},
		{"REVOKE relay FROM member", true},
		{"CREATE ROLE bridge IN ROLE barred ROLE member", true},
		{"DROP ROLE bridge", true},
		{"ALTER ROLE member BYPASSRLS; ALTER ROLE member NOBYPASSRLS", true},
		{"ALTER ROLE auditor NOBYPASSRLS; ALTER ROLE auditor BYPASSRLS PASSWORD 'a'", true},
		{"GRANT pg_read_all_data TO idle", true},
		{"DROP ROLE idle", true},
		{"REVOKE readers FROM member; REVOKE SELECT ON notes FROM readers", true},
		{"GRANT SELECT (id) ON notes TO PUBLIC", false},
		{"DROP ROLE other", true},
	} {
		m.catchUp()
		m.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d)", 2*i))
		m.exec(test.change)
		m.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d)", 2*i+1))
		e := m.verify()[0]
		if merged := len(e.Ops) > 1; merged != test.merges || (e.First != 0) != merged {
			t.Errorf("%s: the first insert is one of %d ops, in a span from %s", test.change, len(e.Ops), e.First)
		}
	}
}

func runsBefore16(t *testing.T, url string) (old bool) {
	t.Helper()
	check(t, pgtest.Connect(t, url).QueryRow(t.Context(), "SELECT current_setting('server_version_num')::int < 160000").Scan(&old))
	return old
}

// When the document catches up, the role has no grant. It still had one at the insert.
func TestRoleChangeIsJudgedUnderEveryHeldCatalog(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff+"; CREATE ROLE readers ROLE clerk; GRANT SELECT ON notes TO readers")
	m.catchUp()
	migration := pgtest.Connect(t, m.ownerURL)
	must(migration.Exec(t.Context(), "BEGIN; REVOKE SELECT ON notes FROM readers"))(t)
	m.exec("REVOKE readers FROM clerk")
	m.exec("INSERT INTO notes VALUES (1)")
	must(migration.Exec(t.Context(), "COMMIT"))(t)
	if got := role(lastCatalog(t, m.verify()[0]), "clerk"); slices.Contains(got.Inherits, "readers") {
		t.Errorf("the insert is delivered under %+v", got)
	}
}

// undoing undoes a change of roles after a check has seen it, and before the document can catch up.
type undoing struct {
	*Source
	undo func()
}

func (u undoing) catchUp(ctx context.Context, refuted string) error {
	u.undo()
	return u.Source.catchUp(ctx, refuted)
}

func TestChangeThatOnlyACheckSawStillMerges(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), staff+"; CREATE POLICY bar ON notes AS RESTRICTIVE TO auditor USING (false)")
	m.catchUp()
	m.stream.roles.database = undoing{m.source, func() { m.exec("REVOKE auditor FROM clerk") }}
	for _, sql := range []string{"GRANT auditor TO clerk", "INSERT INTO notes VALUES (1)", "DELETE FROM notes"} {
		m.exec(sql)
	}
	if changed := m.verify(); len(changed) != 1 {
		t.Errorf("got %d entries, want the insert and the delete as one", len(changed))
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
	if countOps(changed[:1], entry.Insert) != 1 || len(role(lastCatalog(t, changed[0]), "clerk").Inherits) > 0 {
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
