package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// The times in this file are simulated, so they are the protocol's own and the same on any machine.

func running(t *testing.T, seed uint64, nodes int, options ...func(*world)) *world {
	t.Helper()
	w := newWorld(seed, nodes)
	for _, option := range options {
		option(w)
	}
	t.Cleanup(func() {
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	})
	w.boot(3, 0)
	w.settle(10 * second)
	w.run(w.between(second, 2*second))
	return w
}

// longestPause runs for some time, and returns the longest that any node but one went without a commit.
func (w *world) longestPause(duration time.Duration, except *machine) (longest time.Duration) {
	w.runUntil(duration, func() bool {
		for _, m := range w.machines {
			if m != except {
				longest = max(longest, w.now-m.node.held.appliedAt)
			}
		}
		return false
	})
	return longest
}

func TestTheReaderFailsOver(t *testing.T) {
	for _, test := range []struct {
		fault fault
		limit time.Duration
	}{
		{stop, 150 * ms}, {kill, 500 * ms}, {powerCut, 1500 * ms}, {pause, 1500 * ms},
		{cutFromPrimary, 1500 * ms}, {cutFromPeers, 1500 * ms}, {mute, 1500 * ms}, {deaf, 1500 * ms},
		{slowTables, 200 * ms}, {slowDisk, 200 * ms},
	} {
		t.Run(test.fault.name, func(t *testing.T) {
			t.Parallel()
			var worst time.Duration
			for seed := range uint64(4) {
				w := running(t, seed, []int{3, 7}[seed%2])
				reader := w.reader()
				undo := test.fault.begin(w, reader)
				worst = max(worst, w.longestPause(3*second, reader))
				if age := w.slotAge(); age > second {
					t.Errorf("seed %d: the slot is %v behind", seed, age)
				}
				undo()
				if w.settle(5 * second); w.primary.copies != 1 || w.primary.demand > connectionLimit {
					t.Errorf("seed %d: %d copies and %d connections", seed, w.primary.copies, w.primary.demand)
				}
			}
			if t.Logf("updates paused for %v", worst); worst > test.limit {
				t.Errorf("the limit is %v", test.limit)
			}
		})
	}
}

// A new reader would have to wait for the primary to decode the whole transaction again.
func TestAStallInALargeTransactionKeepsTheLease(t *testing.T) {
	w := running(t, 1, 3)
	reader := w.reader()
	term := w.primary.row.Beat.Term
	w.primary.decodingUntil = w.now + 9*second
	w.run(5 * second)
	undo := pause.begin(w, reader)
	w.run(3 * second)
	undo()
	if w.settle(3 * second); w.primary.row.Beat.Term != term {
		t.Error("the lease was taken")
	}
}

func TestARelayFailsOver(t *testing.T) {
	for _, f := range []fault{kill, pause, mute} {
		w := running(t, 1, 9)
		relay := w.machine(w.machines[8].node.member.View().Upstream)
		if relay == w.reader() {
			t.Fatal("the tree has only one level")
		}
		f.begin(w, relay)
		if got := w.longestPause(3*second, relay); got > second {
			t.Errorf("%s: updates paused for %v", f.name, got)
		}
	}
}

func TestALongPauseHoldsNoLog(t *testing.T) {
	w := running(t, 1, 3)
	w.logBytes = 16 << 10
	for _, m := range w.machines { // A rolling restart, which also applies the bound.
		stop.begin(w, m)
		w.run(second)
		w.settle(5 * second)
	}
	undo := pause.begin(w, w.reader())
	if w.runUntil(90*second, func() bool { return w.slotAge() > 2500*ms }) {
		t.Errorf("the slot is %v behind", w.slotAge())
	}
	undo()
	if w.settle(5 * second); w.primary.copies != 1 {
		t.Errorf("%d copies", w.primary.copies)
	}
}

func TestAMinorityCarriesOnAlone(t *testing.T) {
	w := running(t, 1, 3)
	for _, place := range w.others(w.reader().place) {
		w.machines[place].cutPower()
	}
	if w.run(5 * second); w.slotAge() < 4*second || !w.reader().node.fresh() {
		t.Error("a minority should keep delivering, and confirm nothing yet")
	}
	if w.run(2 * second); w.slotAge() > second {
		t.Errorf("the slot is still %v behind", w.slotAge())
	}
	if w.settle(10 * second); w.primary.copies != 1 {
		t.Errorf("%d copies", w.primary.copies)
	}
}

func TestTheFirstNodeUpWaitsForALongerLog(t *testing.T) {
	w := running(t, 1, 3)
	stale := w.machines[0]
	stale.kill()
	w.run(4 * second)
	killAll.begin(w, nil)
	stale.start()
	w.run(20 * second)
	if w.settle(10 * second); w.primary.copies != 1 {
		t.Errorf("%d copies", w.primary.copies)
	}
}

func TestLostCommitsStartANewHistory(t *testing.T) {
	for _, f := range []fault{loseSlot, restorePrimary} {
		for _, nodes := range []int{1, 3} {
			w := running(t, 1, nodes)
			before := w.reader().node.held.History()
			undo := f.begin(w, nil)
			w.run(2 * second)
			undo()
			if w.settle(5 * second); w.reader().node.held.History() == before {
				t.Errorf("%s: %d nodes kept their history", f.name, nodes)
			}
		}
	}
}

// The reader is behind the point of the restore, so it sees nothing wrong. Only a peer can tell.
func TestARestoreThatOnlyAPeerCanSee(t *testing.T) {
	for _, lost := range []time.Duration{200 * ms, 4 * second} {
		w := running(t, 1, 2)
		ahead := w.reader()
		behind := w.machines[1-ahead.place]
		before := ahead.node.held.History()
		behind.kill()
		restore := restorePrimary.begin(w, nil)
		w.run(lost)
		ahead.kill()
		restore()
		behind.start()
		if w.run(2 * second); behind.node.member.View().Role != member.RoleReader || !behind.node.fresh() {
			t.Fatal("the node that is behind should have carried on")
		}
		if w.settle(5 * second); w.reader().node.held.History() == before {
			t.Errorf("the history was kept after %v of it was lost", lost)
		}
	}
}

// No node has a commit that the database lost, so the history carries on. Only clients are ahead,
// and they must not wait for it to overtake them.
func TestARestoreThatOnlyClientsCanSee(t *testing.T) {
	w := newWorld(1, 1)
	w.withClients(t, func() {
		w.boot(1, 0)
		w.run(3 * second)
		w.settleClients()
		m := w.machines[0]
		disk, restore := m.disk.Clone(), restorePrimary.begin(w, nil)
		w.run(30 * second)
		m.kill()
		m.disk = disk
		restore()
		w.settle(5 * second)
	})
	if w.violation != nil || w.tally.histories != 2*len(w.clients) {
		t.Errorf("clients got %+v: %v", w.tally, w.violation)
	}
}

func TestFiftyNodesStayWithinTheConnectionLimit(t *testing.T) {
	for _, joined := range []int{1, 50} {
		t.Run(fmt.Sprint(joined, " to join"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, 50)
			w.boot(joined, 50*ms)
			w.run(50 * ms)
			w.settle(10 * second)
			w.reader().kill()
			w.run(second)
			if w.violation != nil || w.primary.demand > connectionLimit || w.primary.copies != 1 {
				t.Errorf("%d connections, %d copies, %v", w.primary.demand, w.primary.copies, w.violation)
			}
		})
	}
}
