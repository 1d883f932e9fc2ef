package fence

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/planner"
)

func (r *rig) handle(query string) {
	r.exec(fmt.Sprintf(`CREATE OR REPLACE FUNCTION handles() RETURNS bool LANGUAGE plpgsql STABLE AS $$
		BEGIN RETURN EXISTS (%s); EXCEPTION WHEN undefined_table OR undefined_function THEN RETURN false; END $$`, query))
	r.settle()
}

func TestNoPlanRestsOnAnAbsenceThatIsNotSearchedFor(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE SEQUENCE early.tickets; CREATE INDEX by_code ON teams (code)")
	for query, refusal := range map[string]string{
		`SELECT FROM U&"\0065mbargo"`:                         "does not spell out",
		`SELECT FROM U&"\0061udit".teams`:                     "does not spell out",
		`SELECT U&"\0068eld"(1)`:                              "does not spell out",
		"SELECT FROM by_code":                                 "the index or sequence by_code",
		"SELECT FROM tickets":                                 "the index or sequence tickets",
		`SELECT FROM "Embargo", audit.EMBARGO`:                "",
		"SELECT pg_has_role('ghost', 'member')":               "pg_has_role beside a handler",
		"SELECT pg_has_role(code::name, 'member') FROM teams": "pg_has_role beside a handler",
		"SELECT pg_has_role('staff', 'member')":               "",
		"SELECT 1 LIKE 2":                                     "",
		"SELECT n(q) FROM (SELECT 1 AS n) q":                  "",
	} {
		r.handle(query)
		_, err := planner.Live(r.account.catalog, "authenticated", "SELECT handles()")
		if (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%s gave %v", query, err)
		}
	}
	if _, err := planner.Live(r.account.catalog, "authenticated", "SELECT n(q) FROM (SELECT 1 AS n) q"); !strings.Contains(fmt.Sprint(err), "in place of (…).n") {
		t.Errorf("a subquery's field gave %v", err)
	}
}

// Each case has the queries in doubt, and then its transactions, all between two ticks.
func TestTheSearchForMissingNamesDoubtsNoOtherQuery(t *testing.T) {
	r := parallelRig(t)
	const handler, reader = "SELECT handles()", "SELECT id FROM teams"
	r.exec("CREATE TABLE early.embargo ()")
	r.handle("SELECT FROM embargo, public.teams")
	for _, c := range [][]string{
		{"", "CREATE TABLE staging (id serial PRIMARY KEY)", "DROP TABLE staging"},
		{"", "CREATE TEMP TABLE embargo ()", "DROP TABLE pg_temp.embargo"},
		{"", "BEGIN; CREATE TABLE early.teams ()"},
		{"", "ROLLBACK"},
		{"", "DROP TABLE early.embargo"},
		{"", "ANALYZE notes", "CREATE TEMP TABLE scratch ()", "DROP TABLE scratch"},
		{handler, "CREATE TABLE embargo ()", "DROP TABLE embargo"},
	} {
		if r.exec(c[1:]...); strings.Join(r.doubted(handler, reader), ", ") != c[0] {
			t.Errorf("after %q, other queries than %q are in doubt", c[1:], c[0])
		}
	}
}

func TestARoleThatCameAndWentIsDoubted(t *testing.T) {
	r := parallelRig(t)
	asking := []string{
		"SELECT pg_has_role(code::name, 'member') FROM teams", "SELECT CASE WHEN id = 1 THEN pg_has_role('ghost', 'member') END FROM teams",
	}
	queries := append([]string{"SELECT pg_has_role('staff', 'member')", "SELECT id FROM notes"}, asking...)
	for _, steps := range [][]string{{"CREATE ROLE ghost", "DROP ROLE ghost"}, {"ALTER ROLE barred RENAME TO ghost", "ALTER ROLE ghost RENAME TO barred"}} {
		if r.exec(steps...); !slices.Equal(r.doubted(queries...), asking) {
			t.Errorf("after %q, other queries are in doubt than those that ask which roles exist", steps)
		}
		r.settle()
	}
	r.wantDoubted(false, asking[0], "CREATE ROLE ghost; DROP ROLE ghost")
}

func TestWhatCameAndWentUnderABuiltNameIsDoubted(t *testing.T) {
	r := parallelRig(t)
	r.exec(`CREATE FUNCTION counts(before text, after text) RETURNS int LANGUAGE plpgsql STABLE AS $$
		DECLARE n int; BEGIN EXECUTE before || 'gh' || 'ost' || after INTO n; RETURN n; END $$`)
	const guarded, sound = "SELECT CASE WHEN id = 1 THEN counts('SELECT %s', '%s') END FROM teams", "SELECT counts('SELECT 1 AS ', '')"
	for _, c := range [][4]string{
		{"1 FROM ", "", "TABLE ghost ()", "TABLE ghost"},
		{"", "()", "FUNCTION ghost() RETURNS int RETURN 1", "FUNCTION ghost"},
		{"1::", "", "DOMAIN ghost int", "DOMAIN ghost"},
		{"length(NULL::text COLLATE ", ")", "COLLATION ghost (locale = 'C')", "COLLATION ghost"},
		{"", ".f()", "SCHEMA ghost", "SCHEMA ghost"},
	} {
		r.letGo()
		r.exec("VACUUM (INDEX_CLEANUP on) pg_class, pg_type, pg_proc, pg_collation, pg_namespace")
		r.settle()
		query := fmt.Sprintf(guarded, c[0], c[1])
		r.wantServed(true, query)
		r.wantDoubted(false, query, "CREATE TEMP TABLE ghost ()", "DROP TABLE ghost")
		if r.exec("CREATE "+c[2], "DROP "+c[3]); !slices.Equal(r.doubted(query, sound), []string{query}) {
			t.Errorf("after a %s, other queries are in doubt than the one that misses it", c[3])
		}
	}
}
