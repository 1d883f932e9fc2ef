package fence

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// parts ticks, and tells what is then in doubt: a bare name, or schema.name with any +column or @grantee. It ends the doubts.
func (r *rig) parts() string {
	r.t.Helper()
	r.tick()
	d := r.account.catalog.Doubt
	if rest := r.doubts(); d == nil || d.Everyone || len(d.Roles) > 0 {
		return rest
	}
	var found []string
	for _, name := range d.Names {
		if d.Parts[name] == nil {
			found = append(found, name)
		}
		for _, p := range d.Parts[name] {
			found = append(found, strings.TrimSuffix(strings.TrimSuffix(fmt.Sprintf("%s.%s+%s", p.Schema, name, p.Column), "+")+"@"+p.Grantee, "@"))
		}
	}
	slices.Sort(found)
	return strings.Join(slices.Compact(found), " ")
}

// execTicking ticks at each empty statement, and ends the doubts and the copies.
func (r *rig) execTicking(statements []string) {
	r.t.Helper()
	for _, sql := range statements {
		if sql == "" {
			r.findings()
		} else {
			r.exec(sql)
		}
	}
}

const (
	newBranch = "CREATE TABLE a PARTITION OF visits DEFAULT PARTITION BY RANGE (yr); CREATE TABLE b PARTITION OF a DEFAULT"
	newState  = "CREATE TYPE state AS ENUM ('open', 'held'); ALTER TABLE visits ADD state state"
)

