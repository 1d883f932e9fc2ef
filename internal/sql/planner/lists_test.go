package planner_test

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
)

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
