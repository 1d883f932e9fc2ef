package planner_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// nest puts core into a pattern 60 times over.
func nest(pattern, core string) string {
	for range 60 {
		core = fmt.Sprintf(pattern, core)
	}
	return core
}

// list joins n copies of a pattern, with # for the number of each.
func list(pattern, separator string, n int) string {
	items := make([]string, n)
	for i := range items {
		items[i] = strings.ReplaceAll(pattern, "#", fmt.Sprint(i))
	}
	return strings.Join(items, separator)
}

// Queries that would expand without bound are refused, and long plain ones are planned.
func TestLargeQueries(t *testing.T) {
	cat := sample(t, "CREATE FUNCTION four(n int) RETURNS int LANGUAGE sql AS $$ SELECT n + n + n + n $$")
	for name, c := range map[string]struct {
		sql     string
		planned bool
	}{
		"a long list":          {"SELECT id FROM comments WHERE id IN (" + list("#", ",", 10000) + ")", true},
		"a long OR":            {"SELECT id FROM tasks WHERE " + list("(id=# AND points=#)", "OR", 1000), true},
		"ANDs of ORs":          {"SELECT id FROM tasks WHERE " + list("(owner_id=# OR project_id=#)", "AND", 200), true},
		"many rows":            {"VALUES " + list("(#,'a')", ",", 3000), true},
		"many columns":         {"SELECT " + list("id+#", ",", 1600) + " FROM tasks", true},
		"twenty joins":         {"SELECT 1 FROM comments c " + list("JOIN comments c# ON c#.id = c.id", " ", 20) + " ORDER BY c.at LIMIT 5", true},
		"many sorted parts":    {list("(SELECT id FROM tasks WHERE project_id = # ORDER BY due DESC, id LIMIT 5)", " UNION ALL ", 100) + " LIMIT 10", true},
		"parts sorted again":   {list("(SELECT id FROM tasks WHERE project_id = # ORDER BY due DESC, id LIMIT 5)", " UNION ALL ", 100) + " ORDER BY id LIMIT 10", true},
		"a long sum":           {"SELECT " + list("id", "+", 900) + " FROM tasks", true},
		"a longer sum":         {"SELECT " + list("1", "+", 30000), false},
		"many joins":           {"SELECT 1 FROM comments c " + list("JOIN comments c# ON c#.id = c.id", " ", 900), false},
		"many tables":          {"SELECT 1 FROM " + list("comments c#", ",", 4000), false},
		"many conjuncts":       {"SELECT id FROM tasks WHERE " + list("id=#", " AND ", 5000), false},
		"many keys":            {"SELECT 1 FROM tasks GROUP BY " + list("id+1+1+#", ",", 5000), false},
		"many aggregates":      {"SELECT 1 FROM tasks HAVING " + list("sum(id+#)>0", " OR ", 3500), false},
		"many windows":         {"SELECT " + list("rank() OVER (ORDER BY id+#)", ",", 1600) + " FROM tasks", false},
		"some set functions":   {"SELECT " + list("generate_series(1,#)", ",", 50), true},
		"many set functions":   {"SELECT " + list("generate_series(1,#)", ",", 300), false},
		"many orders":          {"SELECT 1 FROM tasks ORDER BY " + list("id+#", ",", 7000), false},
		"a long row":           {"SELECT 1 FROM tasks WHERE (" + list("id", ",", 9000) + ") < (" + list("1", ",", 9000) + ")", false},
		"doubling columns":     {nest("SELECT id + id AS id FROM (%s) s", "SELECT id FROM tasks"), false},
		"doubling functions":   {"SELECT " + nest("four(%s)", "id") + " FROM orgs", false},
		"doubling NULLIF":      {"SELECT " + nest("nullif(%s, 1)", "id") + " FROM orgs", false},
		"doubling BETWEEN":     {"SELECT " + nest("(%s BETWEEN false AND true)", "open") + " FROM projects", false},
		"doubling NOT IN":      {nest("SELECT boss_id FROM users WHERE id NOT IN (%s)", "SELECT 1"), false},
		"doubling sources":     {nest("SELECT id FROM comments c WHERE EXISTS (SELECT FROM (%s) s WHERE s.id = c.id)", "SELECT 1 AS id"), true},
		"doubling FULL JOIN":   {nest("SELECT id FROM (%s) s FULL JOIN orgs USING (id)", "SELECT 1 AS id"), false},
		"doubling WITH":        {nest("WITH w AS (%s) SELECT a.id FROM w a, w b", "SELECT 1 AS id"), false},
		"nested time":          {"SELECT " + nest("CASE WHEN (%s) = now() THEN due END", "due") + " FROM tasks", true},
		"doubling unions":      {"SELECT 1 FROM (" + list("SELECT id+id+id+id FROM tasks", " UNION ALL ", 400) + ") s(n) WHERE " + list("n", "+", 400) + " > 0", false},
		"doubling pushed keys": {"SELECT 1 FROM (" + nest("SELECT id + id AS id FROM (%s) s GROUP BY 1", "SELECT id FROM tasks") + ") s WHERE id > 0", false},
		"nested orders":        {nest("SELECT json_agg(x)::text, json_agg(1)::text FROM (%s ORDER BY 1, 2) s(x)", "SELECT 1, 2"), true},
		"many guards":          {"SELECT 1 FROM tasks WHERE CASE " + list("WHEN $1=# THEN id=#", " ", 2500) + " END", true},
	} {
		t.Run(name, func(t *testing.T) {
			if len(c.sql) > parse.MaxBytes {
				t.Fatalf("the query has %d bytes", len(c.sql))
			}
			_, err := planner.Live(cat, "authenticated", c.sql)
			if (err == nil) != c.planned || err != nil && sqlerr.From(err).Code[:2] != "54" {
				t.Errorf("got error %v", err)
			}
		})
	}
}

