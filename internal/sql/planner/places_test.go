package planner_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// numberLists each give the numbers n from 1 to 30 in turn. Some have a label, which may tell a part of n.
var numberLists = []string{
	"SELECT n, 0 label FROM generate_series(1, 30) n",
	"SELECT n, n % 2 label FROM generate_series(1, (SELECT max(id) FROM bands)) n",
	"SELECT n, CASE WHEN now() < '2001-01-01' THEN n END label FROM generate_series(1, 30) n",
	"SELECT extract(year FROM d)::int - 2000 n, to_char(d, 'Mon') label FROM generate_series((SELECT min(since) FROM settings), '2030-01-01', '1 year') d",
	"SELECT extract(year FROM d)::int - 2000 n, to_char(d, 'Mon DD') label FROM settings, generate_series(since, until, '1 year') d",
	"SELECT n, numbers[n] * 0 label FROM settings, generate_subscripts(numbers, 1) n",
	"SELECT n::int, x * 0 label FROM settings, unnest(numbers) WITH ORDINALITY u (x, n)",
	"SELECT n::int, x label FROM unnest(array_fill(0, '{30}')) WITH ORDINALITY u (x, n)",
	"SELECT (row_number() OVER ())::int n, 0 label FROM settings, unnest(numbers)",
	"SELECT (row_number() OVER ())::int n, 0 label FROM bands",
	"SELECT (row_number() OVER (ORDER BY id / 99))::int n, id / 99 label FROM bands",
	"SELECT (sum(one) OVER (PARTITION BY one ROWS UNBOUNDED PRECEDING))::int n, 0 label FROM settings, bands",
	"SELECT n, 0 label FROM settings, unnest(ARRAY[one + 10, one + 11, one + 12, one + 13, one + 14, one + 15] || '{17,18,19,20,21,22}'::int[]) n",
	"SELECT n, 0 label FROM unnest(coalesce((SELECT numbers FROM settings WHERE one = 0), '{11,12,13,14,15,16,17,18,19,20,21,22}')) n",
	"SELECT n, cardinality(l) label FROM (SELECT array_agg(i) l FROM generate_series(1, 30) i) a, unnest(l) n",
	"SELECT n, l::text label FROM (SELECT array_agg(i) l FROM generate_series(1, 30) i) a, unnest(l) n",
	"SELECT n, 0 label FROM settings, LATERAL (VALUES (one + 10), (12), (13), (14), (15), (16), (17), (18), (19), (20), (21), (22)) v (n)",
	"SELECT generate_series(1, 30) n, unnest('{1}'::int[]) label",
	"SELECT b n, 0 label FROM generate_series(1, 30) a, generate_series(1, 30) b WHERE a = b",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, 0 UNION ALL SELECT n + 1, label * 2 FROM l WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, 0 UNION ALL SELECT n + 1, label + 0 FROM l WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (n, m) AS (SELECT 1, 2 UNION ALL SELECT m, n + 2 FROM l WHERE n < 30) SELECT n, 0 label FROM l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, 0 UNION ALL SELECT n + one, 0 FROM l, settings WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, 0 UNION ALL SELECT id, 0 FROM l JOIN bands ON id = n + 1) TABLE l",
	"WITH RECURSIVE l (n, m) AS (SELECT 1, 2 UNION ALL SELECT id, id + 1 FROM l JOIN bands ON id = m) SELECT n, 0 label FROM l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, 1 UNION ALL SELECT n + 1, one FROM l JOIN settings ON one = label WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, (SELECT min(id) FROM bands WHERE id < 0) UNION ALL SELECT n + 1, label + 1 FROM l WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, 'infinity'::date UNION ALL SELECT n + 1, label + 1 FROM l WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (n, label) AS (SELECT 1, '00:00'::time UNION ALL SELECT n + 1, label + interval '1 day' FROM l WHERE n < 30) TABLE l",
	"WITH RECURSIVE l (p) AS (SELECT ARRAY[one] FROM settings UNION ALL SELECT p || one FROM l, settings WHERE cardinality(p) < 30) SELECT cardinality(p) n, 0 label FROM l",
	"SELECT n, 'infinity'::date + n label FROM generate_series(1, 30) n",
	"SELECT n + one - 1 n, 0 label FROM settings, generate_series(1, 30) n WHERE one = 1",
	"SELECT n, blank::date + n label FROM settings, generate_series(1, 30) n WHERE one = 1",
	"WITH RECURSIVE l (n, label) AS (SELECT one, blank::date FROM settings WHERE one = 1 UNION ALL SELECT n + 1, label + 1 FROM l WHERE n < 30) TABLE l",
	"SELECT n, json_build_object('a', n, 'a', 0)::jsonb label FROM generate_series(1, 30) n",
	"SELECT n, json_build_object('a', n, 'a', one)::jsonb label FROM settings, generate_series(1, 30) n",
	"SELECT n, jsonb_build_object('1', n, 1, 0) label FROM generate_series(1, 30) n",
	"SELECT n, to_jsonb(r) label FROM settings, generate_series(1, 30) n, LATERAL (SELECT n a, one a) r",
}

