package planner_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

// The two databases of TestWhatIsWithheldDecidesNoRowsOrErrors, with the forms that it does not draw.
func TestWhatIsWithheldDecidesNothingInNewerForms(t *testing.T) {
	t.Parallel()
	const mine = " FROM people p JOIN shares ON person = p.id WHERE " + isMine
	bodies := []string{
		"SELECT * FROM (SELECT id, code::int, code, sick FROM people ORDER BY 2 FETCH FIRST 3 ROWS WITH TIES) b (id, n, code, flag) WHERE is_admin()",
		"SELECT * FROM (SELECT id, n, code, sick FROM people ORDER BY id LIMIT (SELECT max(code::int) FROM people)) b WHERE is_admin()",
		"SELECT * FROM (SELECT id, id, '1'::text, true FROM desks ORDER BY 1 LIMIT (SELECT min(n) - 1 FROM people)) b (id, n, code, flag) WHERE is_admin()",
		"SELECT * FROM (SELECT id, (count(*) OVER (ORDER BY code::int RANGE 1 PRECEDING))::int, code, sick FROM people) b WHERE is_admin()",
		"SELECT * FROM (SELECT max(id), regr_count(6 / n, code::int)::int, max(code), true FROM people) b (id, n, code, flag) WHERE is_admin()",
		"SELECT * FROM (SELECT id, j.v, code, sick FROM people, JSON_TABLE(to_jsonb(code), '$' COLUMNS (v int PATH '$' ERROR ON ERROR)) j) b WHERE is_admin()",
		"SELECT p.id, j.v, code, sick FROM people p JOIN shares ON person = p.id, JSON_TABLE(to_jsonb(code), '$' COLUMNS (v int PATH '$' ERROR ON ERROR)) j WHERE " + isMine,
		"SELECT p.id, j.v, code, sick FROM people p JOIN shares ON person = p.id, JSON_TABLE(code::jsonb, '$' COLUMNS (v int PATH '$')) j WHERE " + isMine,
		"SELECT p.id, n, code, sick" + mine + " AND JSON_VALUE(to_jsonb(code), '$' RETURNING int ERROR ON ERROR) > 0",
		"SELECT p.id, n, code, sick" + mine + " ORDER BY code::int FETCH FIRST 2 ROWS WITH TIES",
		"SELECT p.id, n, code, sick" + mine + " AND 6 / n > 0 ORDER BY 1 LIMIT (SELECT count(*) FROM desks)",
		"SELECT p.id, n, code, sick" + mine + " AND to_number(code, '99') > 0",
		"SELECT p.id, n, code, sick" + mine + " AND regexp_count('a', 'a', n) >= 0",
		"SELECT p.id, n, code, sick" + mine + " AND cardinality(trim_array(ARRAY[1, 2, 3], n - 1)) >= 0",
		"SELECT p.id, n, code, sick" + mine + " AND acosh(n) >= 0",
		"SELECT p.id, n, code, sick" + mine + " AND ('0a:00:00:00:00:' || lpad(code, 2, '0') || CASE n WHEN 0 THEN 'z' ELSE '' END)::macaddr IS NOT NULL",
		"SELECT p.id, down(n), code, sick" + mine,
		"SELECT p.id, n, code, sick" + mine + " AND down(n) >= 0",
	}
	ddl, sources := "CREATE FUNCTION down(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT CASE WHEN n = 1 THEN 1 ELSE down(n - 1) END';\n", []string{}
	define := func(source, definition string) {
		name := fmt.Sprint("s", len(sources))
		ddl, sources = ddl+strings.ReplaceAll(definition, "NAME", name)+";\n", append(sources, strings.ReplaceAll(source, "NAME", name))
	}
	const rows = "CREATE FUNCTION NAME() RETURNS TABLE (id int, n int, code text, flag bool) STABLE SECURITY DEFINER LANGUAGE "
	executed := func(guard, body string) {
		define("NAME()", rows+"plpgsql AS $$ BEGIN IF "+guard+" THEN RETURN QUERY EXECUTE $q$"+body+"$q$; END IF; END $$")
	}
	for _, body := range bodies {
		define("NAME", "CREATE VIEW NAME (id, n, code, flag) AS "+body+"; GRANT SELECT ON NAME TO authenticated")
		define("NAME()", rows+"sql AS $$ "+body+" $$")
	}
	for i, body := range forAdmins {
		executed(guards[i%len(guards)], body)
	}
	for _, body := range forAll {
		executed("true", body)
	}
	for _, body := range []string{
		"DECLARE c text; r int; BEGIN IF NOT is_admin() THEN RETURN d = 1; END IF; SELECT max(code) INTO c FROM people; EXECUTE format('SELECT %L::int', c) INTO r; RETURN r = d; END",
		"DECLARE r int; BEGIN IF d % 2 = 0 THEN RETURN false; END IF; EXECUTE 'SELECT code::int FROM people WHERE id = $1' INTO r USING d; RETURN r > 0; END",
		"DECLARE r bool; BEGIN EXECUTE 'SELECT $1 IN (SELECT id FROM people WHERE sick)' INTO r USING d; RETURN r AND d % 2 = 1; END",
		"BEGIN IF d % 2 = 0 THEN RETURN NAME(d - 1); END IF; RETURN d IN (SELECT id FROM people WHERE sick); END",
		"BEGIN IF d % 2 = 0 THEN RETURN NAME(d - 1); END IF; RETURN (SELECT code::int > 1 FROM people WHERE id = d); END",
	} {
		define("(SELECT id, 1 AS n, '1'::text AS code, NAME(id) AS flag FROM desks)", "CREATE FUNCTION NAME(d int) RETURNS bool STABLE SECURITY DEFINER LANGUAGE plpgsql AS $$ "+body+" $$")
	}
	tame := sqltest.Open(t, withheldSchema, strings.ReplaceAll(ddl, "SECRET", "7"), "INSERT INTO people VALUES (2, 'blue', 2, '7', false), (4, 'blue', 4, '8', false)")
	wild := sqltest.Open(t, withheldSchema, ddl, "INSERT INTO people VALUES (2, 'blue', 0, 'hidden', true), (4, NULL, 0, 'hidden', true)")
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	for _, source := range sources {
		queries := []string{"SELECT * FROM " + source + " x"}
		for _, condition := range []string{"6 / (id - 2) > 0 AND flag", "id = 2", "code::int = 1"} {
			queries = append(queries, fmt.Sprintf(askingForms[0], source, condition))
		}
		for range *withheldDraws {
			queries = append(queries, fmt.Sprintf(pick(askingForms), source, pick(askings)+pick([]string{" AND ", " AND ", " OR "})+pick(askings)))
		}
		for _, sql := range queries {
			if a, b := observe(t, tame, sql), observe(t, wild, sql); a != b {
				t.Errorf("%s\n%s\ntame: %s\nwild: %s", sql, definitionOf(ddl, source), a, b)
				break
			}
		}
	}
}
