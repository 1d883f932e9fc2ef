package setup

import (
	"net/url"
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

func TestInstallAgainChangesNothing(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE keyless (n int)")
	conn := pgtest.Connect(t, db)
	first := install(t, db, Options{KeepPassword: true})
	const state = "SELECT (xmin, document) FROM fanlight.catalog"
	before := queryText(t, conn, state)

	second := install(t, db, Options{KeepPassword: true})
	if after := queryText(t, conn, state); after != before {
		t.Errorf("the catalog row changed from\n%s\nto\n%s", before, after)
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

func TestUndoLeavesNothing(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, `CREATE TABLE keyless (n int);
		CREATE TABLE silent (id int PRIMARY KEY); ALTER TABLE silent REPLICA IDENTITY NOTHING;
		CREATE TABLE whole (n int); ALTER TABLE whole REPLICA IDENTITY FULL`)
	conn := pgtest.Connect(t, db)
	const state = `SELECT (
		ARRAY(SELECT (relname, relreplident, ARRAY(SELECT aclexplode(coalesce(relacl, acldefault('r', relowner)))))
		      FROM pg_class WHERE oid >= 16384 ORDER BY oid),
		ARRAY(SELECT (nspname, nspacl) FROM pg_namespace ORDER BY oid), ARRAY(SELECT rolname FROM pg_roles ORDER BY oid),
		ARRAY(SELECT evtname FROM pg_event_trigger), ARRAY(SELECT pubname FROM pg_publication),
		ARRAY(SELECT slot_name FROM pg_replication_slots))`
	before := queryText(t, conn, state)
	pgtest.Connect(t, install(t, db, Options{}))
	pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot('fanlight_postgres_1', 'pgoutput')")

	for _, want := range []bool{true, false} {
		if got, err := Installed(t.Context(), db); got != want || err != nil {
			t.Errorf("Installed = %v, %v; want %v", got, err, want)
		}
		if err := Undo(t.Context(), db); err != nil {
			t.Fatal(err)
		}
	}
	if after := queryText(t, conn, state); after != before {
		t.Errorf("before the setup:\n%s\nafter undoing it:\n%s", before, after)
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
		"SET LOCAL ROLE anon; SELECT FROM fanlight.catalog",
		"SET LOCAL ROLE anon; UPDATE fanlight.control SET term = 1",
		"SET LOCAL ROLE anon; SELECT fanlight.catch_up()",
		"SET LOCAL ROLE fanlight_postgres; UPDATE fanlight.catalog SET document = ''",
		"SET LOCAL ROLE fanlight_postgres; SELECT fanlight.resend_rows('notes'::regclass)",
		"SET LOCAL ROLE fanlight_postgres; DELETE FROM notes",
		"SET LOCAL ROLE fanlight_postgres; SELECT FROM pg_authid",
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
	for _, want := range []string{"wal_level", "max_replication_slots", "superuser"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want it to name %s", err, want)
		}
	}
}

// An open migration holds the catalog. The application's own work must not queue behind it.
func TestApplicationDoesNotWaitForMigration(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n")
	install(t, db, Options{})
	if _, err := pgtest.Connect(t, db).Exec(t.Context(), "BEGIN; CREATE TABLE pending (id int)"); err != nil {
		t.Fatal(err)
	}
	conn := pgtest.Connect(t, db)
	for _, sql := range []string{
		"SET lock_timeout = '5s'",
		"CREATE TEMP TABLE scratch (id serial PRIMARY KEY)",
		"CREATE INDEX ON scratch (id)",
		"SELECT 1 AS n INTO TEMP other",
		"DROP TABLE scratch, other",
		"REFRESH MATERIALIZED VIEW totals",
	} {
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

// A dump has the triggers, but often not the engine's role, or no rows at all.
func TestRestoredDatabaseStillMigrates(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, loss := range []string{
		"UPDATE fanlight.state SET engine = 'fanlight_absent'",
		"TRUNCATE fanlight.state, fanlight.catalog, fanlight.control, fanlight.tables",
	} {
		db := server.NewDatabase(t)
		install(t, db, Options{})
		pgtest.Exec(t, db, loss)
		pgtest.Exec(t, db, "CREATE TABLE keyless (n int); INSERT INTO keyless VALUES (1); UPDATE keyless SET n = 2")
		engine := pgtest.Connect(t, install(t, db, Options{}))
		if got := queryText(t, engine, `SELECT n FROM public.keyless, fanlight.catalog WHERE document LIKE '%"keyless"%'`); got != "2" {
			t.Errorf("%s: after a new setup the engine reads %s, want 2", loss, got)
		}
	}
}
