package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestNobodyCountsAsTheReaderWhileTheDatabaseIsFrozen(t *testing.T) {
	w := running(t, 1, 3)
	undo := w.pause(w.primary.process)
	if w.run(10 * second); w.reader() != nil {
		t.Errorf("%s does", w.reader().address)
	}
	undo()
	w.settle(5 * second)
}

func TestFiftyNodesOutlastARestartOfTheDatabaseWithinTheConnectionLimit(t *testing.T) {
	w := running(t, 1, 50)
	w.primary.crash()
	w.run(200 * ms)
	w.primary.restart()
	if w.settle(3 * second); w.primary.demand > connectionLimit || w.primary.copies != 1 {
		t.Errorf("%d connections and %d copies", w.primary.demand, w.primary.copies)
	}
	for _, m := range w.machines[:3] { // New processes know only the database's new name.
		kill.begin(w, m)
		w.settle(5 * second)
	}
}

func TestAReaderSaysThatItHasNoStandby(t *testing.T) {
	w := running(t, 1, 2)
	reader := w.reader()
	other := w.machines[1-reader.place]
	if view := reader.node.member.View(); view.Unbacked || other.node.member.View().Role != member.RoleStandby {
		t.Fatalf("got %+v", view)
	}
	cutFromPrimary.begin(w, other)
	if !w.runUntil(30*second, func() bool { return reader.node.member.View().Unbacked }) {
		t.Error("it does not")
	}
}

func TestANewNodeThatIsFirstUpWaitsForTheRoster(t *testing.T) {
	w := running(t, 1, 4)
	newcomer := w.machines[3]
	emptyDisk.begin(w, newcomer)
	w.run(7 * second)
	killAll.begin(w, nil)
	newcomer.join = nil
	newcomer.start()
	w.run(15 * second)
	if w.settle(10 * second); w.primary.copies != 1 {
		t.Errorf("%d copies", w.primary.copies)
	}
}

func TestAReaderThatMakesNoProgressGivesWay(t *testing.T) {
	for _, f := range []fault{stalledDisk, starved} {
		for _, nodes := range []int{2, 3} {
			w := running(t, 1, nodes)
			reader := w.reader()
			undo := f.begin(w, reader)
			w.run(10 * second)
			if next := w.reader(); next == nil || next == reader || !next.node.fresh() || w.slotAge() > second {
				t.Errorf("%s, %d nodes: the slot is %v behind", f.name, nodes, w.slotAge())
			}
			undo()
			if w.settle(5 * second); w.primary.copies != 1 {
				t.Errorf("%s: %d copies", f.name, w.primary.copies)
			}
		}
	}
}

func TestTheSlotWaitsForNoNodeThatIsKnownToBeOfNoUse(t *testing.T) {
	for _, f := range []fault{kill, stalledDisk} {
		w := running(t, 1, 2)
		f.begin(w, w.machines[1-w.reader().place])
		if w.run(7 * second); w.slotAge() > second {
			t.Errorf("%s: the slot is %v behind", f.name, w.slotAge())
		}
	}
}

// The reader decides to go on alone while the database is frozen, and the other node is back before that can be written.
func TestARosterIsDecidedAgainIfItHadToWait(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 2)
		w.together = true
		restart := kill.begin(w, w.machines[1-w.reader().place])
		w.run(4 * second)
		thaw := w.pause(w.primary.process)
		w.run(3 * second / 2)
		restart()
		w.run(3 * second / 2)
		thaw()
		w.settle(10 * second)
	}
}

func TestTheSlotWaitsForNoSilentHalf(t *testing.T) {
	for _, f := range []fault{powerCut, pause, cutFromPeers} {
		w := running(t, 1, 2)
		w.together = true
		undo := f.begin(w, w.machines[1-w.reader().place])
		if w.run(7 * second); w.slotAge() > second {
			t.Errorf("%s: the slot is %v behind", f.name, w.slotAge())
		}
		undo()
		if w.settle(10 * second); w.primary.copies != 1 {
			t.Errorf("%s: %d copies", f.name, w.primary.copies)
		}
	}
}

func TestTheSlotKeepsMovingWhenHalfOfTheNodesAreLost(t *testing.T) {
	lose := func(nodes int) error {
		w := running(t, 1, nodes)
		powerCut.begin(w, w.machines[w.others(w.reader().place)[0]])
		if w.run(3 * second); w.slotAge() > second {
			return fmt.Errorf("with one of %d nodes lost, the slot is %v behind", nodes, w.slotAge())
		}
		return nil
	}
	if err := lose(3); err != nil {
		t.Error(err)
	}
	testkit.KnownBug(t, "half-lost", lose(2))
}

