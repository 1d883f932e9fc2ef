package audit

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/primary/primarytest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// Commit 1 changes the result, commit 2 takes the grant away, and commit 3 is past that on both databases.
func TestAResetOrAnErrorExcusesOnlyWhatTheClientWasNotTold(t *testing.T) {
	type told struct {
		commit int
		kind   client.ChangeKind
		rows   string
	}
	const progress, end, stale = "", client.ChangeEnd, client.ChangeStale
	first := told{0, client.ChangeReset, "21"}
	update := told{1, client.ChangeUpdate, "22"}
	runs := []struct {
		name                              string
		events                            []told
		rightOnPostgreSQL, rightOnStandIn bool
	}{
		{"an error at its commit", []told{first, update, {commit: 2, kind: end}}, true, true},
		{"an error after its span", []told{first, {commit: 3, kind: end}}, true, false},
		{"a mark and then an error", []told{first, {commit: 1, kind: stale}, {commit: 3, kind: end}}, true, false},
		{"progress past a step, and then an error", []told{first, {commit: 1, kind: progress}, {commit: 2, kind: end}}, false, false},
		{"progress past a step, and then a reset", []told{first, {commit: 1, kind: progress}, {1, client.ChangeReset, "22"}, {commit: 2, kind: end}}, false, false},
	}
	server := pgtest.Start(t)
	for _, run := range runs {
		t.Run(run.name, func(t *testing.T) {
			postgreSQL := server.NewDatabase(t)
			_, err := setup.Install(t.Context(), postgreSQL, setup.Options{})
			testkit.Check(t, err)
			for db, right := range map[string]bool{postgreSQL: run.rightOnPostgreSQL, primarytest.Start(t).URL(): run.rightOnStandIn} {
				pgtest.Exec(t, db, schema+"; CREATE TABLE ticks (n int PRIMARY KEY); GRANT SELECT ON ticks TO authenticated")
				auditor := startAuditor(t, db)
				marks := []commitMark{{Position: auditor.Position()}}
				for i, sql := range []string{
					"UPDATE docs SET rank = 2 WHERE id = 1",
					"REVOKE SELECT ON docs FROM authenticated; INSERT INTO ticks VALUES (1)",
					"INSERT INTO ticks VALUES (2)",
				} {
					time.Sleep(300 * time.Millisecond) // That keeps the audit's own doubt to commit 2.
					pgtest.Exec(t, db, sql)
					marks = append(marks, nextWrite(t, auditor, marks[i]))
				}
				c, subscription := &Client{open: map[*client.Subscription]*openTrack{}}, new(client.Subscription)
				c.record.User = User{Role: "authenticated", Claims: `{"sub": "ann", "role": "authenticated"}`, Depth: Commits}
				c.track(subscription, &Track{SQL: queries[1]})
				for _, e := range run.events {
					event := &client.Event{History: 1, Position: marks[e.commit].Position, CommitTime: time.UnixMicro(marks[e.commit].CommitMicros)}
					change := client.Change{Subscription: subscription, Kind: e.kind, Position: c.record.Position, Rows: parseRows(e.rows)}
					if e.kind == end {
						change.Rows, change.Err = nil, &client.Error{Code: "42501"}
					}
					if e.kind != progress {
						event.Changes = []client.Change{change}
					}
					c.observe(event)
				}
				report, err := auditor.Check(t.Context(), []*Record{c.seal()})
				testkit.Check(t, err)
				if (len(report.Faults) == 0) != right {
					t.Errorf("the faults are %q, on PostgreSQL: %t", report.Faults, db == postgreSQL)
				}
			}
		})
	}
}