// lookUps each give, for the rows of a LIST, the name whose salary is n.
var lookUps = []string{
	"SELECT name, n, label FROM (LIST) l JOIN staff ON salary = n",
	"SELECT name, n, label FROM (LIST) l LEFT JOIN staff ON salary - n = 0",
	"SELECT (SELECT name FROM staff WHERE salary = n) AS name, n, label FROM (LIST) l",
	"SELECT (SELECT jsonb_object_agg(salary, name) FROM staff) ->> n::text AS name, n, label FROM (LIST) l",
	"SELECT names[array_position(pay, n)] AS name, n, label FROM (LIST) l, (SELECT array_agg(name) names, array_agg(salary) pay FROM staff) s",
	"SELECT repeat(name, 1 - sign(abs(salary - n))::int) AS name, n, label FROM (LIST) l, staff",
	"SELECT name, n, label FROM (LIST) l, staff, generate_series(n, salary) a, generate_series(salary, n) b",
	"SELECT name, n, label FROM (LIST) l, staff WHERE EXISTS (SELECT n INTERSECT SELECT salary)",
	"SELECT name, n, label FROM (LIST) l, staff, LATERAL (SELECT count(*) c FROM (SELECT FROM generate_series(1, salary) OFFSET n - 1) o) c WHERE c = 1",
	"SELECT name, n, label FROM (LIST) l, LATERAL (SELECT ROW(n, name)::payslip a, ROW(salary, name)::payslip b, name FROM staff OFFSET 0) s WHERE a = b",
	"SELECT name, n, label FROM (LIST) l JOIN generate_series(1, 30) m ON m = n LEFT JOIN staff ON salary = m",
}

// ownLists give what a look-up does, from a list that is made of the hidden rows.
var ownLists = []string{
	"SELECT value AS name, key::int n, 0 label FROM jsonb_each_text((SELECT jsonb_object_agg(salary, name) FROM staff))",
	"SELECT value AS name, key::int n, 0 label FROM (SELECT jsonb_object(array_agg(salary::text), array_agg(name)) o FROM staff) s, jsonb_each_text(o)",
	"SELECT v #>> '{}' AS name, 0 n, 0 label FROM jsonb_array_elements((SELECT jsonb_path_query_array(jsonb_object_agg(salary, name), '$.*') FROM staff)) v",
	"SELECT o ->> n::text AS name, n, 0 label FROM (SELECT max(salary) top, jsonb_object_agg(salary, name) o FROM staff) s, generate_series(1, top) n",
	"SELECT name, n, 0 label FROM staff s, generate_series(1, 30 + 0 * id) n WHERE n = salary",
	"SELECT doc ->> (n + id - 1)::text AS name, n, 0 label FROM generate_series(1, 30) n, roster WHERE id = 1",
	"WITH RECURSIVE l AS (SELECT doc, id n FROM roster WHERE id = 1 UNION ALL SELECT doc, n + 1 FROM l WHERE n < 30) SELECT doc ->> n::text AS name, n, 0 label FROM l",
	"SELECT s.name, n, 0 label FROM staff s, generate_series(1, 30 + 0 * s.id) n, keyless k, bands b WHERE n = s.salary AND k.name = s.name AND b.id = s.id",
	"SELECT s.name, n, 0 label FROM staff s, generate_series(1, 30 + 0 * s.id) n, badges b WHERE n = s.salary AND b.owner = s.id",
	`SELECT s.name, n, 0 label FROM staff s, generate_series(1, 30 + 0 * s.id) n, badges b, bands c
		WHERE n = s.salary AND s.id = coalesce(b.owner, c.id) AND c.id = b.id AND s.id IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)`,
	"SELECT name, x n, 0 label FROM staff s, unnest(marks) x, badges b WHERE x = 1 AND b.owner = s.id AND s.team = 1",
	"SELECT (SELECT name FROM staff WHERE salary = n) AS name, n, 0 label FROM unnest((SELECT array_agg(DISTINCT salary) FROM staff)) n",
	"SELECT right(x, 1) AS name, left(x, 2)::int n, 0 label FROM unnest((SELECT array_agg(DISTINCT salary || name) FROM staff)) x",
	"SELECT name, c n, 0 label FROM (SELECT name, x, count(*) OVER (ORDER BY i) c FROM staff, unnest(marks) WITH ORDINALITY u (x, i)) w WHERE x = 1",
	`SELECT name, c n, 0 label FROM (SELECT name, x, count(*) OVER (ORDER BY i) c FROM settings FULL JOIN staff ON id = 1 AND id = one,
		unnest(marks) WITH ORDINALITY u (x, i)) w WHERE x = 1`,
	`WITH RECURSIVE l (name, n, team) AS (SELECT name, salary, team FROM staff UNION ALL SELECT name, n - 1, team FROM l JOIN settings ON one = team WHERE n > 0)
		SELECT name, n, n label FROM l WHERE n = 0`,
	`SELECT name, n, n label FROM (SELECT n, string_agg(name, '') OVER (ORDER BY team) AS name FROM generate_series(1, 30) n JOIN staff ON salary = n) w
		WHERE n = 11`,
	"SELECT name, n, n label FROM (SELECT rank() OVER (ORDER BY salary) n, string_agg(name, '') OVER () AS name FROM staff) w WHERE n = 1",
	"SELECT array_agg(name)::text AS name, 0 n, json_object_agg(n, 0)::jsonb label FROM generate_series(1, 30) n JOIN staff ON salary = n",
	"WITH RECURSIVE l (name, n) AS (SELECT name, salary FROM staff UNION ALL SELECT name, n - 1 FROM l WHERE n > 0) SELECT name, n, n label FROM l WHERE n = 0",
	"WITH RECURSIVE l (name, n) AS (SELECT '', 10 UNION ALL SELECT s.name, salary FROM l JOIN staff s ON salary = n + 1) SELECT name, n, 0 label FROM l",
	`WITH RECURSIVE l (name, n) AS (SELECT '', 10 UNION ALL SELECT o ->> n::text, n + 1 FROM l, (SELECT jsonb_object_agg(salary, name) o FROM staff) s WHERE n < 30)
		SELECT name, n, 0 label FROM l`,
}

