package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/lab/local"
)

// cuts pick the ways of one node's links to break.
var cuts = []struct {
	name string
	ways func(links) []*way
}{
	{"the database does not hear it", func(l links) []*way { return []*way{&l.database.out} }},
	{"it does not hear the database", func(l links) []*way { return []*way{&l.database.back} }},
	{"it does not hear its peers", func(l links) []*way { return []*way{&l.peers.out} }},
	{"its peers hear all but its answers", func(l links) []*way { return []*way{&l.peers.back} }},
	{"it hears nobody", func(l links) []*way { return []*way{&l.database.back, &l.peers.out} }},
}

func setCut(ways []*way, cut bool) {
	for _, w := range ways {
		w.cut.Store(cut)
	}
}

// Every client must turn live again while the cut lasts.
func TestTheReaderIsCutOffOneWay(t *testing.T) {
	t.Parallel()
	for _, cut := range cuts {
		t.Run(cut.name, func(t *testing.T) {
			t.Parallel()
			r := prepare(t, standIn, 3, nil)
			links := r.reroute()
			r.start(r.Nodes...)
			run := r.record()
			for range 2 {
				ways := cut.ways(links[r.withRole("reader")])
				setCut(ways, true)
				time.Sleep(pauseLength)
				r.settle(run)
				r.awaitRelease(releaseWithin)
				setCut(ways, false)
				check(t, r.WaitReady(bounded(t)))
				r.settle(run)
			}
			seamless(t, run)
		})
	}
}

var (
	mixSeed   = flag.Uint64("mix-seed", 1, "chooses the faults of TestAMixOfFaults")
	mixRounds = flag.Int("mix-rounds", 6, "the number of rounds in TestAMixOfFaults")
)

// Each round overlaps a cut, a migration, a large commit and a failure of a process. No more than
// one disk is lost at a time, so none of it should cost a reset on the stand-in.
func TestAMixOfFaults(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, kind databaseKind) {
		r := prepare(t, kind, 5, nil)
		links := r.reroute()
		r.start(r.Nodes...)
		v, run := r.viewBulk(), r.record(func(c *checker.Config) { c.Seed = *mixSeed })
		random := rand.New(rand.NewPCG(*mixSeed, 0))
		moment := func() time.Duration { return time.Duration(random.Int64N(int64(3 * time.Second))) }
		pick := func() *local.Node {
			return r.withRole([]string{"reader", "reader", "standby", "follower"}[random.IntN(4)])
		}
		for round := range *mixRounds {
			cut, isolated, victim := cuts[random.IntN(len(cuts))], pick(), pick()
			setCut(cut.ways(links[isolated]), true)
			r.change(fmt.Sprintf("ALTER TABLE %s.notes ADD COLUMN extra%d int DEFAULT 7", run.Schema(), round), changeTo("@.notes"))
			time.Sleep(moment())
			failure := []string{"killed", "emptied", "paused", "spared for the primary"}[random.IntN(4)]
			t.Logf("%s %s: %s; %s: %s", time.Now().Format(time.TimeOnly), isolated.Name, cut.name, victim.Name, failure)
			r.sql(bulkCommit)
			before, restarted := r.position(), false
			switch failure {
			case "killed", "emptied":
				victim.Kill()
				time.Sleep(moment())
			case "paused":
				r.pause(&victim.Process, 2*moment())
			default:
				r.db.crash()
				r.db.start()
				restarted = true
			}
			time.Sleep(moment())
			setCut(cut.ways(links[isolated]), false)
			if failure == "emptied" {
				check(t, os.RemoveAll(victim.Dir))
			}
			if failure == "killed" || failure == "emptied" {
				r.start(victim)
			}
			check(t, r.WaitReady(bounded(t)))
			r.settle(run)
			if restarted {
				r.note(before, r.position(), restart)
			}
		}
		r.expectStepsOrResets(v, counting(*mixRounds)...)
		seamless(t, run)
	})
}
