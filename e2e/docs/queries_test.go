package docs

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestCheckingPage(t *testing.T) {
	t.Parallel()
	db, page, sh := pgtest.Start(t).URL(), doctest.Open(t, "docs/guide/checking.md"), newShell(t)
	pgtest.Exec(t, db, `
		CREATE ROLE staff;
		CREATE TABLE regions (id int PRIMARY KEY);
		CREATE TABLE jobs (id int PRIMARY KEY, region_id int, assignee_id text, title text);
		GRANT SELECT ON regions, jobs TO authenticated;
		ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
		CREATE POLICY assigned ON jobs USING (assignee_id = auth.jwt() ->> 'sub');
		CREATE POLICY staff ON jobs TO staff USING (true)`)
	writeFiles(t, sh.Dir, map[string]string{
		"queries/board.sql": "-- The board\nSELECT id, title FROM jobs WHERE region_id = $1 ORDER BY id LIMIT 10;\n\n-- Its heading\nSELECT count(*) FROM regions;\n",
		"queries/draw.sql":  "SELECT id FROM jobs ORDER BY random() LIMIT 1;\n",
	})
	sh.Set("DATABASE_URL", db)

	command, want, _ := strings.Cut(strings.TrimPrefix(page.Take("fanlight check"), "$ "), "\n")
	if diff := cmp.Diff(want+"status 1\n", sh.Run(command+" 2>/dev/null || echo status $?")); diff != "" {
		t.Errorf("check printed something else (-page +got):\n%s", diff)
	}
	if out := sh.Run(page.Take("fanlight explain")); !strings.Contains(out, "assigned") {
		t.Errorf("explain names no policy:\n%s", out)
	}
}

func TestTestingPage(t *testing.T) {
	t.Parallel()
	listTests(t, newShell(t), doctest.Open(t, "docs/internals/testing.md").Take("go test"))
}

func TestFunctionsPage(t *testing.T) {
	t.Parallel()
	listTests(t, newShell(t), doctest.Open(t, "docs/reference/functions.md").Take("go test"))
}

func TestSearchPage(t *testing.T) {
	t.Parallel()
	db, sh := pgtest.Start(t).URL(), newShell(t)
	pgtest.Exec(t, db, "CREATE TABLE posts (id int PRIMARY KEY, team_id int, title text, search tsvector); GRANT SELECT ON posts TO authenticated")
	writeFiles(t, sh.Dir, map[string]string{"search.sql": doctest.Open(t, "docs/reference/search.md").Take("websearch_to_tsquery")})
	sh.Run("fanlight check --db '" + db + "' search.sql")
}

func TestExtensionsPage(t *testing.T) {
	t.Parallel()
	db, sh := pgtest.StartWithExtensions(t).URL(), newShell(t)
	pgtest.Exec(t, db, `CREATE EXTENSION postgis; CREATE TABLE technicians (id int PRIMARY KEY, region_id int, name text, location geography);
		GRANT SELECT ON technicians TO authenticated`)
	writeFiles(t, sh.Dir, map[string]string{"near.sql": doctest.Open(t, "docs/reference/extensions.md").Take("ST_DWithin")})
	sh.Run("fanlight check --db '" + db + "' near.sql")
}
