package fence

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

// seeLost starts a fence from a catalog with a change that the database then loses, as a crash can lose
// one under synchronous_commit = off.
func (r *rig) seeLost(change string) {
	r.exec("BEGIN; " + change + "; SET LOCAL search_path = pg_catalog")
	cat, err := describeAll(r.t.Context(), r.owner, surveyOnce)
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
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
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
