package source

import (
	"errors"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestANodeThatIsDeniedLetsARestoreGiveItsPrivileges(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE notes (id int PRIMARY KEY); CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1")
	beatAfter := func(sql string) error {
		m.source.denial.since = m.source.denial.since.Add(-grantsSettle)
		m.exec(sql)
		must(m.source.Control(t.Context()))(t)
		m.beat.Number++
		_, err := m.source.Heartbeat(t.Context(), m.beat)
		return err
	}
	const deny = "REVOKE ALL ON FUNCTION fanlight.write_control FROM pg_read_all_data"
	for _, steps := range [][]string{
		{deny, "ALTER PUBLICATION fanlight ADD TABLE notes", "GRANT EXECUTE ON FUNCTION one TO pg_monitor", "GRANT SELECT ON notes TO pg_monitor"},
		{deny}, // The same dump is restored again.
	} {
		for _, step := range steps {
			if err := beatAfter(step); !errors.Is(err, errAwaitingGrants) || errors.Is(err, ErrUnprepared) {
				t.Fatalf("right after %s got %v, want the node to wait", step, err)
			}
		}
		check(t, beatAfter("SELECT"))
	}
	if err := beatAfter(deny + "; REVOKE ALL ON ALL FUNCTIONS IN SCHEMA fanlight FROM pg_read_all_data"); !errors.Is(err, ErrUnprepared) {
		t.Errorf("a login that cannot mend it got %v", err)
	}
}

// With default privileges, the restored objects have grants from the start.
func TestThePublisherLetsARestoreGiveItsPrivileges(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO anon")
	p := &publisher{Source: m.source}
	for _, step := range []struct{ sql, open string }{
		{"ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO anon; GRANT ALL ON fanlight.control TO anon", "1"},
		{"GRANT SELECT ON notes TO pg_monitor", "1"},
		{"SELECT", "0"},
	} {
		p.opened.since = p.opened.since.Add(-grantsSettle)
		m.exec(step.sql)
		check(t, p.repair(t.Context(), false))
		wantEqual(t, "anon's right after "+step.sql, m.ask("SELECT has_table_privilege('anon', 'fanlight.control', 'UPDATE')::int"), step.open)
	}
}

func TestThePublisherWaitsOnlyForSessionsThatMayBeRestoring(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE notes (id int PRIMARY KEY)")
	const work = "BEGIN; LOCK notes IN SHARE MODE"
	restore := pgtest.Connect(t, m.ownerURL)
	must(restore.Exec(t.Context(), "DROP PUBLICATION fanlight, fanlight_by_index; COMMIT;"+work))(t)
	p := &publisher{Source: m.source}
	publications := func() string {
		_, _ = p.pass(t.Context()) // Only what it leaves matters.
		p.missingSince = p.missingSince.Add(-restoreGrace)
		return m.ask("SELECT count(*) FROM pg_publication")
	}
	for range 3 {
		wantEqual(t, "the publications during the restore", publications(), "0")
	}
	must(pgtest.Connect(t, m.ownerURL).Exec(t.Context(), work))(t)
	check(t, restore.Close(t.Context()))
	eventually(t, "the publications to be made", func() bool { return publications() == "2" })
}

// beatOnceGrantsSettle is a heartbeat as if a restore had had its time to go on.
func (m *mirror) beatOnceGrantsSettle() error {
	m.source.denial.since = m.source.denial.since.Add(-grantsSettle)
	m.beat.Number++
	_, err := m.source.Heartbeat(m.t.Context(), m.beat)
	return err
}

func TestANodeLeavesTheGrantsToARestoreThatHasStalled(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), "CREATE TABLE notes (id int PRIMARY KEY)")
	m.exec("REVOKE ALL ON FUNCTION fanlight.write_control FROM pg_read_all_data")
	restore := pgtest.Connect(t, m.ownerURL)
	must(restore.Exec(t.Context(), "ALTER PUBLICATION fanlight ADD TABLE ONLY public.notes;"))(t)
	for range 3 {
		wantError(t, m.beatOnceGrantsSettle(), errAwaitingGrants)
	}
	check(t, restore.Close(t.Context()))
	eventually(t, "the node to give itself the privilege", func() bool { return m.beatOnceGrantsSettle() == nil })
}

func TestANodeLeavesTheGuardToARestore(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	guard := m.ask("SELECT pg_get_triggerdef(oid) FROM pg_trigger")
	m.exec("DROP TRIGGER guard ON fanlight.control")
	eventually(t, "the node to give the privileges", func() bool {
		m.source.denial.since = m.source.denial.since.Add(-grantsSettle)
		return m.source.denial.regainAccess(t.Context(), m.source.pool, ErrUnprepared) == nil
	})
	m.exec(guard)
}

// The session's last statement is still running, since each waits for the test's lock.
func TestThePublisherLeavesASchemasTablesToAScriptThatRestoresThem(t *testing.T) {
	t.Parallel()
	const table = "CREATE TABLE public.notes (id int PRIMARY KEY); GRANT SELECT ON notes TO anon;"
	m := prepare(t, pgtest.Start(t).URL(), table)
	p := &publisher{Source: m.source}
	membersBeside := func(statement string) string {
		holder, script := pgtest.Connect(t, m.ownerURL), pgtest.Connect(t, m.ownerURL+"?application_name=psql")
		must(holder.Exec(t.Context(), "SELECT pg_advisory_lock(1)"))(t)
		ended := make(chan error, 1)
		go func() {
			_, err := script.Exec(t.Context(), statement+"; SELECT pg_advisory_xact_lock(1);")
			ended <- errors.Join(err, script.Close(t.Context()))
		}()
		eventually(t, "the statement to wait", func() bool {
			return m.ask("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") == "1"
		})
		for range 2 {
			must(p.pass(t.Context()))(t)
		}
		members := m.ask("SELECT count(*) FROM pg_publication_rel")
		check(t, errors.Join(holder.Close(t.Context()), <-ended))
		eventually(t, "the script to end", func() bool {
			return m.ask("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'psql'") == "0"
		})
		return members
	}
	m.exec("CREATE TYPE public.mood AS ENUM ()")
	const dumped = "COMMENT ON TYPE public.mood IS 'a dump names the schema'"
	wantEqual(t, "the members of a schema that had none", membersBeside(dumped), "1")
	m.exec("ALTER PUBLICATION fanlight DROP TABLE notes")
	wantEqual(t, "the members of a schema whose table has stayed", membersBeside(dumped), "1")
	m.exec("DROP TABLE notes;" + table + "CREATE SCHEMA other CREATE TABLE logs (id int PRIMARY KEY) GRANT SELECT ON logs TO anon; GRANT USAGE ON SCHEMA other TO anon")
	wantEqual(t, "the members during the restore, of which one is another schema's", membersBeside(dumped), "1")
	wantEqual(t, "the members while it inserts rows", membersBeside("INSERT INTO public.notes VALUES (1)"), "1")
	wantEqual(t, "the members beside another script", membersBeside("SELECT NULL::public.mood"), "2")

	m.exec("DROP TABLE notes, other.logs;" + table)
	p = &publisher{Source: m.source}
	var fails error
	if membersBeside(dumped) != "0" {
		fails = errors.New("a new reader publishes the table before the script does")
	}
	testkit.KnownBug(t, "operator-schema-restore-meets-reader", fails)
}