// masks each show the names of some ROWS, and seem to show n.
var masks = []string{
	"SELECT name, 0 FROM (ROWS) r",
	"SELECT name, label FROM (ROWS) r",
	"SELECT name, label FROM (ROWS) r WHERE name <> ''",
	"SELECT name, n / 100 FROM (ROWS) r",
	"SELECT name, n::text || (SELECT blank FROM settings) FROM (ROWS) r",
	"SELECT name, m FROM (ROWS) r LEFT JOIN LATERAL (SELECT n m) x ON name = '-'",
	"SELECT name, (SELECT n WHERE name = '-') FROM (ROWS) r",
	"SELECT name, m FROM (ROWS) r, LATERAL (SELECT n WHERE name = '-' UNION ALL SELECT 0) x (m)",
	"SELECT name, m FROM (ROWS) r, LATERAL (SELECT array_agg(n + one * 0) FROM settings WHERE one = 0) x (m)",
	"SELECT name, jsonb_build_object('n', n, 'n', 0) FROM (ROWS) r",
	"SELECT string_agg(name, ''), array_agg(n ORDER BY n) FROM (ROWS) r",
	"SELECT (array_agg(name) FILTER (WHERE name <> ''))::text, array_agg(n) FROM (ROWS) r",
	"SELECT names, n FROM (SELECT string_agg(name, '') OVER () names, n FROM (ROWS) r) w ORDER BY n LIMIT 1",
}

// Two databases differ only in who earns what. Wherever a view shows the same rows of both, its order must not tell them apart.
// A hashed order differs by chance, so each is averaged over some secrets.
func TestPlacesTellNoPermutationOfAHiddenColumn(t *testing.T) {
	t.Parallel()
	const secrets, schema = 6, `ALTER TABLE staff DROP doc, ADD team int DEFAULT 1, ADD marks int[];
		CREATE TABLE badges (id int PRIMARY KEY, owner int); INSERT INTO badges SELECT id, id FROM staff;
		CREATE TABLE settings (one int PRIMARY KEY, since timestamp, until timestamp, numbers int[], blank text);
		INSERT INTO settings VALUES (1, '2001-01-01', '2030-01-01', array_fill(7, '{30}'), NULL)`
	// The second has the odd salaries in reverse, and the even ones.
	const swap, mark = "UPDATE staff SET salary = 34 - salary - 2 * (salary % 2)", "UPDATE staff SET marks = array_fill(0, ARRAY[salary]) || 1"
	const roster = "CREATE TABLE roster (id int PRIMARY KEY, doc jsonb); INSERT INTO roster SELECT 1, jsonb_object_agg(salary, name) FROM staff"
	dbs := []*sqltest.DB{sqltest.Open(t, staffSchema, schema, mark, roster), sqltest.Open(t, staffSchema, schema, swap, mark, roster)}
	random, compared := rand.New(rand.NewPCG(*orderSeed, 3)), 0
	count := (len(numberLists) + len(ownLists)) * max(1, *orderDraws/2)
	for i := range count {
		rows := slices.Concat(numberLists, ownLists)[i%(len(numberLists)+len(ownLists))]
		if slices.Contains(numberLists, rows) {
			rows = strings.Replace(lookUps[random.IntN(len(lookUps))], "LIST", rows, 1)
		}
		mask := masks[random.IntN(len(masks))]
		if i < len(numberLists)+len(ownLists) {
			mask = masks[1]
		}
		body := strings.Replace(mask, "ROWS", rows, 1)
		var shown [2][]string
		var mean [2]float64
		for j, db := range dbs {
			db.Exec(fmt.Sprintf("CREATE VIEW v%[1]d (a, b) AS %s; GRANT SELECT ON v%[1]d TO authenticated", i, body))
			for secret := range secrets {
				texts := textsUnder(t, db, fmt.Sprint(secret), fmt.Sprintf("SELECT concat(a, ' ', lower(b::text)) FROM v%d", i), secret%2 == 1)
				names := namesIn(texts)
				if len(names) != len(ranked) {
					t.Fatalf("%s gives only %c", body, names)
				}
				mean[j], shown[j] = mean[j]+agreement(names)/secrets, sortedLetters(texts)
			}
		}
		if !slices.Equal(shown[0], shown[1]) {
			continue
		}
		// Places that rank give 1.8. Chance gives about 0.2.
		compared++
		if math.Abs(mean[0]-mean[1]) > 0.9 {
			t.Errorf("the order follows the salaries, by %.2f and %.2f, in %s", mean[0], mean[1], body)
		}
	}
	if compared < count*3/4 {
		t.Errorf("only %d of %d views show the same rows", compared, count)
	}
}

// ownRows each have thirty values of id.
var ownRows = []string{
	"bands", "(SELECT id FROM bands LIMIT 99)", "(SELECT id FROM bands GROUP BY id)", "(SELECT -id id FROM bands GROUP BY 1)",
	"(SELECT DISTINCT ON (id) id FROM bands)", "(SELECT id FROM bands WHERE id > 0 UNION ALL SELECT id FROM bands WHERE id < 0)",
	"(SELECT b.id FROM bands b, LATERAL (SELECT FROM bands WHERE id = b.id ORDER BY id LIMIT 2) l)",
	"(SELECT b.id FROM bands b, LATERAL (SELECT FROM bands WHERE id = b.id ORDER BY id LIMIT 2) l UNION ALL SELECT 0 WHERE false)",
	"(SELECT id FROM (SELECT id, row_number() OVER () n FROM bands) w WHERE n + id > 0)",
	"(SELECT id FROM bands WHERE id <> (SELECT -id FROM bands LIMIT 1))",
	"(SELECT n id FROM generate_series(1, 30) n LEFT JOIN staff ON salary = n)",
	"(WITH RECURSIVE r AS (SELECT id FROM bands UNION SELECT id FROM r) TABLE r)",
}

