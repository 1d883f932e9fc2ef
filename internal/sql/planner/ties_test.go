package planner_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// wantRows takes queries, each with the VALUES that it gives in that order.
func wantRows(t *testing.T, db *sqltest.DB, cases map[string]string) {
	t.Helper()
	for sql, rows := range cases {
		live(t, db.Catalog(), sql)
		if got, want := outcome(db, sql), outcome(db, "VALUES "+rows); got != want {
			t.Errorf("%s gives %s, want %s", sql, got, want)
		}
	}
}

func TestAllReadersOfAWithQueryOrAGroupSeeTheSameRows(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		for _, body := range []string{
			"WITH x AS (SELECT name, phone, row_number() OVER (ORDER BY team) n FROM people) SELECT a.name, b.phone FROM x a JOIN x b USING (n)",
			"WITH x AS (SELECT DISTINCT ON (team) name, phone FROM people) SELECT a.name, b.phone FROM x a, x b",
			"WITH x AS (SELECT name, phone FROM people ORDER BY team LIMIT 1) SELECT lower(a.name) AS name, b.phone FROM x a, x b",
			"WITH x AS (SELECT name, phone FROM people LIMIT 1), y AS (TABLE x) SELECT a.name, b.phone FROM y a, x b, y c",
			"WITH x AS (SELECT array_agg(name) l, array_agg(phone) m FROM people) SELECT a.l[1] AS name, b.m[1] phone FROM x a, x b",
			"WITH x AS (SELECT name, phone FROM people) SELECT (SELECT name FROM x LIMIT 1) AS name, (SELECT phone FROM x LIMIT 1) phone",
			"WITH x AS (SELECT name, phone FROM people LIMIT 3) SELECT p.name, q.phone FROM (SELECT name FROM x LIMIT 1) p, (SELECT phone FROM x LIMIT 1) q",
			"WITH x AS (SELECT name, phone FROM people ORDER BY team) SELECT unnest(ARRAY(SELECT name FROM x)) AS name, unnest(ARRAY(SELECT phone FROM x)) phone",
			"SELECT unnest(array_agg(name)) AS name, unnest(array_agg(phone)) phone FROM people",
		} {
			db := sqltest.Open(t, `CREATE TABLE people (id int `+key+`, team int, name text, phone text);
				INSERT INTO people VALUES (1, 1, 'ann', '9ann'), (2, 1, 'bob', '1bob'), (3, 1, 'cy', '5cy');
				CREATE VIEW v AS `+body+`; GRANT SELECT ON v TO authenticated`)
			paired := func(rows string) {
				wantRows(t, db, map[string]string{"SELECT bool_and(name = substr(phone, 2)) FROM " + rows: "(true)"})
			}
			paired("v")
			for _, columns := range []string{"(team, name, phone)", ""} {
				db.Exec("GRANT SELECT " + columns + " ON people TO authenticated")
				paired("(" + body + ") v")
			}
		}
	}
}

func TestASubqueryThatIsComputedTwiceChoosesTheSameRows(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		db := sqltest.Open(t, `CREATE TABLE visits (id int `+key+`, job int, tech text, state text);
			INSERT INTO visits VALUES (1, 7, 'ann', 'open'), (2, 7, 'bob', 'done')`)
		for _, columns := range []string{"(job, tech, state)", ""} {
			db.Exec("GRANT SELECT " + columns + " ON visits TO authenticated")
			for _, rows := range []string{"(SELECT DISTINCT ON (job) tech, state FROM visits) l", "(SELECT tech, state FROM visits ORDER BY -job LIMIT 1) l"} {
				wantRows(t, db, map[string]string{
					"SELECT tech, count(*) OVER () FROM " + rows + " WHERE state = 'open' LIMIT 5":                         "('ann', 1)",
					"SELECT tech, s FROM " + rows + " FULL JOIN (VALUES ('open'), ('done')) v (s) ON s = state ORDER BY s": "(NULL, 'done'), ('ann', 'open')",
					"SELECT tech, count(*) FROM " + rows + " WHERE state = 'open' GROUP BY ROLLUP (tech) ORDER BY 1":       "('ann', 1), (NULL, 1)",
				})
			}
		}
	}
}

