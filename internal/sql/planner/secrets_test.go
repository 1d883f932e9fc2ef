package planner_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

func ballots(t *testing.T, key, voters string) *sqltest.DB {
	return sqltest.Open(t, fmt.Sprintf(`
		CREATE TABLE ballots (voter int %s, choice text, weight int);
		INSERT INTO ballots SELECT (ARRAY[%s])[n], (ARRAY['b', 'c', 'a', 'd'])[n], n FROM generate_series(1, 4) n;
		GRANT SELECT (choice) ON ballots TO authenticated;
		CREATE VIEW loud AS SELECT upper(choice) AS choice FROM ballots;
		CREATE VIEW each AS SELECT max(choice) AS choice FROM ballots GROUP BY voter + 1;
		CREATE VIEW twice AS SELECT choice FROM ballots UNION ALL SELECT lower(choice) FROM loud;
		CREATE VIEW named AS SELECT weight, voter FROM ballots;
		GRANT SELECT ON loud, each, twice, named TO authenticated;
		CREATE FUNCTION cast_votes() RETURNS TABLE (choice text) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT choice || '!' FROM ballots $$`, key, voters))
}

func TestOrderRanksNoColumnThatTheUserMayNotRead(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		rising, falling := ballots(t, key, "1, 2, 3, 4"), ballots(t, key, "4, 3, 2, 1")
		for _, from := range []string{"ballots", "loud", "each", "twice", "cast_votes()"} {
			for _, form := range []string{
				"SELECT choice FROM %s",
				"SELECT choice FROM %s LIMIT 1",
				"SELECT choice FROM %s ORDER BY length(choice) DESC LIMIT 2 OFFSET 1",
				"SELECT (SELECT choice FROM %s LIMIT 1)",
				"SELECT string_agg(choice, '') FROM %s",
				"SELECT choice, row_number() OVER (), lag(choice) OVER () FROM %s",
				"SELECT choice, rank() OVER (), first_value(choice) OVER () FROM %s",
				"SELECT DISTINCT ON (length(choice)) choice FROM %s",
				"SELECT n, choice FROM generate_series(1, 2) n, %s LIMIT 3",
			} {
				sql := fmt.Sprintf(form, from)
				if _, err := rising.Query("authenticated", "{}", sql); err != nil {
					t.Fatalf("%s: %v", sql, err)
				}
				if a, b := outcome(rising, sql), outcome(falling, sql); a != b {
					t.Errorf("%s, with the key %q, gives %s or %s, by the order of the voters", sql, key, a, b)
				}
			}
		}
	}
}

func TestKeyThatAViewShowsStillBreaksTies(t *testing.T) {
	db := ballots(t, "PRIMARY KEY", "4, 3, 2, 1")
	if got, want := outcome(db, "SELECT weight FROM named LIMIT 2"), outcome(db, "VALUES (4), (3)"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestOrderInsideADefinersFunctionRanksNothingHidden(t *testing.T) {
	for i, body := range []string{
		"RETURN (SELECT choice FROM ballots LIMIT 1 OFFSET 1);",
		"RETURN upper((SELECT choice FROM ballots LIMIT 1));",
		"SELECT voter, choice INTO r FROM ballots; IF r.voter > 0 THEN RETURN r.choice; END IF;",
		"SELECT voter, choice INTO r FROM ballots; IF auth.jwt() ? 'admin' THEN RETURN r.voter; END IF; RETURN NULL;",
		"RETURN (SELECT choice FROM (SELECT choice, row_number() OVER () AS n FROM ballots) b WHERE n = 1);",
		"RETURN (SELECT DISTINCT ON (length(choice)) choice FROM ballots);",
		"SELECT array_agg(voter) AS voters, string_agg(choice, '') AS choices INTO r FROM ballots; RETURN r.choices;",
		"FOR r IN SELECT voter, choice FROM ballots LOOP total := total + r.voter; list := list || r.choice; END LOOP; RETURN list;",
		"FOR r IN SELECT voter, choice FROM ballots LOOP total := total + r.voter; EXIT WHEN total > 99; IF r.voter > 0 THEN RETURN NEXT r.choice; END IF; END LOOP;",
		"FOR r IN SELECT voter, choice FROM ballots LOOP RETURN NEXT r.choice; RETURN NEXT '-'; END LOOP;",
	} {
		returns := "text"
		if strings.Contains(body, "NEXT") {
			returns = "SETOF text"
		}
		var got []string
		for _, voters := range []string{"1, 2, 3, 4", "4, 3, 2, 1", "2, 4, 1, 3"} {
			db := ballots(t, "PRIMARY KEY", voters)
			db.Exec("CREATE FUNCTION f() RETURNS " + returns + " LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ DECLARE r record; total int := 0; list text := ''; BEGIN " + body + " END $$")
			if _, err := db.Query("authenticated", "{}", "SELECT * FROM f()"); err != nil {
				t.Fatalf("%s: %v", body, err)
			}
			got = append(got, outcome(db, "SELECT * FROM f()"))
		}
		if got[0] != got[1] || got[0] != got[2] {
			t.Errorf("%d: %s gives %q, by the order of the voters", i, body, got)
		}
	}
}

func TestListThatAFunctionTakesApartIsInNoHiddenOrder(t *testing.T) {
	db := sqltest.Open(t, `
		CREATE TABLE staff (id int PRIMARY KEY, salary int, name text);
		INSERT INTO staff SELECT n, n, substr('cfahdbge', n, 1) FROM generate_series(1, 8) n;
		CREATE FUNCTION names() RETURNS SETOF text LANGUAGE sql STABLE SECURITY DEFINER AS $$
			SELECT e ->> 1 FROM jsonb_array_elements((SELECT jsonb_agg(jsonb_build_array(salary, name)) FROM staff)) e $$`)
	got, ranked := outcome(db, "SELECT * FROM names()"), outcome(db, "SELECT regexp_split_to_table('cfahdbge', '')")
	if got == ranked || len(got) != len(ranked) {
		t.Errorf("got %q, and by salary they are %q", got, ranked)
	}
}
