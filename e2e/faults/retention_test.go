package faults

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
)

const releaseWithin = 12 * time.Second

const (
	bulkTable = `CREATE TABLE bulk (id int PRIMARY KEY, n int); GRANT SELECT ON bulk TO authenticated;
		INSERT INTO bulk SELECT id, 0 FROM generate_series(1, 40000) id`
	bulkCommit = "UPDATE bulk SET n = n + 1"
)

// viewBulk counts the table's commits. A part of one would show as a fraction.
func (r *rig) viewBulk() *viewer {
	r.t.Helper()
	r.sql(bulkTable)
	return r.viewNow(client.Config{}, "SELECT sum(n)::float8 / 40000 FROM bulk")
}

// counting gives the numbers from 0 to the last.
func counting(last int) (numbers []string) {
	for n := range last + 1 {
		numbers = append(numbers, strconv.Itoa(n))
	}
	return numbers
}

// expectCount checks that a viewer's result went from 0 to a number, one step at a time.
func (r *rig) expectCount(v *viewer, last int) {
	r.t.Helper()
	check(r.t, v.WaitFor(bounded(r.t), r.position()))
	if got := v.values("update"); !slices.Equal(got, counting(last)[1:]) {
		r.t.Errorf("the steps were %q, want 1 to %d; the resets past the history were %q", got, last, v.values("reset expired"))
	}
}

// awaitRelease checks that the slot soon lets go of every commit so far.
func (r *rig) awaitRelease(within time.Duration) {
	r.t.Helper()
	written := r.position()
	took := eventually(r.t, "the slot to move", func() bool {
		time.Sleep(50 * time.Millisecond)
		return r.positionOf("SELECT confirmed_flush_lsn FROM pg_replication_slots") >= written
	})
	r.t.Logf("the slot let go after %v", took)
	if took > within {
		r.t.Errorf("that is later than %v", within)
	}
}

func TestAPausedNodeHoldsNoLog(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 3)
		v, run := r.viewBulk(), r.record()
		for _, role := range []string{"reader", "standby", "follower"} {
			node := r.withRole(role)
			t.Logf("pausing the %s", role)
			check(t, node.Pause())
			for range 5 {
				r.sql(bulkCommit)
			}
			r.awaitRelease(releaseWithin)
			check(t, node.Resume())
			check(t, r.WaitReady(bounded(t)))
			r.settle(run)
		}
		r.expectCount(v, 15)
		seamless(t, run)
	})
}

// The survivor is no majority, so it may first wait up to 30 seconds for the other.
func TestOneOfTwoNodesCarriesOnAlone(t *testing.T) {
	t.Parallel()
	r := start(t, standIn, 2)
	run, reader := r.record(), r.withRole("reader")
	r.withRole("standby")
	reader.Kill()
	r.settle(run)
	r.awaitRelease(30*time.Second + releaseWithin)
	r.start(reader)
	seamless(t, run)
}

func TestUnwatchedWritesHoldNoLog(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 2)
		r.sql("CREATE TABLE unwatched (id int PRIMARY KEY)")
		r.sql("INSERT INTO unwatched SELECT generate_series(1, 20000)")
		r.awaitRelease(releaseWithin)
		r.sql("BEGIN; DELETE FROM unwatched; ROLLBACK")
		r.awaitRelease(releaseWithin)
	})
}

func TestASlotThatTheCapDropsCostsAReset(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := start(t, kind, 3)
		r.sql("CREATE TABLE filler (id int PRIMARY KEY, x text); INSERT INTO filler SELECT id, repeat('x', 500) FROM generate_series(1, 1000) id")
		run := r.record()
		for _, node := range r.Nodes {
			node.Kill()
		}
		r.db.capSlot()
		eventually(t, "the slot to be lost", func() bool {
			r.sql("UPDATE filler SET x = reverse(x)")
			r.db.recycle()
			return r.sql("SELECT wal_status FROM pg_replication_slots") == "lost"
		})
		r.start(r.Nodes...)
		r.settle(run)
		if slots := r.sql("SELECT count(*) FROM pg_replication_slots"); slots != "1" {
			t.Errorf("the database has %s slots, want 1", slots)
		}
		expectNewHistory(t, run)
	})
}
