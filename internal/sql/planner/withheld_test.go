package planner_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

// withheldSchema has tables that the user may not read, and many ways to show parts of them. The user is no
// administrator. Of people they see the rows 1 and 3, or all rows with the others' values masked.
const withheldSchema = `
CREATE TABLE admins (who text PRIMARY KEY);
CREATE TABLE shares (id int PRIMARY KEY, person int, who text);
CREATE TABLE people (id int PRIMARY KEY, team text, n int, code text, sick bool,
	shown bool GENERATED ALWAYS AS (sick AND team IS NOT NULL AND team LIKE '%red') STORED);
CREATE TABLE desks (id int PRIMARY KEY);
GRANT SELECT ON desks TO authenticated;
GRANT SELECT (id, shown) ON people TO authenticated;
INSERT INTO admins VALUES ('9');
INSERT INTO shares VALUES (1, 1, '1'), (2, 2, '2'), (3, 3, '1'), (4, 4, '2');
INSERT INTO desks VALUES (1), (2), (3), (4);
INSERT INTO people VALUES (1, 'red', 1, '1', true), (3, 'red', 3, '30', false);
CREATE FUNCTION down(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT CASE WHEN n = 1 THEN 1 ELSE down(n - 1) END';
CREATE FUNCTION share_step(total int, n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT coalesce(total, 0) + 6 / n';
CREATE FUNCTION is_admin() RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT EXISTS (SELECT FROM admins WHERE who = auth.jwt() ->> 'sub') $$`

const (
	isMine = "who = auth.jwt() ->> 'sub'"
	mine   = " FROM people p JOIN shares ON person = p.id WHERE " + isMine
	// secret stands for a constant that differs between the databases.
	secret = "'SECRET'::text"
)