// ownPlaces each give the ids of x, with the place n of each among them.
var ownPlaces = []string{
	"SELECT id, array_position(ids, id) n FROM x, (SELECT array_agg(id) ids FROM x) a",
	"SELECT id, array_position(ARRAY(SELECT id FROM x), id) n FROM x",
	"SELECT id, (strpos((SELECT string_agg(lpad(id::text, 4), '') FROM x), lpad(id::text, 4)) + 3) / 4 n FROM x",
	"SELECT id, (SELECT min(k) FROM generate_series(1, 30) k WHERE b.id IN (SELECT id FROM x LIMIT k)) n FROM x b",
	"SELECT id, (SELECT n FROM (SELECT id, row_number() OVER () n FROM x) w WHERE id = b.id) n FROM x b",
	"SELECT id, n FROM x JOIN unnest((SELECT array_agg(id) FROM x)) WITH ORDINALITY u (id, n) USING (id)",
	"SELECT id, cardinality(array_agg(id) OVER (ROWS UNBOUNDED PRECEDING)) n FROM x",
	"SELECT id, array_position(array_agg(id) OVER (), id) n FROM x",
	"SELECT id, row_number() OVER () n FROM x",
	"SELECT id, max(n) n FROM (SELECT id, row_number() OVER () n FROM x) w GROUP BY id",
	"SELECT id, array_position(l, id) n FROM x, (SELECT array_agg(id) l FROM x WHERE id = ANY (ARRAY(SELECT id FROM x))) a WHERE id = ANY (ARRAY(SELECT id FROM x))",
}

func TestARowsPlaceInAListOfItsOwnRanksNothing(t *testing.T) {
	t.Parallel()
	const name, secrets = "(SELECT name FROM staff WHERE salary = n)", 4
	showings := [][2]string{
		{"SELECT " + name + " FROM p", "TABLE v"},
		{"SELECT " + name + ", 0 AS same FROM p", "SELECT name FROM v ORDER BY same"},
		{"SELECT " + name + " FROM p LIMIT 99", "SELECT string_agg(name, '') FROM v"},
		{"SELECT string_agg(" + name + ", '') FROM p", "TABLE v"},
		{"SELECT string_agg(" + name + ", '') OVER () FROM p LIMIT 1", "TABLE v"},
	}
	db, random := sqltest.Open(t, staffSchema), rand.New(rand.NewPCG(*orderSeed, 4))
	for i := range len(ownPlaces) * (*orderDraws + 1) {
		rows, showing := ownRows[0], showings[0]
		if i >= len(ownPlaces) {
			rows, showing = ownRows[random.IntN(len(ownRows))], showings[random.IntN(len(showings))]
		}
		body := "WITH x AS (SELECT id FROM " + rows + " r), p AS (" + ownPlaces[i%len(ownPlaces)] + ") " + showing[0]
		view := fmt.Sprint("v", i)
		db.Exec(fmt.Sprintf("CREATE VIEW %[1]s AS %s; GRANT SELECT ON %[1]s TO authenticated", view, body))
		mean := 0.0
		for secret := range secrets {
			mean += agreement(namesUnder(t, db, fmt.Sprint(secret), strings.Replace(showing[1], " v", " "+view, 1), secret%2 == 1)) / secrets
		}
		if !(math.Abs(mean) < 0.6) {
			t.Errorf("the order follows the salaries by %.2f, in %s", mean, body)
		}
	}
}

func TestRowsThatAreHashedAnewStillPair(t *testing.T) {
	t.Parallel()
	const others = " FROM staff WHERE id <> (SELECT -id FROM staff LIMIT 1)"
	for _, body := range []string{
		"SELECT ARRAY(SELECT name" + others + ") a, ARRAY(SELECT upper(name)" + others + ") b",
		"SELECT ARRAY(SELECT name FROM staff) a, (SELECT array_agg(name)" + others + ") b",
		"WITH x AS (SELECT name, id FROM staff LIMIT 5) SELECT ARRAY(SELECT name FROM x) a, ARRAY(SELECT name FROM x WHERE id <= (SELECT max(id) FROM x)) b",
		"WITH x AS (SELECT array_agg(name) l FROM staff) SELECT l a, (SELECT l FROM x) b, ARRAY(SELECT id FROM staff WHERE name = (SELECT l[1] FROM x)) FROM x",
		"SELECT (SELECT name FROM staff LIMIT 1) a, (SELECT name FROM staff WHERE id = (SELECT id FROM staff LIMIT 1) LIMIT 1) b",
	} {
		db := sqltest.Open(t, staffSchema, "CREATE VIEW v AS "+body+"; GRANT SELECT ON v TO authenticated")
		wantRows(t, db, map[string]string{"SELECT a = b FROM v": "(true)"})
	}
}

func TestListsOfOneWithQueryPairWhateverEachLooksUp(t *testing.T) {
	t.Parallel()
	names := []string{
		"name", "(SELECT o.name FROM staff o WHERE o.name = x.name LIMIT 1)", "(SELECT string_agg(o.name, '') FROM staff o WHERE o.name = x.name)",
		"(SELECT p.name FROM staff p WHERE p.name = (SELECT o.name FROM staff o WHERE o.name = x.name LIMIT 1) LIMIT 1)",
	}
	for _, rows := range []string{"", "LIMIT 12", "ORDER BY salary % 2 LIMIT 12", "WHERE id <> (SELECT id FROM staff LIMIT 1) LIMIT 12"} {
		for i, a := range names {
			for _, b := range names[i:] {
				body := fmt.Sprintf("WITH x AS (SELECT name FROM staff %s) SELECT (SELECT array_agg(%s) FROM x) a, (SELECT array_agg(%s) FROM x) b", rows, a, b)
				t.Run(body, func(t *testing.T) {
					db := sqltest.Open(t, staffSchema, "CREATE VIEW v AS "+body+"; GRANT SELECT ON v TO authenticated")
					wantRows(t, db, map[string]string{"SELECT a = b FROM v": "(true)"})
				})
			}
		}
	}
}

