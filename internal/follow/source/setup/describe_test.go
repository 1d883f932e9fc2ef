package setup

import (
	"context"
	"net/url"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestDescribeGivesAnyLoginTheCatalogOfNodes(t *testing.T) {
	t.Parallel()
	owner := pgtest.Start(t).URL()
	pgtest.Exec(t, owner, `CREATE ROLE visitor LOGIN PASSWORD 'visitor'; CREATE ROLE staff;
		CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN code AS text CHECK (VALUE <> '');
		CREATE TABLE jobs (id int PRIMARY KEY, name code, mood mood); CREATE TABLE keyless (n int);
		CREATE INDEX ON jobs (name DESC); CREATE VIEW names AS SELECT name FROM jobs; GRANT SELECT (id) ON jobs TO staff;
		CREATE POLICY recent ON jobs TO staff USING (auth.role() = name AND now() > date '2020-02-03' + interval '1 day');
		ALTER ROLE visitor SET DateStyle = 'German'; ALTER ROLE visitor SET IntervalStyle = 'iso_8601'`)
	visitor, err := url.Parse(owner)
	if err != nil {
		t.Fatal(err)
	}
	visitor.User = url.UserPassword("visitor", "visitor")
	describe := func(url string) *catalog.Catalog {
		t.Helper()
		cat, err := Describe(t.Context(), url)
		if err != nil {
			t.Fatal(err)
		}
		// What setup itself adds is left out.
		cat.Roles = slices.DeleteFunc(cat.Roles, func(r *catalog.Role) bool { return r.Name == "fanlight_postgres" })
		// So is what the visitor's own settings hide.
		for _, name := range []string{"datestyle", catalog.DateStyleAtLogin, "intervalstyle"} {
			delete(cat.Settings, name)
		}
		return cat
	}

	unprepared := describe(visitor.String())
	if installed, err := Installed(t.Context(), owner); installed || err != nil {
		t.Fatalf("describing left the database prepared: %v, %v", installed, err)
	}
	engine, err := Install(t.Context(), owner, Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, login := range []string{owner, engine, visitor.String()} {
		if diff := cmp.Diff(unprepared, describe(login), cmpopts.IgnoreUnexported(catalog.Catalog{})); diff != "" {
			t.Errorf("the catalog (-unprepared +prepared):\n%s", diff)
		}
	}
	pgtest.Exec(t, owner, "GRANT staff TO visitor")
	if !describe(owner).Authority("visitor").Has("staff") {
		t.Error("a membership that no node has noticed yet is missing")
	}
}

func TestUcsBasicIsDescribedAlikeOnEveryVersion(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	install(t, db, Options{})
	const described = `SELECT string_agg(jsonb_strip_nulls(fanlight.describe_collation(to_jsonb(c)))::text, ' ' ORDER BY collname)
		FROM pg_collation c WHERE collname IN ('C', 'ucs_basic')`
	const want = `{"locale": "C", "provider": "libc"} {"locale": "C", "provider": "builtin"}`
	if got := queryText(t, pgtest.Connect(t, db), described); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestNoDefaultIsAssumedForASettingThatTheNodesLoginHides(t *testing.T) {
	t.Parallel()
	db, owner := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, db, "ALTER ROLE app SET search_path = public, extensions; ALTER ROLE CURRENT_USER SET search_path = public, extensions")
	if install(t, owner, Options{}) != owner {
		t.Fatal("nodes have a role of their own")
	}
	for login, want := range map[string]bool{owner: true, db: false} {
		for _, describe := range []func(context.Context, string) (*catalog.Catalog, error){Describe, DescribeInstalled} {
			cat, err := describe(t.Context(), login)
			if err != nil {
				t.Fatal(err)
			}
			if got := cat.Settings["search_path"].Withheld; got != want {
				t.Errorf("for %s, the search path is withheld: %t", login, got)
			}
		}
	}
}

// A session keeps an empty value of each custom setting that it has ever set, and nodes describe from any of theirs.
func TestADescriptionIsTheSameWhateverANodesSessionHasSet(t *testing.T) {
	t.Parallel()
	owner := pgtest.Start(t).URL()
	pgtest.Exec(t, owner, `ALTER DATABASE postgres SET fanlight.tenant = 'acme';
		CREATE FUNCTION tenant() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('fanlight.tenant') $$`)
	engine, err := Install(t.Context(), owner, Options{})
	testkit.Check(t, err)
	conn := pgtest.Connect(t, engine)
	var before, after catalog.Catalog
	var set int
	testkit.Check(t, conn.QueryRow(t.Context(), "SELECT fanlight.described_settings()").Scan(&before))
	testkit.Check(t, conn.QueryRow(t.Context(), `SELECT count(set_config(found[1], '1', true))
		FROM pg_proc, regexp_matches(pg_get_functiondef(oid), 'current_setting\(''(fanlight\.\w+)''', 'g') found
		WHERE pronamespace = to_regnamespace('fanlight')`).Scan(&set))
	testkit.Check(t, conn.QueryRow(t.Context(), "SELECT fanlight.described_settings()").Scan(&after))
	if diff := cmp.Diff(before.Settings, after.Settings); diff != "" || set == 0 {
		t.Errorf("after %d settings were set (-before +after):\n%s", set, diff)
	}
	if got := after.Settings["fanlight.tenant"].Value; got != "acme" {
		t.Errorf("the application's own setting is %q", got)
	}
}

func TestADescriptionBeforeTheSetupRefusesWhatItsLoginWillNotServe(t *testing.T) {
	t.Parallel()
	db, owner := pgtest.Start(t).NewOwnedDatabase(t)
	pgtest.Exec(t, db, "ALTER ROLE "+textOf(t, owner, "SELECT concat(current_user)")+" NOBYPASSRLS")
	pgtest.Exec(t, db, "CREATE TABLE others (id int PRIMARY KEY); GRANT SELECT ON others TO authenticated")
	pgtest.Exec(t, owner, `CREATE TABLE plain (id int PRIMARY KEY); CREATE TABLE forced (id int PRIMARY KEY);
		ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; GRANT SELECT ON plain, forced TO authenticated`)
	refused := func(url string) (names string) {
		cat, err := Describe(t.Context(), url)
		testkit.Check(t, err)
		for _, table := range cat.Tables {
			if table.Schema == "public" && table.Unsupported != "" {
				names += table.Name + " "
			}
		}
		return names
	}
	forSuperuser, before := refused(db), refused(owner)
	install(t, owner, Options{})
	if after := refused(owner); forSuperuser != "" || before != after || after != "others forced " {
		t.Errorf("a superuser is refused %q, and the owner %q before the setup and %q after it", forSuperuser, before, after)
	}
}