func TestAFunctionsRowsKeepTheirOrderBesideAHiddenKey(t *testing.T) {
	db := sqltest.Open(t, strings.ReplaceAll(`
		CREATE TABLE routes (id int PRIMARY KEY, name text, stops text[]);
		INSERT INTO routes VALUES (2, 'north', '{c,a,b}'), (1, 'south', '{z,y}');
		CREATE VIEW mine AS SELECT name, stops FROM routes;
		GRANT SELECT ON mine TO authenticated;
		CREATE FUNCTION stops_of(wanted int) RETURNS SETOF text DEFINED 'SELECT unnest(stops) FROM routes WHERE id = wanted';
		CREATE FUNCTION first_stop(wanted int) RETURNS text DEFINED 'SELECT s FROM routes, unnest(stops) s WHERE id = wanted'`,
		"DEFINED", "LANGUAGE sql STABLE SECURITY DEFINER AS"))
	wantRows(t, db, map[string]string{
		"SELECT ARRAY(SELECT unnest(stops) FROM mine) IN ('{c,a,b,z,y}', '{z,y,c,a,b}')":                   "(true)",
		"SELECT ARRAY(SELECT s FROM mine LEFT JOIN unnest(stops) s ON true LIMIT 2) IN ('{c,a}', '{z,y}')": "(true)",
		"SELECT string_agg(upper(s), '') FROM mine, unnest(stops) s GROUP BY name ORDER BY name":           "('CAB'), ('ZY')",
		"SELECT s FROM mine, unnest(stops) s WHERE name = 'north' ORDER BY row_number() OVER ()":           "('c'), ('a'), ('b')",
		"SELECT ARRAY(SELECT stops_of(2))::text, first_stop(2)":                                            "('{c,a,b}', 'c')",
	})
}

func TestAUnionHasItsSidesInTurnBesideAHiddenKey(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE overrides (id int PRIMARY KEY, access text);
		INSERT INTO overrides VALUES (1, 'deny');
		CREATE VIEW mine AS SELECT access FROM overrides;
		CREATE VIEW either AS SELECT access FROM overrides UNION ALL SELECT 'allow';
		GRANT SELECT ON mine, either TO authenticated;
		CREATE FUNCTION my_access() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT access FROM overrides UNION ALL SELECT 'allow' LIMIT 1 $$`)
	db.Exec(`CREATE TABLE scores (id int PRIMARY KEY, n int); INSERT INTO scores VALUES (1, 5); GRANT SELECT (id) ON scores TO authenticated;
		CREATE FUNCTION best() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT max(n) FROM scores GROUP BY n UNION ALL SELECT 0 LIMIT 1'`)
	wantRows(t, db, map[string]string{
		"SELECT best()":                              "(5)",
		"SELECT my_access()":                         "('deny')",
		"TABLE either LIMIT 1":                       "('deny')",
		"SELECT string_agg(access, ' ') FROM either": "('deny allow')",
		"SELECT 'z' UNION ALL SELECT 'y' UNION ALL TABLE mine UNION ALL (SELECT 'b' UNION ALL SELECT 'a')": "('z'), ('y'), ('deny'), ('b'), ('a')",
	})
}

