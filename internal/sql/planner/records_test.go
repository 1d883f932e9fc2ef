package planner_test

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The stand-in has no types for its tables' rows, so these are not among the recorded answers.
func TestRowsOfTables(t *testing.T) {
	url := pgtest.Start(t).NewDatabase(t)
	theirs, ours, u := postgres{t, pgtest.Connect(t, url).PgConn()}, fanlight{sqltest.Open(t)}, user{"authenticated", "{}"}
	theirs.exec("CREATE TABLE things (id int PRIMARY KEY, gone int, name text, tags text[]); ALTER TABLE things DROP gone")
	theirs.exec(`CREATE FUNCTION label(t things) RETURNS text LANGUAGE sql STABLE AS $$ SELECT t.id || t.name $$;
		CREATE FUNCTION twice(t things) RETURNS SETOF things LANGUAGE sql STABLE AS $$ SELECT t.* UNION ALL SELECT t.* $$;
		CREATE VIEW listed AS SELECT label(l), (l::things).* FROM (SELECT 1, 'a'::varchar, '{}'::text[]) l; GRANT SELECT ON listed TO PUBLIC`)
	cat, err := setup.Describe(t.Context(), url)
	testkit.Check(t, err)
	const row = "(SELECT 1::int2 AS a, 'x' AS b, NULL::text[] AS c) l"
	for _, sql := range []string{
		`SELECT * FROM json_populate_record(NULL::things, '{"id": 1, "tags": ["a"]}')`, `SELECT * FROM jsonb_populate_recordset(NULL::things, '[{"id": 1}, {"name": 2}]')`,
		`SELECT jsonb_populate_record(NULL::things, NULL) IS NULL, (jsonb_populate_record(NULL::things, '{"name": "x"}')).name`, `SELECT * FROM json_populate_record(NULL::things, NULL)`,
		"SELECT label(l), l.label, to_json(l::things)::text FROM " + row, "SELECT (twice(l)).* FROM " + row, "SELECT (l).* FROM " + row, "TABLE listed",
		"SELECT label(l), l::things IS NULL, (l::things)::text FROM (SELECT) x LEFT JOIN " + row + " ON false",
		"SELECT label(ROW(1, 'a', '{b}')), (ROW(1.6, 2, NULL)::things).*", "SELECT label(ROW(1.6, 'a', NULL))", "SELECT ROW(1, 'a')::things", "SELECT ROW('x', 'a', NULL)::things",
		"SELECT (ROW(1, 'x'::text)).*, (ROW(ROW(2, 'b', NULL)::things)).f1.*", "SELECT (1).*", "SELECT (r).* FROM (SELECT l AS r FROM " + row + ") x GROUP BY r",
		"WITH RECURSIVE t AS (SELECT l::things AS p FROM " + row + " UNION ALL SELECT ROW((p).id + 1, 'b', NULL)::things FROM t WHERE (p).id < 3) SELECT (p).*, label(p) FROM t",
	} {
		got, want := ours.askWith(cat, u, sql, nil), theirs.ask(u, sql, nil)
		if want.code != "" {
			want = answer{code: want.code}
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s: got %v, want %v", sql, got, want)
		}
	}
}
