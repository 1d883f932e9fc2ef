package setup

import (
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func install(t *testing.T, ownerURL string, options Options) string {
	t.Helper()
	engineURL, err := Install(t.Context(), ownerURL, options)
	if err != nil {
		t.Fatal(err)
	}
	return engineURL
}

func queryText(t *testing.T, conn *pgx.Conn, sql string) string {
	t.Helper()
	var text string
	if err := conn.QueryRow(t.Context(), "SELECT ("+sql+")::text").Scan(&text); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return text
}

// publishAll does what the node that reads the log would.
const publishAll = `SELECT fanlight.identify(ARRAY(SELECT id FROM fanlight.chores()), true);
	SELECT fanlight.add_tables(ARRAY(SELECT id FROM fanlight.chores()), true)`

// heartbeat writes the control row as a node would.
const heartbeat = "SELECT concat(beat) FROM fanlight.write_control(NULL, NULL, NULL, NULL, 1, NULL)"

// objects lists what a setup could leave behind.
const objects = `SELECT (
	ARRAY(SELECT concat(relname, coalesce(relacl, acldefault('r', relowner))) FROM pg_class WHERE oid >= 16384 AND relname !~ '^pg_toast' ORDER BY 1),
	ARRAY(SELECT (nspname, nspacl) FROM pg_namespace ORDER BY oid), ARRAY(SELECT rolname FROM pg_roles ORDER BY oid),
	ARRAY(SELECT proname FROM pg_proc WHERE oid >= 16384 ORDER BY 1),
	ARRAY(SELECT evtname FROM pg_event_trigger), ARRAY(SELECT pubname FROM pg_publication ORDER BY 1),
	ARRAY(SELECT slot_name FROM pg_replication_slots))`

func TestInstallAgainChangesNothing(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE keyless (n int); GRANT SELECT ON keyed, keyless TO anon")
	conn := pgtest.Connect(t, db)
	first := install(t, db, Options{KeepPassword: true, LeaveOut: []string{"it's.$list$*"}})
	pgtest.Exec(t, first, publishAll)
	const state = "(" + objects + "), fanlight.option('left_out'), ARRAY(SELECT version FROM fanlight.members ORDER BY id)," +
		// A dump that is under way fails if an object that it has listed is gone.
		"ARRAY(SELECT objid FROM pg_depend WHERE refobjid = 'fanlight'::regnamespace ORDER BY 1)"
	before := queryText(t, conn, state)

	second := install(t, db, Options{KeepPassword: true})
	if after := queryText(t, conn, state); after != before || !strings.Contains(after, "it's.$list$*") {
		t.Errorf("the database changed from\n%s\nto\n%s", before, after)
	}
	if address, _ := url.Parse(second); address.User.String() != "fanlight_postgres" {
		t.Errorf("the second URL logs in as %s, want no password", address.User)
	}
	pgtest.Exec(t, first, "SELECT FROM public.keyed")
	pgtest.Exec(t, install(t, db, Options{Password: "it's pässword/2"}), "SELECT FROM public.keyless")
	if got := queryText(t, pgtest.Connect(t, db), "SELECT setting FROM pg_file_settings WHERE name = 'max_slot_wal_keep_size'"); got != slotCap {
		t.Errorf("max_slot_wal_keep_size = %s, want %s", got, slotCap)
	}
}

func TestUndoLeavesOnlyFullIdentities(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, asOwner := range []bool{false, true} {
		db, owner := server.NewOwnedDatabase(t)
		if asOwner {
			db = owner
		}
		pgtest.Exec(t, owner, `CREATE TABLE keyless (n int); CREATE TABLE keyed (id int PRIMARY KEY);
			CREATE TABLE silent (id int PRIMARY KEY); ALTER TABLE silent REPLICA IDENTITY NOTHING;
			GRANT SELECT ON keyless, keyed, silent TO anon; CREATE TABLE unreached (n int)`)
		conn := pgtest.Connect(t, db)
		before := queryText(t, conn, objects)
		pgtest.Exec(t, install(t, db, Options{}), publishAll)
		pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot(format('fanlight_%s_1', current_database()), 'pgoutput')")

		for _, want := range []bool{true, false} {
			if got, err := Installed(t.Context(), db); got != want || err != nil {
				t.Errorf("Installed = %v, %v; want %v", got, err, want)
			}
			if err := Undo(t.Context(), db); err != nil {
				t.Fatal(err)
			}
		}
		if after := queryText(t, conn, objects); after != before {
			t.Errorf("before the setup:\n%s\nafter undoing it:\n%s", before, after)
		}
		const full = "ARRAY(SELECT relname FROM pg_class WHERE relreplident = 'f' ORDER BY 1)"
		if got := queryText(t, conn, full); got != "{keyless,silent}" {
			t.Errorf("the tables with REPLICA IDENTITY FULL are %s", got)
		}
	}
}

func TestAnOwnerGetsARoleForNodesOnlyIfItMayMakeOne(t *testing.T) {
	t.Parallel()
	superuser, owner := pgtest.Start(t).NewOwnedDatabase(t)
	conn := pgtest.Connect(t, superuser)
	if engine := install(t, owner, Options{}); engine != owner || queryText(t, conn, "to_regrole('fanlight_test1') IS NULL") != "true" {
		t.Errorf("nodes got %s, or a role was left half made", engine)
	}
	pgtest.Exec(t, superuser, "GRANT pg_read_all_data TO app WITH ADMIN OPTION")
	want := queryText(t, conn, "CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'app' ELSE 'fanlight_test1' END")
	if got := queryText(t, pgtest.Connect(t, install(t, owner, Options{})), "current_user"); got != want {
		t.Errorf("nodes log in as %s, want %s", got, want)
	}
	if _, err := Install(t.Context(), superuser, Options{}); err == nil || !strings.Contains(err.Error(), "belongs to app") {
		t.Errorf("a superuser would run the owner's functions: %v", err)
	}
	if err := Undo(t.Context(), owner); err != nil || queryText(t, conn, "to_regrole('fanlight_test1') IS NULL") != "true" {
		t.Errorf("undoing it left the role: %v", err)
	}
}

func TestTheLastReleasesSetupIsRemoved(t *testing.T) {
	t.Parallel()
	released, err := os.ReadFile("testdata/4179e33.sql")
	if err != nil {
		t.Fatal(err)
	}
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO anon; INSERT INTO notes VALUES (7)")
	conn := pgtest.Connect(t, db)
	before := queryText(t, conn, objects)
	engine := install(t, db, Options{Password: "kept"})
	fresh := queryText(t, conn, objects)
	for _, upgrade := range []bool{true, false} {
		if err := Undo(t.Context(), db); err != nil {
			t.Fatal(err)
		}
		pgtest.Exec(t, db, string(released)+"ALTER ROLE fanlight_postgres PASSWORD 'kept'")
		pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot('fanlight_postgres_3', 'pgoutput')")
		want := before
		if upgrade {
			install(t, db, Options{KeepPassword: true})
			pgtest.Exec(t, engine, "SELECT FROM public.notes")
			want = fresh
		} else if err := Undo(t.Context(), db); err != nil {
			t.Fatal(err)
		}
		if got := queryText(t, conn, objects); got != want {
			t.Errorf("upgrade %v: the database has\n%s\nwant\n%s", upgrade, got, want)
		}
	}
}

func TestPrivileges(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, `CREATE TABLE notes (id int PRIMARY KEY);
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO anon;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO anon;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO anon`)
	install(t, db, Options{})
	conn := pgtest.Connect(t, db)
	for _, sql := range []string{
		"SET LOCAL ROLE anon; SELECT FROM fanlight.coverage",
		"SET LOCAL ROLE anon; UPDATE fanlight.control SET term = 1",
		"SET LOCAL ROLE anon; SELECT fanlight.serve_roles('{postgres}')",
		"SET LOCAL ROLE fanlight_postgres; SELECT fanlight.run('DELETE FROM public.notes')",
		"SET LOCAL ROLE fanlight_postgres; SELECT fanlight.set_option('record', '{a.b}')",
		`SET LOCAL ROLE fanlight_postgres; SELECT fanlight.choose('{"left_out": ["a.b"]}')`,
		"SET LOCAL ROLE fanlight_postgres; DELETE FROM notes",
	} {
		if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("%s: got %v, want permission denied", sql, err)
		}
	}
}

