package fence

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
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
	var wrong error
	if r.exec("CREATE ROLE ghost", "DROP ROLE ghost"); r.doubted("SELECT pg_has_role(code::name, 'member') FROM teams") == nil {
		wrong = errors.New("a query that asks about any role is trusted")
	}
	testkit.KnownBug(t, "catalog-handler-misses-passing-table", wrong)
}
