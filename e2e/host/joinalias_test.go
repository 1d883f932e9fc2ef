package host

import (
	"fmt"
	"testing"
)

const joined = `CREATE TABLE a (x int PRIMARY KEY, k int); CREATE TABLE b (y int PRIMARY KEY, k int); CREATE TABLE c (n int PRIMARY KEY);
	INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (7, 1); INSERT INTO c VALUES (1), (2); GRANT SELECT ON a, b, c TO authenticated;`

func TestThePaddedRowOfAJoinsAlias(t *testing.T) {
	t.Parallel()
	s := startSite(t, joined)
	for _, side := range []string{"(a JOIN b USING (k)) j", "(a FULL JOIN b USING (k)) j", "(a JOIN b USING (k) AS j)", "(SELECT * FROM a JOIN b USING (k)) j"} {
		for _, kind := range []string{"LEFT", "FULL"} {
			from := fmt.Sprintf(" FROM c %s JOIN %s ON j.k = c.n", kind, side)
			s.view("SELECT to_json(j)::text, j IS NULL" + from + " ORDER BY n").agree()
			if s.majorVersion() < 18 { // PostgreSQL 18 gives an internal error.
				s.view("SELECT count(j)" + from).agree()
			}
		}
	}
}

// PostgreSQL 18 prints these views with the names of tables that the alias hides.
func TestAViewThatAggregatesOverAJoinsAliasIsRightOrRefused(t *testing.T) {
	t.Parallel()
	s := startSite(t, joined+`CREATE VIEW whole AS SELECT json_agg(t)::text FROM (a JOIN b USING (k)) t;
		CREATE VIEW merged AS SELECT sum(k) FROM (a FULL JOIN b USING (k)) t GROUP BY k; GRANT SELECT ON whole, merged TO authenticated`)
	for _, query := range []string{"TABLE whole", "TABLE merged"} {
		if got, _ := s.subscribe(query).reach(patience); got != s.answer(query) && (got != "error 0A000" || s.majorVersion() < 18) {
			t.Errorf("%s gave %q, and PostgreSQL gives %q", query, got, s.answer(query))
		}
	}
}
