package planner_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var (
	orderSeed  = flag.Uint64("order-seed", 1, "seeds the generated queries over hidden rows")
	orderDraws = flag.Int("order-draws", 5, "the generated queries for each kind of hidden rows")
)

// ranked has the names in the order of all that is hidden: keys, salaries and partitions.
const ranked = "CFAHLDBJGEIK"

const staffSchema = `
	CREATE TABLE staff (id int PRIMARY KEY, salary int, name text, doc jsonb);
	INSERT INTO staff SELECT n, 10 + n, name, jsonb_build_array(jsonb_build_array(10 + n, name))
		FROM generate_series(1, 12) n, substr('` + ranked + `', n, 1) name;
	CREATE TABLE keyless (salary int, name text); INSERT INTO keyless SELECT salary, name FROM staff;
	CREATE TABLE guarded (team int, salary int, name text, PRIMARY KEY (team, salary)); INSERT INTO guarded SELECT 1, salary, name FROM staff;
	ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
	CREATE TABLE family (salary int PRIMARY KEY, name text); CREATE TABLE heir (salary int PRIMARY KEY, name text);
	INSERT INTO family SELECT salary, name FROM staff WHERE id <= 6; INSERT INTO heir SELECT salary, name FROM staff WHERE id > 6;
	CREATE TABLE bands (id int PRIMARY KEY); INSERT INTO bands SELECT generate_series(1, 30);
	CREATE VIEW payroll AS SELECT id, salary AS pay, name FROM staff;
	CREATE TABLE payslip (pay int, name text);
	CREATE FUNCTION gather_step(list text[], item text) RETURNS text[] IMMUTABLE LANGUAGE sql AS 'SELECT list || item';
	GRANT SELECT ON guarded, bands TO authenticated;
	CREATE FUNCTION twice(n int) RETURNS SETOF int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT n; RETURN NEXT n; END $$`

