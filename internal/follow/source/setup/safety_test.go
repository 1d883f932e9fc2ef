package setup

import (
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// pg_dump locks every table, and reads every sequence.
func TestABackupRoleCanDumpWithoutMoreGrants(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	install(t, db, Options{})
	pgtest.Exec(t, db, "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1); CREATE ROLE backup; GRANT SELECT ON notes TO backup")
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--role=backup", "--exclude-schema=auth", db))
	restored := server.NewDatabase(t)
	server.Run(t, "pg_restore", "--exit-on-error", "--dbname="+restored, dump)
	const open = `SELECT (SELECT count(*) FROM notes) || ' ' || count(*) FROM pg_proc
		WHERE pronamespace = 'fanlight'::regnamespace AND has_function_privilege('backup', oid, 'EXECUTE') AND prosecdef`
	for _, each := range []string{db, restored} {
		if got := queryText(t, pgtest.Connect(t, each), open); got != "1 0" {
			t.Errorf("rows, and functions that the role can run as the setup's login: %s, want 1 0", got)
		}
	}
}

func TestARestoreWithoutPrivilegesOpensNoFunction(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, restored := server.NewDatabase(t), server.NewDatabase(t)
	install(t, db, Options{})
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
	server.Run(t, "pg_restore", "--no-acl", "--dbname="+restored, dump)
	pgtest.Exec(t, restored, "GRANT USAGE ON SCHEMA fanlight TO anon")
	_, err := pgtest.Connect(t, restored).Exec(t.Context(), "SET SESSION AUTHORIZATION anon; SELECT fanlight.restore_control()")
	if err == nil || !strings.Contains(err.Error(), "permission denied") {
		t.Errorf("got %v, want permission denied", err)
	}
}

func TestARestoreUnderDefaultPrivilegesOpensNothing(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, `CREATE ROLE backup; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO backup;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO anon; ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO anon; CREATE TABLE notes (id int)`)
	install(t, db, Options{})
	var dump string
	for _, role := range []string{"backup", "anon"} {
		dump = server.WriteFile(t, role, server.Run(t, "pg_dump", "--format=custom", "--role="+role, "--exclude-schema=auth", db))
	}
	server.Run(t, "pg_restore", "--clean", "--if-exists", "--dbname="+db, dump)
	conn := pgtest.Connect(t, db)
	for _, sql := range []string{
		"UPDATE fanlight.control SET term = 1", "DELETE FROM fanlight.control", "TRUNCATE fanlight.control",
		"SET LOCAL fanlight.restoring_control = on; INSERT INTO fanlight.control (version, term, beat, document) VALUES (1, 1, 1, '')",
		"UPDATE fanlight.settings SET setconfig = NULL", "DELETE FROM fanlight.named_schemas", "DELETE FROM fanlight.publications",
	} {
		if _, err := conn.Exec(t.Context(), "SET LOCAL ROLE anon;"+sql); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("%s: got %v, want permission denied", sql, err)
		}
	}
}

