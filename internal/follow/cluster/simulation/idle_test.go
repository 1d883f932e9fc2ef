package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const idleAfter = 5 * second

func mayIdle(w *world) { w.idleAfter = idleAfter }

func idle(t *testing.T, seed uint64, nodes int) *world {
	t.Helper()
	w := running(t, seed, nodes, mayIdle)
	if !w.runUntil(2*idleAfter, func() bool { return len(w.idleBeats) > 0 }) {
		t.Fatalf("seed %d: the cluster does not become idle", seed)
	}
	w.run(w.between(second, 2*second))
	return w
}

// beatsIn also requires that all nodes stay ready, under one reader, and that the slot moves on.
func (w *world) beatsIn(duration time.Duration) uint64 {
	before := w.primary.row.Beat
	w.runUntil(duration, func() bool {
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.node.fresh() }) || w.slotAge() > second {
			w.violate("a node is not fresh, or the slot is %v behind", w.slotAge())
		}
		return false
	})
	if w.primary.row.Beat.Term != before.Term {
		w.violate("the lease was taken")
	}
	return w.primary.row.Beat.Number - before.Number
}

func TestOnlyAClusterWithNoClientBeatsSlowly(t *testing.T) {
	for _, nodes := range []int{1, 3, 9} {
		w := idle(t, 1, nodes)
		if beats := w.beatsIn(10 * second); beats > 26 {
			t.Errorf("%d idle nodes: %d heartbeats in 10 s", nodes, beats)
		}
		last := w.machines[nodes-1]
		last.serving = true
		if beats := w.beatsIn(10 * second); beats < 97 {
			t.Errorf("%d nodes with a client: %d heartbeats in 10 s", nodes, beats)
		}
		last.serving = false
		w.run(idleAfter + 2*second)
		if beats := w.beatsIn(10 * second); beats > 26 {
			t.Errorf("%d nodes whose client has left: %d heartbeats in 10 s", nodes, beats)
		}
	}
}

// In every other run the client's node and the reader cannot hear each other, so only a relay can pass the news on.
func TestAFirstClientWaitsForAProofFromAfterTheIdleTime(t *testing.T) {
	for seed := range uint64(6) {
		w := idle(t, seed, 9)
		m := w.machines[seed%9]
		if reader := w.reader(); seed%2 == 1 {
			m = w.machines[slices.IndexFunc(w.machines, func(m *machine) bool {
				return m != reader && m.node.member.View().Upstream != reader.address
			})]
			w.cuts[[2]int{m.place, reader.place}]++
		}
		n, asked := m.node, w.now
		for n.member.Rouse(n.clock()); !n.member.Roused() && w.violation == nil; {
			w.run(ms)
		}
		proved := n.proofs[len(n.proofs)-1].Position
		beat := w.primary.log[slices.IndexFunc(w.primary.log, func(c *commit) bool { return c.Position == proved })].Beat
		if took := w.now - asked; took > 20*ms || slices.Contains(w.idleBeats, beat) {
			t.Errorf("seed %d: the client is served after %v, by heartbeat %d, and the idle ones were %v", seed, took, beat.Number, w.idleBeats)
		}
	}
}

// The limits are those of TestTheReaderFailsOver.
func TestAnIdleReaderFailsOverAsSoon(t *testing.T) {
	for _, test := range []struct {
		fault fault
		limit time.Duration
	}{
		{stop, 150 * ms}, {kill, 500 * ms}, {powerCut, 1500 * ms}, {pause, 1500 * ms},
		{cutFromPrimary, 1500 * ms}, {cutFromPeers, 1500 * ms}, {mute, 1500 * ms}, {deaf, 1500 * ms},
	} {
		t.Run(test.fault.name, func(t *testing.T) {
			t.Parallel()
			worst := map[bool]time.Duration{}
			for seed := range uint64(12) {
				w := idle(t, seed/2, 3)
				busy := seed%2 == 1
				if busy {
					w.machines[0].serving = true
					w.run(second)
				}
				reader := w.reader()
				test.fault.begin(w, reader)
				worst[busy] = max(worst[busy], w.longestPause(3*second, reader))
			}
			paused := fmt.Sprintf("updates paused for %v, and for %v with a client", worst[false], worst[true])
			if t.Log(paused); worst[false] > min(test.limit, worst[true]+100*ms) {
				t.Error("that is too long")
			}
		})
	}
}

// The simulation's clients do not keep the cluster awake, so it is idle between its faults.
func TestSeedsOfAClusterThatIdles(t *testing.T) {
	eachSeed(t, max(1, *seeds/5), func(seed uint64) {
		if w := simulate(t, seed, func(w *world) { w.idleAfter = second }); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	})
}