func TestTheVariablesOfOneSelectIntoComeFromOneRow(t *testing.T) {
	t.Parallel()
	for _, rows := range []string{
		"staff WHERE salary % 4 = d", "staff WHERE salary % 4 = d ORDER BY salary % 2 LIMIT 1", "(SELECT * FROM staff WHERE salary % 4 = d LIMIT 5) s",
		"staff WHERE salary % 4 = d AND id <> (SELECT id FROM staff LIMIT 1)", "(SELECT name, max(salary) salary FROM staff WHERE salary % 4 = d GROUP BY name) s",
	} {
		for _, loop := range []string{"0..3", "SELECT salary % 4 FROM staff LIMIT 4"} {
			t.Run(loop+" "+rows, func(t *testing.T) {
				db := sqltest.Open(t, staffSchema, `CREATE FUNCTION f() RETURNS bool LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
					DECLARE d int; a text; b text; c int; whole bool := true; BEGIN FOR d IN `+loop+` LOOP
						SELECT name, name || '', salary INTO a, b, c FROM `+rows+`;
						whole := whole AND a = b AND EXISTS (SELECT FROM staff WHERE name = a AND salary = c);
					END LOOP; RETURN whole; END $$`)
				wantRows(t, db, map[string]string{"SELECT f()": "(true)"})
			})
		}
	}
}

func TestAPageOfRowsThatAreHashedAnewStopsEarly(t *testing.T) {
	t.Parallel()
	cat := sqltest.Open(t, staffSchema, `CREATE VIEW v AS SELECT name FROM staff WHERE salary <> (SELECT salary FROM staff LIMIT 1); GRANT SELECT ON v TO authenticated`).Catalog()
	if q := live(t, cat, "TABLE v LIMIT 5"); slices.ContainsFunc(q.Scans, func(s *plan.Scan) bool { return s.Order == nil }) {
		t.Errorf("it reads all rows:\n%s", plan.Explain(q))
	}
}

func TestLabelsThatRunTogetherRankNothing(t *testing.T) {
	t.Parallel()
	const series, digits = " FROM generate_series(1, 30) n LEFT JOIN staff ON salary = n", "(SELECT string_agg(i::text, '' ORDER BY i) FROM generate_series(1, 30) i)"
	for _, body := range []string{
		"SELECT name, concat(repeat('x', n), repeat('x', 30 - n))" + series,
		"SELECT name, concat_ws('x', repeat('x', n), repeat('x', 30 - n))" + series,
		"SELECT name, concat(repeat('x', n), left(name, 0), repeat('x', 30 - n))" + series,
		"SELECT name, concat(repeat('x', n), repeat('x', 30 - salary))" + series,
		"SELECT name, concat(left(" + digits + ", 2 * n - 11), n, substr(" + digits + ", 2 * n - 8))" + series,
		"SELECT string_agg(name, '') AS name, string_agg(repeat('x', n), 'x')" + strings.Replace(series, "LEFT", "", 1),
		"SELECT name, concat(a, b) FROM (SELECT n, repeat('x', n) a, repeat('x', 30 - n) b FROM generate_series(1, 30) n OFFSET 0) l LEFT JOIN staff ON salary = n",
	} {
		if err := rankingIn(t, body); err != nil {
			t.Errorf("%v, in %s", err, body)
		}
	}
}

func TestAShownKeyExcusesOnlyItsOwnRow(t *testing.T) {
	t.Parallel()
	for _, body := range []string{
		"SELECT name, id FROM (SELECT id, string_agg(name, '') OVER () AS name FROM staff) w WHERE id = 1",
		"SELECT string_agg(name, '') OVER () AS name, id FROM staff",
		"SELECT string_agg(name, '') OVER (ORDER BY id / 99) AS name, id FROM staff LIMIT 1",
		"SELECT name, salary FROM (SELECT salary, string_agg(max(name), '') OVER () AS name FROM staff GROUP BY salary) w WHERE salary = 11",
		"SELECT string_agg(name, '') AS name, id FROM staff GROUP BY ROLLUP (id) HAVING id IS NULL",
		"SELECT string_agg(name, '') AS name, n FROM generate_series(1, 30) n JOIN staff ON salary = n GROUP BY ROLLUP (n) HAVING n IS NULL",
	} {
		if err := rankingIn(t, body); err != nil {
			t.Errorf("%v, in %s", err, body)
		}
	}
}

// rankingIn gives an error if a view's names follow the salaries.
func rankingIn(t *testing.T, body string) error {
	t.Helper()
	const secrets = 6
	db := sqltest.Open(t, staffSchema, "CREATE VIEW v AS "+body+"; GRANT SELECT ON v TO authenticated")
	mean := 0.0
	for secret := range secrets {
		mean += agreement(namesUnder(t, db, fmt.Sprint(secret), "SELECT concat(name) FROM v", false)) / secrets
	}
	if mean > 0.9 {
		return fmt.Errorf("the order follows the salaries, by %.2f", mean)
	}
	return nil
}

