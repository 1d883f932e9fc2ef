package check

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func testCatalog(t *testing.T) *catalog.Catalog {
	return sqltest.Open(t, `
		CREATE TABLE members (team int, person text, PRIMARY KEY (team, person));
		CREATE TABLE notes (id int PRIMARY KEY, team int, author text, body text);
		CREATE TABLE "Odd.Name" (id int PRIMARY KEY); CREATE TABLE loop (id int PRIMARY KEY);
		CREATE TABLE open (id int PRIMARY KEY); CREATE TABLE closed (id int PRIMARY KEY);
		GRANT SELECT ON members, notes, "Odd.Name", loop, open TO anon, authenticated;
		ALTER TABLE notes ENABLE ROW LEVEL SECURITY; ALTER TABLE "Odd.Name" ENABLE ROW LEVEL SECURITY;
		ALTER TABLE loop ENABLE ROW LEVEL SECURITY; ALTER TABLE closed ENABLE ROW LEVEL SECURITY;
		CREATE ROLE staff;
		CREATE POLICY team ON notes TO authenticated USING (team IN (SELECT team FROM members WHERE person = auth.jwt() ->> 'sub'));
		CREATE POLICY lucky ON notes AS RESTRICTIVE TO anon USING (random() < 0.5);
		CREATE POLICY staff ON notes TO staff USING (random() < 0.5);
		CREATE POLICY writing ON notes FOR DELETE USING (random() < 0.5);
		CREATE POLICY anyone ON "Odd.Name" USING (true);
		CREATE POLICY itself ON loop USING (id IN (SELECT id FROM loop));
		CREATE POLICY idle ON open USING (true);
		CREATE POLICY ungranted ON closed USING (true)`).Catalog()
}

func wantEqual(t *testing.T, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("-want +got:\n%s", diff)
	}
}

func TestReport(t *testing.T) {
	cat := testCatalog(t)
	queries, err := Read([]string{"SELECT body FROM notes WHERE id = $1;\nSELECT count(*) FROM open; SELEC 1;\nDELETE FROM notes; TABLE closed"}, nil)
	testkit.Check(t, err)
	verdicts, err := Queries(cat, "authenticated", queries)
	testkit.Check(t, err)
	policies, err := Policies(cat, []string{"anon", "authenticated", "absent"})
	testkit.Check(t, err)
	report := NewReport(verdicts, policies)
	wantEqual(t, report.String(), `supported  argument 1:1: SELECT body FROM notes WHERE id = $1
supported  argument 1:2: SELECT count(*) FROM open
           reads all of public.open
refused    argument 1:2: SELEC 1
           syntax error at or near "SELEC" (SQLSTATE 42601)
refused    argument 1:3: DELETE FROM notes
           DELETE is not supported (SQLSTATE 0A000)
refused    argument 1:3: TABLE closed
           permission denied for table closed (SQLSTATE 42501)
supported  policy "team" on public.notes
refused    policy "lucky" on public.notes
           the volatile function random in a live query is not supported, in policy "lucky" on table notes (SQLSTATE 0A000)
unused     policy "staff" on public.notes
           it applies to none of the roles
supported  policy "anyone" on public.Odd.Name
refused    policy "itself" on public.loop
           infinite recursion detected in policy for relation "loop" (SQLSTATE 42P17)
unused     policy "idle" on public.open
           the table does not have row security enabled
unused     policy "ungranted" on public.closed
           permission denied for table closed
Queries refused: 3 of 5. Policies refused: 2 of 7.
`)
	wantEqual(t, []bool{report.OK, NewReport(verdicts[:2], policies[:1]).OK, NewReport(nil, policies).OK}, []bool{false, true, false})
}

