package fence

import (
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// failOver starts a fence at head, for which a catalog is another server's.
func (r *rig) failOver(cat *catalog.Catalog, head lsn.Position) {
	cat = cat.Clone()
	cat.Stamp.Server.StartedMicros--
	r.start(cat)
	r.config.Head = head
}

// The stored catalog has the version of the second change and the description of the first, as if both had one ID.
func TestAVersionFromALostLogProvesNothing(t *testing.T) {
	r := parallelRig(t)
	for _, change := range []string{
		"ALTER TABLE teams ENABLE ROW LEVEL SECURITY",
		"REVOKE SELECT ON teams FROM authenticated; GRANT SELECT ON teams TO authenticated",
	} {
		r.exec("ALTER TABLE teams SET (fillfactor = 50)")
		r.findings()
		stored := r.account.catalog.Clone()
		r.exec(change)
		stored.Stamp.Versions = r.truth().Stamp.Versions
		r.failOver(stored, 0)
		if got := r.findings(); got != "teams" {
			t.Errorf("after %s, found %q", change, got)
		}
		r.wantTruth()
	}
}

// The server recovers by itself, and keeps the time of its start.
func TestTheCrashOfOneProcessCanLoseTheLogToo(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, pgtest.Start(t, "autovacuum=off", "restart_after_crash=on"), true), t.Context()
	r.execTicking([]string{"ALTER TABLE teams SET (fillfactor = 50)", "", "ALTER TABLE teams ENABLE ROW LEVEL SECURITY"})
	stored := r.account.catalog.Clone()
	stored.Stamp.Versions = r.truth().Stamp.Versions
	process, err := os.FindProcess(int(r.owner.PgConn().PID()))
	check(t, err)
	check(t, process.Kill())
	testkit.Eventually(t, "the other sessions to end", func() bool { return r.watch.conn.Ping(ctx) != nil })
	r.pool.Reset()
	testkit.Eventually(t, "the recovery", func() bool { return r.pool.Ping(ctx) == nil })
	if r.start(stored); r.findings() != "teams" {
		t.Error("the stamp is trusted")
	}
	r.wantTruth()
}

func TestACopyIsSparedOnlyIfTheStreamReachedWhatSparedIt(t *testing.T) {
	t.Parallel()
	r := rigWithPeople(t, pgtest.Start(t, "autovacuum=off"))
	r.labelSearchLimit *= 100
	r.exec("ALTER TYPE mood RENAME VALUE 'sad' TO 'low'")
	if got := r.findings(); strings.Contains(got, "+people") {
		t.Fatalf("found %q, though no row has the label", got)
	}
	stored := r.account.catalog
	for head, copies := range map[lsn.Position]bool{stored.Stamp.Changed - 1: true, afterAll: false} {
		r.failOver(stored, head)
		if got := r.findings(); strings.Contains(got, "+people") != copies || strings.Contains(got, "notes") {
			t.Errorf("with the stream at %s, found %q", head, got)
		}
	}
}

func TestANewColumnThatOutlastsACrashNeedsNoCopy(t *testing.T) {
	r := parallelRig(t)
	r.exec("ALTER TABLE notes ADD c int")
	r.findings()
	stored := r.account.catalog.Clone()
	r.failOver(stored, 0)
	if got := r.findings(); got != "notes" {
		t.Errorf("found %q", got)
	}
	// As if the column had been lost, and one with computed values had been added under the same transaction ID.
	r.exec("ALTER TABLE notes ALTER c TYPE int USING id")
	id := stored.TableNamed("public", "notes").ID
	stored.Stamp.Rows[id].Columns = r.truth().Stamp.Rows[id].Columns
	r.failOver(stored, 0)
	if got := r.findings(); got != "notes +notes" {
		t.Errorf("after a rewrite, found %q", got)
	}
}

func TestAnEarlierReleasesDescriptionAndLabelsAreNotTrusted(t *testing.T) {
	r := parallelRig(t)
	for _, c := range [][2]string{{"SELECT", "shown"}, {"ALTER TYPE mood RENAME VALUE 'sad' TO 'low'", "shown +diary"}} {
		r.exec(c[0])
		r.findings()
		stored := r.account.catalog.Clone()
		stored.Stamp.Edition, stored.Overloads("public", "shown")[0].Body = 0, "RETURN true"
		r.start(stored)
		if got := r.findings(); got != c[1] {
			t.Errorf("after %s and an upgrade, found %q, want %q", c[0], got, c[1])
		}
		r.wantTruth()
		if r.start(r.account.catalog); r.findings() != "" {
			t.Error("the next reader distrusts it too")
		}
	}
}