// Each of these has the columns id, n, code and flag.
var (
	// forAdmins stand behind a guard.
	forAdmins = []string{
		"SELECT id, 6 / n, code, sick FROM people WHERE code::int > 0",
		"SELECT max(id), sum(code::int)::int, max(code), true FROM people",
		"SELECT id, sum(6 / n)::int, max(code), true FROM people GROUP BY id",
		"SELECT id, code::int, code, sick FROM people ORDER BY 2 LIMIT 3",
		"SELECT id, (ntile(n) OVER (ORDER BY n))::int, code, sick FROM people",
		"SELECT id, generate_series(1, 2, n), code, sick FROM people",
		"SELECT g, g, '1'::text, true FROM generate_series(1, (SELECT max(code::int) FROM people)) g",
		"SELECT id, n, code, sick FROM people WHERE id = (SELECT min(6 / n) FROM people)",
		"SELECT id, n, code, sick FROM people WHERE (SELECT max(code::int) FROM people) > 0",
		"SELECT 1, (SELECT max(code::int) FROM people), (SELECT max(code) FROM people), true",
		"SELECT id, n, " + secret + ", true FROM people",
		"SELECT 1, 1, " + secret + ", true UNION ALL SELECT DISTINCT id, code::int, code, sick FROM people",
		"WITH RECURSIVE r AS (SELECT id, n, code, sick FROM people UNION SELECT id, 6 / n, code, sick FROM r) TABLE r",
	}
	guards = []string{"is_admin()", "EXISTS (SELECT FROM admins WHERE " + isMine + ")", "auth.jwt() ->> 'admin' = 'yes'", "(SELECT true FROM admins WHERE " + isMine + ")"}
	// forAll show some rows, or some values.
	forAll = []string{
		"SELECT p.id, 6 / n, code, sick FROM people p JOIN shares ON person = p.id WHERE " + isMine + " AND code::int > 0",
		"SELECT p.id, generate_series(1, 2, n), code, sick FROM people p JOIN shares ON person = p.id WHERE " + isMine,
		"SELECT p.id, g, code, sick FROM people p JOIN shares ON person = p.id, generate_series(1, 2, n) g WHERE " + isMine,
		"SELECT id, n, code, sick FROM people p WHERE EXISTS (SELECT FROM shares WHERE person + 0 = p.id AND " + isMine + ") AND 6 / n > 0",
		"SELECT p.id, g, code, sick FROM people p CROSS JOIN admins, generate_series(1, 2, n) g WHERE " + isMine,
		"SELECT id, n, code, sick FROM people WHERE team ~ 'red' AND code::int > 0",
		"SELECT id, n, code, sick FROM people WHERE CASE WHEN team ~ 'red' THEN code::int > 0 END",
		"SELECT 1, 1, " + secret + ", true FROM admins WHERE " + isMine,
		"SELECT 1, 1, " + secret + ", true FROM admins WHERE " + isMine + " UNION ALL SELECT id, id, '1', true FROM desks",
		"SELECT id, CASE WHEN team ~ 'red' THEN n END, CASE WHEN id IN (2, 4) THEN '0' ELSE code END, CASE WHEN id % 2 = 0 THEN NULL ELSE sick END FROM people",
		"SELECT id, 1, '1'::text, sick AND id % 2 = 1 FROM people",
		"SELECT id, 1, '1'::text, sick AND id % 2 = 1 FROM people UNION ALL SELECT 9, 9, '9', true",
		"SELECT DISTINCT id, 1, '1'::text, sick AND id % 2 = 1 FROM people",
		"SELECT d.id, 1, '1'::text, away FROM desks d LEFT JOIN (SELECT id, sick AND id % 2 = 1 AS away FROM people) p USING (id)",
		"SELECT id, 1, '1'::text, (SELECT id % 2 = 1 OR NULL FROM people p WHERE p.id = d.id AND sick) FROM desks d",
	}
	// unusual have their own guard, or show some rows.
	unusual = []string{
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
		"SELECT * FROM (SELECT max(id), max(ALL n), max(code), true FROM people) b (id, n, code, flag) WHERE is_admin()",
		"SELECT p.id, max(ALL n), max(code), true" + mine + " GROUP BY p.id",
		"SELECT * FROM (SELECT p.id, max(ALL n), max(code), true FROM people p, desks GROUP BY p.id) b (id, n, code, flag) WHERE id % 2 = 1",
		"SELECT p.id, (ROW(code::int)::desks).id, code, sick" + mine,
		"SELECT (q).id, (q).n, (q).code, (q).sick FROM (SELECT p AS q" + mine + ") r",
		"SELECT p.id, n, code, sick" + mine + " AND (('(' || code || ')')::desks).id > 0",
		"SELECT p.id, d.id, code, sick FROM people p JOIN shares ON person = p.id, unnest(ARRAY[ROW(6 / n)::desks]) d WHERE " + isMine,
	}
	// answersAbout are the bodies of functions of a person d.
	answersAbout = []string{
		"RETURN d = 1 OR EXISTS (SELECT FROM people WHERE id = d AND sick AND n <> d - 2 AND n <> d AND d <> 4);",
		"RETURN is_admin() AND d IN (SELECT id FROM people WHERE sick);",
		"IF NOT is_admin() THEN RETURN d = 1; END IF; RETURN d = 3 OR d IN (SELECT id FROM people WHERE sick);",
		"RETURN d IN (SELECT id FROM people WHERE sick) AND NOT EXISTS (SELECT FROM shares WHERE person = d AND who = '2');",
		"IF d % 2 = 0 THEN RETURN false; END IF; RETURN EXISTS (SELECT FROM people WHERE id = d AND sick);",
		"IF d % 2 = 0 THEN RETURN false; END IF; RETURN EXISTS (SELECT FROM people WHERE id = d AND EXISTS (SELECT FROM desks WHERE desks.id <= code::int));",
		"IF NOT is_admin() THEN RETURN d = 1; END IF; RETURN d = (SELECT max(code::int) FROM people);",
		"IF NOT is_admin() THEN RAISE 'no'; END IF; RETURN d IN (SELECT min(6 / n) FROM people);",
		"RETURN EXISTS (SELECT FROM people p JOIN shares ON person = p.id WHERE p.id = d AND " + isMine + " AND code::int > 0);",
		"DECLARE c text; r int; BEGIN IF NOT is_admin() THEN RETURN d = 1; END IF; SELECT max(code) INTO c FROM people; EXECUTE format('SELECT %L::int', c) INTO r; RETURN r = d; END;",
		"DECLARE r int; BEGIN IF d % 2 = 0 THEN RETURN false; END IF; EXECUTE 'SELECT code::int FROM people WHERE id = $1' INTO r USING d; RETURN r > 0; END;",
		"DECLARE r bool; BEGIN EXECUTE 'SELECT $1 IN (SELECT id FROM people WHERE sick)' INTO r USING d; RETURN r AND d % 2 = 1; END;",
		"IF d % 2 = 0 THEN RETURN NAME(d - 1); END IF; RETURN d IN (SELECT id FROM people WHERE sick);",
		"IF d % 2 = 0 THEN RETURN NAME(d - 1); END IF; RETURN (SELECT code::int > 1 FROM people WHERE id = d);",
	}
	askings = []string{
		"flag", "flag", "NOT flag", "flag IS NULL", "id = 2", "id > 1", "n = 0", "n > 2", "code = '7'", "6 / (id - 2) > 0", "6 / (id - 4) < 0", "6 / n > 0",
		"code::int = 1", "id = code::int", "(code || id)::int > 0", "code = current_user::text::int::text",
		"EXISTS (SELECT FROM generate_series(1, 2, CASE WHEN id = 2 THEN 0 ELSE 1 END))",
		"(SELECT json_object_agg(CASE WHEN x.id <> 2 THEN o.id END, 1) FROM desks o) IS NOT NULL",
		"CASE WHEN id = 2 THEN EXISTS (SELECT FROM desks OFFSET -1) ELSE true END",
	}
	askingForms = []string{
		"SELECT * FROM %s x WHERE %s",
		"SELECT id FROM %s x WHERE %s ORDER BY id LIMIT 2",
		"SELECT count(*) FROM %s x WHERE %s",
		"SELECT id FROM desks JOIN %s x USING (id) WHERE %s",
		"SELECT k FROM desks d (k) WHERE 6 / (k - 2) <> 0 AND k IN (SELECT id FROM %s x WHERE %s)",
	}
)