func TestARepeatedUnionOverATableWithoutAKeyHasItsSidesInTurn(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE overrides (access text);
		CREATE TABLE docs (id int PRIMARY KEY);
		INSERT INTO overrides VALUES ('deny');
		INSERT INTO docs VALUES (1);
		GRANT SELECT ON overrides, docs TO authenticated;
		ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
		CREATE POLICY allowed ON docs USING ((SELECT access FROM overrides UNION ALL SELECT 'allow' LIMIT 1) = 'allow')`)
	wantRows(t, db, map[string]string{
		"SELECT count(n) FROM (SELECT count(*) OVER () n FROM docs) d":                        "(0)",
		"WITH x AS (TABLE overrides UNION ALL SELECT 'allow' LIMIT 1) SELECT * FROM x a, x b": "('deny', 'deny')",
	})
}

func TestTiesRankNothingThatIsShownOnlyInPart(t *testing.T) {
	for _, body := range []string{
		"WITH x AS (SELECT name, salary, row_number() OVER () n FROM staff) SELECT upper(name), n, (SELECT salary FROM x WHERE name = 'a') FROM x",
		"WITH x AS (SELECT salary, name, row_number() OVER () n FROM staff) SELECT upper(x.name), x.n, me.salary FROM x, x me WHERE me.name = 'a'",
		"SELECT upper(tag), 0, 0 FROM staff, jsonb_array_elements(doc) item, jsonb_array_elements_text(item -> 1) tag",
	} {
		db := sqltest.Open(t, `CREATE TABLE staff (id int PRIMARY KEY, salary int, name text, doc jsonb);
			INSERT INTO staff SELECT n, n, substr('cfahdbge', n, 1) FROM generate_series(1, 8) n;
			UPDATE staff SET doc = jsonb_build_array(jsonb_build_array(salary, jsonb_build_array(name)));
			CREATE VIEW v (name, n, mine) AS `+body+`; GRANT SELECT ON v TO authenticated`)
		wantRows(t, db, map[string]string{"SELECT string_agg(name, '' ORDER BY n) = 'CFAHDBGE' FROM v": "(false)"})
	}
}

func TestTwoReadersOfAUnionWithoutAKeySeeTheSameRows(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 9), (2, 8); GRANT SELECT ON t TO authenticated")
	for _, rows := range []string{"TABLE t UNION ALL TABLE t OFFSET 3", "TABLE t UNION ALL VALUES (0, 10), (10, 0) LIMIT 1"} {
		wantRows(t, db, map[string]string{"WITH x AS (" + rows + ") SELECT p.a + q.b FROM x p, x q": "(10)"})
	}
}

func TestTwoReadersOfColumnsThatCanFailSeeTheSameRows(t *testing.T) {
	const body = "WITH x AS (SELECT a::int, b::int FROM t UNION ALL SELECT 0, 0 LIMIT 1) SELECT p.a + q.b FROM x p, x q"
	db := sqltest.Open(t, `CREATE TABLE t (a text, b text); INSERT INTO t SELECT n, 10 - n FROM generate_series(1, 9) n;
		CREATE VIEW v AS `+body+`; GRANT SELECT ON v TO authenticated`)
	wantRows(t, db, map[string]string{"TABLE v": "(10)"})
	db.Exec("GRANT SELECT ON t TO authenticated")
	wantRows(t, db, map[string]string{body: "(10)", "TABLE v": "(10)"})
}

func TestTwoReadersOfLateralRowsSeeTheSameRows(t *testing.T) {
	db := sqltest.Open(t, `CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT n * 7 % 13, n, 10 - n FROM generate_series(1, 6) n;
		CREATE TABLE guarded (id int PRIMARY KEY, a int, b int); INSERT INTO guarded TABLE t;
		ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; GRANT SELECT ON guarded TO authenticated`)
	for _, body := range []string{
		"WITH x AS (SELECT l.* FROM t, LATERAL (SELECT b::text::int, a::text::int UNION ALL SELECT 0, 10) l (a, b) LIMIT 1) SELECT p.a, q.b FROM x p, x q",
		"WITH x AS (SELECT g.* FROM (TABLE guarded) g, LATERAL (SELECT FROM t WHERE t.a = g.a ORDER BY t.b) l LIMIT 1) SELECT p.a, q.b FROM x p, x q",
		"WITH x AS (SELECT a::text::int, b::text::int FROM t GROUP BY ROLLUP (1, 2) HAVING count(*) = 1 AND b::text::int > 0 LIMIT 1) SELECT p.a, q.b FROM x p, x q",
		"WITH x AS (TABLE guarded) SELECT p.a + 0 AS a, q.b FROM (SELECT a FROM x LIMIT 1) p JOIN t ON t.a = p.a, (SELECT b FROM x LIMIT 1) q",
	} {
		db.Exec("CREATE OR REPLACE VIEW v AS " + body + "; GRANT SELECT ON v TO authenticated")
		wantRows(t, db, map[string]string{"SELECT a + b FROM v": "(10)"})
	}
}

func TestTwoReadersOfAWindowsColumnsSeeTheSameRows(t *testing.T) {
	db := sqltest.Open(t, `CREATE TABLE t (id int PRIMARY KEY, g int, a int); INSERT INTO t SELECT n, n % 2, n * 37 % 97 FROM generate_series(1, 9) n;
		CREATE VIEW v AS SELECT g, lag(a, 1, 50) OVER w AS a, lag(100 - a, 1, 50) OVER w AS b FROM t WINDOW w AS (ORDER BY id); GRANT SELECT ON v TO authenticated`)
	wantRows(t, db, map[string]string{
		"WITH x AS (SELECT *, row_number() OVER (ORDER BY g) n FROM v) SELECT DISTINCT p.a + q.b FROM x p JOIN x q USING (n)": "(100)",
		"WITH x AS (TABLE v ORDER BY g LIMIT 1) SELECT (SELECT a FROM x) + (SELECT b FROM x)":                                 "(100)",
	})
}

func TestAFunctionOfAListOfRowsWithoutColumnsIsPlanned(t *testing.T) {
	db := sqltest.Open(t, `CREATE TABLE jobs (id int PRIMARY KEY);
		CREATE VIEW v AS SELECT (SELECT json_agg(t) FROM (SELECT (SELECT count(*) FROM jobs) n) t)::jsonb AS stats; GRANT SELECT ON v TO authenticated`)
	wantRows(t, db, map[string]string{"SELECT stats::text FROM v": `('[{"n": 0}]')`})
}

func TestPagesOfViewsOverTablesWithPoliciesFollowTheirKeys(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE cust (id int PRIMARY KEY, name text); CREATE TABLE job (id int PRIMARY KEY, org int, cust int, at int, title text);
		ALTER TABLE cust ENABLE ROW LEVEL SECURITY; ALTER TABLE job ENABLE ROW LEVEL SECURITY;
		CREATE VIEW labels AS SELECT name || title AS label FROM cust JOIN job ON cust.id = job.cust;
		CREATE VIEW counts AS SELECT job.id, at, count(*) FROM job JOIN cust ON cust.name = title GROUP BY org, job.id;
		CREATE VIEW firsts AS SELECT split_part(string_agg(name || title, ','), ',', 1) FROM cust JOIN job ON cust.id = job.cust;
		GRANT SELECT ON cust, job, labels, counts, firsts TO authenticated`).Catalog()
	live(t, cat, "TABLE firsts")
	for _, sql := range []string{"TABLE labels LIMIT 5", "TABLE counts ORDER BY at DESC LIMIT 5"} {
		if text := plan.Explain(live(t, cat, sql)); !strings.Contains(text, "streamed limit") {
			t.Errorf("%s reads the whole join:\n%s", sql, text)
		}
	}
}

