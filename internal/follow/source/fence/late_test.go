package fence

import (
	"strings"
	"testing"
)

// lookLate runs statements between a tick and its look.
func (r *rig) lookLate(statements ...string) {
	r.t.Helper()
	seen, err := r.watch.tick(r.t.Context())
	check(r.t, err)
	r.exec(statements...)
	check(r.t, r.look(r.t.Context(), &seen.alarm))
}

// The look's stamp has the partition back in its place, and so explains the dead row under the other parent.
func TestAVisitToAnotherParentJustBeforeALookIsFound(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE TABLE bans (yr int PRIMARY KEY) PARTITION BY LIST (yr); CREATE TABLE bans_1 PARTITION OF bans FOR VALUES IN (1); GRANT SELECT ON bans TO anon")
	r.settle()
	r.lookLate("ALTER TABLE visits DETACH PARTITION visits_30; ALTER TABLE bans ATTACH PARTITION visits_30 FOR VALUES IN (2030)",
		"ALTER TABLE bans DETACH PARTITION visits_30; ALTER TABLE visits ATTACH PARTITION visits_30 FOR VALUES IN (2030)")
	if got := r.findings(); !strings.HasPrefix(got, "bans visits") {
		t.Errorf("found %q", got)
	}
}

// A probe that is used inside a look may have fired for a change that the look's snapshot lacks.
func TestATableThatIsTouchedDuringALookIsSearchedByTheNext(t *testing.T) {
	r := parallelRig(t)
	r.exec("CREATE POLICY bar ON teams USING (true)", "DROP POLICY bar ON teams")
	var b batch
	r.watch.askTouchedLate(&b, &alarm{})
	check(t, b.send(t.Context(), r.watch.conn))
	if got := r.findings(); got != "teams" {
		t.Errorf("found %q", got)
	}
}
