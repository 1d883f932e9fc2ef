package fence

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// seeLost starts a fence from a catalog with a change that the database then loses, as a crash can lose
// one under synchronous_commit = off.
func (r *rig) seeLost(change string) {
	r.exec("BEGIN; " + change + "; SET LOCAL search_path = pg_catalog")
	cat, err := describeAll(r.t.Context(), r.owner, surveyOnce, nil)
	check(r.t, err)
	r.start(cat)
}

func TestOldRowsDoNotKeepADefaultThatTheDatabaseLost(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for _, c := range [][3]string{
		{"int DEFAULT 1", "int DEFAULT 2", "teams +teams"},
		{"int DEFAULT 1", "int", "teams +teams"},
		{"int", "int DEFAULT 1", "teams +teams"},
		{"timestamptz DEFAULT '2020-01-01 00:00+00'", "timestamptz DEFAULT '2021-01-01 00:00+00'", "teams +teams"},
		{"timestamptz DEFAULT '2020-01-01 00:00+00'", "timestamptz DEFAULT '2020-01-01 09:00+09'", "teams"},
		{"size DEFAULT 'small'", "size DEFAULT 'large'", "teams +teams"},
		{"mood[] DEFAULT '{sad}'", "mood[] DEFAULT '{}'", "teams +teams"},
		{"pair DEFAULT '(1)'", "pair DEFAULT '(2)'", "teams +teams"},
		{"point DEFAULT '(1,1)'", "point DEFAULT '(1,2)'", "teams +teams"},
		{"pair DEFAULT '(1)'", "pair DEFAULT ROW(1)", "teams"},
	} {
		t.Run(c[0]+" to "+c[1], func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.exec("CREATE TYPE size AS ENUM ('small', 'large')")
			r.findings()
			r.seeLost("ALTER TABLE teams ADD added " + c[0])
			r.exec("ALTER TABLE teams ADD added " + c[1])
			if got := r.findings(); got != c[2] {
				t.Errorf("found %q, want %q", got, c[2])
			}
		})
	}
}

func TestMigrationsThatLeaveOldRowsTheirDefaultCopyNothing(t *testing.T) {
	r := parallelRig(t)
	r.exec("ALTER TABLE teams ADD moods mood[] DEFAULT '{sad}', ADD word varchar(9) DEFAULT 'a', ADD home regclass DEFAULT 'private'")
	r.findings()
	for _, change := range []string{
		"ALTER TABLE teams ALTER word SET DEFAULT 'b', ALTER moods DROP DEFAULT", "ALTER TABLE teams ALTER word TYPE text", "TRUNCATE teams",
		"ALTER TYPE mood ADD VALUE 'glad' BEFORE 'sad'", "ALTER TYPE mood RENAME TO temper", "ALTER TABLE private RENAME TO secret",
	} {
		if r.exec(change); strings.Contains(r.findings(), "+") {
			t.Errorf("a table is copied after %s", change)
		}
	}
}

// Each case has whether notes must be copied, and then its transactions. A tick comes at "".
var copyCases = []struct {
	copied  bool
	changes []string
}{
	{false, []string{addFlag, "", "VACUUM FULL notes"}},
	{true, []string{addFlag, "", "ALTER TABLE notes ALTER flag TYPE bool USING NOT flag"}},
	{true, []string{addFlag, "ALTER TABLE notes ALTER flag DROP DEFAULT", "", "ALTER TABLE notes ALTER flag TYPE bool USING NOT flag"}},
	{true, []string{addFlag, "", "ALTER TABLE notes ALTER a TYPE text USING upper(a)"}},
	{true, []string{addFlag, "", "ALTER TABLE notes ADD r float8 DEFAULT random()"}},
	{true, []string{addFlag, "VACUUM FULL notes"}},

	{false, []string{addIndex, "", "ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY USING INDEX again"}},
	{true, []string{"ALTER TABLE notes DROP CONSTRAINT notes_pkey", addIndex, "ALTER TABLE notes ADD PRIMARY KEY USING INDEX again"}},
	{true, []string{"CREATE UNIQUE INDEX ON notes (a)", "", "ALTER TABLE notes DROP CONSTRAINT notes_pkey", "ALTER TABLE notes ADD PRIMARY KEY (id)"}},

	{false, []string{addState, "", "ALTER TYPE state RENAME VALUE 'held' TO 'it''s \"due\", {now}'"}},
	{true, []string{addState, "", "ALTER TYPE state RENAME VALUE 'open' TO 'it''s \"due\", {now}'"}},
	{true, []string{addState, "", "ALTER TYPE state RENAME VALUE 'open' TO 'due'", "ALTER TYPE state RENAME VALUE 'held' TO 'open'"}},
	{true, []string{addState, "ALTER TABLE notes ADD states state[]; UPDATE notes SET states = '{held}'", "", "ALTER TYPE state RENAME VALUE 'held' TO 'due'"}},
}