// The reader never comes back, so the others can go on only if it has left them the log.
func TestAReaderThatIsCutOffLeavesTheLogToALateMajority(t *testing.T) {
	for name, delay := range map[string]func(w *world) (then func()){
		"a frozen database": func(w *world) func() {
			thaw := w.pause(w.primary.process)
			return func() { w.run(12 * second); thaw() }
		},
		"a large transaction": func(w *world) func() {
			w.primary.decodingUntil = w.now + 12*second
			w.run(11 * second)
			return func() {}
		},
	} {
		for seed := range uint64(4) {
			w := running(t, seed, 3)
			reader := w.reader()
			then := delay(w)
			cutFromPeers.begin(w, reader)
			then()
			w.run(50 * second)
			for _, place := range w.others(reader.place) {
				if !w.machines[place].node.fresh() || w.primary.copies != 1 {
					t.Errorf("%s, seed %d: node %d is stale, or %d copies", name, seed, place, w.primary.copies)
				}
			}
		}
	}
}

// A call that hangs holds a connection, or gets one when the database wakes.
func TestAFrozenDatabaseLinesUpNoMoreNodesThanThereIsRoomFor(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := running(t, 1, 12)
		reader := w.reader().node
		thaw := w.pause(w.primary.process)
		if restart {
			killAll.begin(w, nil)()
		}
		most := 0
		w.runUntil(20*second, func() bool {
			calling := 0
			for _, m := range w.machines {
				if n := m.node; n != reader && !n.dead && n.calling {
					calling++
				}
			}
			most = max(most, calling)
			return false
		})
		if most > connectionLimit-copyConnections-1 {
			t.Errorf("%d nodes beside the reader called at once", most)
		}
		thaw()
		w.settle(15 * second)
	}
}

// Those that hang take all the room, and must give it up.
func TestANodeWithAGoodLinkGetsItsTurn(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 7)
		reader := w.reader()
		good := w.machines[slices.Max(w.others(reader.place))]
		w.sever(w.others(good.place), []int{w.primary.place})
		began := w.now
		if !w.runUntil(15*second, func() bool { return good.node.member.View().Role == member.RoleReader }) {
			t.Errorf("seed %d: it has not taken over", seed)
		}
		t.Log("it took", w.now-began)
	}
}

// The reader comes back with a shorter log and tells a migration in its own way, so the others ask it
// for its tables. It is then lost with its disk.
func TestNodesGoBackToTheirTablesIfAFetchFails(t *testing.T) {
	w := running(t, 1, 3)
	source := w.reader()
	stalledDisk.begin(w, source)
	others := w.others(source.place)
	for _, place := range others {
		stalledDisk.begin(w, w.machines[place])
	}
	c := w.primary.commit(entry.Beat{})
	c.migrate("retold")
	c.Ops = append(c.Ops, entry.Op{Kind: entry.SetCatalog, Catalog: c.catalog})
	w.run(100 * ms)
	rejoin := w.sever(others, []int{w.primary.place, source.place})
	source.cutPower()
	for _, m := range w.machines {
		m.stalled = false
	}
	source.start()
	w.runUntil(10*second, func() bool { return source.node.fresh() })
	meet := w.sever(others[:1], others[1:]) // So neither waits for the other's fetch.
	w.run(second)
	rejoin()
	if !w.runUntil(10*second, func() bool { return w.machines[others[0]].node.held == nil && w.machines[others[1]].node.held == nil }) {
		t.Fatal("the others have not both begun to fetch")
	}
	meet()
	emptyDisk.begin(w, source)()
	if w.settle(20 * second); w.primary.copies != 1 {
		t.Errorf("%d copies", w.primary.copies)
	}
}

// These faults come on top of the others, in seeds of their own.
func TestStallsAmidOtherFaults(t *testing.T) {
	eachSeed(t, max(1, *seeds/4), func(seed uint64) {
		w := newWorld(seed, 2+int(seed%3))
		w.boot(3, 0)
		w.settle(10 * second)
		w.together = true
		w.torment(append([]fault{stalledDisk, starved, stalledDisk, starved}, mild...), 20*second, 12*second)
		w.run(3 * second)
		if w.settle(15 * second); w.violation != nil || w.primary.copies != 1 {
			t.Errorf("seed %d: %d copies, %v", seed, w.primary.copies, w.violation)
		}
	})
}