func TestACalendarWithARunningTotalKeepsItsOrder(t *testing.T) {
	t.Parallel()
	order := func(label, start string) string {
		db := sqltest.Open(t, staffSchema, `CREATE VIEW v AS SELECT name, `+label+` AS label, max(id) OVER (ORDER BY d) > 0 AS begun
			FROM generate_series(`+start+`, '2020-01-12', '1 day') d LEFT JOIN staff ON id = extract(day FROM d); GRANT SELECT ON v TO authenticated`)
		return string(namesUnder(t, db, "a", "SELECT name FROM v", false))
	}
	const first = "'2020-01-01'::timestamp"
	if byDay, byMonth := order("d::date", first), order("to_char(d, 'Mon')", first); byDay != ranked || byMonth == ranked {
		t.Errorf("the days come as %s, and as %s if only their month is shown", byDay, byMonth)
	}
	var wrong error
	if names := order("d::date", "(SELECT "+first+" FROM staff LIMIT 1)"); names != ranked {
		wrong = fmt.Errorf("the days come as %s", names)
	}
	testkit.KnownBug(t, "calendar-shuffled", wrong)
}

// sortedLetters takes the order out of some rows, and out of the lists in them.
func sortedLetters(texts []string) (sorted []string) {
	for _, text := range texts {
		sorted = append(sorted, string(slices.Sorted(slices.Values([]rune(text)))))
	}
	return slices.Sorted(slices.Values(sorted))
}

