package reach_test

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func executing(head, text string) string {
	return "CREATE FUNCTION " + head + " RETURNS text STABLE SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE x text; BEGIN EXECUTE " + text + " INTO x; RETURN x; END $$;"
}

func TestATableIsHeldThatABuiltTextNames(t *testing.T) {
	plan := func(table, functions string) error {
		cat := narrowed(sqltest.Open(t, schema, "CREATE TABLE "+table+" (id int PRIMARY KEY, name text)", functions+caller).Catalog())
		_, err := planner.Live(cat, "authenticated", "SELECT a FROM v")
		return err
	}
	testkit.Check(t, plan(`"Member"`, executing("f()", "format('SELECT name FROM %I', 'Member')")))
	testkit.Check(t, plan(`"Order Items"`, executing("f()", "'SELECT name FROM ' || quote_ident('Order Items')")))
	passed := executing("g(t text)", "format('SELECT name FROM %I', t)") + definer + "sql AS $$ SELECT g('seats') $$;"
	testkit.KnownBug(t, "query-execute-table-not-reached", plan("seats", passed))
}

func TestAValueBesideABuiltTextBringsNoTableOfItsName(t *testing.T) {
	const view = "CREATE VIEW v AS SELECT f('session') FROM jobs WHERE id = 'session'; GRANT SELECT ON v TO authenticated"
	if got := unheld(narrowed(sqltest.Open(t, schema, executing("f(wanted text)", "format('SELECT %L', wanted)"), view).Catalog())); len(got) != 3 {
		t.Errorf("only %q are not held", got)
	}
}
