package planner_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// unseen has rows that the user sees, and perhaps others with zeros, bad casts and huge values. Each
// of unseenSources keeps those back in its own way.
func unseen(t *testing.T, others bool) *sqltest.DB {
	const (
		joined = "SELECT d.id, d.n, d.code, s.note FROM raw d JOIN shares s ON s.doc = d.id WHERE s.who = auth.jwt() ->> 'sub'"
		tested = " FROM raw WHERE id NOT IN (SELECT doc FROM shares WHERE who <> '1')"
		walk   = "WITH RECURSIVE w AS (SELECT * FROM raw WHERE id = 1 UNION SELECT d.* FROM raw d JOIN w ON d.id = w.id + 2 AND d.id < 4) TABLE w"
		result = " RETURNS TABLE (id int, n int, code text, note text) LANGUAGE sql STABLE SECURITY DEFINER AS "
	)
	db := sqltest.Open(t, `
		CREATE TABLE shares (doc int PRIMARY KEY, who text, note text);
		CREATE TABLE raw (id int PRIMARY KEY, n int, code text, note text);
		CREATE TABLE docs (id int PRIMARY KEY, n int, code text, note text);
		ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
		CREATE POLICY shared ON docs USING (id NOT IN (SELECT doc FROM shares WHERE who <> '1'));
		CREATE VIEW joined WITH (security_barrier) AS `+joined+`;
		CREATE VIEW casting WITH (security_barrier) AS SELECT DISTINCT id, code::int AS n, code, note`+tested+`;
		CREATE VIEW united WITH (security_barrier) AS SELECT id, 60 / n AS n, code, note`+tested+` UNION ALL SELECT 9, 9, '9', 'a';
		CREATE VIEW plain_joined AS `+joined+`;
		CREATE VIEW plain_tested AS SELECT *`+tested+`;
		CREATE VIEW plain_casting AS SELECT DISTINCT id, code::int AS n, code, note`+tested+`;
		CREATE VIEW plain_united AS SELECT id, 60 / n AS n, code, note`+tested+` UNION ALL SELECT 9, 9, '9', 'a';
		CREATE VIEW plain_filtered AS SELECT * FROM raw WHERE id % 2 = 1 AND id < 4;
		CREATE VIEW plain_unmatched AS SELECT d.* FROM raw d LEFT JOIN shares s ON s.doc = d.id AND s.who <> '1' WHERE s.doc IS NULL;
		CREATE VIEW plain_grouped AS SELECT id, n, code, note FROM raw GROUP BY 1, 2, 3, 4 HAVING min(id) IN (1, 3);
		CREATE VIEW plain_nested AS SELECT * FROM plain_joined WHERE id > 0;
		CREATE VIEW plain_sorted AS SELECT *`+tested+` ORDER BY code::int;
		CREATE VIEW sorted AS SELECT * FROM raw WHERE id > 0 ORDER BY code::int;
		CREATE VIEW over_sorted AS SELECT * FROM (SELECT * FROM sorted ORDER BY 6 / n) x WHERE id % 2 = 1 AND id < 4;
		GRANT SELECT ON plain_sorted, over_sorted TO authenticated;
		CREATE VIEW invoked WITH (security_invoker) AS SELECT * FROM plain_joined;
		GRANT SELECT ON plain_joined, plain_tested, plain_casting, plain_united, plain_filtered, plain_unmatched, plain_grouped, plain_nested, invoked TO authenticated;
		CREATE FUNCTION listed()`+result+`$$ `+joined+` $$;
		CREATE FUNCTION cast_rows()`+result+`$$ SELECT DISTINCT id, code::int, code, note`+tested+` $$;
		CREATE VIEW walked AS `+walk+`;
		CREATE FUNCTION walk()`+result+`$$ `+walk+` $$;
		CREATE FUNCTION looped() RETURNS SETOF raw LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
			DECLARE r raw; BEGIN FOR r IN SELECT * FROM raw LOOP IF r.id IN (1, 3) THEN RETURN NEXT r; END IF; END LOOP; END $$;
		CREATE FUNCTION handled() RETURNS SETOF raw LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
			BEGIN RETURN QUERY SELECT * FROM raw WHERE id IN ((auth.jwt() ->> 'sub')::int, 3); EXCEPTION WHEN OTHERS THEN RETURN; END $$;
		CREATE FUNCTION insists(code text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
			BEGIN RETURN code::int > 0; EXCEPTION WHEN OTHERS THEN RAISE 'no'; END $$;
		GRANT SELECT ON walked, shares, docs, joined, casting, united TO authenticated;
		INSERT INTO shares VALUES (1, '1', 'a'), (3, '1', 'b'), (2, '2', 'a'), (4, '2', 'b'), (5, '2', 'a');
		INSERT INTO raw VALUES (1, 1, '1', 'a'), (3, 3, '30', 'b')`)
	if others {
		db.Exec(`INSERT INTO raw VALUES (2, 0, 'secret', 'a'), (4, 2147483647, '99999999999', 'b'), (5, -2147483648, repeat('\', 99), 'a')`)
	}
	db.Exec(`INSERT INTO docs SELECT * FROM raw`)
	return db
}

