package faults

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
)

// dialSchema has enough tables for any build to log its catalog as edits.
const dialSchema = `
	DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE format('CREATE TABLE spare%s (id int PRIMARY KEY)', i); END LOOP; END $$;
	CREATE TABLE padding (id int PRIMARY KEY, body text);
	CREATE TABLE rungs (id int PRIMARY KEY); INSERT INTO rungs SELECT generate_series(0, 20);
	ALTER TABLE rungs ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON rungs USING (id = 0);
	CREATE SCHEMA private; CREATE TABLE private.source AS SELECT 1 AS id, 0 AS n;
	CREATE MATERIALIZED VIEW replaced AS TABLE private.source;
	CREATE MATERIALIZED VIEW merged AS TABLE private.source; CREATE UNIQUE INDEX ON merged (id);
	GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated`

// A dial is a query whose result is the number of its turns so far. The log has no row for a turn.
type dial struct {
	// turn is a format that takes the next result.
	query, turn string
	causes      []checker.Cause
	viewers     []*viewer
	// Each turn committed between its position in before and that in after.
	before, after []client.Position
}

func (r *rig) turn(dials []*dial) {
	r.t.Helper()
	for _, d := range dials {
		d.before = append(d.before, r.position())
		r.change(fmt.Sprintf(d.turn, len(d.before)), d.causes...)
		d.after = append(d.after, r.position())
	}
}

// expectTurns checks each reset's cause, and each result at every position for which it was said to hold.
func (r *rig) expectTurns(d *dial, v *viewer) {
	r.t.Helper()
	var results []string
	for n := range len(d.after) + 1 {
		results = append(results, strconv.Itoa(n))
	}
	r.judgeStepsOrResets(v, results)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	held := 0
	for _, s := range v.log {
		if s.value != "" {
			held = slices.Index(results, s.value)
		}
		least, _ := slices.BinarySearch(d.after, s.position)
		most, _ := slices.BinarySearch(d.before, s.position)
		if s.holds && (held < least || held > most) {
			r.t.Fatalf("%s gave %d at %s, after %d to %d turns", d.query, held, s.position, least, most)
		}
	}
}

func TestRefreshesAndEditsOfTheCatalogAmidTakeovers(t *testing.T) {
	t.Parallel()
	r := prepare(t, postgreSQL, 3, map[string]string{"FANLIGHT_MAX_LOG_MIB": "1"})
	r.sql(dialSchema)
	r.start(r.Nodes...)
	run := r.record() // Its clients read no dial, so they must keep every step.
	dials := []*dial{
		{query: "SELECT max(id) FROM rungs", turn: "ALTER POLICY one ON rungs USING (id = %d)", causes: []checker.Cause{changeTo("rungs")}},
		{query: "SELECT n FROM replaced", turn: "UPDATE private.source SET n = %d; REFRESH MATERIALIZED VIEW replaced", causes: []checker.Cause{copyOf("replaced")}},
		{query: "SELECT n FROM merged", turn: "UPDATE private.source SET n = %d; REFRESH MATERIALIZED VIEW CONCURRENTLY merged", causes: []checker.Cause{copyOf("merged")}},
	}
	for _, d := range dials {
		for _, url := range r.URLs() { // One viewer waits for its node, and one moves.
			d.viewers = append(d.viewers, r.viewNow(client.Config{URLs: []string{url}}, d.query),
				r.viewNow(client.Config{URLs: append([]string{url}, r.URLs()...)}, d.query))
		}
	}
	catchUp := func() {
		t.Helper()
		r.settle(run)
		for _, d := range dials {
			for _, v := range d.viewers {
				eventually(t, d.query+" to pass the last turn", func() bool {
					result := v.subscription.Result()
					check(t, result.Err)
					return result.Position > d.after[len(d.after)-1]
				})
			}
		}
	}

	// The reader dies amid its looks and copies, and more turns come before the next has begun.
	r.withRole("standby")
	killed := r.withRole("reader")
	r.turn(dials)
	killed.Kill()
	r.turn(dials)
	r.start(killed)
	catchUp()

	// Checkpoints fold the edits so far. An empty node then fetches one, and the edits after it.
	r.withRole("standby")
	emptied := r.withRole("reader")
	r.sql("INSERT INTO padding SELECT n % 100, string_agg(md5(n::text), '') FROM generate_series(1, 80000) n GROUP BY 1")
	for _, node := range r.Nodes {
		eventually(t, "a checkpoint", func() bool { return r.metric("fanlight_checkpoints_written_total", node) > 0 })
	}
	r.turn(dials)
	catchUp()
	emptied.Kill()
	check(t, os.RemoveAll(emptied.Dir))
	r.turn(dials)
	r.start(emptied)
	catchUp()

	// Nobody sees these turns happen, and the next reader has only its disk to compare with.
	for _, node := range r.Nodes {
		node.Kill()
	}
	r.turn(dials[2:])
	r.start(r.Nodes...)
	catchUp()

	seamless(t, run)
	for _, d := range dials {
		for _, v := range d.viewers {
			r.expectTurns(d, v)
		}
	}
}