func TestALongUnionOfFunctionsIsPlanned(t *testing.T) {
	cat := sqltest.Open(t, "CREATE TABLE t (id int PRIMARY KEY, a int, l int[]); GRANT SELECT (a, l) ON t TO authenticated").Catalog()
	const side = "SELECT a, n FROM t, unnest(l) n"
	live(t, cat, "WITH x AS ("+strings.Repeat(side+" UNION ALL ", 60)+side+" LIMIT 3) SELECT * FROM x p, x q")
}

func TestTwoLimitedReadersOfANumberedQuerySeeTheSameRows(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		db := sqltest.Open(t, `CREATE TABLE t (id int `+key+`, g int, a int, b int); INSERT INTO t SELECT n, n % 2, n, 100 - n FROM generate_series(1, 12) n;
			CREATE VIEW v AS WITH x AS (SELECT a, b, row_number() OVER (ORDER BY g) r FROM t)
				SELECT p.a + 0 a, q.b FROM (SELECT a, r FROM x ORDER BY r LIMIT 2) p JOIN (SELECT b, r FROM x ORDER BY r LIMIT 3) q USING (r);
			GRANT SELECT ON v TO authenticated`)
		wantRows(t, db, map[string]string{"SELECT a + b FROM v": "(100), (100)"})
	}
}

