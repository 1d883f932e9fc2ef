package setup

import (
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// ownedDatabase makes a database that belongs to the ordinary role app, and returns both logins.
func ownedDatabase(t *testing.T, server *pgtest.Server) (superuser, app string) {
	t.Helper()
	superuser = server.NewDatabase(t)
	address, _ := url.Parse(superuser)
	pgtest.Exec(t, superuser, `DO $$ BEGIN CREATE ROLE app LOGIN PASSWORD 'app'; EXCEPTION WHEN duplicate_object THEN END $$;
		ALTER DATABASE `+address.Path[1:]+` OWNER TO app; ALTER SCHEMA auth OWNER TO app`)
	address.User = url.UserPassword("app", "app")
	return superuser, address.String()
}

// Rails, Django and Prisma write these, each outside a transaction.
func TestConcurrentMigrationsWork(t *testing.T) {
	t.Parallel()
	db, app := ownedDatabase(t, pgtest.Start(t))
	install(t, db, Options{})
	for _, sql := range []string{
		"CREATE TABLE notes (id int PRIMARY KEY, n int)",
		"CREATE UNIQUE INDEX CONCURRENTLY by_n ON notes (n)",
		"REINDEX INDEX CONCURRENTLY by_n",
		"DROP INDEX CONCURRENTLY by_n",
		"CREATE INDEX CONCURRENTLY by_n ON notes (n)",
	} {
		pgtest.Exec(t, app, sql)
	}
	pgtest.Exec(t, db, "REASSIGN OWNED BY app TO postgres")
	pgtest.Exec(t, db, "DROP INDEX CONCURRENTLY by_n")
	const state = `SELECT (document LIKE '%by_n%', document::json -> 'trigger' ->> 'role_epoch' <> '0') FROM fanlight.catalog`
	if got := queryText(t, pgtest.Connect(t, db), state); got != "(f,t)" {
		t.Errorf("(the index is listed, the new owner was noticed) = %s, want (f,t)", got)
	}
}

func TestOwnerCanStillDump(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, app := ownedDatabase(t, server)
	pgtest.Exec(t, app, "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)")
	install(t, db, Options{})
	pgtest.Exec(t, db, "CREATE ROLE backup LOGIN PASSWORD 'app'; GRANT SELECT ON notes TO backup")
	server.Run(t, "pg_dump", "--exclude-schema=fanlight", strings.Replace(app, "//app:", "//backup:", 1))
	dump := server.Run(t, "pg_dump", "--format=custom", app)

	// A copy on the same server, such as a staging database, must not share the engine's login.
	restored := server.NewDatabase(t)
	pgtest.Exec(t, restored, "DROP SCHEMA auth CASCADE")
	server.Run(t, "pg_restore", "--dbname="+restored, server.WriteFile(t, "dump", dump))
	pgtest.Exec(t, restored, "ALTER TABLE notes ADD n int; UPDATE notes SET n = 2")
	first := install(t, db, Options{})
	second := pgtest.Connect(t, install(t, restored, Options{}))
	if got := queryText(t, second, "SELECT (current_user, id, n) FROM public.notes"); got != "(fanlight_test2,1,2)" {
		t.Errorf("the copy's engine reads %s", got)
	}
	if err := Undo(t.Context(), restored); err != nil {
		t.Error(err)
	}
	pgtest.Exec(t, first, "SELECT FROM public.notes")
}

// witness fails if a superuser runs it.
const witness = `CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
	IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN RAISE 'ran as a superuser'; END IF;
	RETURN 0; END $$;`

// Planning a query computes the constant parts of its table's indexes and statistics.
func TestTriggersRunNoCodeOfTheApplication(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, use := range []string{
		"CREATE INDEX ON notes ((id + witness()))",
		"CREATE INDEX ON notes (id) WHERE id > witness()",
		"CREATE STATISTICS spread ON (id + witness()) FROM notes",
		"CREATE FUNCTION plus(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN witness();" +
			"CREATE OPERATOR ## (FUNCTION = plus, RIGHTARG = int); CREATE INDEX ON notes ((id + ## 1))",
	} {
		db, app := ownedDatabase(t, server)
		install(t, db, Options{})
		pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot('fanlight_' || current_database(), 'pgoutput')")
		conn := pgtest.Connect(t, app)
		for _, sql := range []string{witness + "CREATE TABLE notes (id int NOT NULL);" + use, "ALTER TABLE notes ADD PRIMARY KEY (id)"} {
			if _, err := conn.Exec(t.Context(), sql); err != nil {
				t.Errorf("%s: %v", use, err)
			}
		}
	}
}

func TestSetupTakesOverNothing(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for sql, want := range map[string]string{
		witness + "CREATE SCHEMA fanlight; CREATE VIEW fanlight.catalog AS SELECT 1 AS id, witness()::text AS document":   "schema fanlight",
		"CREATE SCHEMA fanlight; CREATE TABLE fanlight.state (engine name); INSERT INTO fanlight.state VALUES ('absent')": "schema fanlight",
		"CREATE PUBLICATION fanlight": "publication fanlight",
	} {
		db, app := ownedDatabase(t, server)
		pgtest.Exec(t, app, sql)
		if _, err := Install(t.Context(), db, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error that names the %s", sql, err, want)
		}
		_ = Undo(t.Context(), db) // Only what it leaves matters.
		const left = "SELECT EXISTS (SELECT FROM pg_publication) OR to_regnamespace('fanlight') IS NOT NULL"
		if queryText(t, pgtest.Connect(t, db), left) != "true" {
			t.Errorf("%s: undoing the setup dropped the application's %s", sql, want)
		}
	}

	db := server.NewDatabase(t)
	address, _ := url.Parse(db)
	pgtest.Exec(t, db, "CREATE ROLE "+pgx.Identifier{"fanlight_" + address.Path[1:]}.Sanitize())
	if _, err := Install(t.Context(), db, Options{}); err == nil || !strings.Contains(err.Error(), "role fanlight_") {
		t.Errorf("got %v, want an error that names the role", err)
	}
}

func TestSetupIgnoresTheDatabasesSearchPath(t *testing.T) {
	t.Parallel()
	db, app := ownedDatabase(t, pgtest.Start(t))
	pgtest.Exec(t, app, witness+`CREATE FUNCTION pg_is_in_recovery() RETURNS boolean LANGUAGE sql RETURN witness() > 0;
		ALTER DATABASE test1 SET search_path = public, pg_catalog`)
	install(t, db, Options{})
}

// The reader would count as a synchronous standby, in the place of a real one.
func TestWildcardStandbyIsRefused(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "synchronous_standby_names=ANY 1 (*)", "synchronous_commit=local").URL()
	if _, err := Install(t.Context(), db, Options{}); err == nil || !strings.Contains(err.Error(), "synchronous_standby_names") {
		t.Errorf("got %v, want it to name synchronous_standby_names", err)
	}
}