func TestAConstantThatFailsForEveryoneIsRefused(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); GRANT SELECT ON t, u TO anon;
		ALTER TABLE u ENABLE ROW LEVEL SECURITY; CREATE POLICY broken ON u USING (id > 1 / 0)`).Catalog()
	failing := Verdict{Status: Refused, Code: "22012", Message: "division by zero"}
	for sql, want := range map[string]Verdict{
		"SELECT CASE WHEN id < 0 THEN 1 / 0 END FROM t": failing,
		"SELECT CASE WHEN false THEN 1 / 0 END FROM t":  {Status: Supported},
		"SELECT 1 / $1, 1 / id FROM t":                  {Status: Supported},
	} {
		wantEqual(t, judgeQuery(cat, Query{SQL: sql}, []string{"anon"}).Verdict, want)
	}
	policies, err := Policies(cat, []string{"anon"})
	testkit.Check(t, err)
	wantEqual(t, policies[0].Verdict, failing)
}

func TestAMisspeltRolePassesNoCheck(t *testing.T) {
	cat := testCatalog(t)
	if _, err := Queries(cat, "authenticted", []Query{{SQL: "SELECT 1"}}); err == nil {
		t.Error("queries were judged")
	}
	if _, err := Policies(cat, []string{"authenticted"}); err == nil {
		t.Error("policies were judged")
	}
}

func TestReadTakesFilesAsEditorsSaveThem(t *testing.T) {
	const script = "-- One; two.\nSELECT 'é;'\nFROM t;;\n\n/* Last. */ TABLE t -- No semicolon.\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(script)
	testkit.Check(t, err)
	for name, content := range map[string]string{
		"plain": script, "CRLF": strings.ReplaceAll(script, "\n", "\r\n"), "CR": strings.ReplaceAll(script, "\n", "\r"),
		"a byte order mark": "\uFEFF" + script, "UTF-16": utf16,
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			path := filepath.Join(dir, "my queries.SQL")
			testkit.Check(t, os.WriteFile(path, []byte(content), 0o600))
			testkit.Check(t, os.WriteFile(filepath.Join(dir, "README"), []byte("No SQL."), 0o600))
			for argument, source := range map[string]string{path: path, dir: path, "-": "stdin"} {
				got, err := Read([]string{argument}, strings.NewReader(content))
				testkit.Check(t, err)
				wantEqual(t, got, []Query{{Source: source, Line: 2, SQL: "SELECT 'é;'\nFROM t"}, {Source: source, Line: 5, SQL: "TABLE t"}})
			}
		})
	}
}

func TestReadPassesOverWhatToolsLeaveBesideAFile(t *testing.T) {
	dir := t.TempDir()
	wantEqual(t, os.WriteFile(filepath.Join(dir, "q.sql"), []byte("SELECT 1"), 0o600), nil)
	wantEqual(t, os.WriteFile(filepath.Join(dir, "._q.sql"), []byte("\x00\x05\x16\x07"), 0o600), nil)
	wantEqual(t, os.Symlink("ann@laptop.71", filepath.Join(dir, ".#q.sql")), nil)
	queries, err := Read([]string{dir}, nil)
	wantEqual(t, err, nil)
	wantEqual(t, len(queries), 1)
}

func TestReadRefusesWhatHoldsNoQuery(t *testing.T) {
	for argument, says := range map[string]string{
		"missing": "no such file", "my missing.sql": "no such file", t.TempDir(): "no query", "-- only a comment": "no query",
	} {
		if _, err := Read([]string{argument}, nil); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: got %v, want a mention of %q", argument, err, says)
		}
	}
}

func TestExplain(t *testing.T) {
	cat := testCatalog(t)
	s := Subscription{Role: "authenticated", Claims: `{"sub": "ann"}`, SQL: "SELECT body FROM notes, open WHERE notes.id > $1", Params: []*string{new("7")}}
	e, err := Explain(cat, s)
	testkit.Check(t, err)
	summary, _, _ := strings.Cut(e.String(), "Plan:")
	wantEqual(t, summary, `Role: authenticated
Parameters:
  $1 integer
Columns:
  body text
Policies:
  "team" on public.notes, permissive
    notes.team IN (SELECT members.team FROM members WHERE members.person = (auth.jwt() ->> 'sub'))
Unenforced: public.open has policies, but shows every row until ALTER TABLE … ENABLE ROW LEVEL SECURITY
Scans:
  public.notes: reads the rows that match, and sees their changes
    by team from a subquery, a range of id
  public.open: reads every row, and sees every change
    the whole table
  public.members: reads the rows that match, and sees their changes
    by person
  public.members: reads the rows that match, and sees their changes
    by team, person
Arguments:
  @0 = 7
  @1 = ann
`)

	s.Params = []*string{new("seven")}
	if _, err := Explain(cat, s); err == nil {
		t.Error("a parameter that a node refuses was explained")
	}
	s.Params = nil
	e, err = Explain(cat, s)
	testkit.Check(t, err)
	wantEqual(t, e.Arguments, []string(nil))
}
