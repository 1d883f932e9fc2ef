package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// longestPauseOf is longestPause for some machines.
func (w *world) longestPauseOf(duration time.Duration, machines ...*machine) (longest time.Duration) {
	w.runUntil(duration, func() bool {
		for _, m := range machines {
			longest = max(longest, w.now-m.node.held.appliedAt)
		}
		return false
	})
	return longest
}

func (w *world) isAnyFresh() bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.fresh() })
}

// Some nodes lose their peers and the database, and get the database back first. It may then stall too.
func TestSeedsWithLinksThatHealApart(t *testing.T) {
	eachSeed(t, *seeds/2, func(seed uint64) {
		w := running(t, seed, 2+int(seed%4))
		reader := w.reader()
		away := w.others(reader.place)
		away = away[:1+w.rng.IntN(len(away))]
		rejoin, reconnect := w.sever(away, w.others(away...)), w.sever(away, []int{w.primary.place})
		w.run(w.between(0, 15*second))
		reconnect()
		w.run(3 * second)
		if seed%3 == 0 {
			resume := w.pause(w.primary.process)
			w.run(w.between(second, 4*second))
			resume()
			w.run(6 * second)
		}
		if w.runUntil(40*second, func() bool { return !w.isAnyFresh() }) {
			w.violate("no node is fresh")
		}
		rejoin()
		if w.settle(10 * second); w.primary.copies != 1 {
			w.violate("the tables were copied again")
		}
	})
}

func TestAFirstCopyEndsThoughTheNodesAreSplit(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(seed, 5)
		w.primary.copyTakes = 15 * second
		few := w.rng.Perm(5)[:1+seed%2]
		w.sever(few, w.others(few...))
		w.boot(5, 0)
		most := w.machines[w.others(few...)[0]]
		if !w.runUntil(50*second, func() bool { return most.node.fresh() }) {
			t.Errorf("seed %d: most nodes are not served after %d copies: %v", seed, w.primary.copies, w.violation)
		}
	}
}

func TestAReaderWithoutTheDatabaseFollowsItsSuccessor(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 3)
		reader := w.reader()
		cutFromPrimary.begin(w, reader)
		if pause := w.longestPauseOf(8*second, reader); pause > 1500*ms {
			t.Errorf("seed %d: its users waited %v", seed, pause)
		}
	}
}

func TestTheZoneThatStillHasTheDatabaseTakesOver(t *testing.T) {
	for seed := range uint64(6) {
		zones, limit := []string{"a", "b", "c"}, 2500*ms
		if seed%2 == 1 { // The second is cut off too.
			zones, limit = append(zones, "d"), 9*second
		}
		w := placed(t, seed, true, slices.Sorted(slices.Values(slices.Repeat(zones, 3)))...)
		roles := []string{w.reader().zone, w.withRole(member.RoleStandby)[0].zone}
		others := slices.DeleteFunc(zones, func(zone string) bool { return slices.Contains(roles, zone) })
		for _, m := range w.machines {
			if m.zone != others[len(others)-1] {
				cutFromPrimary.begin(w, m)
			}
		}
		if pause := w.longestPause(12*second, nil); pause > limit || w.primary.demand > connectionLimit {
			t.Errorf("seed %d: updates paused for %v, with %d connections", seed, pause, w.primary.demand)
		}
	}
}

func TestFarNodesWithoutTheDatabaseLeaveRoomForOthers(t *testing.T) {
	w := placed(t, 1, true, "a", "a", "a", "far", "far", "far")
	for _, m := range w.machines[3:] {
		cutFromPrimary.begin(w, m)
	}
	w.run(50 * second)
	for range 12 {
		w.run(7 * second)
		restarted := w.withRole(member.RoleFollower)[0]
		if stop.begin(w, restarted); !w.runUntil(second, func() bool { return restarted.node.dead }) {
			t.Fatal("it did not stop")
		}
		if restarted.start(); !w.runUntil(2*second, restarted.node.fresh) {
			t.Fatalf("at %v a node beside the database cannot start", w.now)
		}
	}
}

func TestAReaderWithoutCoresHandsOverToANodeThatHasSome(t *testing.T) {
	for _, all := range []bool{false, true} {
		w := running(t, 1, 3)
		slow := w.reader()
		for _, m := range w.machines {
			m.crowded = all || m == slow
		}
		if w.run(12 * second); (w.reader() == slow) != all || !all && w.slotAge() > second {
			t.Errorf("with all crowded %t, %s reads, and the slot is %v behind", all, w.reader().address, w.slotAge())
		}
	}
}