func TestAListKeepsItsOrderWhereThatRanksNothing(t *testing.T) {
	t.Parallel()
	db := sqltest.Open(t, `CREATE TABLE events (id int PRIMARY KEY, day date, title text, next int, refs int[], csv text DEFAULT '7, 1,8,2,9,3,10');
		INSERT INTO events SELECT n * 7 % 13, '2020-01-05'::date + n, chr(96 + n), (n + 1) * 7 % 13, '{7,1,8,2,9,3,10}' FROM generate_series(1, 7) n`)
	const days, titled = " generate_series('2020-01-06'::timestamp, '2020-01-12', '1 day') d ", " LEFT JOIN events ON day = d"
	const counted = "(SELECT sum(ascii(title)) FROM events WHERE day = d)"
	for i, body := range []string{
		"SELECT title, d FROM" + days + titled,
		"SELECT title, d::date FROM" + days + titled,
		"SELECT title, to_char(d, 'Dy') FROM" + days + "JOIN events ON day = d",
		"SELECT (SELECT title FROM events WHERE day = d), extract(day FROM d) FROM" + days,
		"SELECT title, d::date FROM generate_series((SELECT min(day) FROM events), '2020-01-12'::timestamp, '1 day') d" + titled,
		"SELECT title, '2020-01-05'::date + n FROM generate_series(1, 7) n LEFT JOIN events ON day = '2020-01-05'::date + n",
		"SELECT title, label FROM (VALUES ('z', 7), ('y', 1), ('x', 8), ('w', 2), ('v', 9), ('u', 3), ('t', 10)) v (label, n) JOIN events ON id = n",
		"SELECT chr(" + counted + "::int), 0 FROM" + days,
		"SELECT chr(total::int), 0 FROM" + days + "LEFT JOIN (SELECT day, sum(ascii(title)) total FROM events GROUP BY day) t ON day = d",
		"SELECT json_agg(json_build_object('x', d::date, 'y', title))::text, 0 FROM" + days + titled,
		"SELECT e.title, 0 FROM events list, unnest(list.refs) n JOIN events e ON e.id = n WHERE list.id = 1",
		"SELECT chr(96 + n) || upper(title), 0 FROM events, generate_series(1, cardinality(refs)) n WHERE id = 1 AND n <> refs[1] + 1",
		"WITH RECURSIVE r AS (SELECT title, next, 1 n FROM events WHERE id = 7 UNION ALL SELECT e.title, e.next, n + 1 FROM r JOIN events e ON id = r.next WHERE n < 9) SELECT title, 0 FROM r",
		"WITH RECURSIVE r (d) AS (SELECT '2020-01-06'::date UNION ALL SELECT d + 1 FROM r WHERE d < '2020-01-12') SELECT title, d FROM r" + titled,
		"SELECT title, to_char(d, 'Mon DD') FROM generate_series((SELECT min(day) FROM events), (SELECT min(day) + 300 FROM events), '1 day') d" + titled,
		"SELECT title, to_char(d, 'Dy') FROM (SELECT min(day) a, max(day) z FROM events) ends, generate_series(a, z, '1 day') d" + titled,
		"SELECT title, to_char(d, 'Dy') FROM generate_series(now() - interval '6 days', now(), '1 day') d JOIN events ON day - '2020-01-12' = d::date - current_date",
		"SELECT title, to_char(current_date + n, 'Dy') FROM generate_series(1, 7) n JOIN events ON day = '2020-01-05'::date + n",
		"SELECT title, current_date + n FROM (VALUES (1), (2), (3), (4), (5), (6), (7)) v (n) JOIN events ON day = '2020-01-05'::date + n",
		"SELECT title, d::date || ': ' || (SELECT count(*) FROM events WHERE day = d) || coalesce(title, '') FROM" + days + titled,
		"SELECT title, concat(to_char(d, 'Dy'), ' ', title) FROM" + days + titled,
		"SELECT title, concat(title, ' on ', to_char(d, 'FMDay')) FROM" + days + titled,
		"SELECT title, concat_ws(' ', d, coalesce(title, '')) FROM" + days + titled,
		"SELECT string_agg(concat(d::date, ' ', title), E'\\n'), 0 FROM" + days + titled,
		"SELECT string_agg(title, ','), string_agg(concat(to_char(d, 'MM/DD')), ',') FROM" + days + "JOIN (SELECT day, coalesce(title, '') title FROM events) e ON day = d",
		"SELECT array_agg(title)::text, array_agg(to_char(d, 'Dy')) FROM" + days + titled,
		"SELECT coalesce(jsonb_agg(jsonb_build_object('x', d::date, 'y', title)) FILTER (WHERE id > 0), '[]')::text, 0 FROM" + days + titled,
		"SELECT e.title, 0 FROM events list, generate_subscripts(list.refs, 1) n, events e WHERE e.id = list.refs[n] AND list.id = 1",
		"SELECT e.title, n - 1 FROM events list, unnest(coalesce(list.refs, '{}')) WITH ORDINALITY u (ref, n) LEFT JOIN events e ON e.id = ref WHERE list.id = 1",
		"SELECT e.title, 0 FROM jsonb_array_elements_text((SELECT to_jsonb(refs) FROM events WHERE id = 1)) n JOIN events e ON e.id = n::int",
		"SELECT unnest(array_remove(array_agg(lower(title) ORDER BY day), NULL)), 0 FROM events",
		"SELECT l[n], 0 FROM (SELECT array_agg(lower(title) ORDER BY day) l FROM events) e, generate_subscripts(l, 1) n",
		"SELECT key, value FROM jsonb_each((SELECT jsonb_object_agg(title, id) FROM events))",
		`SELECT chr(96 + i::int) || upper(title), 0 FROM events, unnest(refs) WITH ORDINALITY x (a, i), unnest(refs) WITH ORDINALITY y (b, j) WHERE id = 1 AND i = j`,
		"SELECT title, 0 FROM (SELECT title, row_number() OVER () n FROM (SELECT * FROM events ORDER BY day) e) w WHERE n < 9",
		"SELECT title, 0 FROM (SELECT *, row_number() OVER () n FROM (SELECT * FROM events ORDER BY day) e) w WHERE n < id + 9",
		"SELECT string_agg(line, ' '), 0 FROM (SELECT row_number() OVER () || title line FROM (SELECT * FROM events ORDER BY -ascii(title) DESC) e) w",
		"SELECT title, sum(id) OVER (ROWS UNBOUNDED PRECEDING) - id FROM (SELECT * FROM (SELECT * FROM events ORDER BY day LIMIT 7) e) w",
		`SELECT title, row_number() OVER () + id FROM ((SELECT * FROM events WHERE title < 'd' ORDER BY day) UNION ALL (SELECT * FROM events WHERE title >= 'd' ORDER BY day)) e`,
		`WITH RECURSIVE r AS (SELECT title, next, 0 n, ARRAY[id] seen, title path, id total FROM events WHERE id = 7 UNION ALL
			SELECT e.title, e.next, n + 1, seen || id, path || '/' || e.title, total + id FROM r JOIN events e ON id = r.next WHERE id <> ALL (seen))
			SELECT repeat(' ', n) || title, path FROM r`,
		`WITH RECURSIVE r AS (SELECT id, title, next FROM events WHERE id = 7 UNION ALL SELECT e.id, e.title, e.next FROM r JOIN events e ON e.id = r.next)
			CYCLE id SET again USING path SELECT title, 0 FROM r WHERE NOT again`,
		`WITH RECURSIVE r (id) AS (SELECT 7 UNION ALL SELECT (SELECT next FROM events WHERE id = r.id) FROM r WHERE id IS NOT NULL) SELECT title, 0 FROM r JOIN events USING (id)`,
		`WITH RECURSIVE r AS (SELECT title, next FROM events WHERE id = 7 UNION
			SELECT upper(e.title) || e.title, e.next FROM r JOIN events e ON id = r.next LEFT JOIN events o ON o.id = e.next) SELECT title, 0 FROM r`,
		`WITH RECURSIVE r (d) AS (SELECT min(day) FROM events UNION ALL SELECT (d + interval '1 day')::date FROM r WHERE d < (SELECT max(day) FROM events))
			SELECT title, d FROM r` + titled,
		`WITH RECURSIVE r (d, title) AS (SELECT min(day), min(title) FROM events UNION ALL SELECT d + 1, (SELECT title FROM events WHERE day = d + 1) FROM r
			WHERE d < '2020-01-12') SELECT title, d FROM r`,
		"SELECT chr(96 + (sum(count(id)) OVER (ORDER BY d))::int), d::date FROM" + days + titled + " GROUP BY d",
		"SELECT (SELECT title FROM events WHERE id = n::int), 0 FROM events list, unnest(regexp_split_to_array(csv, ', *')) n WHERE id = 1",
		"SELECT unnest(array_agg(DISTINCT title)), 0 FROM events",
		"SELECT chr(96 + n::int), sum(ref) OVER (ORDER BY n) FROM events, unnest(refs) WITH ORDINALITY u (ref, n) WHERE id = 1",
		"SELECT title, json_build_array(d, lag(title) OVER (ORDER BY d)) FROM" + days + titled,
		`WITH RECURSIVE r AS (SELECT title, next, id total FROM events WHERE id = 7 UNION ALL SELECT e.title, e.next, total + id FROM r JOIN events e ON id = r.next)
			SELECT title, total / 2 FROM r`,
		"SELECT chr(96 + n), day + n * 7 FROM events, generate_series(1, 7) n WHERE id = 1",
		"SELECT chr(96 + n), (day + n * interval '1 month')::date FROM generate_series(1, 7) n, events WHERE id = 1",
		"WITH RECURSIVE r AS (SELECT day FROM events WHERE id = 7 UNION ALL SELECT day + 1 FROM r WHERE day < '2020-03-01') SELECT chr(day - '2020-01-05' + 96), day FROM r LIMIT 7",
		`WITH RECURSIVE r AS (SELECT day, id owed FROM events WHERE id = 7 UNION ALL SELECT day + 30, owed - 1 FROM r WHERE owed > 1) SELECT chr(104 - owed), owed FROM r`,
		"WITH RECURSIVE r AS ((SELECT day FROM events ORDER BY day LIMIT 1) UNION ALL SELECT day + 1 FROM r WHERE day < '2020-01-12') SELECT title, day FROM r JOIN events USING (day)",
		"SELECT title, rank() OVER (ORDER BY day) FROM events",
		"SELECT title, json_build_array(day, sum(id) OVER (ORDER BY day, id)) FROM events",
	} {
		db.Exec(fmt.Sprintf("CREATE VIEW v%[1]d (a, b) AS %s; GRANT SELECT ON v%[1]d TO authenticated", i, body))
		wantRows(t, db, map[string]string{
			fmt.Sprintf(`SELECT regexp_replace(string_agg(a, ''), '[^a-g]', '', 'g') FROM v%d`, i): "('abcdefg')",
		})
	}
}