func TestUnionsListsAndFunctionsKeepTheirOrderInsideEachOther(t *testing.T) {
	db := sqltest.Open(t, `CREATE TABLE t (id int PRIMARY KEY, a int, b int, l int[]); INSERT INTO t VALUES (2, 1, 9, '{7,3,5}'), (1, 2, 8, '{6,4}');
		GRANT SELECT (a, b, l) ON t TO authenticated`)
	for sql, rows := range map[string]string{
		"SELECT n FROM t, LATERAL (SELECT b UNION ALL SELECT a UNION ALL SELECT 5) u (n) WHERE a = 1":    "9,1,5",
		"SELECT n FROM t, LATERAL (VALUES (b), (a)) u (n) WHERE a = 1 LIMIT 1":                           "9",
		"SELECT n FROM t, LATERAL (VALUES ((SELECT b)), (a)) u (n) WHERE a = 1":                          "9,1",
		"SELECT b FROM t WHERE a = 1 UNION ALL VALUES (3), (1), (2)":                                     "9,3,1,2",
		"SELECT 8 UNION ALL (SELECT 6 UNION ALL SELECT unnest(l) FROM t WHERE a = 1) UNION ALL SELECT 0": "8,6,7,3,5,0",
		"SELECT n FROM t, unnest(l) n UNION ALL SELECT 0 LIMIT 4":                                        "7,3,5,6",
	} {
		wantRows(t, db, map[string]string{
			sql: "(" + strings.ReplaceAll(rows, ",", "), (") + ")",
			"WITH x (n) AS (" + sql + "), y AS (SELECT string_agg(n::text, ',') s FROM x) SELECT p.s, q.s FROM y p, y q": "('" + rows + "', '" + rows + "')",
		})
	}
}

func TestWhatNobodyReadsBreaksNoTies(t *testing.T) {
	db := sqltest.Open(t, "CREATE TABLE t (a int); INSERT INTO t VALUES (3), (4); GRANT SELECT ON t TO authenticated")
	wantRows(t, db, map[string]string{
		"SELECT cardinality(p) FROM (SELECT array_agg(a) p, array_agg(z) q FROM (SELECT a, 1 / (a - 3) z FROM t UNION ALL SELECT 1, 1) y) w": "(3)",
	})
}

func TestWindowsOverWindowsArePlanned(t *testing.T) {
	sql := "SELECT 1::numeric AS n"
	for range 18 {
		sql = "WITH x AS (" + sql + ") SELECT sum(n) OVER () AS n FROM x"
	}
	wantRows(t, sqltest.Open(t), map[string]string{sql: "(1)"})
}

func TestNtileCountsFromItsFirstArgumentThatIsNotNull(t *testing.T) {
	wantRows(t, sqltest.Open(t), map[string]string{
		"SELECT ntile(nullif(n, 1)) OVER (ORDER BY n) FROM generate_series(1, 4) n": "(NULL), (1), (1), (2)",
	})
}

