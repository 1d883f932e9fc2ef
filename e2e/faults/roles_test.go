package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

func toggleMembership(r *rig) {
	for range 10 {
		r.sql("GRANT extra TO authenticated")
		time.Sleep(200 * time.Millisecond)
		r.sql("REVOKE extra FROM authenticated")
		time.Sleep(200 * time.Millisecond)
	}
}

func TestAMembershipThatGivesNothingSkipsNoStep(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 2)
		r.sql("CREATE ROLE extra")
		run := r.record(func(c *checker.Config) { c.Rate, c.Users = 200, 1 })
		toggleMembership(r)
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

func TestANewPasswordSkipsNoStep(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql("CREATE ROLE extra")
	run := r.record(func(c *checker.Config) { c.Users = 1 })
	whileAway(r, "ALTER ROLE extra PASSWORD 'x'; ALTER ROLE authenticated PASSWORD 'x'")
	seamless(t, run)
}

const grantedRole = "CREATE ROLE extra; CREATE TABLE reports (id int PRIMARY KEY); GRANT SELECT ON reports TO extra"

// Each change waits until the one before has been delivered, so a node sees the outcome of each.
func TestAChangeOfRolesSkipsNoStep(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql(grantedRole)
	v, run := r.viewNow(client.Config{}, "SELECT 1"), r.record(func(c *checker.Config) { c.Rate = 200 })
	for range 10 {
		for _, change := range []string{"GRANT extra TO authenticated", "REVOKE extra FROM authenticated"} {
			r.sql(change)
			check(t, v.WaitFor(bounded(t), r.position()))
			time.Sleep(200 * time.Millisecond)
		}
	}
	seamless(t, run)
}

// These changes wait for nothing, so a node that is slow may have to reset their role. It may not merge.
func TestChangesOfRolesThatDoNotWaitMergeNoStep(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql(grantedRole)
	run := r.record(func(c *checker.Config) { c.Rate, c.RolesChange = 200, true })
	toggleMembership(r)
	resets := verdict(t, run).Resets
	if delete(resets, "roles"); len(resets) > 0 {
		t.Errorf("subscriptions were reset: %v", resets)
	}
}

func TestAChangeOfRolesWhileAllNodesAreDownSkipsNoStep(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql(grantedRole)
	run := r.record(func(c *checker.Config) { c.Rate = 200 })
	whileAway(r, "GRANT extra TO authenticated")
	seamless(t, run)
}

// While the membership lasts, a restrictive policy hides the counter. No catalog has a trace of it afterwards.
func TestAMembershipThatIsUndoneWhileAllNodesAreDownResetsOnlyItsRole(t *testing.T) {
	t.Parallel()
	r := start(t, postgreSQL, 2)
	r.sql(counterTable + `; CREATE ROLE barred; GRANT SELECT ON counter TO anon; ALTER TABLE counter ENABLE ROW LEVEL SECURITY;
		CREATE POLICY open ON counter USING (true); CREATE POLICY bar ON counter AS RESTRICTIVE TO barred USING (false)`)
	anonymous, err := auth.Sign(r.JWTSecret, map[string]any{"role": "anon"})
	check(t, err)
	member, other := r.viewNow(client.Config{}, counterQuery), r.viewNow(client.Config{Token: anonymous}, counterQuery)
	run := r.record(func(c *checker.Config) { c.Rate, c.RolesChange = 200, true })
	whileAway(r, countUp, "GRANT barred TO authenticated", countUp, countUp, "REVOKE barred FROM authenticated", countUp)
	for _, v := range []*viewer{member, other} {
		check(t, v.WaitFor(bounded(t), r.position()))
	}
	if steps, resets := member.values("update"), member.values("reset roles"); !slices.Equal(steps, []string{"1", "4"}) || !slices.Equal(resets, []string{"3"}) {
		t.Errorf("the member had the steps %v and the resets %v, want [1 4] and [3]", steps, resets)
	}
	if steps := other.values("update"); !slices.Equal(steps, []string{"1", "2", "3", "4"}) || len(other.seen("reset roles")) > 0 {
		t.Errorf("another role had the steps %v, want all four and no reset", steps)
	}
	if resets := verdict(t, run).Resets; resets["roles"] == 0 || len(resets) > 1 {
		t.Errorf("the resets are %v, want only some for roles", resets)
	}
}