// Each case has what must be found, and then its transactions, all between two ticks. A tick comes at "".
var partCases = [][]string{
	{"public.notes+c", "ALTER TABLE notes ADD c int"},
	{"public.notes+c public.notes+d", "ALTER TABLE notes ADD c int NOT NULL DEFAULT 0 CHECK (c >= 0)", "ALTER TABLE notes ADD d text DEFAULT 'd'"},
	{"public.visits+c public.visits_30+c", "ALTER TABLE visits ADD c int"},
	{"public.notes+c public.notes@barred", "ALTER TABLE notes ADD c int REFERENCES teams; GRANT SELECT ON notes TO barred"},
	{"public.teams@barred", "GRANT SELECT ON teams TO barred"},
	{"public.teams@barred", "GRANT SELECT ON teams TO barred", "", "REVOKE SELECT ON teams FROM barred"},
	{"", "GRANT INSERT ON teams TO authenticated"},
	{"", "ALTER TABLE teams SET (fillfactor = 90)"},
	{"", "CREATE POLICY adding ON notes FOR INSERT WITH CHECK (true)", "", "DROP POLICY adding ON notes"},
	{"", "CREATE POLICY adding ON notes FOR UPDATE USING (true)"},
	{"", "ALTER TABLE private ADD FOREIGN KEY (id) REFERENCES teams"},
	{"", "ALTER DATABASE THIS SET work_mem = 100", "ALTER ROLE clerk SET statement_timeout = '8s'"},
	{"", "ALTER DATABASE THIS SET search_path = early", "", "ALTER DATABASE THIS SET work_mem = 100"},
	{"", "TRUNCATE notes", "", "VACUUM FULL notes", "", "CLUSTER notes USING notes_pkey"},
	{"", "ALTER TABLE notes ALTER a SET DEFAULT 'a', ALTER b SET STATISTICS 5"},
	{"public.notes+a", "ALTER TABLE notes DROP a"},
	{"public.notes+a public.notes+z", "ALTER TABLE notes RENAME a TO z"},
	{"public.notes+a public.notes+b", "ALTER TABLE notes ALTER a SET NOT NULL, ALTER b TYPE varchar(20)"},
	{"public.notes+a public.notes+c", "ALTER TABLE notes DROP a", "", "ALTER TABLE notes ADD c int"},
	{"public.visits_31", "CREATE TABLE visits_31 PARTITION OF visits FOR VALUES IN (2031)"},
	{"public.a public.b", newBranch},
	{"early.teams", "CREATE TABLE early.teams (id int PRIMARY KEY)"},
	{"", "ALTER SCHEMA public RENAME TO x; ALTER SCHEMA x RENAME TO public"},
	{".teams public.teams", "ALTER SCHEMA public RENAME TO x", "ALTER SCHEMA x RENAME TO public"},

	// Each of these ends as one above does, but had a third state.
	{"public.teams", "REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"},
	{"public.notes public.notes+c", "ALTER TABLE notes DISABLE ROW LEVEL SECURITY", "ALTER TABLE notes ENABLE ROW LEVEL SECURITY, ADD c int"},
	{"public.notes+c public.notes+code", "ALTER TABLE notes ADD code int", "ALTER TABLE notes RENAME code TO c"},
	{"public.notes public.notes+c", "ALTER TABLE notes ADD c int, OWNER TO barred", "ALTER TABLE notes OWNER TO clerk", "VACUUM pg_class"},
	{"public.notes public.notes+c", "ALTER TABLE notes ADD c int, OWNER TO barred", "ALTER TABLE notes OWNER TO clerk", "VACUUM FULL pg_class"},
	{"public.notes public.notes+c", "ALTER POLICY seen ON notes TO barred", "ALTER POLICY seen ON notes TO PUBLIC; ALTER TABLE notes ADD c int"},
	{"notes", "CREATE POLICY bar ON notes USING (true)", "DROP POLICY bar ON notes; ALTER TABLE notes ADD c int"},
	{"public.notes+a public.notes+c", "GRANT SELECT (a) ON notes TO barred", "REVOKE SELECT (a) ON notes FROM barred; ALTER TABLE notes ADD c int"},
	{"notes", "CREATE POLICY adding ON notes USING (true)", "DROP POLICY adding ON notes; CREATE POLICY adding ON notes FOR UPDATE USING (true)"},
	{"public.notes", "REVOKE SELECT ON notes FROM authenticated", "GRANT SELECT ON notes TO authenticated; TRUNCATE notes"},
	{"public.notes+a public.notes+code", "ALTER TABLE notes RENAME a TO code", "ALTER TABLE notes RENAME code TO a"},
	{"public.notes+a", "ALTER TABLE notes ALTER a SET NOT NULL", "ALTER TABLE notes ALTER a DROP NOT NULL"},
	{"public.notes+a public.notes+b", "ALTER TABLE notes DROP a", "", "ALTER TABLE notes RENAME b TO a", "ALTER TABLE notes RENAME a TO b"},
	{"public.a public.b public.visits", newBranch, "INSERT INTO visits VALUES (1)"},
	{"public.a public.b public.visits", newBranch, "INSERT INTO visits VALUES (1)", "TRUNCATE b"},
	{"public.a public.b public.visits", newBranch, "INSERT INTO visits VALUES (1)", "DELETE FROM b", "VACUUM b"},
	{"a public.b public.visits", newBranch, "INSERT INTO visits VALUES (1)", "", "ALTER TABLE a DETACH PARTITION b", "ALTER TABLE a ATTACH PARTITION b DEFAULT"},
	{"public.state public.visits+state public.visits_30+state", newState, "INSERT INTO visits (yr, state) VALUES (2030, 'held')", "",
		"ALTER TYPE state RENAME VALUE 'held' TO 'due'", "DELETE FROM visits"},
	{"teams", "CREATE TABLE heir () INHERITS (teams)", "DROP TABLE heir"},
	{"public.teams", "ALTER TABLE teams ENABLE ROW LEVEL SECURITY, ADD CHECK (id > 0)", "ALTER TABLE teams DISABLE ROW LEVEL SECURITY"},
	{"everyone", "ALTER DATABASE THIS SET search_path = early", "ALTER DATABASE THIS SET work_mem = 100", "ALTER DATABASE THIS RESET search_path"},
	{"everyone", "ALTER DATABASE THIS SET search_path = early", "ALTER DATABASE THIS RESET ALL", "ALTER DATABASE THIS SET work_mem = 100"},
	{"everyone", "ALTER DATABASE THIS SET work_mem = 100", "", "ALTER DATABASE THIS SET search_path = early", "ALTER DATABASE THIS RESET search_path"},
	{"everyone", "ALTER DATABASE THIS SET work_mem = 100", "", "ALTER DATABASE THIS SET App.Tenant = 1"},
}

func TestOnlyWhatAChangeConcernsIsDoubted(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for _, c := range partCases {
		t.Run(strings.Join(c[1:], ", "), func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.labelSearchLimit = time.Minute
			r.execTicking(c[1:])
			got := r.parts()
			if strings.HasPrefix(c[1], "ALTER SCHEMA") { // So is all else in it.
				got = strings.Join(slices.DeleteFunc(strings.Fields(got), func(part string) bool { return !strings.HasSuffix(part, "teams") }), " ")
			}
			if got != c[0] {
				t.Errorf("found %q, want %q", got, c[0])
			}
			if d := catalog.Changes(withoutMarks(r.truth()), withoutMarks(r.account.catalog)); d != nil {
				t.Errorf("the catalog is wrong in %+v", d)
			}
		})
	}
}