func TestTiesMakeNoPageHoldItsTable(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE big (id int PRIMARY KEY, g int, at int, body text); CREATE TABLE small (id int PRIMARY KEY, label text);
		CREATE TABLE public_big (id int PRIMARY KEY, g int);
		CREATE VIEW some_of AS SELECT g, at FROM big;
		CREATE VIEW twice AS SELECT id, label FROM small UNION ALL SELECT id, label FROM small;
		CREATE VIEW latest AS SELECT DISTINCT ON (g) g, at, upper(body) AS body FROM big ORDER BY g, id DESC;
		CREATE VIEW labels AS SELECT l.label FROM big, LATERAL (SELECT label FROM small WHERE id > big.g ORDER BY label LIMIT 2) l;
		CREATE VIEW joined AS SELECT label FROM public_big JOIN small ON small.id + 1 = g;
		CREATE VIEW tested AS SELECT big.id FROM big JOIN small ON small.id = g AND body::int IN (SELECT id FROM small) WHERE body::int > (SELECT min(id) FROM small);
		GRANT SELECT ON public_big, some_of, twice, latest, labels, joined, tested TO authenticated`).Catalog()
	for _, sql := range []string{
		"SELECT b.id, label FROM public_big b LEFT JOIN twice ON twice.id = g LIMIT 3",
		"WITH x AS (SELECT *, row_number() OVER (ORDER BY at DESC) FROM some_of ORDER BY at DESC LIMIT 3) SELECT *, (SELECT max(at) FROM x) FROM x",
		"TABLE labels LIMIT 3",
		"TABLE joined LIMIT 3",
	} {
		if live(t, cat, sql).Scans[0].Order == nil {
			t.Errorf("%s reads its first table to the end", sql)
		}
	}
	const body = 3
	for _, sql := range []string{"SELECT at FROM public_big LEFT JOIN latest USING (g)", "WITH x AS (TABLE latest) SELECT at FROM x"} {
		if slices.ContainsFunc(live(t, cat, sql).Scans, func(s *plan.Scan) bool { return slices.Contains(s.Reads, body) }) {
			t.Errorf("%s holds a column that nothing reads", sql)
		}
	}
	if text := plan.Explain(live(t, cat, "TABLE tested")); !strings.Contains(text, "attempt (error of evaluated(plan 1()))") {
		t.Errorf("a subquery that reads no row is tried for each:\n%s", text)
	}
}

func TestTwoUnorderedListsPairWhateverTheKey(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		db := sqltest.Open(t, `CREATE TABLE t (id int `+key+`, a int, b int, g int); INSERT INTO t SELECT n, n * 7 % 13, 100 - n * 7 % 13, n % 2 FROM generate_series(1, 12) n;
			CREATE VIEW v AS SELECT a, b, g FROM t; CREATE VIEW twice AS SELECT a, b, g FROM t UNION ALL SELECT a, b, g FROM t;
			CREATE VIEW joined AS SELECT x.a, x.b, y.g FROM t x JOIN t y USING (g); CREATE VIEW grouped AS SELECT min(a) a, max(b) b, min(g) g FROM t GROUP BY id;
			CREATE FUNCTION f() RETURNS TABLE (a int, b int, g int) LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT a, b, g FROM t';
			GRANT SELECT ON v, twice, joined, grouped TO authenticated`)
		for _, columns := range []string{"(a, b, g)", ""} {
			db.Exec("GRANT SELECT " + columns + " ON t TO authenticated")
			for _, rows := range []string{"t", "v", "twice", "joined", "grouped", "f()", "v WHERE g = 1", "t JOIN (SELECT g FROM v) o USING (g)", "(SELECT DISTINCT a, b FROM v) d"} {
				wantRows(t, db, map[string]string{"SELECT ARRAY(SELECT a FROM " + rows + ") = ARRAY(SELECT 100 - b FROM " + rows + ")": "(true)"})
			}
		}
	}
}