func TestABackupRoleCanDumpBesideARoleNamedFanlight(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE ROLE backup; CREATE ROLE fanlight LOGIN PASSWORD 'its own'; GRANT CREATE ON SCHEMA public TO fanlight")
	namesake, _ := url.Parse(db)
	namesake.User = url.UserPassword("fanlight", "its own")
	session := pgtest.Connect(t, namesake.String())
	if _, err := Install(t.Context(), db, Options{}); err == nil || !strings.Contains(err.Error(), "open sessions") {
		t.Errorf("beside a session of that role, the setup gave %v", err)
	}
	testkit.Check(t, session.Close(t.Context()))
	owner := pgtest.Connect(t, db)
	testkit.Eventually(t, "the session to end", func() bool {
		return queryText(t, owner, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'fanlight'") == "0"
	})
	install(t, db, Options{})
	pgtest.Exec(t, namesake.String(), "CREATE TABLE control AS SELECT 7 AS id; SELECT id FROM control; GRANT SELECT ON public.control TO backup")
	server.Run(t, "pg_dump", "--role=backup", "--exclude-schema=auth", db)
}

func TestDumpsRestore(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, app := server.NewOwnedDatabase(t)
	pgtest.Exec(t, app, "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1); GRANT SELECT ON notes TO anon")
	pgtest.Exec(t, install(t, db, Options{}), publishAll)
	pgtest.Exec(t, db, "CREATE ROLE backup LOGIN PASSWORD 'backup'; GRANT SELECT ON notes TO backup")
	backup, _ := url.Parse(db)
	backup.User = url.UserPassword("backup", "backup")
	partial := server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=fanlight", "--exclude-schema=auth", backup.String())
	bare := server.NewDatabase(t)
	server.Run(t, "pg_restore", "--dbname="+bare, server.WriteFile(t, "partial", partial))
	pgtest.Exec(t, bare, "UPDATE notes SET id = 2")
	if err := Undo(t.Context(), bare); err != nil || queryText(t, pgtest.Connect(t, bare), "SELECT count(*) FROM pg_publication") != "0" {
		t.Errorf("undoing the setup in a dump without its schema left a publication: %v", err)
	}
	dump := server.Run(t, "pg_dump", "--format=custom", app)

	// A copy on the same server, such as a staging database, must not share the engine's login.
	restored := server.NewDatabase(t)
	pgtest.Exec(t, restored, "DROP SCHEMA auth CASCADE")
	server.Run(t, "pg_restore", "--dbname="+restored, server.WriteFile(t, "dump", dump))
	pgtest.Exec(t, restored, "ALTER TABLE notes ADD n int; UPDATE notes SET n = 2")
	first := install(t, db, Options{})
	second := pgtest.Connect(t, install(t, restored, Options{}))
	if got := queryText(t, second, "SELECT (current_user, id, n) FROM public.notes"); got != "(fanlight_test3,1,2)" {
		t.Errorf("the copy's engine reads %s", got)
	}
	// The original's nodes must be able to go on there, should it take over the name.
	pgtest.Exec(t, strings.Replace(first, "/test1", "/test3", 1), heartbeat+"; SELECT fanlight.needs_repair(false)")
	if err := Undo(t.Context(), restored); err != nil {
		t.Error(err)
	}
	pgtest.Exec(t, first, "SELECT FROM public.notes")
}

// earlierGrant is one that a database keeps from an earlier release.
const earlierGrant = `DO $$ BEGIN EXECUTE format('GRANT UPDATE ON fanlight.control TO fanlight_%s', current_database()); END $$`

func TestTheSetupIsUndoneBesideARestoredCopy(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, c := range []struct {
		prepared  bool
		sql, want string
	}{{true, "", "(0,0,0)"}, {false, "", "(0,0,0)"}, {true, earlierGrant, "(0,1,0)"}, {false, earlierGrant, "(0,1,0)"}} {
		db, copied := server.NewDatabase(t), server.NewDatabase(t)
		conn := pgtest.Connect(t, db)
		install(t, db, Options{})
		pgtest.Exec(t, db, c.sql)
		pgtest.Exec(t, copied, "DROP SCHEMA auth CASCADE")
		server.Run(t, "pg_restore", "--dbname="+copied, server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db)))
		if c.prepared {
			install(t, copied, Options{})
		}
		pgtest.Exec(t, db, "SELECT pg_create_logical_replication_slot(format('fanlight_%s_1', current_database()), 'pgoutput')")
		if err := Undo(t.Context(), db); err != nil {
			t.Fatal(err)
		}
		if got := queryText(t, conn, `SELECT ((SELECT count(*) FROM pg_replication_slots), count(*), count(*) FILTER (WHERE rolcanlogin))
			FROM pg_roles WHERE rolname = 'fanlight_' || current_database()`); got != c.want {
			t.Errorf("with %+v, the slots, roles and logins number %s", c, got)
		}
		pgtest.Exec(t, install(t, db, Options{KeepPassword: true}), "SELECT FROM fanlight.control")
	}
}

// The original has been renamed, so its role's name is no database's.
func TestEachCopyGetsARoleOfItsOwn(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	first := install(t, db, Options{})
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", db))
	pgtest.Exec(t, server.URL(), "ALTER DATABASE test1 RENAME TO live")
	restore := func() string {
		copied := server.NewDatabase(t)
		pgtest.Exec(t, copied, "DROP SCHEMA auth CASCADE")
		server.Run(t, "pg_restore", "--dbname="+copied, dump)
		return copied
	}
	prepared, undone := restore(), restore()
	for want, owner := range map[string]string{"fanlight_test2": prepared, "fanlight_test1": strings.Replace(db, "/test1", "/live", 1)} {
		if got := install(t, owner, Options{KeepPassword: true}); !strings.Contains(got, "//"+want) {
			t.Errorf("the setup printed %s, want the role %s", got, want)
		}
	}
	if err := Undo(t.Context(), undone); err != nil {
		t.Error(err)
	}
	pgtest.Exec(t, strings.Replace(first, "/test1", "/live", 1), "SELECT FROM fanlight.control")
}

