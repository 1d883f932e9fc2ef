package fence

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// A refresh whose commit is in the log, and that has yet to tell other sessions, looks to them like one that is left open.
func TestAMaterializedViewIsMarkedFromWhenItsRefreshCouldCommit(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	r.exec(`CREATE MATERIALIZED VIEW totals AS SELECT 1 AS id FROM pg_advisory_xact_lock(1);
		CREATE UNIQUE INDEX ON totals (id); GRANT SELECT ON totals TO anon`)
	r.findings()
	want := func(findings, when string) {
		t.Helper()
		if got := r.findings(); got != findings {
			t.Errorf("%s: found %q, want %q", when, got, findings)
		}
	}
	refresher := pgtest.Connect(t, r.url)
	for _, refresh := range []string{"REFRESH MATERIALIZED VIEW CONCURRENTLY totals", "REFRESH MATERIALIZED VIEW totals"} {
		r.exec("SELECT pg_advisory_lock(1)")
		running := refresher.PgConn().Exec(t.Context(), "BEGIN; "+refresh)
		testkit.Eventually(t, "the refresh to run its query", func() (waits bool) {
			check(t, r.owner.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted)").Scan(&waits))
			return waits
		})
		want("", "during the query of "+refresh)
		r.exec("SELECT pg_advisory_unlock(1)")
		check(t, running.Close())

		r.tick()
		view := r.account.catalog.TableNamed("public", "totals")
		r.account.takeSteps(nil, []Step{{Table: view.ID, Mark: view.Copying, Last: true}})
		if got := r.doubts(); got != "+totals" {
			t.Errorf("a copy that ends before the commit of %s leaves %q", refresh, got)
		}
		check(t, refresher.PgConn().Exec(t.Context(), "ROLLBACK").Close())
		want("", "after a rollback")
	}

	r.exec("DROP INDEX totals_id_idx", "BEGIN; REFRESH MATERIALIZED VIEW totals WITH NO DATA")
	want("+totals", "without data or an index")
	r.exec("ROLLBACK")
	r.tick()
	r.held, r.listedAt = r.commitsOf("SELECT"), time.Now().Add(time.Hour)
	if r.snapshotSufficesPast() != never || !r.needsRounds() {
		t.Error("a commit may pass without the locks")
	}
}
