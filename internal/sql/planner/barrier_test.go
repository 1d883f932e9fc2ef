package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// outcome is a query's rows or its SQLSTATE, for the user with the sub 1.
func outcome(db *sqltest.DB, sql string, params ...*string) string {
	rows, err := db.Query("authenticated", `{"sub": "1"}`, sql, params...)
	if err != nil {
		return string(sqlerr.From(err).Code)
	}
	return sqltest.Answer{Rows: rows}.Text(true)
}

func TestFailingValueTellsNothingOfWithheldRows(t *testing.T) {
	const mine = "SELECT o.id, o.card, c.name FROM orders o JOIN customers c ON c.id = o.customer WHERE c.owner = auth.jwt() ->> 'sub'"
	db := sqltest.Open(t, `
		CREATE TABLE customers (id int PRIMARY KEY, owner text, name text);
		CREATE TABLE orders (id int PRIMARY KEY, customer int, card int);
		INSERT INTO customers VALUES (1, '1', 'A'), (2, '2', 'B');
		INSERT INTO orders VALUES (1, 1, 1111), (2, 2, 7777);
		CREATE VIEW my_orders WITH (security_barrier) AS `+mine+`;
		CREATE VIEW my_cards WITH (security_barrier) AS SELECT DISTINCT * FROM (`+mine+`) m;
		GRANT SELECT ON my_orders, my_cards TO authenticated;
		CREATE FUNCTION list_orders() RETURNS TABLE (id int, card int, name text) LANGUAGE sql STABLE SECURITY DEFINER AS $$ `+mine+` $$`)
	for _, from := range []string{"my_orders", "my_cards", "list_orders()"} {
		sql := "SELECT id FROM " + from + " WHERE id = 2 AND card > $1 AND name = current_user::text::int::text"
		if below, above := outcome(db, sql, new("7776")), outcome(db, sql, new("7777")); below != above {
			t.Errorf("%s gives %q and %q for guesses on either side of a withheld card", from, below, above)
		}
	}
}

func TestConditionPullsNoCastAheadOfBarrier(t *testing.T) {
	const open = "FROM entries WHERE who NOT IN (SELECT who FROM sealed)"
	for _, body := range []string{"SELECT DISTINCT amount::int AS n " + open, "SELECT amount::int AS n " + open + " UNION ALL SELECT 0"} {
		db := sqltest.Open(t, `
			CREATE TABLE entries (id int PRIMARY KEY, who text, amount text);
			CREATE TABLE sealed (who text PRIMARY KEY);
			INSERT INTO entries VALUES (1, 'ann', '5'), (2, 'bob', 'WITHHELD');
			INSERT INTO sealed VALUES ('bob');
			CREATE VIEW shown WITH (security_barrier) AS `+body+`;
			GRANT SELECT ON shown TO authenticated;
			CREATE FUNCTION amounts() RETURNS TABLE (n int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ `+body+` $$`)
		for _, from := range []string{"shown", "amounts()"} {
			if got, want := outcome(db, "SELECT n FROM "+from+" WHERE n > 1"), outcome(db, "SELECT 5"); got != want {
				t.Errorf("%s over %s gives %q, want %q", from, body, got, want)
			}
		}
	}
}

func TestOnlyHarmlessConditionsGoBeforePolicy(t *testing.T) {
	cat := sample(t)
	for condition, early := range map[string]bool{
		"project_id = $1":                                true,
		"project_id IN (1, 2) OR at IS NULL":             true,
		"project_id = ANY ($1::int[])":                   true,
		"project_id IS DISTINCT FROM $1":                 true,
		"coalesce(project_id, 0) > $1":                   true,
		"project_id > ANY ($1::int[])":                   false,
		"num_nulls(project_id, $1::text) = 1":            false,
		"md5(coalesce(project_id::text, $1)) = 'x'":      false,
		"CASE WHEN id > 5 THEN $1::text END = upper($2)": false,
	} {
		q := live(t, cat, "SELECT id FROM comments WHERE "+condition)
		scan := q.Scans[slices.IndexFunc(q.Scans, func(s *plan.Scan) bool { return s.Table.Name == "comments" })]
		if got := fmt.Sprint(len(scan.Where) > 0, len(scan.Filter) > 0); got != fmt.Sprint(early, !early) {
			t.Errorf("%s: before and after the policy: %s", condition, got)
		}
	}
}

func TestFailingTimeTellsNothingOfAFunctionsRows(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE cards (id int PRIMARY KEY, number int);
		INSERT INTO cards VALUES (1, 7777);
		CREATE FUNCTION note(guess int, day int) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER
			AS $$ BEGIN IF EXISTS (SELECT FROM cards WHERE number > guess) THEN RETURN day IS NULL; END IF; RETURN false; END $$`)
	for _, guess := range []string{"7776", "7777"} {
		if got := outcome(db, "SELECT note($1, ('x' || now()::text)::int)", &guess); got[:2] != "22" {
			t.Errorf("the guess %s gives %s, and not the argument's error", guess, got)
		}
	}
}

func TestProbeSparesNoRowOnWhichAHelperFails(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE notes (id int PRIMARY KEY, owner int, parts int);
		INSERT INTO notes VALUES (1, 1, 1), (2, 2, 0);
		GRANT SELECT ON notes TO authenticated;
		CREATE FUNCTION mine(owner int, parts int) RETURNS boolean LANGUAGE plpgsql STABLE
			AS $$ DECLARE share int := 100 % parts; BEGIN RETURN owner = 1; END $$`)
	if got := outcome(db, "SELECT id FROM notes WHERE mine(owner, parts)"); got != "22012" {
		t.Errorf("got %s, want 22012", got)
	}
}
