package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

// noted is a cluster with options and a revocation.
func noted(t *testing.T, seed uint64, nodes int) *world {
	t.Helper()
	w := running(t, seed, nodes)
	w.reader().node.options = 1
	if !w.await(w.revoke(w.machines[0], ban("ann"))) {
		t.Fatal("the command failed")
	}
	w.run(second)
	return w
}

func (w *world) checkNotes() {
	w.checkKept()
	for _, m := range w.machines {
		if m.node.checkOwnNotes(); !m.stranger && m.notes.options != 1 {
			w.violate("%s has the options %d", m.address, m.notes.options)
		}
	}
}

func TestAnotherClustersDiskChangesNoNotes(t *testing.T) {
	for seed := range uint64(8) {
		w := noted(t, seed, 3)
		start := foreignDisk([]string{"", "other"}[seed%2]).begin(w, w.machines[seed%3])
		if seed >= 4 {
			start = killAll.begin(w, nil)
		}
		start()
		w.run(3 * second)
		w.settle(15 * second)
		w.checkNotes()
	}
}

func TestTwoDisksOfAnotherClusterDoNotVouchForEachOther(t *testing.T) {
	w := newWorld(1, 4)
	all := w.machines
	w.machines = all[:2]
	w.boot(2, 0)
	w.settle(10 * second)
	w.reader().node.options = 1
	w.machines = all
	for _, m := range all[2:] {
		start := foreignDisk("").begin(w, m)
		m.join, m.notes.memory.Roster = all[0].join, []string{all[2].address, all[3].address}
		start()
		w.run(5 * second)
	}
	if w.checkNotes(); w.violation != nil {
		t.Error(w.violation)
	}
}

// The backup may be of an earlier history than the nodes' last.
func TestNotesOutlastARestoreThatANewNodeMeetsFirst(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		w := newWorld(1, 2)
		own, added := w.machines[0], w.machines[1]
		w.machines = w.machines[:1]
		w.boot(1, 0)
		w.settle(10 * second)
		restore := restorePrimary.begin(w, nil)
		if earlier {
			loseSlot.begin(w, nil)
			w.run(3 * second)
			w.settle(10 * second)
		}
		own.node.options = 1
		w.await(w.revoke(own, ban("ann")))
		w.run(second)
		own.kill()
		restore()
		w.machines, added.join = append(w.machines, added), own.join
		added.start()
		w.runUntil(40*second, added.node.fresh)
		w.settle(10 * second)
		if w.checkNotes(); w.violation != nil {
			t.Errorf("from an earlier history %t: %v", earlier, w.violation)
		}
	}
}

// The stranger has a copy of a member's disk, the same secret and a copy of the database.
func TestANodeOfACloneChangesNoNotes(t *testing.T) {
	w := newWorld(1, 4)
	stranger, restart := w.machines[3], w.machines[0]
	w.machines = w.machines[:3]
	w.boot(3, 0)
	w.settle(10 * second)
	w.reader().node.options = 1
	w.run(second)
	w.machines = append(w.machines, stranger)
	stranger.stranger, stranger.disk, stranger.notes = true, restart.disk.Clone(), restart.notes
	stranger.notes.options = foreignOptions
	stranger.notes.revocations = []revocation.Entry{{Target: revocation.Target{Claim: foreignClaim}, At: time.Unix(1, 0)}}
	for range 3 {
		kill.begin(w, stranger)()
		kill.begin(w, restart)()
		w.run(3 * second)
	}
	if w.checkNotes(); w.violation != nil || stranger.node.options != foreignOptions {
		t.Errorf("the stranger has the options %d: %v", stranger.node.options, w.violation)
	}
}

func TestNotesOutlastARestoreAndAChangeOfTheSecret(t *testing.T) {
	for seed := range uint64(9) {
		w := newWorld(seed, 3)
		restore := restorePrimary.begin(w, nil)
		w.boot(3, 0)
		w.settle(10 * second)
		w.reader().node.options = 1
		w.await(w.revoke(w.machines[0], ban("ann")))
		w.run(second)
		killAll.begin(w, nil)
		switch seed % 3 {
		case 0:
			for _, m := range w.machines {
				m.secret = "second"
			}
		case 1:
			restore()
		case 2: // The first to meet the database knows nothing, and must ask before it publishes.
			restore()
			emptyDisk.begin(w, w.machines[0])
			w.primary.beforeCopy = func(n *node) {
				if n.options != 1 {
					w.violate("%s copies the tables without the options", n.machine.address)
				}
			}
		}
		w.settle(15 * second)
		if w.checkNotes(); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

func TestAReaderWaitsForNodesOfAnEarlierRelease(t *testing.T) {
	w := running(t, 1, 3)
	waits := func() bool { return w.reader() == nil || w.reader().node.member.HasEarlierPeer() }
	if waits() {
		t.Fatal("it waits among nodes of its own release")
	}
	old := w.machines[w.others(w.reader().place)[0]]
	old.notes.earlier = true
	w.run(second)
	killAll.begin(w, nil)
	for _, m := range slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == old }) {
		m.start()
	}
	if w.runUntil(100*second, func() bool { return !waits() }) {
		t.Fatal("it has forgotten a node that is away")
	}
	old.notes.earlier = false
	if old.start(); !w.runUntil(5*second, func() bool { return !waits() }) {
		t.Error("it still waits after the upgrade")
	}
}
