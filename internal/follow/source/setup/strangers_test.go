package setup

import (
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestUndoDropsNothingOfTheApplications(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	for name, sql := range map[string]string{
		"fanlight.invoices": "CREATE TABLE fanlight.invoices (id int); INSERT INTO fanlight.invoices VALUES (1)",
		"fanlight.roles":    "CREATE TABLE fanlight.roles (id int)",
		"fanlight.mood":     "CREATE TYPE fanlight.mood AS ENUM ('calm'); CREATE TABLE notes (mood fanlight.mood)",
		"fanlight.option_x": "CREATE FUNCTION fanlight.option_x() RETURNS int LANGUAGE sql RETURN 1",
		"fanlight.numbers":  "CREATE SEQUENCE fanlight.numbers",
		"public.beats":      "CREATE VIEW beats AS SELECT beat FROM fanlight.control",
		"public.kept":       "CREATE TABLE kept (rows fanlight.control[])",
	} {
		db := server.NewDatabase(t)
		install(t, db, Options{})
		pgtest.Exec(t, db, sql)
		conn := pgtest.Connect(t, db)
		before := queryText(t, conn, objects)
		if err := Undo(t.Context(), db); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v, want an error that names %s", err, name)
		}
		if queryText(t, conn, objects) != before {
			t.Errorf("undoing the setup beside %s changed the database", name)
		}
		install(t, db, Options{})
	}
}

func TestAnUpgradeDropsNothingOfTheApplications(t *testing.T) {
	t.Parallel()
	released, err := os.ReadFile("testdata/4179e33.sql")
	if err != nil {
		t.Fatal(err)
	}
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, string(released)+"CREATE TABLE fanlight.invoices AS SELECT 7 AS id; CREATE VIEW fanlight.repairs AS SELECT")
	if _, err := Install(t.Context(), db, Options{}); err == nil || !strings.HasSuffix(err.Error(), ": table fanlight.invoices, view fanlight.repairs (SQLSTATE 2BP01)") {
		t.Fatalf("got %v, want an error that names only those two", err)
	}
	pgtest.Exec(t, db, "ALTER TABLE fanlight.invoices SET SCHEMA public; DROP VIEW fanlight.repairs")
	install(t, db, Options{})
	if got := queryText(t, pgtest.Connect(t, db), "TABLE invoices"); got != "7" {
		t.Errorf("the table has %s", got)
	}
}

func TestARoleNamedFanlightKeepsItsOwnSchemas(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.URL(), "CREATE ROLE fanlight LOGIN REPLICATION PASSWORD 'its own'")
	owned := func() (superuser, namesake string) {
		superuser = server.NewDatabase(t, "OWNER fanlight")
		address, _ := url.Parse(superuser)
		address.User = url.UserPassword("fanlight", "its own")
		pgtest.Exec(t, address.String(), `CREATE SCHEMA "My, app"; CREATE TABLE members AS SELECT 7 AS id;
			CREATE FUNCTION member() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE members'`)
		return superuser, address.String()
	}
	for _, c := range []struct {
		byItself   bool
		path, want string
	}{{true, "", "public"}, {false, "", "public"}, {false, `"$user", "My, app", public`, `"My, app"`}} {
		db, namesake := owned()
		if c.path != "" {
			pgtest.Exec(t, db, "ALTER DATABASE "+queryText(t, pgtest.Connect(t, db), "current_database()")+" SET search_path = "+c.path)
		}
		if c.byItself {
			db = namesake
		}
		install(t, db, Options{})
		install(t, db, Options{})
		pgtest.Exec(t, namesake, "CREATE TABLE invoices (id int)")
		pgtest.Exec(t, db, "SELECT member()")
		if err := Undo(t.Context(), db); err != nil {
			t.Fatal(err)
		}
		got := queryText(t, pgtest.Connect(t, namesake), "SELECT relnamespace::regnamespace || ' ' || (TABLE members) FROM pg_class WHERE relname = 'invoices'")
		if got != c.want+" 7" {
			t.Errorf("%+v: got %s", c, got)
		}
	}

	db, _ := owned()
	if _, err := Install(t.Context(), db+"?search_path=admin", Options{}); err == nil || !strings.Contains(err.Error(), "ALTER DATABASE") {
		t.Errorf("got %v from a connection that hides the server's path", err)
	}

	// Another path would hide the tables that the old one has put there, or another role's schema.
	for sql, want := range map[string]string{"CREATE TABLE invoices (id int)": "fanlight.invoices", "CREATE SCHEMA anon": "rename that role"} {
		db, namesake := owned()
		install(t, namesake, Options{})
		pgtest.Exec(t, db, "ALTER DATABASE "+queryText(t, pgtest.Connect(t, db), "current_database()")+" RESET ALL")
		pgtest.Exec(t, namesake, sql)
		if _, err := Install(t.Context(), namesake, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", sql, err, want)
		}
	}
}

func TestUndoAfterASwapOfNamesLeavesNoLogin(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, copied := server.NewDatabase(t), server.NewDatabase(t)
	install(t, db, Options{})
	dump := server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db)
	server.Run(t, "pg_restore", "--dbname="+copied, server.WriteFile(t, "dump", dump))
	pgtest.Exec(t, server.URL(), "ALTER DATABASE test1 RENAME TO former; ALTER DATABASE test2 RENAME TO test1")
	for _, each := range []string{db, strings.Replace(db, "/test1", "/former", 1)} {
		if err := Undo(t.Context(), each); err != nil {
			t.Fatal(err)
		}
	}
	if got := queryText(t, pgtest.Connect(t, db), "SELECT count(*) FROM pg_roles WHERE rolname ~ '^fanlight' AND rolcanlogin"); got != "0" {
		t.Errorf("%s roles can still log in", got)
	}
}

func TestARestoreIntoDefaultPrivilegesLendsNoPower(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db, staging := server.NewDatabase(t), server.NewDatabase(t)
	pgtest.Exec(t, db, "CREATE ROLE web; CREATE TABLE notes (id int)")
	install(t, db, Options{})
	pgtest.Exec(t, staging, "ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO web")
	dump := server.Run(t, "pg_dump", "--format=custom", "--exclude-schema=auth", db)
	server.Run(t, "pg_restore", "--dbname="+staging, server.WriteFile(t, "dump", dump))
	for _, call := range []string{"identify(ARRAY['notes'::regclass::oid], true)", "serve_roles('{web}')"} {
		_, err := pgtest.Connect(t, staging).Exec(t.Context(), "SET SESSION AUTHORIZATION web; SELECT fanlight."+call)
		if err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("%s: got %v, want permission denied", call, err)
		}
	}
	pgtest.Exec(t, staging, "SET SESSION AUTHORIZATION web; SELECT fanlight.keep_control(9, 99, 'x')")
	if got := queryText(t, pgtest.Connect(t, staging), "SELECT last_value FROM fanlight.lease"); got == "99" {
		t.Error("the role has set the lease")
	}
}
