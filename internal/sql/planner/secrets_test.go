package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

func ballots(t *testing.T, key, voters string) *sqltest.DB {
	return sqltest.Open(t, fmt.Sprintf(`
		CREATE TABLE ballots (voter int %s, choice text, weight int);
		INSERT INTO ballots SELECT (ARRAY[%s])[n], (ARRAY['b', 'c', 'a', 'd'])[n], n FROM generate_series(1, 4) n;
		GRANT SELECT (choice) ON ballots TO authenticated;
		CREATE VIEW loud WITH (security_invoker) AS SELECT upper(choice) AS choice FROM ballots;
		CREATE VIEW named AS SELECT weight, voter FROM ballots;
		GRANT SELECT ON named, loud TO authenticated`, key, voters))
}

func TestOrderRanksNoColumnThatTheUserMayNotRead(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		rising, falling := ballots(t, key, "1, 2, 3, 4"), ballots(t, key, "4, 3, 2, 1")
		for _, from := range []string{"ballots", "loud", "(SELECT choice FROM ballots UNION ALL TABLE loud) u"} {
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
