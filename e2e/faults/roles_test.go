package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

// viewAsAnon is viewNow for a role that none of these tests changes.
func (r *rig) viewAsAnon(sql string) *viewer {
	r.t.Helper()
	token, err := auth.Sign(r.JWTSecret, map[string]any{"role": "anon"})
	check(r.t, err)
	return r.viewNow(client.Config{Token: token}, sql)
}

// viewCounterAsAnon gives a bystander, which must get each countUp as a step.
func (r *rig) viewCounterAsAnon() *viewer {
	r.t.Helper()
	r.sql(counterTable + "; GRANT SELECT ON counter TO anon")
	return r.viewAsAnon(counterQuery)
}

// expectUndisturbed is expectCount for a viewer that must not even be reset to the rows that it has.
func (r *rig) expectUndisturbed(v *viewer, last int) {
	r.t.Helper()
	r.expectCount(v, last)
	for _, reason := range catalogReasons {
		if resets := v.values("reset " + reason); len(resets) > 0 {
			r.t.Errorf("a bystander got the reset %s at %q", reason, resets)
		}
	}
}

const toggles = 20

// toggleMembership counts up with each change and after it.
func toggleMembership(r *rig, afterEach func()) {
	causes := []checker.Cause{rolesChange, r.membershipRevoked()}
	for i := range toggles {
		r.change([]string{"GRANT extra TO authenticated;", "REVOKE extra FROM authenticated;"}[i%2]+countUp, causes[i%2])
		r.sql(countUp)
		afterEach()
		time.Sleep(200 * time.Millisecond)
	}
}

func TestAMembershipThatGivesNothingLeavesNoSilentGap(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 2)
		r.sql("CREATE ROLE extra")
		other, run := r.viewCounterAsAnon(), r.record(func(c *checker.Config) { c.Rate, c.Users = 200, 1 })
		toggleMembership(r, func() {})
		r.expectUndisturbed(other, 2*toggles)
		seamless(t, run)
	})
}

// whileAway runs statements in the middle of two seconds in which no node reads the log.
func whileAway(r *rig, statements ...string) {
	for _, node := range r.Nodes {
		node.Kill()
	}
	time.Sleep(time.Second)
	for _, sql := range statements {
		r.sql(sql)
	}
	time.Sleep(time.Second)
	r.start(r.Nodes...)
}

func TestAnotherRolesPasswordSkipsNoStep(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql("CREATE ROLE extra")
	run := r.record(rate(200))
	for _, change := range []string{"ALTER ROLE extra PASSWORD 'x'", "CREATE ROLE intern", "ALTER ROLE extra PASSWORD 'y'", "DROP ROLE intern"} {
		r.sql(change)
		r.settle(run)
	}
	seamless(t, run)
}

func TestAnotherRolesPasswordWhileAllNodesAreDownSkipsNoStep(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql("CREATE ROLE extra")
	run := r.record(func(c *checker.Config) { c.Users = 1 })
	whileAway(r, "ALTER ROLE extra PASSWORD 'x'")
	seamless(t, run)
}

const grantedRole = "CREATE ROLE extra; CREATE TABLE reports (id int PRIMARY KEY); GRANT SELECT ON reports TO extra"

func TestAChangeOfRolesIsAStepOrAReset(t *testing.T) {
	t.Parallel()
	for name, waits := range map[string]bool{"one at a time": true, "without waiting": false} {
		t.Run(name, func(t *testing.T) {
			onBothDatabases(t, func(t *testing.T, kind databaseKind) {
				r := start(t, kind, 2)
				r.sql(grantedRole)
				other, run := r.viewCounterAsAnon(), r.record(rate(200))
				toggleMembership(r, func() {
					if waits {
						check(t, other.WaitFor(bounded(t), r.position()))
					}
				})
				r.expectUndisturbed(other, 2*toggles)
				seamless(t, run)
			})
		})
	}
}

func TestAChangeOfRolesWhileAllNodesAreDownIsAStepOrAReset(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 2)
		r.sql(grantedRole)
		other, run := r.viewCounterAsAnon(), r.record(rate(200))
		r.during(func() { whileAway(r, countUp, "GRANT extra TO authenticated", countUp) }, rolesChange)
		r.expectUndisturbed(other, 2)
		seamless(t, run)
	})
}

// While the membership lasts, a restrictive policy hides the gauge. No catalog has a live row of it afterwards.
func TestAMembershipThatIsUndoneWhileAllNodesAreDownIsAReset(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql(`CREATE ROLE barred; CREATE TABLE gauge (id int PRIMARY KEY, n int); INSERT INTO gauge VALUES (1, 0);
		GRANT SELECT ON gauge TO anon, authenticated; ALTER TABLE gauge ENABLE ROW LEVEL SECURITY;
		CREATE POLICY open ON gauge USING (true); CREATE POLICY bar ON gauge AS RESTRICTIVE TO barred USING (false)`)
	const gaugeQuery, both = "SELECT n FROM gauge", "UPDATE gauge SET n = n + 1;" + countUp
	member, other, bystander := r.viewNow(client.Config{}, gaugeQuery), r.viewAsAnon(gaugeQuery), r.viewCounterAsAnon()
	run := r.record(rate(200))
	// A whole outage is one span.
	r.during(func() {
		whileAway(r, both, "GRANT barred TO authenticated", both, both, "REVOKE barred FROM authenticated", both)
	}, r.membershipRevoked())
	r.expectStepsOrResets(member, "0", "1", "2", "3", "4")
	r.expectUndisturbed(other, 4)
	// The 3 is there once the membership has gone, so only a reset may bring it.
	if steps, resets := member.values("update"), member.values("reset roles"); slices.Contains(steps, "2") || slices.Contains(steps, "3") || slices.Contains(resets, "2") || len(resets) == 0 {
		t.Errorf("the member had the steps %v and the resets %v", steps, resets)
	}
	r.expectUndisturbed(bystander, 4)
	seamless(t, run)
}
