package reach_test

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

func TestATableIsHeldThatAnyLiteralOfABuiltTextNames(t *testing.T) {
	runs := func(head, text string) string {
		return "CREATE FUNCTION " + head + " RETURNS text STABLE SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE x text; BEGIN EXECUTE " + text + " INTO x; RETURN x; END $$;"
	}
	gives := func(head, value string) string {
		return "CREATE FUNCTION " + head + " RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT " + value + " $$;"
	}
	const named = "format('SELECT name FROM %I', t)"
	for _, c := range []struct{ table, functions string }{
		{`"Member"`, runs("f()", "format('SELECT name FROM %I', 'Member')")},
		{`"Order Items"`, runs("f()", "'SELECT name FROM ' || quote_ident('Order Items')")},
		{"seats", gives("base()", "'SELECT name FROM seats'") + runs("f()", "base() || ' LIMIT 1'")},
		{"seats", gives("tab()", "'seats'") + gives("base()", "'SELECT name FROM ' || tab()") + runs("f()", "base()")},
		{"seats", runs("f(t text DEFAULT 'seats')", named)},
		{"seats", runs("g(t text)", named) + definer + "sql AS $$ SELECT g('seats') $$;"},
		{"seats", runs("g(t text)", named) + gives("h(t text)", "g(t)") + gives("tab()", "'seats'") + definer + "sql AS $$ SELECT h(tab()) $$;"},
	} {
		cat := narrowed(sqltest.Open(t, schema, "CREATE TABLE "+c.table+" (id int PRIMARY KEY, name text)", c.functions+caller).Catalog())
		if _, err := planner.Live(cat, "authenticated", "SELECT a FROM v"); err != nil || len(unheld(cat)) != 3 {
			t.Errorf("got %v, and %q of another table are not held, after:\n%s", err, unheld(cat), c.functions)
		}
	}
	const bystander = "CREATE VIEW w AS SELECT f() = 'session' AS a; GRANT SELECT ON w TO authenticated"
	if got := unheld(narrowed(sqltest.Open(t, schema, runs("f()", "'SELECT ' || 1"), bystander).Catalog())); len(got) != 3 {
		t.Errorf("only %q are not held, though the literal cannot reach the text", got)
	}
}