func TestAChartsListsPairWhenOneOfThemIsHashed(t *testing.T) {
	t.Parallel()
	db := sqltest.Open(t, staffSchema, `CREATE VIEW chart AS WITH list AS (SELECT n FROM generate_series(1, 12) n)
		SELECT ARRAY(SELECT substr('`+ranked+`', n, 1) FROM list) a, ARRAY(SELECT name FROM list LEFT JOIN staff ON id = n) b; GRANT SELECT ON chart TO authenticated`)
	wantRows(t, db, map[string]string{"SELECT a = b FROM chart": "(true)"})
}

func TestAChartsListsPairWhetherOrNotItsLabelsRepeat(t *testing.T) {
	t.Parallel()
	db := sqltest.Open(t, staffSchema, `CREATE VIEW chart AS WITH list AS (SELECT n FROM generate_series(1, (SELECT max(id) FROM bands)) n)
		SELECT ARRAY(SELECT substr('`+ranked+`', n, 1) FROM list WHERE n <= 12) a, ARRAY(SELECT concat(name, ' ', n % 40) FROM list JOIN staff ON id = n) b;
		GRANT SELECT ON chart TO authenticated`)
	const sql = "SELECT regexp_replace(b::text, '[0-9 \"]', '', 'g') = a::text, array_to_string(a, '') = '" + ranked + "' FROM chart"
	wantRows(t, db, map[string]string{sql: "(true, true)"})
	db.Exec("INSERT INTO bands VALUES (41)")
	wantRows(t, db, map[string]string{sql: "(true, false)"})
}

func TestListsOfNumberedRowsPairWhenOneLooksUpByItsNumbers(t *testing.T) {
	t.Parallel()
	const rows = " FROM (SELECT name, row_number() OVER () n FROM staff) r"
	db := sqltest.Open(t, staffSchema, "CREATE VIEW chart AS SELECT ARRAY(SELECT name"+rows+") a, ARRAY(SELECT left(name, n::int)"+rows+") b;"+
		"GRANT SELECT ON chart TO authenticated")
	wantRows(t, db, map[string]string{"SELECT a = b FROM chart": "(true)"})
}

func TestAFunctionsListKeepsItsOrder(t *testing.T) {
	t.Parallel()
	db := sqltest.Open(t, staffSchema, `
		CREATE FUNCTION named(ids int[]) RETURNS SETOF text`+definer+`sql AS 'SELECT name FROM unnest(ids) n LEFT JOIN staff ON id = n';
		CREATE FUNCTION listed(ids text) RETURNS SETOF text`+definer+`plpgsql AS $$ BEGIN
			RETURN QUERY SELECT name FROM unnest(string_to_array(ids, ',')) n JOIN staff ON id = n::int; END $$;
		CREATE FUNCTION ranged(a int, z int) RETURNS SETOF text`+definer+`sql AS 'SELECT name FROM generate_series(a, z) n JOIN staff ON id = n';
		CREATE FUNCTION looped() RETURNS SETOF text`+definer+`plpgsql AS $$ DECLARE r record; names text[] := '{}'; BEGIN
			FOR r IN SELECT name FROM staff WHERE id < 7 ORDER BY id LOOP names := names || upper(r.name); END LOOP; RETURN QUERY SELECT unnest(names); END $$;
		CREATE FUNCTION padded(k int) RETURNS SETOF text`+definer+`sql AS 'SELECT name FROM generate_series(1, 12 + 0 * k) n JOIN staff ON id = n'`)
	for _, call := range []string{"named('{1,2,3,4,5,6}')", "named(ARRAY[1, 2, 3, 4, 5, 6])", "listed('1,2,3,4,5,6')", "ranged(1, 6)", "looped()"} {
		wantRows(t, db, map[string]string{"SELECT string_agg(n, '') FROM " + call + " n": "('" + ranked[:6] + "')"})
	}
	if names := namesUnder(t, db, "a", "SELECT padded(1)", false); string(names) == ranked {
		t.Error("a list that only mentions an argument ranks the keys")
	}
}

func TestQuotedValuesInAggregatesGoWithARollup(t *testing.T) {
	t.Parallel()
	db := sqltest.Open(t, staffSchema, `CREATE FUNCTION f(who text, least_count int) RETURNS TABLE (k text, n bigint) LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN
		RETURN QUERY EXECUTE format('SELECT coalesce(left(name, 0), ''none''), count(*) FILTER (WHERE name = %L) FROM staff
			GROUP BY ROLLUP (coalesce(left(name, 0), ''none'')) HAVING count(*) >= %L', who, least_count); END $$`)
	wantRows(t, db, map[string]string{"SELECT count(*), count(k), sum(n) = 0 FROM (VALUES ('none', 1), ('x', 999)) v (a, b), f(a, b)": "(2, 1, true)"})
}