const (
	addFlag  = "ALTER TABLE notes ADD flag bool DEFAULT false"
	addIndex = "CREATE UNIQUE INDEX again ON notes (id)"
	addState = "CREATE TYPE state AS ENUM ('open', 'held'); ALTER TABLE notes ADD state state; INSERT INTO notes (id, state) VALUES (1, 'open')"
)

func TestATableIsCopiedOnlyIfItsRowsMayReadDifferently(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for _, c := range copyCases {
		t.Run(c.changes[len(c.changes)-1], func(t *testing.T) {
			r := newRig(t, server, true)
			defer r.close()
			r.labelSearchLimit = time.Minute
			r.execTicking(c.changes)
			if got := r.findings(); strings.Contains(got, "+notes") != c.copied {
				t.Errorf("found %q after %q", got, c.changes)
			}
		})
	}
}

func TestAnOpenWriterMayHaveARenamedLabel(t *testing.T) {
	r := parallelRig(t)
	r.execTicking([]string{addState, ""})
	_, err := pgtest.Connect(t, r.url).Exec(t.Context(), "BEGIN; UPDATE notes SET state = 'held'")
	check(t, err)
	r.exec("ALTER TYPE state RENAME VALUE 'held' TO 'due'")
	if got := r.findings(); !strings.Contains(got, "+notes") {
		t.Errorf("found %q", got)
	}
}

func TestANewPartitionIsCopiedOnlyIfItIsWrittenBeforeItIsPublished(t *testing.T) {
	r := parallelRig(t)
	for _, step := range [][2]string{
		{"CREATE TABLE a PARTITION OF visits FOR VALUES IN (1); CREATE TABLE b PARTITION OF visits FOR VALUES IN (2);" +
			"CREATE TABLE c PARTITION OF visits FOR VALUES IN (3); CREATE TABLE d PARTITION OF visits FOR VALUES IN (4)", "a b c d"},
		{"ALTER PUBLICATION fanlight ADD TABLE a", ""},
		{"INSERT INTO visits VALUES (1), (2)", "+b"},
		{"INSERT INTO visits VALUES (3); ALTER PUBLICATION fanlight ADD TABLE c", "+c"},
	} {
		r.exec(step[0])
		if got := r.findings(); got != step[1] {
			t.Errorf("after %s found %q, want %q", step[0], got, step[1])
		}
		if step[1] == "+b" { // The rig has taken away its mark.
			r.execTicking([]string{"DROP TABLE b", ""})
		}
	}
	r.account.log(nil)
	r.exec("INSERT INTO visits VALUES (4)")
	r.start(r.account.logged)
	if got := r.findings(); !strings.HasSuffix(got, "+d") {
		t.Errorf("a new reader found %q", got)
	}
}

func TestANewReaderCopiesNoEmptyPartitionThatAwaitedPublication(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE TABLE a PARTITION OF visits FOR VALUES IN (1); CREATE TABLE b PARTITION OF visits FOR VALUES IN (2)")
	r.findings()
	r.account.log(nil)
	r.exec("ALTER PUBLICATION fanlight ADD TABLE a")
	r.start(r.account.logged)
	check(t, r.nothingFound())
	r.exec("INSERT INTO visits VALUES (1), (2)")
	check(t, r.onlyFound("+b"))
}

func TestBoundsAreReadWhereNodesCanCompareThem(t *testing.T) {
	r := parallelRig(t)
	for i, c := range [][3]string{
		{"RANGE (n)", "FOR VALUES FROM (-5) TO (1.5)", `{"column":0,"low":"-5","high":"1.5"}`},
		{"RANGE (d, s)", "FOR VALUES FROM ('2030-01-01', ') TO (') TO (MAXVALUE, MAXVALUE)", `{"column":2,"low":"2030-01-01","include_high":true}`},
		{"RANGE (d)", "FOR VALUES FROM (MINVALUE) TO ('infinity')", `{"column":2,"high":"infinity"}`},
		{"LIST (s)", `FOR VALUES IN ('it''s (\', '', 'NULL')`, `{"column":1,"values":["it's (\\","","NULL"]}`},
		{"LIST (s)", "FOR VALUES IN ('a', NULL)", "null"},
		{"LIST (lower(s))", "FOR VALUES IN ('a')", "null"},
		{"RANGE (s)", "FOR VALUES FROM ('a') TO ('b')", "null"},
		{"HASH (n)", "FOR VALUES WITH (modulus 2, remainder 1)", "null"},
		{"RANGE (n)", "DEFAULT", "null"},
	} {
		r.exec(fmt.Sprintf("CREATE TABLE p%d (n numeric, s varchar, d date) PARTITION BY %s; CREATE TABLE c%[1]d PARTITION OF p%[1]d %[3]s", i, c[0], c[1]))
		r.findings()
		if got := string(asJSON(r.account.catalog.TableNamed("public", fmt.Sprint("c", i)).Bound)); got != c[2] {
			t.Errorf("%s gives %s, want %s", c[1], got, c[2])
		}
	}
}