var (
	unseenSources = []string{
		"docs", "docs", "joined", "casting", "united", "listed()", "cast_rows()", "invoked", "plain_sorted", "over_sorted",
		"walked", "walk()", "looped()", "handled()",
		"plain_joined", "plain_tested", "plain_casting", "plain_united", "plain_filtered", "plain_unmatched", "plain_grouped", "plain_nested",
	}
	pryings = []string{
		"id = 2", "id IN (4, 5)", "id > 1", "n > 2", "n <= 0", "code > '5'", "note = 'a'", "code LIKE 's%'",
		"6 / n > 0", "n + n > 0", "abs(n) > 0", "code::int > 0", "code::int = 30", "'x' LIKE code", "code ~ code", "repeat(code, n) <> ''",
		"note = current_user::text::int::text", "note IN ('a', current_user::text::int::text)", "n = (auth.jwt() ->> 'sub')::int",
		"code::tsquery @@ 'a'::tsvector", "to_tsvector(code) @@ 'secret'", "similarity(code, 'secret') > 0", "code % 'secret'",
		"jsonb_path_exists(to_jsonb(n), '$ ? (6 / @ > 0)')", "jsonb_path_match(to_jsonb(n), '6 / $')",
		"insists(code)", "EXISTS (WITH RECURSIVE r AS (SELECT n AS k UNION SELECT 6 / k FROM r) SELECT FROM r WHERE k = 2)",
		"md5(code) <> ''", "(n > 2 OR md5(note) = '')", "CASE WHEN n > 3 THEN md5(code) = '' ELSE true END",
		"EXISTS (SELECT FROM shares x WHERE x.doc = 6 / n)", "id IN (SELECT 6 / (doc - 2) FROM shares WHERE who = '2')",
		"note > current_user::text::int::text", "lower(note) = current_user::text::int::text", "note LIKE current_user::text::int::text",
		"note > (now() + interval '999999 years')::text", "(id = 2 AND note = current_user::text::int::text OR id = 4)",
	}
	pryingForms = []string{
		"SELECT id FROM %s WHERE %s",
		"SELECT id FROM %s WHERE %s ORDER BY 6 / n LIMIT 1",
		"SELECT sum(code::int), max(md5(code)) FROM %s WHERE %s",
		"SELECT g, (SELECT count(*) FROM %s WHERE id >= g AND %s) FROM generate_series(1, 2) g",
		"SELECT o.doc FROM (SELECT doc FROM shares) o JOIN %s ON id = o.doc WHERE %s",
		"SELECT id FROM %s JOIN (SELECT doc FROM shares WHERE 6 / (doc - 2) > 0) o ON o.doc = id AND n = 0 WHERE %s",
		"SELECT id FROM %s, LATERAL generate_series(1, code::int) g WHERE %s",
		"SELECT doc FROM (SELECT doc FROM shares) o LEFT JOIN %s ON id = doc AND %s",
		"SELECT count(*) FROM (SELECT id FROM %s WHERE %s ORDER BY code::int) x",
		"SELECT note, count(n) FROM (SELECT * FROM %s WHERE %s ORDER BY 6 / n) x GROUP BY note",
		"SELECT doc FROM shares WHERE doc IN (SELECT id FROM %s WHERE %s ORDER BY 6 / n)",
		"SELECT k FROM (SELECT DISTINCT code::int AS k FROM %s WHERE %s) x WHERE k > 1",
	}
)

// Rows, errors and the calls of a user's function are the same whatever rows are kept from the user.
func TestUnseenRowsLeaveNoTrace(t *testing.T) {
	without, with := unseen(t, false), unseen(t, true)
	r := rand.New(rand.NewPCG(1, 1))
	pick := func(list []string) string { return list[r.IntN(len(list))] }
	for range 3000 {
		conditions := []string{pick(pryings), pick(pryings), pick(pryings)}[r.IntN(3):]
		sql := fmt.Sprintf(pick(pryingForms), pick(unseenSources), strings.Join(conditions, " AND "))
		if a, b := observe(t, without, sql), observe(t, with, sql); a != b {
			t.Fatalf("%s\nalone:  %s\nbeside: %s", sql, a, b)
		}
	}
}

// observe gives what each live plan makes of a query, and how often a single run calls md5.
func observe(t *testing.T, db *sqltest.DB, sql string) (seen string) {
	user := sqlgen.User{Role: "authenticated", Claims: `{"sub": "1"}`}
	cat := withOwnAggregates(db.Catalog())
	q := live(t, cat, sql)
	for _, way := range q.Plans() {
		seen += fmt.Sprintln(run(t, db, q, way, user, nil))
		for _, scan := range way.Scans {
			for _, e := range scan.Where {
				if _, isSearch := e.(*plan.TrueOrFails); scan.Policy != nil && !isSearch && !plan.Harmless(e, nil) {
					t.Fatalf("%s goes before the policy, in %s", plan.Format(e, nil), sql)
				}
			}
		}
	}
	calls := 0
	text := value.Of(value.BaseText)
	spy := &builtin.Func{Name: "spy", Args: []value.Type{text}, Result: text, Infallible: true, Eval: func(args []value.Value) (value.Value, error) {
		calls++
		return args[0], nil
	}}
	options := planner.Options{Role: user.Role, Subscriber: true, Function: func(name string, _ []value.Type) *builtin.Func {
		return map[string]*builtin.Func{"md5": spy}[name]
	}}
	statements, err := parse.Statements(sql)
	testkit.Check(t, err)
	q, err = planner.Select(cat, options, statements[0].GetStmt())
	testkit.Check(t, err)
	return seen + fmt.Sprintln(run(t, db, q, q, user, nil)) + fmt.Sprint(calls, " calls")
}
