package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/follow/cluster/revoking"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// operator has the commands that were given.
type operator struct {
	commands []*command
	// lease reads the control row, as the checks' own witness.
	lease *revoking.Keeper
}

type command struct {
	entry   revocation.Entry
	ended   bool
	verdict member.Verdict
	// leasedAt is since when the control row has had the entry, or zero.
	endedAt, leasedAt time.Duration
}

// revoke gives a node an operator's word, and does what the real one does with the member's verdicts.
func (w *world) revoke(told *machine, word revocation.Entry) *command {
	n, c := told.node, &command{}
	if n.dead || n.pauses > 0 {
		return &command{ended: true}
	}
	w.operator.commands = append(w.operator.commands, c)
	c.entry = n.keeper.List().Next(word, time.Unix(1, int64(w.now)))
	store := func(n *node) bool {
		n.keeper.Merge([]revocation.Entry{c.entry})
		n.storeRevocations()
		return n.keeper.InLease(c.entry)
	}
	stored, inDatabase, asked, deadline := []string{told.address}, store(n), map[string]bool{}, w.now+5*second
	var judge func()
	judge = func() {
		if !n.keeper.List().Holds(c.entry) { // It has dropped another cluster's list.
			store(n)
		}
		inDatabase = inDatabase || n.keeper.InLease(c.entry)
		if c.verdict = n.member.Judge(stored, inDatabase, nil); c.verdict.Confirmed || w.now > deadline {
			c.ended, c.endedAt = true, w.now
			w.checkVerdict(c)
			return
		}
		for _, address := range c.verdict.Ask {
			if kept := false; !asked[address] {
				asked[address] = true
				n.exchange(address, func(peer *node) { kept = store(peer); peer.checkOwnNotes() }, func(answered bool) {
					asked[address], inDatabase = false, inDatabase || answered && kept
					if answered && !slices.Contains(stored, address) {
						stored = append(stored, address)
					}
				})
			}
		}
		w.after(20*ms, n.process, judge)
	}
	judge()
	return c
}

// noteLease follows each change of the control row.
func (w *world) noteLease() {
	o := &w.operator
	if len(o.commands) == 0 {
		return
	}
	if o.lease == nil {
		o.lease = revoking.New(new(revocation.Register), slices.Concat(sealOf(""), sealOf("second")))
	}
	_ = o.lease.Read(member.RevokedIn(w.primary.row.Document))
	for _, c := range o.commands {
		if !o.lease.InLease(c.entry) {
			c.leasedAt = 0
		} else if c.leasedAt == 0 {
			c.leasedAt = w.now
		}
	}
}

// checkVerdict: after a success without the database, no node that is ready lacks the entry. That cannot hold for one which
// had left the roster, and has come back on the other side of a cut: see TestANodeThatWasDownWithTheDatabaseKnowsOfARevocation.
func (w *world) checkVerdict(c *command) {
	for _, m := range w.machines {
		listed := slices.ContainsFunc(c.verdict.Stored, func(address string) bool {
			memory := w.machine(address).notes.memory
			return memory != nil && slices.Contains(memory.Roster, m.address)
		})
		if n := m.node; listed && c.verdict.Confirmed && !c.verdict.InDatabase && n.fresh() && !n.keeper.List().Holds(c.entry) {
			w.violate("%s serves without %s, which was confirmed with %+v", m.address, c.entry.Target, c.verdict.Spread)
		}
	}
}

// checkInformed: a node has all that the lease had when it says, and before the commits that it may deliver.
func (n *node) checkInformed() {
	asOf := n.bornAt + n.informed.AsOf
	if h := n.held; h != nil && n.informed.Through != 0 {
		if through := h.head.at(n.informed.Through); through != nil {
			asOf = max(asOf, through.madeAt)
		}
	}
	for _, c := range n.w.operator.commands {
		if c.leasedAt != 0 && c.leasedAt < asOf && n.machine.secret == "" && !n.keeper.List().Holds(c.entry) {
			n.w.violate("%s believes that it is informed as of %v, and lacks %s from %v", n.machine.address, asOf, c.entry.Target, c.leasedAt)
		}
	}
}

func ban(user any) revocation.Entry {
	return revocation.Entry{Target: revocation.Target{Claim: "sub", Value: fmt.Sprint(user)}, NewerToo: true}
}

// await reports whether a command succeeds.
func (w *world) await(c *command) bool {
	w.runUntil(6*second, func() bool { return c.ended })
	return c.verdict.Confirmed
}

// checkKept: every node has every confirmed entry.
func (w *world) checkKept() {
	w.run(2 * second)
	for _, c := range w.operator.commands {
		for _, m := range w.machines {
			if c.verdict.Confirmed && !m.stranger && !m.node.keeper.List().Holds(c.entry) {
				w.violate("%s lacks %s, which was confirmed at %v with %+v", m.address, c.entry.Target, c.endedAt, c.verdict.Spread)
			}
		}
	}
}

// foreignDisk has another cluster's tables and notes.
func foreignDisk(secret string) fault {
	return fault{"a disk from another cluster", func(w *world, m *machine) func() {
		undo, history := emptyDisk.begin(w, m), lsn.History(w.rng.Uint64())
		if _, err := m.copy(history, firstCommit(1<<40, "foreign")); err != nil {
			w.violate("cannot make a disk: %v", err)
		}
		m.notes = notes{
			memory: &member.Memory{History: history, Roster: []string{m.address}}, secret: secret, options: foreignOptions,
			revocations: []revocation.Entry{{Target: revocation.Target{Claim: foreignClaim}, At: time.Unix(1, 0)}},
		}
		return undo
	}}
}