func TestAMiddleLevelThatIsLockedAtTwoLooksStillPassesItsDoubtUp(t *testing.T) {
	r := parallelRig(t)
	r.execTicking([]string{newBranch, "CREATE TABLE c PARTITION OF a FOR VALUES FROM (1) TO (2); INSERT INTO visits VALUES (1)", "", "CREATE POLICY few ON a USING (yr > 0)"})
	migrator := pgtest.Connect(t, r.url)
	for _, sql := range []string{"", "ALTER TABLE a DETACH PARTITION c; COMMIT;"} {
		_, err := migrator.Exec(t.Context(), sql+"BEGIN; LOCK TABLE ONLY a")
		check(t, err)
		if got := r.parts(); !slices.Contains(strings.Fields(got), "public.visits") {
			t.Errorf("after %q found %q", sql, got)
		}
	}
}

// The server replays the updates from its log, as a standby does.
func TestUpdatesAreCountedAcrossACrash(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	r := newRig(t, server, true)
	r.execTicking([]string{"ALTER TABLE diary SET (fillfactor = 90)", "", "ALTER TABLE notes ADD c int", "ALTER ROLE clerk SET work_mem = 100",
		"REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"})
	stored := r.account.catalog
	server.Crash(t)
	server.Restart(t)
	for head, want := range map[lsn.Position]string{afterAll: "public.notes+c public.teams", 0: "diary notes teams @clerk"} {
		r.start(stored)
		r.config.Head = head
		if got := r.parts(); got != want {
			t.Errorf("with the stream at %s, found %q, want %q", head, got, want)
		}
	}
}

// The slot lets go of all that it may before each takeover. Each case has what must be found, and its transactions.
func TestANewReaderSparesWhatTheLastWouldHave(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][]string{
		{"", "ALTER ROLE clerk SET work_mem = 100"},
		{"", "ALTER ROLE clerk SET work_mem = 200"},
		{"@clerk", "ALTER ROLE clerk SET search_path = early", "ALTER ROLE clerk RESET search_path"},
		{"public.notes+c", "ALTER TABLE notes ADD c int REFERENCES teams"},
		{"public.notes+c", "ALTER TABLE notes DROP c"},
		{"public.notes+a public.notes+d", "ALTER TABLE notes DROP a", "", "ALTER TABLE notes ADD d int"},
		{"public.notes public.notes+e", "ALTER TABLE notes DISABLE ROW LEVEL SECURITY", "ALTER TABLE notes ENABLE ROW LEVEL SECURITY, ADD e int"},
		{"public.teams", "ALTER TABLE teams SET (fillfactor = 90)", "", "REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"},
	} {
		r.letGo()
		r.exec("VACUUM (INDEX_CLEANUP on) pg_class, pg_attribute, pg_db_role_setting")
		r.execTicking(c[1:])
		r.account.log(nil)
		r.start(r.account.logged)
		if got := r.parts(); got != c[0] {
			t.Errorf("after %q found %q, want %q", c[1:], got, c[0])
		}
	}
}

func TestANewReaderSparesUnchangedNamesakes(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][2]string{
		{"CREATE VIEW early.teams AS SELECT 1", "early.teams"},
		{"GRANT SELECT ON early.teams TO anon; REVOKE SELECT ON early.teams FROM anon", "early.teams"},
		{"GRANT SELECT ON teams TO anon; REVOKE SELECT ON teams FROM anon", "public.teams"},
		{"GRANT SELECT ON early.teams TO anon; CREATE POLICY bar ON teams; DROP POLICY bar ON teams", "teams"},
	} {
		r.exec(c[0])
		r.start(r.account.catalog)
		if got := r.parts(); got != c[1] {
			t.Errorf("after %s found %q, want %q", c[0], got, c[1])
		}
	}
}

func TestAHarmlessChangeIsNotDoubtedByTheNextReader(t *testing.T) {
	r := parallelRig(t)
	for _, change := range []string{"ALTER TABLE teams SET (fillfactor = 90)", "ALTER DATABASE THIS SET work_mem = 100"} {
		r.exec(change)
		check(t, r.nothingFound())
		r.account.log(nil)
		r.start(r.account.logged)
		check(t, r.nothingFound())
	}
}

// A server in FIPS mode has no MD5. Here it is kept from the reader, which has the same effect.
func TestSettingsAreComparedWithoutMD5(t *testing.T) {
	r := parallelRig(t)
	r.exec("REVOKE EXECUTE ON FUNCTION md5(text), md5(bytea) FROM PUBLIC", "ALTER ROLE clerk SET app.tenant = 1")
	r.findings()
	r.exec("ALTER ROLE clerk SET work_mem = 100")
	check(t, r.nothingFound())
	r.exec("ALTER ROLE clerk SET app.tenant = 2")
	if got := r.findings(); got != "@clerk" {
		t.Errorf("found %q, want @clerk", got)
	}
}