func TestWrongSettingsAreNamed(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "wal_level=replica", "max_replication_slots=0").URL()
	pgtest.Exec(t, db, "CREATE ROLE plain LOGIN PASSWORD 'plain'")
	address, _ := url.Parse(db)
	address.User = url.UserPassword("plain", "plain")
	_, err := Install(t.Context(), address.String(), Options{})
	for _, want := range []string{"wal_level", "max_replication_slots", "REPLICATION", "owner"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want it to name %s", err, want)
		}
	}
	if _, err := Install(t.Context(), db, Options{LeaveOut: []string{"notes"}}); err == nil || !strings.Contains(err.Error(), "SCHEMA.TABLE") {
		t.Errorf("a table with no schema gave %v", err)
	}
}

// A restored database often lacks the engine's role, or has no rows at all.
func TestSetupMendsARestoredDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, loss := range []string{
		"SELECT fanlight.set_option('engine', '{fanlight_absent}')",
		"TRUNCATE fanlight.control",
		"DROP SCHEMA fanlight CASCADE",
		"DROP PUBLICATION fanlight",
	} {
		db := server.NewDatabase(t)
		install(t, db, Options{})
		pgtest.Exec(t, db, loss)
		engine := pgtest.Connect(t, install(t, db, Options{}))
		if got := queryText(t, engine, "SELECT term FROM fanlight.control WHERE NOT fanlight.needs_repair(false)"); got != "0" {
			t.Errorf("%s: after a new setup the engine reads %s, want 0", loss, got)
		}
	}
}