// hiddenRows each give every name, and a column pay which is never shown.
var hiddenRows = []string{
	"SELECT name, salary AS pay FROM staff",
	"SELECT name, salary AS pay FROM keyless",
	"SELECT name, salary AS pay FROM guarded WHERE team = 1",
	"SELECT name, salary AS pay FROM family",
	"SELECT name, pay FROM payroll",
	"SELECT item ->> 1 AS name, (item ->> 0)::int AS pay FROM staff, jsonb_array_elements(doc) item",
	"SELECT item ->> 1 AS name, (item ->> 0)::int AS pay FROM (SELECT jsonb_array_elements(doc) item FROM staff) s",
	"SELECT name, pay FROM staff, LATERAL (VALUES (salary), (salary + 1)) v (pay) WHERE pay % 2 = 0",
	"SELECT name, pay FROM generate_series(1, 99) pay JOIN staff ON salary = pay",
	"SELECT name, pay FROM generate_series(1, 99) pay JOIN staff ON id = pay",
	"SELECT name, pay FROM generate_series(1, 99) pay JOIN staff ON salary >= pay AND salary < pay + 1",
	"WITH list AS MATERIALIZED (SELECT n FROM generate_series(1, 99) n) SELECT name, n AS pay FROM list JOIN staff ON salary = n + 1",
	"SELECT name, pay FROM JSON_TABLE('[1,2,3,4,5,6,7,8,9,10,11,12]', '$[*]' COLUMNS (pay int PATH '$')) j JOIN staff ON id = pay",
	"SELECT name, pay FROM generate_series(1, 99) pay LEFT JOIN staff ON salary = pay",
	"SELECT name, pay FROM staff RIGHT JOIN (SELECT generate_series(1, 99) pay) l ON salary = pay",
	"SELECT (SELECT name FROM staff WHERE salary = pay) AS name, pay FROM generate_series(1, 99) pay",
	"SELECT (SELECT max(name) FILTER (WHERE salary = pay) FROM staff) AS name, pay FROM unnest('{11,12,13,14,15,16,17,18,19,20,21,22}'::int[]) pay",
	"SELECT name, pay FROM generate_series(1, 99) pay, LATERAL (SELECT name FROM staff WHERE salary = pay ORDER BY id LIMIT 2) l",
	"SELECT name, pay FROM generate_series(1, 99) pay FULL JOIN staff ON salary = pay",
	"SELECT CASE salary WHEN pay THEN name END AS name, pay FROM generate_series(11, 22) pay LEFT JOIN staff ON true",
	"SELECT name, pay FROM (VALUES (1), (2), (3), (4), (5), (6), (7), (8), (9), (10), (11), (12)) v (pay) LEFT JOIN staff ON id = pay",
	"SELECT name, pay FROM (SELECT generate_series(1, 6) UNION ALL SELECT 7 UNION ALL VALUES (8), (9), (10), (11), (12)) v (pay) LEFT JOIN staff ON id = pay",
	"SELECT name, pay FROM bands b, generate_series(b.id, 99) pay LEFT JOIN staff ON salary = pay WHERE b.id = 1",
	"SELECT name, pay FROM generate_series(1, (SELECT max(salary) FROM staff)) pay LEFT JOIN staff ON salary = pay",
	"SELECT name, pay FROM generate_series(1, 99) pay LEFT JOIN (SELECT name, count(*) n FROM staff, generate_series(1, salary) GROUP BY name) c ON n = pay",
	"SELECT left(name || to_char(d, 'YYYY'), length(name)) AS name, extract(day FROM d)::int AS pay FROM generate_series('2020-01-01'::timestamp, '2020-01-30', '1 day') d LEFT JOIN staff ON salary = extract(day FROM d)",
	"WITH RECURSIVE list (pay) AS (SELECT 1 UNION ALL SELECT pay + 1 FROM list WHERE pay < 30) SELECT name, pay FROM list JOIN staff ON salary = pay",
	"WITH RECURSIVE list (name, pay) AS (SELECT '', 1 UNION ALL SELECT (SELECT name FROM staff WHERE salary = pay), pay + 1 FROM list WHERE pay < 30) TABLE list",
	"SELECT name, count(*) OVER (ORDER BY salary) AS pay FROM staff",
	"SELECT name, pay FROM (SELECT name, salary AS pay, rank() OVER (ORDER BY name = '', -salary DESC) FROM staff) w",
	"SELECT (p).name, (p).pay FROM (SELECT ROW(salary, name)::payslip p FROM staff) s",
	"SELECT name, pay FROM unnest((SELECT array_agg(ROW(salary, name)::payslip) FROM staff))",
	"SELECT split_part(item, ' ', 2) AS name, split_part(item, ' ', 1)::int AS pay FROM unnest((SELECT array_agg(ALL salary || ' ' || name) FROM staff)) item",
	"SELECT name, pay FROM bands b (pay) JOIN staff ON salary = pay",
	"SELECT (SELECT name FROM staff WHERE salary = b.id) AS name, id AS pay FROM bands b WHERE id BETWEEN 11 AND 22",
	"SELECT name, count(*) AS pay FROM staff, generate_series(1, salary) GROUP BY id",
}

// layers each keep the names of some ROWS.
var layers = []string{
	"SELECT name, pay FROM (ROWS) r GROUP BY pay, name",
	"SELECT name, pay FROM (SELECT DISTINCT rank() OVER (ORDER BY pay) AS pay, name FROM (ROWS) r) s",
	"SELECT name, pay FROM (SELECT pay, name FROM (ROWS) r UNION SELECT 1, '') s",
	"SELECT name, pay FROM (ROWS) r UNION ALL SELECT '', 1",
	"SELECT name, pay FROM (ROWS) r LIMIT 99",
	"SELECT name, row_number() OVER () AS pay FROM (ROWS) r",
	"SELECT DISTINCT ON (name) name, pay FROM (ROWS) r",
	"SELECT name, pay FROM (ROWS) r, twice(pay::int)",
	"SELECT name, pay FROM (SELECT name, pay, twice(pay::int) FROM (ROWS) r) s",
	"SELECT name, pay FROM (ROWS) r, LATERAL (SELECT FROM bands WHERE id >= pay ORDER BY id LIMIT 2) l",
	"SELECT name, pay FROM (ROWS) r FULL JOIN (SELECT 0 AS none) z ON none = pay",
	"SELECT name, pay FROM (ROWS) r GROUP BY ROLLUP ((pay, name))",
	"SELECT e ->> 1 AS name, (e ->> 0)::int AS pay FROM jsonb_array_elements((SELECT jsonb_agg(jsonb_build_array(pay, name)) FROM (ROWS) r)) e",
	"WITH RECURSIVE w AS (SELECT pay, name FROM (ROWS) r UNION SELECT pay, name FROM w) SELECT name, pay FROM w",
	"SELECT name, pay FROM (ROWS) r ORDER BY pay > 0 FETCH FIRST 99 ROWS WITH TIES",
	"SELECT name, pay FROM (ROWS) r LIMIT (SELECT 3 * count(*) FROM bands)",
	"SELECT j.name, j.pay FROM (ROWS) o, JSON_TABLE(to_jsonb(o), '$' COLUMNS (name text, pay int)) j",
	"SELECT name, pay FROM JSON_TABLE((SELECT jsonb_agg(o) FROM (ROWS) o), '$[*]' COLUMNS (name text, pay int)) j",
	"SELECT name, pay FROM generate_series(1, 30) n LEFT JOIN (ROWS) r ON pay = n",
	"SELECT name, pay FROM (SELECT name, pay, count(*) OVER (ORDER BY pay) > 0 FROM (ROWS) r) w",
	"SELECT name, pay FROM unnest(ARRAY(SELECT ROW(pay, name)::payslip FROM (ROWS) r))",
	"WITH w AS (ROWS) SELECT a.name, b.pay FROM w a JOIN w b USING (name)",
}

