package planner_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// rankings each give a column name, and a column pay which is computed from a salary that is never shown.
var rankings = []string{
	"SELECT name, salary AS pay FROM staff GROUP BY salary, name",
	"SELECT item ->> 1 AS name, (item ->> 0)::int AS pay FROM staff, jsonb_array_elements(doc) item",
	"SELECT item ->> 1 AS name, (item ->> 0)::int AS pay FROM (SELECT jsonb_array_elements(doc) item FROM staff) s",
	"SELECT split_part(item, ':', 2) AS name, 1 AS pay FROM staff, unnest(ARRAY[salary || ':' || name]) item",
	"SELECT name, pay FROM staff, LATERAL (VALUES (salary), (salary + 1)) v (pay) WHERE pay % 2 = 0",
	"SELECT name, pay FROM (SELECT name, salary + 1 AS pay FROM staff UNION SELECT 'z', 1) s",
	"SELECT name, pay FROM (SELECT salary + 1 AS pay, name FROM staff UNION ALL SELECT 1, 'z') s",
	"SELECT name, pay FROM (SELECT DISTINCT rank() OVER (ORDER BY salary) AS pay, name FROM staff) s",
	"SELECT name, pay FROM (SELECT DISTINCT (SELECT salary FROM staff o WHERE o.name = w.name) AS pay, name FROM who w) s",
	"SELECT name, pay FROM (SELECT DISTINCT count(*) AS pay, name FROM staff, generate_series(1, salary) GROUP BY name) s",
	"SELECT name, pay FROM generate_series(1, 99) pay JOIN staff ON salary = pay",
	"SELECT name, pay FROM bands b (pay) LEFT JOIN staff ON salary = pay WHERE name IS NOT NULL",
	"SELECT name, 1 AS pay FROM staff s, LATERAL (SELECT salary AS pay FROM staff WHERE id = s.id ORDER BY name LIMIT 2) l",
	"SELECT name, 1 AS pay FROM staff, twice(salary) pay",
	"SELECT name, 1 AS pay, twice(salary) FROM staff",
	"SELECT name, pay FROM (SELECT DISTINCT salary AS pay, name FROM guarded) s",
	"WITH RECURSIVE r AS (SELECT salary AS pay, name FROM staff UNION SELECT pay, name FROM r) SELECT name, pay FROM r",
}

// Two databases differ only in the hidden keys and salaries, whose order is reversed.
func TestWhatIsWithheldDecidesNoOrder(t *testing.T) {
	t.Parallel()
	const definer = " STABLE SECURITY DEFINER LANGUAGE "
	ways := [][2]string{
		{"SELECT * FROM NAME", "CREATE VIEW NAME AS SELECT name ROWS; GRANT SELECT ON NAME TO authenticated"},
		{"SELECT * FROM NAME LIMIT 2", "CREATE VIEW NAME AS SELECT name || (pay > 0) AS name ROWS; GRANT SELECT ON NAME TO authenticated"},
		{"SELECT string_agg(n, '') FROM NAME() n", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + "sql AS $$ SELECT name || (pay > 0) ROWS $$"},
		{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS SETOF text" + definer + "plpgsql AS $$ BEGIN RETURN QUERY SELECT name ROWS; END $$"},
		{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS text" + definer + "sql AS $$ SELECT name || (pay > 0) ROWS OFFSET 1 $$"},
		{"SELECT NAME()", "CREATE FUNCTION NAME() RETURNS text" + definer + "sql AS $$ SELECT string_agg(name, '') ROWS $$"},
	}
	open := func(salary string) *sqltest.DB {
		return sqltest.Open(t, `
			CREATE TABLE staff (id int PRIMARY KEY, salary int, name text, doc jsonb);
			INSERT INTO staff SELECT s, s, name, jsonb_build_array(jsonb_build_array(s, name))
				FROM generate_series(1, 6) n, LATERAL (SELECT `+salary+` AS s, substr('cfadbe', n, 1) AS name) x;
			CREATE TABLE guarded (name text PRIMARY KEY, salary int); INSERT INTO guarded SELECT name, salary FROM staff;
			ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
			CREATE TABLE who (name text PRIMARY KEY); INSERT INTO who SELECT name FROM staff;
			CREATE TABLE bands (id int PRIMARY KEY); INSERT INTO bands SELECT generate_series(1, 30);
			GRANT SELECT ON guarded, who, bands TO authenticated;
			CREATE FUNCTION twice(n int) RETURNS SETOF int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT n; RETURN NEXT n; END $$`)
	}
	rising, falling := open("10 + n"), open("20 - n")
	for i, rows := range rankings {
		for j, way := range ways {
			fill := strings.NewReplacer("NAME", fmt.Sprintf("r%d_%d", i, j), "ROWS", "FROM ("+rows+") x WHERE pay > 0").Replace
			sql, definition := fill(way[0]), fill(way[1])
			rising.Exec(definition)
			falling.Exec(definition)
			if _, err := rising.Query("authenticated", "{}", sql); err != nil {
				t.Errorf("%s: %v", definition, err)
			} else if a, b := outcome(rising, sql), outcome(falling, sql); a != b {
				t.Errorf("%s gives %q or %q", definition, a, b)
			}
		}
	}
}

// orderByAuthors reports whether a view of reviews changes with their hidden authors, who are people that the user may read.
func orderByAuthors(t *testing.T, body string) error {
	db := sqltest.Open(t, `CREATE TABLE people (id int PRIMARY KEY, company text); INSERT INTO people SELECT generate_series(1, 3), 'acme';
		CREATE TABLE reviews (id int PRIMARY KEY, author int, body text); INSERT INTO reviews VALUES (1, 3, 'awful'), (2, 1, 'good'), (3, 2, 'fine');
		CREATE VIEW v AS `+body+`; GRANT SELECT ON people, v TO authenticated`)
	live(t, db.Catalog(), "TABLE v")
	before := outcome(db, "TABLE v")
	db.Exec("UPDATE reviews SET author = 4 - author")
	if after := outcome(db, "TABLE v"); after != before {
		return fmt.Errorf("the authors turned %s into %s", before, after)
	}
	return nil
}

func TestAJoinRanksNoHiddenReferenceToARowThatIsShownInPart(t *testing.T) {
	testkit.Check(t, orderByAuthors(t, "SELECT body, company FROM people p JOIN reviews ON author = p.id"))
}

func TestASubqueryRanksNoHiddenReference(t *testing.T) {
	testkit.KnownBug(t, "refix-lookup-order-ranks-hidden-column", orderByAuthors(t, "SELECT (SELECT body FROM reviews WHERE author = p.id) FROM people p"))
}

func TestAPageOfAComputedColumnBesideAnUngrantedTableStopsEarly(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE cust (id int PRIMARY KEY, name text); CREATE TABLE job (id int PRIMARY KEY, cust int, title text);
		CREATE VIEW v AS SELECT name || title AS label FROM cust JOIN job ON cust.id = job.cust; GRANT SELECT ON cust, v TO authenticated`).Catalog()
	var wrong error
	if live(t, cat, "TABLE v LIMIT 5").Scans[0].Order == nil {
		wrong = errors.New("it reads the whole join")
	}
	testkit.KnownBug(t, "refix-page-of-view-over-private-table", wrong)
}
