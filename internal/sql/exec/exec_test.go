package exec_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/exec"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func numbers(t *testing.T) *sqltest.DB {
	return sqltest.Open(t,
		"CREATE TABLE n (id int PRIMARY KEY, ten int NOT NULL, last int NOT NULL)",
		"CREATE INDEX ON n (ten)",
		"INSERT INTO n SELECT i, i / 10, i % 10 FROM generate_series(0, 999) i")
}

func prepare(ctx context.Context, t *testing.T, db *sqltest.DB, sql string) (*exec.Executor, *plan.Query, []value.Value) {
	t.Helper()
	q, err := planner.Live(db.Catalog(), "postgres", sql)
	if err != nil {
		t.Fatal(err)
	}
	args, err := q.Bind(nil, "postgres", "{}", nil)
	if err != nil {
		t.Fatal(err)
	}
	return exec.New(ctx, db.Store.PinHead().Snapshot(), nil), q, args
}

// Each budget is far less than a run that read everything, or repeated its subplans, would need.
func TestResultsWithinBudget(t *testing.T) {
	db := numbers(t)
	for _, c := range []struct {
		sql, want string
		budget    int
	}{
		{"SELECT id FROM n ORDER BY id DESC LIMIT 2 OFFSET 1", "998 997", 10},
		{"SELECT id FROM n ORDER BY ten, -id LIMIT 2", "9 8", 30},
		{"SELECT id FROM n ORDER BY -id LIMIT 2", "999 998", 1000},
		{"SELECT id FROM n LIMIT 0", "", 1},
		{"SELECT b.id FROM n a LEFT JOIN n b ON b.id = a.id * 600 ORDER BY a.id LIMIT 3", "0 600 NULL", 20},
		{"SELECT count(*) FROM n WHERE last + 0 < (SELECT avg(last) FROM n)", "500", 2100},
		{"SELECT count(*) FROM n a JOIN (SELECT count(*) c FROM n GROUP BY last) g ON g.c = a.id", "10", 3100},
		{"SELECT count(*) FROM n WHERE id < 0", "0", 1},
		{"SELECT x FROM (VALUES (1.00), (1.0), (2)) v(x) GROUP BY x HAVING count(*) = 1", "2", 1},
		{"SELECT rank() OVER (PARTITION BY ten ORDER BY last / 2) FROM n WHERE id BETWEEN 7 AND 10 ORDER BY id", "1 2 2 1", 10},
		{"SELECT o * x FROM unnest(ARRAY[5, 7]) WITH ORDINALITY u(x, o) UNION ALL SELECT 0 ORDER BY 1", "0 5 14", 10},
	} {
		x, q, args := prepare(t.Context(), t, db, c.sql)
		x.Budget = c.budget
		rows, err := x.Query(q, args)
		var got []string
		for _, row := range rows {
			if v := row.Value(q.Output[0]); v.IsNull() {
				got = append(got, "NULL")
			} else {
				got = append(got, fmt.Sprint(v))
			}
		}
		if err != nil || strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v (%v), want %s", c.sql, got, err, c.want)
		}
	}
}

func TestFailures(t *testing.T) {
	db := numbers(t)
	for sql, want := range map[string]sqlerr.Code{
		"SELECT count(*) FROM n a, n b, n c":                  sqlerr.ProgramLimitExceeded,
		"SELECT count(*) FROM generate_series(1, 2000000000)": sqlerr.ProgramLimitExceeded,
		"SELECT (SELECT id FROM n)":                           sqlerr.CardinalityViolation,
		"SELECT sum(1 / (id - 500)) FROM n":                   sqlerr.DivisionByZero,
		"SELECT id FROM n LIMIT -1":                           "2201W",
	} {
		x, q, args := prepare(t.Context(), t, db, sql)
		x.Budget = 10_000
		if _, err := x.Query(q, args); err == nil || sqlerr.From(err).Code != want {
			t.Errorf("%s: got %v, want %s", sql, err, want)
		}
	}
}

func TestEachStreamsAndStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	x, q, args := prepare(ctx, t, numbers(t), "SELECT a.id FROM n a, n b, n c")
	enough := errors.New("enough")
	if err := x.Each(q.Root, args, func(value.Row) error { return enough }); !errors.Is(err, enough) {
		t.Errorf("got %v, want the caller's error", err)
	}
	if err := x.Each(q.Root, args, func(value.Row) error { cancel(); return nil }); err == nil || sqlerr.From(err).Code != sqlerr.QueryCanceled {
		t.Errorf("got %v, want a cancellation", err)
	}
}
