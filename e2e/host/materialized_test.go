package host

import (
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/client"
)

// The log has none of a refresh's rows. A result at or past its position must have them all the same.
func TestMaterializedViewsFollowEachRefresh(t *testing.T) {
	t.Parallel()
	s := startSite(t, `CREATE MATERIALIZED VIEW lengths AS SELECT id, length(body) FROM notes; CREATE UNIQUE INDEX ON lengths (id);
		CREATE MATERIALIZED VIEW large AS SELECT n % 7 AS n, id FROM notes, generate_series(1, 4000) n; GRANT SELECT ON lengths, large TO authenticated`)
	notes := s.view(notesQuery)
	views := []*view{s.view("SELECT * FROM notes FULL JOIN lengths USING (id) ORDER BY id"), s.view("SELECT n, sum(id) FROM large GROUP BY n ORDER BY n")}
	for i, change := range []string{
		"REFRESH MATERIALIZED VIEW CONCURRENTLY lengths", "REFRESH MATERIALIZED VIEW lengths; REFRESH MATERIALIZED VIEW large",
		"UPDATE notes SET body = body || '!'; REFRESH MATERIALIZED VIEW CONCURRENTLY lengths", "BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY lengths; ROLLBACK",
		"ALTER MATERIALIZED VIEW large RENAME n TO was; ALTER MATERIALIZED VIEW large RENAME id TO n; ALTER MATERIALIZED VIEW large RENAME was TO id",
	} {
		s.sql(fmt.Sprintf("INSERT INTO notes VALUES (%d, 'more')", i+2))
		s.sql(change)
		for _, v := range views {
			v.agree()
		}
	}

	// No session can tell an open refresh from one whose commit is in the log, and has yet to be told.
	refresher := s.connect(s.owner)
	check(t, refresher.Exec(bounded(t), "BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY lengths").Close())
	s.sql("INSERT INTO notes VALUES (0, 'meanwhile')")
	written := s.position()
	notes.agree()
	eventually(t, "the view's reader to be stale", func() bool { return views[0].subscription.Result().State == client.Stale })
	if at := views[0].subscription.Result().Position; at >= written {
		t.Errorf("the old rows are shown at %s, when the refresh may have committed", at)
	}
	check(t, refresher.Exec(bounded(t), "COMMIT").Close())
	views[0].agree()

	notes.agree()
	if _, resets := notes.history(); len(resets) > 0 {
		t.Errorf("a query that reads no such view got the resets %q", resets)
	}

	s.stopNodes()
	s.sql("REFRESH MATERIALIZED VIEW CONCURRENTLY lengths")
	s.startNodes()
	views[0].agree()

	s.sql("REFRESH MATERIALIZED VIEW lengths WITH NO DATA; REVOKE ALL ON large FROM authenticated")
	for i, want := range []string{"error 0A000", "error 42501"} {
		if got, _ := views[i].reach(patience); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