// An entry lasts while the database or the disks do, so a seed loses only one of them.
func TestSeedsWithRevocations(t *testing.T) {
	eachSeed(t, *seeds, func(seed uint64) {
		w := newWorld(seed, []int{1, 2, 3, 3, 5}[seed%5])
		w.boot(1+w.rng.IntN(3), second)
		w.settle(15 * second)
		tormented, losses := true, [][]fault{{restorePrimary, loseSlot}, {emptyDisk, foreignDisk("other"), oldDisk, loseSlot}}[seed%2]
		w.every(func() time.Duration { return w.between(100*ms, 2*second) }, nil, func() {
			if word := ban(w.rng.IntN(8)); tormented {
				word.Undone = w.rng.IntN(3) == 0
				w.revoke(w.machines[w.rng.IntN(len(w.machines))], word)
			}
		})
		w.torment(slices.Concat(mild, losses, losses), 25*second, 20*second)
		tormented = false
		w.run(3 * second)
		w.settle(60 * second)
		if seed%2 == 1 {
			w.operator.commands = slices.DeleteFunc(w.operator.commands, func(c *command) bool { return !c.verdict.InDatabase })
		}
		if w.checkKept(); !w.await(w.revoke(w.machines[0], ban("last"))) {
			w.violate("a command fails with no fault")
		}
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	})
}

func TestACommandSucceedsOnlyIfNoNodeCanServeWithoutIt(t *testing.T) {
	crash := func(w *world) { w.primary.crash(); w.run(second) }
	for _, c := range []struct {
		name     string
		harm     func(w *world, told, other *machine)
		succeeds bool
	}{
		{"a node is dead", func(_ *world, _, other *machine) { other.kill() }, true},
		{"a node is paused", func(w *world, _, other *machine) { pause.begin(w, other) }, true},
		{"the reader has just died", func(w *world, _, _ *machine) { w.reader().cutPower() }, true},
		{"it has just started", func(w *world, told, _ *machine) { kill.begin(w, told)() }, true},
		{"the database is down", func(w *world, _, _ *machine) { crash(w) }, true},
		{"so is a node, or a firewall rejects both", func(w *world, _, other *machine) { crash(w); other.kill() }, false},
		{"it has restarted meanwhile", func(w *world, told, _ *machine) { crash(w); kill.begin(w, told)() }, true},
		{"its disk was emptied meanwhile", func(w *world, told, _ *machine) { crash(w); emptyDisk.begin(w, told)() }, true},
		{"it has long been cut off", func(w *world, told, _ *machine) { cutFromPeers.begin(w, told); w.run(70 * second) }, false},
		{"it has restarted there", func(w *world, told, _ *machine) { cutFromPeers.begin(w, told); kill.begin(w, told)() }, false},
		{"the reader has the database to itself", func(w *world, told, other *machine) {
			w.sever([]int{told.place, other.place}, []int{w.reader().place, w.primary.place})
			w.run(8 * second)
		}, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := running(t, 1, 3)
			followers := w.others(w.reader().place)
			told := w.machines[followers[0]]
			for _, m := range w.machines {
				m.join = nil
			}
			c.harm(w, told, w.machines[followers[1]])
			if command := w.revoke(told, ban("ann")); w.await(command) != c.succeeds {
				t.Errorf("got %+v", command.verdict)
			}
		})
	}
}

func TestARevocationOutlastsAllTheNodesThatHadIt(t *testing.T) {
	for _, loss := range []fault{kill, emptyDisk} {
		w := running(t, 1, 3)
		away := w.machines[0]
		stop.begin(w, away)
		w.run(second)
		if !w.await(w.revoke(w.machines[1], ban("ann"))) {
			t.Error("the command failed")
		}
		for _, m := range w.machines {
			loss.begin(w, m)
		}
		away.start()
		if !w.runUntil(40*second, away.node.fresh) || away.node.keeper.List().InForce() != 1 {
			t.Errorf("%s: the first node up has %v", loss.name, away.node.keeper.List().Entries())
		}
	}
}

func TestANodeThatWasDownWithTheDatabaseKnowsOfARevocation(t *testing.T) {
	w := running(t, 1, 3)
	away := w.machines[0]
	away.kill()
	for _, m := range w.machines[1:] {
		m.join = nil
	}
	w.run(2 * time.Minute) // It leaves the roster, and is forgotten.
	for _, m := range w.machines[1:] {
		kill.begin(w, m)()
		w.run(5 * second)
	}
	w.primary.crash()
	if !w.await(w.revoke(w.machines[1], ban("ann"))) {
		t.Fatal("the command failed")
	}
	killAll.begin(w, nil)
	w.primary.restart()
	away.start()
	var wrong error
	if w.runUntil(40*second, away.node.fresh) && away.node.keeper.List().InForce() == 0 {
		wrong = errors.New("it serves without the revocation")
	}
	testkit.KnownBug(t, "revoked-while-database-down", wrong)
}

func TestANodeThatMissedAnUndoIsNotSureOfItsList(t *testing.T) {
	w := running(t, 1, 3)
	away, undo := w.machines[0], ban("ann")
	undo.Undone = true
	w.await(w.revoke(away, ban("ann")))
	away.kill()
	w.await(w.revoke(w.machines[1], undo))
	w.primary.crash()
	heal := cutFromPeers.begin(w, away)
	away.start()
	isSure := func() bool {
		n := away.node
		return n.clock()-max(n.informed.AsOf, n.informed.AgreedAt) < member.InformedFor
	}
	if w.runUntil(5*second, isSure) {
		t.Error("it would refuse a good token for good")
	}
	if heal(); !w.runUntil(3*second, isSure) || away.node.keeper.List().InForce() != 0 {
		t.Errorf("among its peers, it has %v", away.node.keeper.List().Entries())
	}
}