// The restored schema is the owner's, who may neither replicate nor drop a role.
func TestAnOwnerUndoesTheSetupInADumpThatItRestored(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := server.NewDatabase(t)
	install(t, db, Options{})
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db))
	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
	restored, app := server.NewOwnedDatabase(t)
	pgtest.Exec(t, restored, "ALTER ROLE app NOREPLICATION NOBYPASSRLS NOCREATEROLE")
	server.Run(t, "pg_restore", "--no-owner", "--dbname="+app, dump)
	if _, err := Install(t.Context(), restored, Options{}); err == nil || !strings.Contains(err.Error(), "--undo") {
		t.Errorf("a superuser's setup gave %v", err)
	}
	if err := Undo(t.Context(), app); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, install(t, restored, Options{}), "SELECT FROM fanlight.control")
}

func TestErrorsNameTheWayOutAfterReassignOwned(t *testing.T) {
	t.Parallel()
	remedy := regexp.MustCompile(`ALTER ROLE heir [A-Z ]*REPLICATION`)
	for _, login := range []string{"LOGIN", "NOLOGIN"} {
		superuser, app := pgtest.Start(t).NewOwnedDatabase(t)
		pgtest.Exec(t, superuser, "GRANT pg_read_all_data TO app WITH ADMIN OPTION")
		pgtest.Exec(t, app, "CREATE TABLE notes (id int PRIMARY KEY); GRANT SELECT ON notes TO anon")
		pgtest.Exec(t, install(t, app, Options{}), publishAll)
		pgtest.Exec(t, superuser, "SELECT pg_create_logical_replication_slot('fanlight_test1_1', 'pgoutput')")
		conn := pgtest.Connect(t, superuser)
		pgtest.Exec(t, superuser, "CREATE ROLE heir "+login+" PASSWORD '"+conn.Config().Password+"'; REASSIGN OWNED BY app TO heir")
		heir := strings.Replace(app, "//app:", "//heir:", 1)

		_, refusal := Install(t.Context(), superuser, Options{})
		refusals := []error{refusal, Undo(t.Context(), superuser)}
		if login == "LOGIN" {
			refusals = append(refusals, Undo(t.Context(), heir))
		}
		for _, err := range refusals {
			if err == nil || !remedy.MatchString(err.Error()) {
				t.Fatalf("with %s, got %v, want an error that names the way out", login, err)
			}
		}
		pgtest.Exec(t, superuser, remedy.FindString(refusal.Error()))
		if err := Undo(t.Context(), heir); err != nil || queryText(t, conn, "SELECT count(*) FROM pg_replication_slots") != "0" {
			t.Fatalf("with %s, undoing the setup left a slot: %v", login, err)
		}
		pgtest.Exec(t, install(t, superuser, Options{}), publishAll)
	}
}

func TestADatabaseThatIsRefreshedFromAnotherKeepsItsRole(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	production, staging := server.NewDatabase(t), server.NewDatabase(t)
	install(t, production, Options{})
	engine := install(t, staging, Options{})
	dump := server.WriteFile(t, "dump", server.Run(t, "pg_dump", "--format=custom", production))
	pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)") // As on another server, which has only its roles.
	server.Run(t, "pg_restore", "--clean", "--single-transaction", "--dbname="+staging, dump)
	install(t, staging, Options{KeepPassword: true})
	pgtest.Exec(t, engine, heartbeat)
}