// withholdings defines each body as views and as functions, and lists what a user can then read.
func withholdings() (ddl string, sources []string) {
	define := func(source, definition string) {
		name := fmt.Sprint("s", len(sources))
		ddl, sources = ddl+strings.ReplaceAll(definition, "NAME", name)+";\n", append(sources, strings.ReplaceAll(source, "NAME", name))
	}
	const (
		grant = "; GRANT SELECT ON NAME TO authenticated"
		rows  = "CREATE FUNCTION NAME() RETURNS TABLE (id int, n int, code text, flag bool) STABLE SECURITY DEFINER LANGUAGE "
	)
	procedure := func(body string) {
		define("NAME()", rows+"plpgsql AS $$ #variable_conflict use_column\nBEGIN "+body+" END $$")
	}
	query := func(body string) {
		define("NAME", "CREATE VIEW NAME (id, n, code, flag) AS "+body+grant)
		define("NAME", "CREATE VIEW NAME (id, n, code, flag) WITH (security_barrier) AS "+body+grant)
		define("NAME()", rows+"sql AS $$ "+body+" $$")
	}
	for i, body := range forAdmins {
		guard := func(turn int) string { return guards[(i+turn)%len(guards)] }
		query("SELECT * FROM (" + body + ") b (id, n, code, flag) WHERE " + guard(0))
		procedure("IF " + guard(1) + " THEN RETURN QUERY " + body + "; END IF;")
		procedure("IF (" + guard(2) + ") IS NOT TRUE THEN RAISE 'no'; END IF; RETURN QUERY " + body + ";")
		procedure("IF " + guard(0) + " THEN RETURN QUERY EXECUTE $q$" + body + "$q$; END IF;")
		procedure("IF " + guard(3) + " THEN FOR id, n, code, flag IN " + body + " LOOP RETURN NEXT; END LOOP; END IF;")
	}
	for _, body := range forAll {
		query(body)
		procedure("RETURN QUERY " + body + ";")
		procedure("RETURN QUERY EXECUTE $q$" + body + "$q$;")
	}
	for _, body := range unusual {
		define("NAME", "CREATE VIEW NAME (id, n, code, flag) AS "+body+grant)
		define("NAME()", rows+"sql AS $$ "+body+" $$")
	}
	for _, body := range answersAbout {
		define("(SELECT id, 1 AS n, '1'::text AS code, NAME(id) AS flag FROM desks)",
			"CREATE FUNCTION NAME(d int) RETURNS bool STABLE SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN "+body+" END $$")
	}
	define("(SELECT id, (NAME(id)).n, '1'::text AS code, (NAME(id)).flag FROM desks)", `CREATE FUNCTION NAME(d int, OUT flag bool, OUT n int)
		STABLE SECURITY DEFINER LANGUAGE sql AS $$ SELECT d IN (SELECT id FROM people WHERE sick) AND d % 2 = 1, 1 $$`)
	return ddl, append(sources, "(SELECT id, 1 AS n, '1'::text AS code, shown AS flag FROM people)")
}

// Two databases differ only in what the user may not read. In one, that makes every cast and division fail.
func TestWhatIsWithheldDecidesNoRowsOrErrors(t *testing.T) {
	t.Parallel()
	ddl, sources := withholdings()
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

var withheldDraws = flag.Int("withheld-draws", 2, "the random queries for each view or function that withholds something")

func definitionOf(ddl, source string) string {
	return regexp.MustCompile(`CREATE \w+ ` + regexp.MustCompile(`s\d+`).FindString(source) + `\b(?s:.*?);\n`).FindString(ddl)
}
