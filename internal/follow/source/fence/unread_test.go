package fence

import (
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The policy on notes and the function both name teams. Each case has what must stay unread, and the change.
func TestALockLeavesUnreadOnlyWhatMayHaveChanged(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE FUNCTION top() RETURNS int STABLE RETURN (SELECT max(id) FROM teams WHERE shown(id))")
	for _, c := range [][2]string{
		{"", "CREATE UNIQUE INDEX once ON notes (a)"},
		{"", "DROP INDEX once"},
		{"", "CREATE TABLE fresh (id int PRIMARY KEY)"},
		{"", "CREATE POLICY adding ON notes FOR INSERT WITH CHECK (true)"},
		{"notes", "CREATE INDEX ON notes (a); ALTER POLICY seen ON notes USING (shown(id) AND id NOT IN (SELECT id FROM teams))"},
		{"top", "CREATE OR REPLACE FUNCTION top() RETURNS int STABLE RETURN (SELECT min(id) FROM teams WHERE shown(id))"},
		{"notes top", "CREATE INDEX ON notes (a); ALTER FUNCTION shown RENAME TO visible"},
		{"notes recent top", "CREATE INDEX ON notes (a); ALTER TABLE teams RENAME id TO n"},
	} {
		r.findings()
		r.exec(c[1], "BEGIN; LOCK TABLE teams")
		if r.findings(); !slices.Equal(r.account.catalog.Stamp.Unread, strings.Fields(c[0])) {
			t.Errorf("after %s, %q are unread, want %q", c[1], r.account.catalog.Stamp.Unread, c[0])
		}
		r.exec("COMMIT")
		testkit.Eventually(t, "all to be read", func() bool { r.findings(); return r.account.catalog.Doubt == nil })
		r.wantTruth()
	}
}