func TestSlowConstantsLetOthersWork(t *testing.T) {
	q, pauses := live(t, sample(t), "SELECT "+list("md5(repeat('#', 5000000))", ",", 1000)), 0
	if _, err := q.Bind(nil, "authenticated", "{}", func() { pauses++ }); err == nil || pauses < 10 {
		t.Errorf("got error %v after %d pauses, want the limit of time after many", err, pauses)
	}
}

func TestACastOfALongArrayLetsOthersWork(t *testing.T) {
	q, pauses := live(t, sample(t), "SELECT cardinality(array_fill('5e-324'::text, ARRAY[100000])::float8[])"), 0
	if _, err := q.Bind(nil, "authenticated", "{}", func() { pauses++ }); pauses < 10 {
		t.Errorf("got %d pauses, and error %v", pauses, err)
	}
	const texts = "array_fill('1.5'::text, ARRAY[3, 111]) || array_fill(NULL::text, ARRAY[1, 111])"
	wantRows(t, sqltest.Open(t), map[string]string{"SELECT (" + texts + ")::numeric(3, 1)[]::text[] = " + texts: "(true)"})
}

// No text makes the planner panic, or lose track of a column.
func FuzzLive(f *testing.F) {
	cat := sample(f)
	files, _ := filepath.Glob("testdata/answers/*.sql")
	for _, file := range files {
		for line := range strings.Lines(read(f, file)) {
			if sql, ok := strings.CutPrefix(line, "? "); ok {
				sql, _, _ = strings.Cut(sql, " <- ")
				f.Add(sql)
			}
		}
	}
	f.Fuzz(func(t *testing.T, sql string) {
		if _, err := planner.Live(cat, "authenticated", sql); err != nil && sqlerr.From(err).Code == sqlerr.Internal {
			t.Error(err)
		}
	})
}

// Planning grows with the number of policies in a chain, and does not multiply at each.
func TestPolicyChain(t *testing.T) {
	script := []string{"CREATE VIEW link0 AS SELECT project_id AS id FROM comments", "GRANT SELECT ON link0 TO authenticated"}
	for i := 1; i <= 12; i++ {
		script = append(script, fmt.Sprintf(`
			CREATE TABLE link%[1]d (id int PRIMARY KEY, parent_id int, owner_id int);
			GRANT SELECT ON link%[1]d TO authenticated;
			ALTER TABLE link%[1]d ENABLE ROW LEVEL SECURITY;
			CREATE POLICY p ON link%[1]d USING (parent_id IN (SELECT id FROM link%[2]d))`, i, i-1))
	}
	live(t, sample(t, script...), "SELECT a.id FROM link12 a JOIN link12 b ON b.parent_id = a.id WHERE a.owner_id = $1")
}
