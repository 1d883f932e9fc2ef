package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// withNames has a definer's function names, over a table that the user may not read.
func withNames(t *testing.T, body string) *sqltest.DB {
	return sqltest.Open(t, `
		CREATE TABLE staff (id int PRIMARY KEY, salary int, name text);
		INSERT INTO staff SELECT n, n, chr(96 + n) FROM generate_series(1, 20) n;
		CREATE FUNCTION names() RETURNS SETOF text LANGUAGE sql STABLE SECURITY DEFINER AS $$ `+body+` $$`)
}

// orderByHidden reports whether that gives other rows once only the hidden keys and salaries have changed.
func orderByHidden(t *testing.T, body string) error {
	db := withNames(t, body)
	live(t, db.Catalog(), "SELECT * FROM names()")
	before := outcome(db, "SELECT * FROM names()")
	db.Exec("UPDATE staff SET id = 50 - id, salary = 30 - salary")
	if after := outcome(db, "SELECT * FROM names()"); after != before {
		return fmt.Errorf("in %s, the salaries turned %q into %q", body, before, after)
	}
	return nil
}

func TestHiddenValuesDecideNoOrderOfAListThatIsTakenApart(t *testing.T) {
	for _, body := range []string{
		"SELECT e ->> 'name' FROM jsonb_array_elements((SELECT jsonb_agg(staff) FROM staff)) e",
		"SELECT e ->> 'name' FROM json_array_elements((SELECT json_agg(to_json(staff)) FROM staff)) e",
		"SELECT e ->> 1 FROM jsonb_array_elements((SELECT jsonb_agg(jsonb_build_array(salary, name)) FROM staff)) e",
		"SELECT e -> 'who' ->> 'is' FROM (SELECT json_agg(json_build_object('pay', salary, 'who', json_build_object('is', name))) l FROM staff) s, json_array_elements(l) e",
		"SELECT jsonb_agg(staff) -> 3 ->> 'name' FROM staff",
		"SELECT (array_agg(to_jsonb(staff)))[3] ->> 'name' FROM staff",
		"SELECT e ->> 1 FROM unnest((SELECT array_agg(jsonb_build_array(salary, name)) FROM staff)) e",
		"SELECT split_part(e, ':', 2) FROM string_to_table((SELECT string_agg(salary || ':' || name, ',' ORDER BY name) FROM staff), ',') e",
		"SELECT name FROM jsonb_to_recordset((SELECT jsonb_agg(staff ORDER BY name) FROM staff)) r (name text)",
		"SELECT split_part(string_agg(name, ','), ',', 3) FROM staff",
		"SELECT left(string_agg(name, ', '), 10) FROM staff",
		"SELECT upper(split_part(e, ':', 2)) FROM unnest((SELECT array_agg(salary || ':' || name) FROM staff)) e",
		"SELECT name FROM jsonb_to_recordset((SELECT jsonb_agg(staff) FROM staff)) r (name text)",
		"SELECT right(e, 1) FROM unnest((SELECT array_agg(salary || name) FROM staff)) e",
		"SELECT upper(e ->> 'name') FROM (SELECT json_agg(staff) l FROM staff) s, json_array_elements(l) e",
		"SELECT right((SELECT salary || name FROM staff LIMIT 1 OFFSET 2), 1)",
		"SELECT translate(string_agg(salary || name, ''), '0123456789', '') FROM staff",
		"SELECT right(string_agg(salary || name, ''), 1) FROM staff",
		"SELECT (SELECT DISTINCT ON (salary > 0) name FROM staff)",
		"SELECT DISTINCT ON (salary > 0) upper(name) FROM staff",
	} {
		if err := orderByHidden(t, body); err != nil {
			t.Error(err)
		}
	}
}

func TestAnUnorderedListOfHiddenValuesMayNotBeCut(t *testing.T) {
	for _, body := range []string{
		"SELECT split_part(e, ':', 2) FROM regexp_split_to_table((SELECT string_agg(salary || ':' || name, ',') FROM staff), ',') e",
		"SELECT regexp_replace(string_agg(salary || name, ','), '[0-9]', '', 'g') FROM staff",
		"SELECT jsonb_path_query(jsonb_agg(staff), '$[*].name')::text FROM staff",
		"SELECT jsonb_agg(staff) #>> '{3,name}' FROM staff",
	} {
		if got := outcome(withNames(t, body), "SELECT * FROM names()"); got != "0A000" {
			t.Errorf("%s gives %s", body, got)
		}
	}
}

func TestHiddenValuesDecideNoOrderOfATextThatIsTakenApart(t *testing.T) {
	testkit.KnownBug(t, "query-definer-order-ranks-hidden-value",
		orderByHidden(t, "SELECT substr(string_agg(100 + salary || name, ''), 12, 1) FROM staff"))
}

func TestAnOuterJoinPadsTheRowsOfALoop(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE k (id int PRIMARY KEY);
		INSERT INTO k VALUES (1), (2);
		GRANT SELECT ON k TO authenticated;
		CREATE FUNCTION f(n int) RETURNS SETOF int STABLE LANGUAGE plpgsql AS $$ DECLARE total int := 0; r record;
			BEGIN FOR r IN SELECT id FROM k WHERE id < n LOOP total := total + r.id; RETURN NEXT total; END LOOP; END $$`)
	for _, rest := range []string{"", "LIMIT 2"} {
		got := outcome(db, "SELECT * FROM k LEFT JOIN LATERAL (SELECT * FROM f(id) x ORDER BY x "+rest+") l ON true")
		if want := outcome(db, "VALUES (1, NULL), (2, 1)"); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
