package planner_test

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// What writes do is tested with the stand-in, which runs them. This is about how they find rows.
func TestWritesProbe(t *testing.T) {
	cat := sample(t)
	for sql, probe := range map[string]string{
		"UPDATE tasks SET points = 1 WHERE id = (SELECT id FROM tasks WHERE owner_id = $1 ORDER BY id LIMIT 1)":                "probe id from",
		"WITH gone AS (DELETE FROM users WHERE id = 1 RETURNING id) DELETE FROM tasks WHERE owner_id IN (SELECT id FROM gone)": "probe owner_id from",
		"DELETE FROM tasks WHERE project_id = 1 AND id IN (SELECT id FROM tasks ORDER BY id LIMIT 5 FOR UPDATE SKIP LOCKED)":   "probe id from",
		"WITH next AS (SELECT id FROM tasks LIMIT 1 FOR UPDATE) UPDATE tasks t SET points = 1 FROM next WHERE t.id = next.id":  "probe id=",
		"UPDATE tasks SET title = u.name FROM users u WHERE u.id = owner_id AND u.email = $1":                                  "probe owner_id=",
	} {
		stmts, err := parse.Statements(sql)
		if err != nil {
			t.Fatal(err)
		}
		write, err := planner.Write(cat, planner.Options{Role: "postgres"}, stmts[0].GetStmt())
		if err != nil {
			t.Fatal(err)
		}
		if got := plan.Explain(&plan.Query{Root: write.Steps[len(write.Steps)-1].Source.Plan}); !strings.Contains(got, probe) {
			t.Errorf("%s\nhas no %q in\n%s", sql, probe, got)
		}
	}
}

func TestVolatileValues(t *testing.T) {
	db := sqltest.Open(t, "CREATE FUNCTION chance() RETURNS float8 LANGUAGE sql AS $$ SELECT random() $$")
	for query, distinct := range map[string]string{
		"SELECT chance() FROM generate_series(1, 9)":                                                         "9",
		"SELECT (SELECT random()) FROM generate_series(1, 9)":                                                "1",
		"SELECT (SELECT random() WHERE g = g) FROM generate_series(1, 9) g":                                  "9",
		"SELECT r FROM generate_series(1, 9) g, LATERAL (SELECT random() WHERE g > 0) s(r)":                  "9",
		"SELECT r - r FROM (SELECT random() FROM generate_series(1, 9)) s(r)":                                "1",
		"WITH w AS (SELECT random()) TABLE w UNION ALL TABLE w":                                              "1",
		"SELECT CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 ELSE 2 END FROM generate_series(1, 99)": "1",
	} {
		db.Exec("DROP TABLE IF EXISTS drawn", "CREATE TABLE drawn (x float8)", "INSERT INTO drawn "+query)
		rows, err := db.Query("postgres", "{}", "SELECT count(DISTINCT x) FROM drawn")
		if err != nil || cells(rows[0]) != distinct {
			t.Errorf("%s: got %v and error %v, want %s distinct values", query, rows, err, distinct)
		}
	}
}
