package fence

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// Each case has a query, what it needs, and then the transactions that change its answer, all between two ticks.
func TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn(t *testing.T) {
	t.Parallel()
	const swap = " RENAME ATTRIBUTE a TO c; ALTER TYPE duo RENAME ATTRIBUTE b TO a; ALTER TYPE duo RENAME ATTRIBUTE c TO b"
	const swapColumns = "ALTER TABLE duo RENAME a TO c; ALTER TABLE duo RENAME b TO a; ALTER TABLE duo RENAME c TO b"
	const both = "; CREATE FUNCTION two() RETURNS duo LANGUAGE sql STABLE AS 'SELECT 1, 2'"
	server := pgtest.Start(t, "autovacuum=off")
	for name, c := range map[string][]string{
		"an heir leaves": {"SELECT count(*) FROM bare",
			"CREATE TABLE bare (); CREATE TABLE heir () INHERITS (bare); GRANT SELECT ON bare TO authenticated", "ALTER TABLE heir NO INHERIT bare"},
		"a second sequence of a name": {"SELECT FROM early.teams",
			"CREATE SCHEMA far; CREATE SEQUENCE far.teams; GRANT USAGE ON SCHEMA early TO PUBLIC", "CREATE SEQUENCE early.teams"},
		"a sequence's schema is on the path for a while": {"SELECT FROM teams",
			"CREATE SEQUENCE early.teams", "ALTER SCHEMA early RENAME TO authenticated", "ALTER SCHEMA authenticated RENAME TO early"},
		"an index's schema is on the path for a while": {"SELECT FROM teams",
			"CREATE TABLE early.t (n int); CREATE INDEX teams ON early.t (n)", "ALTER SCHEMA early RENAME TO authenticated", "ALTER SCHEMA authenticated RENAME TO early"},
		"a role owns the database for a while": {"SELECT FROM teams",
			"ALTER SCHEMA early OWNER TO pg_database_owner; ALTER DATABASE THIS SET search_path = early, public",
			"ALTER DATABASE THIS OWNER TO authenticated", "ALTER DATABASE THIS OWNER TO postgres"},
		"a result's fields swap and swap back":  {"SELECT a FROM two()", "CREATE TYPE duo AS (a int, b int)" + both, "ALTER TYPE duo" + swap, "ALTER TYPE duo" + swap},
		"a result's columns swap and swap back": {"SELECT a FROM two()", "CREATE TABLE duo (a int, b int)" + both, swapColumns, swapColumns},
		"a handler meets a passing grant": {"SELECT banned()", `CREATE FUNCTION banned() RETURNS bool LANGUAGE plpgsql STABLE AS $$
			BEGIN RETURN EXISTS (SELECT FROM private); EXCEPTION WHEN insufficient_privilege THEN RETURN false; END $$`,
			"GRANT SELECT ON private TO authenticated", "REVOKE SELECT ON private FROM authenticated"},
		"a function joins an extension": {"SELECT shown(1)", "CREATE EXTENSION unaccent", "ALTER EXTENSION unaccent ADD FUNCTION shown"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.exec(c[1])
			r.settle()
			if r.exec(c[2:]...); r.doubted(c[0]) == nil {
				t.Errorf("%s is trusted", c[0])
			}
			r.wantTruth()
		})
	}
}

// The sum of one row's role and database is the other's.
func TestTwoFirstSettingsDoNotCancelOut(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE ROLE visitor", `UPDATE pg_authid SET oid = 'clerk'::regrole::oid::int8 + (SELECT oid::int8 FROM pg_database WHERE datname = 'THIS')
		WHERE rolname = 'visitor'`)
	r.settle()
	r.exec("ALTER ROLE clerk IN DATABASE THIS SET search_path = early; ALTER ROLE visitor SET search_path = early")
	if got := r.findings(); got != "@clerk @visitor" {
		t.Errorf("found %q", got)
	}
}

func TestAViewThatJoinsAnExtensionStaysWhatItWas(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE EXTENSION unaccent")
	r.settle()
	for _, step := range []string{"ALTER EXTENSION unaccent ADD VIEW recent", "ALTER TABLE teams ADD motto text", "CREATE FUNCTION unrelated() RETURNS int RETURN 1"} {
		if r.exec(step); r.doubted("SELECT id FROM recent") != nil || r.account.catalog.View("public", "recent") == nil {
			t.Errorf("%s has disturbed the view", step)
		}
		r.wantTruth()
	}
}

func TestAGrantOnTheDatabaseDoubtsNobody(t *testing.T) {
	r := parallelRig(t)
	r.exec("GRANT CREATE ON DATABASE THIS TO clerk")
	check(t, r.nothingFound())
}

// The catalog comes before the commit that filled in the column, and the parent's readers are not in doubt.
func TestAPartitionsColumnHasNoNullsOnlyIfItsParentsHasNone(t *testing.T) {
	r := parallelRig(t)
	r.exec("ALTER TABLE visits ADD n int")
	for _, table := range []string{"visits_30", "visits"} {
		r.exec("ALTER TABLE visits_30 ALTER n DROP NOT NULL", "ALTER TABLE "+table+" ALTER n SET NOT NULL")
		r.findings()
		if trusted := r.account.catalog.TableNamed("public", "visits_30").Columns[1].NotNull; trusted != (table == "visits") {
			t.Errorf("with a constraint on %s, the partition's is trusted: %v", table, trusted)
		}
	}
}