// The followers are told that their logs end with an earlier reader's doubts, as all can be after a takeover.
func loseADiskWhileOthersFetch(t *testing.T, nodes int, before, after time.Duration) error {
	w := running(t, 1, nodes)
	w.run(before)
	reader := w.reader()
	for _, place := range w.others(reader.place) {
		n := w.machines[place].node
		n.member.Ended(n.feed.ID, chain.ErrRetold)
		n.machine.slowIntake = after == 0
	}
	anyFetches := func() bool {
		return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.held == nil })
	}
	if !w.runUntil(10*second, anyFetches) || !w.runUntil(10*second, func() bool { return !anyFetches() }) {
		t.Fatal("nobody has fetched")
	}
	w.run(after)
	emptyDisk.begin(w, reader)()
	for _, m := range w.machines {
		m.slowIntake = false
	}
	if w.settle(60 * second); w.primary.copies != 1 {
		return fmt.Errorf("%d nodes, %v after a fetch: the tables were copied %d times", nodes, after, w.primary.copies)
	}
	return nil
}

func TestTheHistoryOutlastsOneDiskWhileTheOthersFetch(t *testing.T) {
	lose := func(nodes int, afters ...time.Duration) (err error) {
		for before := 5 * second; before <= 7*second; before += second { // That decides how old the checkpoint is.
			for _, after := range afters {
				err = errors.Join(err, loseADiskWhileOthersFetch(t, nodes, before, after))
			}
		}
		return err
	}
	if err := errors.Join(lose(2, 5*second), lose(3, 0, 200*ms, 5*second), lose(4, 0), lose(5, 0)); err != nil {
		t.Error(err)
	}
	testkit.KnownBug(t, "all-fetch", lose(2, 0))
}

func TestTheHistoryOutlastsAReaderThatWentOnAlone(t *testing.T) {
	w := running(t, 1, 2)
	reader := w.reader()
	restart := powerCut.begin(w, w.machines[1-reader.place])
	w.run(10 * second)
	powerCut.begin(w, reader)
	restart()
	var copied error
	if w.run(40 * second); w.primary.copies != 1 {
		copied = fmt.Errorf("the tables were copied %d times", w.primary.copies)
	}
	testkit.KnownBug(t, "known-59", copied)
}

// A node sets its tables aside, and then the database is restored to long before their head.
func TestTablesThatWereSetAsideHoldUpNoFetchOfAnotherHistory(t *testing.T) {
	w := running(t, 1, 2)
	other := w.machines[1-w.reader().place]
	restore := restorePrimary.begin(w, nil)
	w.run(30 * second)
	other.node.member.Ended(other.node.feed.ID, chain.ErrRetold)
	wake := w.pause(other.node.process)
	restore()
	w.run(8 * second)
	if w.primary.copies != 2 {
		t.Fatalf("%d copies", w.primary.copies)
	}
	wake()
	w.settle(5 * second)
}

func TestADistantReaderKeepsItsLeaseWhileAHeartbeatWaitsForALogin(t *testing.T) {
	const distance = 200 * ms
	w := running(t, 1, 3)
	reader := w.reader()
	for _, m := range w.machines {
		m.distance = distance
	}
	w.run(5 * second)
	reader.distance = 10 * distance
	w.run(2 * distance)
	reader.distance = distance
	if w.runUntil(10*second, func() bool { return reader.node.member.View().Role != member.RoleReader }) {
		t.Error("it lost the lease")
	}
	w.settle(5 * second)
}

func TestAReaderThatIsFarFromTheDatabaseHandsOverOnlyToANearerOne(t *testing.T) {
	for _, c := range []struct {
		own, others time.Duration
		handsOver   bool
	}{{80 * ms, 80 * ms, false}, {300 * ms, 300 * ms, false}, {300 * ms, 0, true}} {
		w := running(t, 1, 3)
		reader := w.reader()
		for _, m := range w.machines {
			m.distance = c.others
		}
		reader.distance = c.own
		w.run(second)
		reader.node.member.Ended(reader.node.feed.ID, member.ErrReopen)
		left := w.runUntil(30*second, func() bool { return reader.node.member.View().Role != member.RoleReader })
		if w.settle(5 * second); left != c.handsOver {
			t.Errorf("%+v: handed over: %v", c, left)
		}
	}
}
