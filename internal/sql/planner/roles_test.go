package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

const rolesSchema = `CREATE ROLE staff; CREATE ROLE team NOINHERIT IN ROLE staff; CREATE ROLE ann IN ROLE team; CREATE ROLE bob; CREATE ROLE boss SUPERUSER;
	CREATE ROLE api LOGIN NOINHERIT IN ROLE ann, bob;
	CREATE FUNCTION has(role text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN pg_has_role(role, 'member'); EXCEPTION WHEN undefined_object THEN RETURN NULL; END $$;
	CREATE FUNCTION as_bob() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT concat_ws(' ', current_user, session_user, pg_has_role('team', 'member')) $$;
	ALTER FUNCTION as_bob OWNER TO bob`

func roleQueries() []string {
	const names = "(VALUES ('staff'), ('team'), ('ann'), ('bob'), ('api'), ('boss'), ('pg_database_owner'), (NULL)) v(name)"
	queries := []string{
		"SELECT session_user, current_user, as_bob()", "SELECT pg_has_role(session_user, 'staff', 'MEMBER'), pg_has_role('boss', 'bob', 'usage')",
		"SELECT pg_has_role('later', 'member')", "SELECT pg_has_role('public', 'member')", "SELECT pg_has_role('ann', 'select')", "SELECT pg_has_role(NULL, 'member')",
		"SELECT pg_has_role(name, 'member') FROM (VALUES ('ann'), ('later')) v(name)", "SELECT has('team'), has('later'), has(name) FROM (VALUES ('later'), ('bob')) v(name)",
	}
	for _, privilege := range []string{"MEMBER", "usage", "set", " usage , Member"} {
		queries = append(queries,
			fmt.Sprintf("SELECT pg_has_role('staff', '%s'), pg_has_role('team', '%[1]s'), pg_has_role('ann', '%[1]s')", privilege),
			fmt.Sprintf("SELECT name, pg_has_role(name, '%s'), pg_has_role(name, 'staff', '%[1]s') FROM %s", privilege, names))
	}
	return queries
}

// Each answer is PostgreSQL's, and one that a change alters has looked up a role that the change names.
func TestRolesAgainstPostgreSQL(t *testing.T) {
	url := pgtest.Start(t).NewDatabase(t)
	owner, api := postgres{t, pgtest.Connect(t, url).PgConn()}, postgres{t, pgtest.Connect(t, url).PgConn()}
	owner.exec(rolesSchema)
	api.exec("SET SESSION AUTHORIZATION api")
	ours, ann := fanlight{sqltest.Open(t)}, user{"ann", "{}"}
	type outcome struct {
		answer string
		reads  *catalog.Reads
	}
	var before *catalog.Catalog
	last := map[string]outcome{}
	for _, change := range []string{
		"SELECT", "CREATE ROLE later", "GRANT later TO team", "REVOKE staff FROM team", "GRANT staff TO bob", "ALTER ROLE later RENAME TO sooner", "ALTER ROLE ann SUPERUSER",
		"ALTER ROLE ann NOSUPERUSER", "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO team', current_database()); END $$",
		"DO $$ BEGIN EXECUTE 'GRANT staff TO ann WITH SET FALSE, INHERIT FALSE'; EXCEPTION WHEN syntax_error THEN END $$", // PostgreSQL 15 has no such options.
	} {
		owner.exec(change)
		cat, err := setup.Describe(t.Context(), url)
		testkit.Check(t, err)
		for _, sql := range roleQueries() {
			view, reads := cat.Recording()
			got, want := ours.askWith(view, ann, sql, nil), api.ask(ann, sql, nil)
			if want.code != "" {
				want = answer{code: want.code}
			}
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("after %s, %s: got %v, want %v", change, sql, got, want)
			}
			if was, asked := last[sql]; asked && was.answer != fmt.Sprint(got) && !catalog.Differences(before, cat).Touches(was.reads) {
				t.Errorf("%s changed %s unnoticed", change, sql)
			}
			last[sql] = outcome{fmt.Sprint(got), reads}
		}
		before = cat
	}
}

func TestSessionUserIsNeverGuessed(t *testing.T) {
	db := sqltest.Open(t)
	for _, step := range []struct{ change, want string }{
		{"CREATE ROLE root LOGIN SUPERUSER; GRANT authenticated TO root", "where 0 logins"},
		{"CREATE ROLE api LOGIN; GRANT authenticated TO api", "api"},
		{"CREATE ROLE reports LOGIN; GRANT authenticated TO reports", "where 2 logins"},
		{"CREATE ROLE authenticator LOGIN NOINHERIT; GRANT authenticated TO authenticator", "authenticator"},
	} {
		db.Exec(step.change)
		if got := fmt.Sprint(fanlight{db}.ask(user{"authenticated", "{}"}, "SELECT session_user", nil)); !strings.Contains(got, step.want) {
			t.Errorf("after %s: got %s, want %s", step.change, got, step.want)
		}
	}
	older := db.Catalog().Clone()
	older.Release = 18
	for _, r := range older.Roles { // The setup of 0.2.0 described no login.
		r.Account.Login = false
	}
	if _, err := planner.Live(older, "authenticated", "SELECT pg_has_role('anon', 'member')"); err == nil || !strings.Contains(err.Error(), "fanlight setup") {
		t.Errorf("an older catalog gave %v", err)
	}
}