const definer = " STABLE SECURITY DEFINER LANGUAGE "

// showings each have a query and what it reads, which gives it the names of some ROWS.
var showings = [][2]string{
	{"TABLE NAME", "CREATE VIEW NAME AS SELECT name ROWS"},
	{"TABLE NAME LIMIT 99", "CREATE VIEW NAME AS SELECT name || (pay > 0) AS name ROWS"},
	{"SELECT name, twice(length(name)) FROM NAME", "CREATE VIEW NAME AS SELECT name || (pay > 0) AS name ROWS"},
	{"SELECT name FROM NAME ORDER BY row_number() OVER ()", "CREATE VIEW NAME WITH (security_barrier) AS SELECT name ROWS"},
	{"SELECT string_agg(n, '') FROM NAME() n", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + "sql AS $$ SELECT name || (pay > 0) ROWS $$"},
	{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + "plpgsql AS $$ BEGIN RETURN QUERY SELECT name ROWS; END $$"},
	{"SELECT NAME(n) FROM generate_series(0, 11) n", "CREATE FUNCTION NAME(n int) RETURNS text" + definer + "sql AS $$ SELECT name ROWS OFFSET n $$"},
	{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS text" + definer + "sql AS $$ SELECT regexp_replace(string_agg(pay || name, ''), '[0-9]', '', 'g') ROWS $$"},
	{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + `plpgsql AS $$ DECLARE r record; total int := 0; BEGIN
		FOR r IN SELECT pay, name ROWS LOOP total := total + r.pay; EXIT WHEN total < 0; RETURN NEXT r.name; END LOOP; END $$`},
	{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + `plpgsql AS $$ DECLARE r record; BEGIN
		FOR r IN SELECT pay, name ROWS LOOP RETURN NEXT r.name; RETURN NEXT '-'; END LOOP; END $$`},
	{"TABLE NAME", "CREATE VIEW NAME AS SELECT name, pay / 100 AS band ROWS"},
	{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS text" + definer + "sql AS $$ SELECT array_agg(ALL name)::text ROWS $$"},
	{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + "plpgsql AS $$ BEGIN RETURN QUERY EXECUTE $q$ SELECT name ROWS $q$; END $$"},
}

func generatedRows(random *rand.Rand, i int) string {
	rows := hiddenRows[i%len(hiddenRows)]
	for range min(i/len(hiddenRows), random.IntN(3)) {
		rows = strings.Replace(layers[random.IntN(len(layers))], "ROWS", rows, 1)
	}
	return "FROM (" + rows + ") x WHERE pay > 0 AND name <> ''"
}

// namesUnder gives the names in a query's first column under some secret, each at its first place.
func namesUnder(t *testing.T, db *sqltest.DB, secret, sql string, compact bool) []rune {
	t.Helper()
	return namesIn(textsUnder(t, db, secret, sql, compact))
}

// textsUnder gives a query's first column.
func textsUnder(t *testing.T, db *sqltest.DB, secret, sql string, compact bool) (texts []string) {
	t.Helper()
	cat := withOwnAggregates(db.Catalog())
	cat.OrderSecret, cat.Tables = secret, slices.Clone(cat.Tables)
	family := slices.Index(cat.Tables, cat.TableNamed("public", "family"))
	cat.Tables[family] = new(*cat.Tables[family]) // The stand-in has no inheritance.
	cat.Tables[family].Children = []catalog.TableID{cat.TableNamed("public", "heir").ID}
	statements, err := parse.Statements(sql)
	testkit.Check(t, err)
	q, err := planner.Select(cat, planner.Options{Role: "authenticated", Subscriber: true, Compact: compact}, statements[0].GetStmt())
	testkit.Check(t, err)
	session, err := q.Subscriber(nil, "authenticated", "{}", value.Null)
	testkit.Check(t, err)
	args, err := q.Arguments(session)
	testkit.Check(t, err)
	pin := db.Store.PinHead()
	defer pin.Release()
	rows, err := exec.Query(t.Context(), pin.Snapshot(), q, args, session)
	testkit.Check(t, err)
	for _, row := range rows {
		texts = append(texts, row.Value(q.Output[0]).Str())
	}
	return texts
}

func namesIn(texts []string) (names []rune) {
	for _, text := range texts {
		for _, name := range text {
			if strings.ContainsRune(ranked, name) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// agreement is 1 for names in the hidden order, and -1 for the reverse.
func agreement(names []rune) (tau float64) {
	for i, first := range names {
		for _, second := range names[i+1:] {
			tau += math.Copysign(1, float64(strings.IndexRune(ranked, second)-strings.IndexRune(ranked, first)))
		}
	}
	return tau / float64(len(names)*(len(names)-1)/2)
}

func TestNoOrderFollowsWhatIsHidden(t *testing.T) {
	t.Parallel()
	const secrets = 10
	db, random := sqltest.Open(t, staffSchema), rand.New(rand.NewPCG(*orderSeed, 1))
	for i := range len(hiddenRows) * *orderDraws {
		fill := strings.NewReplacer("NAME", fmt.Sprint("r", i), "ROWS", generatedRows(random, i)).Replace
		showing := showings[random.IntN(len(showings))]
		sql, definition := fill(showing[0]), fill(showing[1])
		db.Exec(definition)
		if strings.Contains(definition, "VIEW") {
			db.Exec(fill("GRANT SELECT ON NAME TO authenticated"))
		}
		orders, mean := map[string]bool{}, 0.0
		for secret := range secrets {
			names := namesUnder(t, db, fmt.Sprint(secret), sql, secret%2 == 1)
			if len(names) < 3 {
				t.Fatalf("%s gives only %c after %s", sql, names, definition)
			}
			// A part of the names counts for less, since chance ranks a few more easily.
			orders[string(names)], mean = true, mean+agreement(names)*float64(len(names))/float64(len(ranked))/secrets
		}
		// Chance gives a mean within 0.07 of none. A stranger could check a guess against an order that does not turn on the secret.
		if math.Abs(mean) > 0.35 || len(orders) < secrets-1 {
			t.Errorf("%s has %d orders, which agree with the hidden one by %.2f, after %s", sql, len(orders), mean, definition)
		}
	}
}

func TestAllReadersOfHiddenRowsMeetThemInOneOrder(t *testing.T) {
	t.Parallel()
	db, random := sqltest.Open(t, staffSchema), rand.New(rand.NewPCG(*orderSeed, 2))
	for i := range len(hiddenRows) * *orderDraws / 2 {
		rows := generatedRows(random, i)
		db.Exec(fmt.Sprintf(`CREATE VIEW v%[1]d AS SELECT name, lower(name) AS small, pay %[2]s; GRANT SELECT ON v%[1]d TO authenticated;
			CREATE FUNCTION f%[1]d() RETURNS bool %[3]s sql AS $$ SELECT (SELECT lower(string_agg(name, '')) %[2]s) = (SELECT string_agg(left(lower(name) || pay, 1), '') %[2]s) $$`,
			i, rows, definer))
		sql := strings.ReplaceAll(`SELECT f#(), ARRAY(SELECT lower(name) FROM v#) = ARRAY(SELECT small FROM v#),
			(ARRAY(SELECT pay FROM v#))[3:5] = ARRAY(SELECT pay FROM (SELECT name, pay FROM v# LIMIT 3 OFFSET 2) page)`, "#", fmt.Sprint(i))
		if got := outcome(db, sql); got != outcome(db, "SELECT true, true, true") {
			t.Errorf("the lists do not pair (%s) for rows %s", got, rows)
		}
	}
}

func TestAFunctionThatCallsItselfRanksNothing(t *testing.T) {
	db := sqltest.Open(t, staffSchema, `CREATE FUNCTION names(n int) RETURNS text`+definer+`plpgsql AS $$ BEGIN
		IF n = 12 THEN RETURN ''; END IF; RETURN (SELECT name FROM staff OFFSET n LIMIT 1) || names(n + 1); END $$`)
	a, b := namesUnder(t, db, "a", "SELECT names(0)", false), namesUnder(t, db, "b", "SELECT names(0)", false)
	if len(a) != len(ranked) || slices.Equal(a, b) {
		t.Errorf("two secrets give %c and %c", a, b)
	}
}

func TestTwoViewsOfOneTableCannotBeLaidSideBySide(t *testing.T) {
	db := sqltest.Open(t, staffSchema, `CREATE VIEW a AS SELECT name FROM payroll; CREATE VIEW b AS SELECT name FROM payroll; GRANT SELECT ON a, b TO authenticated`)
	if a := outcome(db, "TABLE a"); a == outcome(db, "TABLE b") {
		t.Errorf("both give %s", a)
	}
}

func TestAFunctionHasOneValueInAStatement(t *testing.T) {
	db := sqltest.Open(t, staffSchema, `CREATE FUNCTION everyone() RETURNS text`+definer+`sql AS $$ SELECT string_agg(name, '') FROM staff $$;
		CREATE FUNCTION my_band() RETURNS int`+definer+`sql AS $$ SELECT salary FROM staff LIMIT 1 $$;
		CREATE FUNCTION least_in(t int) RETURNS int`+definer+`sql AS $$ SELECT salary FROM guarded WHERE team = t $$;
		CREATE VIEW v AS SELECT everyone(); GRANT SELECT ON v TO authenticated;
		ALTER TABLE bands ENABLE ROW LEVEL SECURITY; CREATE POLICY mine ON bands USING (id = my_band())`)
	wantRows(t, db, map[string]string{
		"SELECT everyone = everyone() FROM v":       "(true)",
		"SELECT id FROM bands WHERE id = my_band()": "(11)",
		"SELECT least_in(1)":                        "(11)",
	})
}

func TestAJoinDoesNotBringTogetherTheRowsOfOneHiddenParent(t *testing.T) {
	db := sqltest.Open(t, `CREATE TABLE people (id int PRIMARY KEY, company text); INSERT INTO people SELECT generate_series(1, 3), 'acme';
		CREATE TABLE reviews (id int PRIMARY KEY, author int, body text); INSERT INTO reviews SELECT n, 1 + n % 3, n FROM generate_series(1, 12) n;
		CREATE VIEW v AS SELECT body, company FROM people p JOIN reviews ON author = p.id; GRANT SELECT ON people, v TO authenticated`)
	const sql = "SELECT * FROM v WHERE company = 'acme'"
	before := outcome(db, sql)
	if db.Exec("UPDATE reviews SET author = 1 + id % 2"); outcome(db, sql) != before {
		t.Errorf("the authors turned %s into %s", before, outcome(db, sql))
	}
}

func TestAnUnorderedPageOfHiddenRowsStopsEarly(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE cust (id int PRIMARY KEY, name text); CREATE TABLE job (id int PRIMARY KEY, cust int, title text);
		CREATE TABLE log (at int, line text);
		CREATE VIEW labels AS SELECT name || title AS label FROM cust JOIN job ON cust.id = job.cust; CREATE VIEW lines AS SELECT line FROM log;
		GRANT SELECT ON cust, labels, lines TO authenticated`).Catalog()
	for _, view := range []string{"labels", "lines"} {
		q := live(t, cat, "TABLE "+view+" LIMIT 5")
		text := plan.Explain(q)
		if q.Scans[0].Order == nil || !strings.Contains(text, "streamed limit") {
			t.Errorf("it reads all rows:\n%s", text)
		}
		if strings.Contains(text, cat.OrderSecret) || strings.Contains(text, plan.NameTag) {
			t.Errorf("the plan tells of the secret:\n%s", text)
		}
	}
}