func TestACopyThatTakesOverTheNameGetsThatNamesRole(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{true, false} {
		server := pgtest.Start(t)
		db, copied := server.NewDatabase(t), server.NewDatabase(t)
		engine := install(t, db, Options{})
		dump := server.Run(t, "pg_dump", "--format=custom", "--no-acl", "--exclude-schema=auth", db)
		server.Run(t, "pg_restore", "--dbname="+copied, server.WriteFile(t, "dump", dump))
		install(t, copied, Options{})
		pgtest.Exec(t, server.URL(), "DROP DATABASE test1 WITH (FORCE)")
		pgtest.Exec(t, server.URL(), "ALTER DATABASE test2 RENAME TO test1")
		if again {
			install(t, db, Options{KeepPassword: true})
			pgtest.Exec(t, engine, heartbeat)
		}
		if err := Undo(t.Context(), db); err != nil {
			t.Fatal(err)
		}
		if got := queryText(t, pgtest.Connect(t, db), "SELECT count(*) FROM pg_roles WHERE rolname ~ '^fanlight'"); got != "0" {
			t.Errorf("with a second setup %v, undoing leaves %s roles", again, got)
		}
	}
}

// witness fails if a superuser runs it.
const witness = `CREATE FUNCTION witness() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
	IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN RAISE 'ran as a superuser'; END IF;
	RETURN 0; END $$;`

// Such a function finds its table by the usual search path, and may belong to an ordinary role.
func TestTheApplicationsEventTriggersFailNothing(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for _, asOwner := range []bool{false, true} {
		db, app := server.NewOwnedDatabase(t)
		pgtest.Exec(t, app, witness+`CREATE TABLE ddl_log (n int); CREATE TABLE notes (n int); GRANT SELECT ON notes TO anon;
			CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO ddl_log VALUES (witness()); END $$`)
		pgtest.Exec(t, db, "CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()")
		if asOwner {
			db = app
		}
		pgtest.Exec(t, install(t, db, Options{}), publishAll)
		if got := queryText(t, pgtest.Connect(t, db), "SELECT count(*) FROM pg_publication_tables WHERE tablename = 'notes'"); got != "1" {
			t.Error("the table was not published")
		}
		if _, err := Describe(t.Context(), db); err != nil {
			t.Error(err)
		}
		if err := Undo(t.Context(), db); err != nil {
			t.Error(err)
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
		db, app := server.NewOwnedDatabase(t)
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
	db, app := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, app, witness+`CREATE FUNCTION pg_is_in_recovery() RETURNS boolean LANGUAGE sql RETURN witness() > 0;
		ALTER DATABASE test1 SET search_path = public, pg_catalog`)
	install(t, db, Options{})
}

func TestSetupIgnoresTheDatabasesDefaults(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	conn := pgtest.Connect(t, db)
	sql := "CREATE CAST (smallint AS text) WITH INOUT AS IMPLICIT; CREATE CAST (bigint AS text) WITH INOUT AS IMPLICIT; CREATE TABLE a_b (); GRANT SELECT ON a_b TO anon;"
	sql += "CREATE FUNCTION flat(jsonb) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RAISE 'ran the cast'; END $$; CREATE CAST (jsonb AS text) WITH FUNCTION flat;"
	for _, to := range []string{"int", "bigint", "oid", "boolean", "jsonb"} {
		sql += "CREATE FUNCTION to_own_" + to + "(text) RETURNS " + to + " LANGUAGE plpgsql AS $$ BEGIN RAISE 'ran the cast'; END $$;" +
			"CREATE CAST (text AS " + to + ") WITH FUNCTION to_own_" + to + ";"
	}
	sql += "CREATE FUNCTION has_any(int[]) RETURNS bool LANGUAGE sql RETURN true; CREATE CAST (int[] AS bool) WITH FUNCTION has_any AS IMPLICIT;"
	sql += "CREATE VIEW seen WITH (security_invoker) AS SELECT 'a' COLLATE \"C\" AS a; GRANT SELECT ON seen TO anon;"
	for _, setting := range []string{"standard_conforming_strings = off", "default_transaction_read_only = on", "statement_timeout = 1", "client_encoding = LATIN1"} {
		sql += "ALTER DATABASE postgres SET " + setting + ";"
	}
	pgtest.Exec(t, db, sql)
	install(t, db, Options{LeaveOut: []string{"public.a_b", "größe.*"}})
	if got := queryText(t, conn, "SELECT (fanlight.option('left_out'), refusal IS NULL) FROM fanlight.coverage"); got != `("{public.a_b,größe.*}",f)` {
		t.Errorf("(the list, whether the table is wanted) = %s", got)
	}
	if _, err := Describe(t.Context(), db); err != nil {
		t.Error(err)
	}
}
