package reach_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/reach"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const schema = `
	CREATE TABLE session (id text PRIMARY KEY, owner text NOT NULL, token text NOT NULL, loud text GENERATED ALWAYS AS (upper(token)) STORED);
	CREATE TABLE teams (team text PRIMARY KEY);
	CREATE TABLE jobs (id text PRIMARY KEY);
	GRANT SELECT ON jobs TO authenticated`

// narrowed gives a catalog that holds only what is needed.
func narrowed(cat *catalog.Catalog) *catalog.Catalog {
	narrow, needed := *cat, reach.Needed(cat, []string{"authenticated"})
	narrow.Tables = nil
	for _, t := range cat.Tables {
		table := *t
		table.Columns = nil
		for _, c := range t.Columns {
			column := *c
			column.Unheld = !needed.Has(c)
			table.Columns = append(table.Columns, &column)
		}
		narrow.Tables = append(narrow.Tables, &table)
	}
	return &narrow
}

func unheld(cat *catalog.Catalog) (names []string) {
	for _, c := range cat.TableNamed("public", "session").Columns {
		if c.Unheld {
			names = append(names, c.Name)
		}
	}
	return names
}

// A piece of a query says whether it lets anything read the token.
type piece struct {
	text   string
	spills bool
}

// In the pieces, @ stands for the row's name.
var (
	items = []piece{
		{"session @", false}, {"public.session AS @", false}, {"ONLY session @", false}, {`"session" /* , /* token */ * */ @`, false},
		{"teams, session @", false}, {"teams t JOIN session @ ON true", false}, {"(teams CROSS JOIN public.session @)", false},
		{"teams t LEFT JOIN teams u ON (true), session @", false}, {"(SELECT 1 AS one) u, session @", false}, {"session", false},
		{"session * @", false}, {"ONLY (session) @", false}, {"(session CROSS JOIN teams) @", false}, {"(SELECT * FROM session) @", true},
		{"(TABLE session) @", true}, {"(SELECT DISTINCT ON (id) * FROM session) @", true}, {"(SELECT 1 AS one, x.* FROM session x) @", true},
		{"session @ (id, x, owner)", true}, {"session @ NATURAL JOIN named", true},
	}
	values = []piece{
		{"@.owner", false}, {"OWNER -- token\n", false}, {`@."owner" || 'token' || E'\'token' || $q$ token $q$`, false},
		{"@.owner || (2 * 3)::text", false}, {"@.owner || (SELECT count(*) FROM teams)::text", false},
		{"@.token", true}, {`'"' || "token"`, true}, {"'--' || TOKEN", true}, {"@.loud", true}, {`U&"t\006fken"`, true},
		{"to_jsonb(@)::text", true}, {"to_jsonb(@.*)::text", true}, {"@.to_jsonb::text", true}, {"(@ IS DISTINCT FROM NULL)::text", true},
		{"jsonb_build_array(1, @)::text", true}, {"(NULL IS DISTINCT FROM @)::text", true}, {"trim(both FROM @::text)", true},
	}
	routes = []piece{
		{"CREATE VIEW v AS %s; GRANT SELECT ON v TO authenticated", false},
		{"CREATE VIEW w AS %s; CREATE VIEW v AS SELECT a FROM w; GRANT SELECT (a) ON v TO authenticated", false},
		{definer + "sql AS $f$ %s LIMIT 1 $f$;" + caller, false},
		{definer + "plpgsql AS $f$ BEGIN RETURN (%s LIMIT 1); END $f$;" + caller, false},
		{definer + "plpgsql AS $f$ DECLARE a text; BEGIN EXECUTE $e$ %s $e$ INTO a; RETURN a; END $f$;" + caller, false},
		{definer + "plpgsql AS $f$ DECLARE a text; BEGIN EXECUTE $e$ %s $e$ || '' INTO a; RETURN a; END $f$;" + caller, true},
		{"CREATE FUNCTION g() RETURNS text STABLE LANGUAGE sql AS $f$ %s LIMIT 1 $f$;" + definer + "sql AS 'SELECT g()';" + caller, false},
		{definer + "sql AS $f$ %s LIMIT 1 $f$; ALTER TABLE jobs ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON jobs USING (id = f());" +
			"CREATE VIEW v WITH (security_invoker) AS SELECT id AS a FROM jobs; GRANT SELECT ON v TO authenticated", false},
	}
)

const (
	definer = "CREATE FUNCTION f() RETURNS text STABLE SECURITY DEFINER LANGUAGE "
	caller  = "CREATE VIEW v AS SELECT f() AS a; GRANT SELECT ON v TO authenticated"
)

// The planner is the judge: whatever it serves with all columns, it serves with those that are needed.
func TestGeneratedTextsKeepWhatTheyReadAndLoseTheToken(t *testing.T) {
	db := sqltest.Open(t, schema, "CREATE TABLE named (token text PRIMARY KEY)")
	random, tried, served := rand.New(rand.NewPCG(1, 1)), 0, 0
	for _, item := range items {
		for _, value := range values {
			if item.spills && value.spills || item != items[0] && value != values[0] && random.IntN(4) > 0 {
				continue
			}
			tried++
			route, name := routes[random.IntN(len(routes))], []string{"s", `"S 1"`, "sessions"}[random.IntN(3)]
			if !strings.Contains(item.text, "@") {
				name = "session"
			}
			if strings.HasPrefix(value.text, "U&") || strings.Contains(value.text, ".to_jsonb") || strings.Contains(item.text, "(id, x") {
				route = routes[2] // PostgreSQL prints a view in plain words, and the stand-in checks it at once.
			}
			query := strings.ReplaceAll("SELECT "+value.text+" AS a FROM "+item.text, "@", name)
			sql := fmt.Sprintf(route.text, query)
			db.Exec("SET check_function_bodies = off", sql)
			wide := db.Catalog()
			narrow := narrowed(wide)
			if _, err := planner.Live(wide, "authenticated", "SELECT a FROM v"); err == nil {
				served++
				if _, err := planner.Live(narrow, "authenticated", "SELECT a FROM v"); err != nil {
					t.Errorf("%v, after:\n%s", err, sql)
				}
			}
			if got := unheld(narrow); !item.spills && !value.spills && !route.spills && !slices.Equal(got, []string{"token", "loud"}) {
				t.Errorf("the columns that are not held are %q, after:\n%s", got, sql)
			}
			db.Exec("DROP POLICY IF EXISTS own ON jobs; DROP VIEW IF EXISTS v; DROP VIEW IF EXISTS w; DROP FUNCTION IF EXISTS f; DROP FUNCTION IF EXISTS g")
		}
	}
	if served < tried*2/3 {
		t.Errorf("only %d of %d queries were served", served, tried)
	}
}

func TestWhatNoClientReachesAddsNoColumn(t *testing.T) {
	for sql, want := range map[string]string{
		"GRANT SELECT ON session TO authenticated":                                                                                "",
		definer + "plpgsql AS 'DECLARE r record; BEGIN SELECT INTO r * FROM session; RETURN r.id; END'":                           "",
		"GRANT SELECT (owner) ON session TO PUBLIC":                                                                               "token loud",
		"GRANT SELECT (loud) ON session TO authenticated":                                                                         "owner",
		"GRANT UPDATE ON session TO authenticated; GRANT SELECT ON session TO anon":                                               "owner token loud",
		"CREATE VIEW v AS SELECT token FROM session":                                                                              "owner token loud",
		"CREATE FUNCTION g() RETURNS text LANGUAGE sql AS 'SELECT token FROM session'":                                            "owner token loud",
		definer + "sql AS 'SELECT token FROM session'; REVOKE EXECUTE ON FUNCTION f FROM PUBLIC":                                  "owner token loud",
		definer + "sql AS 'DELETE FROM session WHERE token > id; UPDATE session SET token = id; SELECT owner FROM session'":       "owner token loud",
		"GRANT SELECT (id) ON session TO PUBLIC; ALTER TABLE session ENABLE ROW LEVEL SECURITY; " + policy + "SELECT" + usesOwner: "token loud",
		"GRANT SELECT (id) ON session TO PUBLIC; ALTER TABLE session ENABLE ROW LEVEL SECURITY; " + policy + "DELETE" + usesOwner: "owner token loud",
	} {
		cat := narrowed(sqltest.Open(t, schema, "SET check_function_bodies = off", sql).Catalog())
		if got := strings.Join(unheld(cat), " "); got != want {
			t.Errorf("after %s, the columns that are not held are %q, want %q", sql, got, want)
		}
	}
}

const policy, usesOwner = "CREATE POLICY own ON session FOR ", " USING (owner = 'ann')"

func TestAColumnThatIsNotHeldIsDeniedOrElseRefusedByName(t *testing.T) {
	cat := narrowed(sqltest.Open(t, schema, "GRANT SELECT (id) ON session TO authenticated; GRANT SELECT ON session TO anon; CREATE VIEW v AS SELECT token FROM session").Catalog())
	for _, sql := range []string{
		"SELECT token FROM session", "SELECT * FROM session", "SELECT to_jsonb(s) FROM session s", "SELECT id FROM session ORDER BY loud",
		"SELECT id FROM session WHERE EXISTS (SELECT FROM session s WHERE s.id = session.token)", "SELECT a.id FROM session a JOIN session b USING (token)",
	} {
		if _, err := planner.Live(cat, "authenticated", sql); err == nil || sqlerr.From(err).Code != sqlerr.InsufficientPrivilege {
			t.Errorf("%s: got %v, want a denial", sql, err)
		}
		if _, err := planner.Live(cat, "anon", sql); err == nil || sqlerr.From(err).Code != sqlerr.FeatureNotSupported || !strings.Contains(err.Error(), "of table session") {
			t.Errorf("%s, for a role that nodes do not serve: got %v, want a refusal that names the column", sql, err)
		}
	}
	if _, err := planner.Live(cat, "authenticated", "SELECT FROM v"); err == nil || sqlerr.From(err).Code != sqlerr.InsufficientPrivilege {
		t.Errorf("a view without a grant: got %v, want a denial", err)
	}
}

func TestAFunctionInFromGoesByItsOwnName(t *testing.T) {
	for _, query := range []string{
		"SELECT unnest.token_of FROM unnest(ARRAY['a'])", "SELECT unnest.token_of FROM pg_catalog.unnest(ARRAY['a'])",
		`SELECT "coalesce".token_of FROM coalesce('a')`, "SELECT text.token_of FROM CAST('a' AS text)",
		"SELECT u.token_of FROM unnest(ARRAY['a']) u", "SELECT (SELECT lower.token_of) FROM teams lower, LATERAL (SELECT lower.token_of FROM lower('a')) s",
		"SELECT j.row_token FROM jobs a JOIN jobs b USING (id) AS j",
	} {
		db := sqltest.Open(t, schema, "SET check_function_bodies = off",
			"CREATE FUNCTION row_token(record) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(token) FROM session); END'",
			"CREATE FUNCTION token_of(text) RETURNS text STABLE LANGUAGE sql AS 'SELECT max(token) FROM session'", definer+"sql AS $$"+query+"$$")
		if _, err := planner.Live(narrowed(db.Catalog()), "authenticated", "SELECT f()"); err != nil {
			t.Errorf("%s: %v", query, err)
		}
	}
}
