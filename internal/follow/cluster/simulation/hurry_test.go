package simulation

import (
	"fmt"
	"testing"
	"time"
)

// maxBeatsPerSecond is P8's cap.
const maxBeatsPerSecond = 200

func (n *node) WakeAfter(delay time.Duration) {
	n.wakes++
	mine := n.wakes
	n.w.after(delay, n.process, func() {
		if n.wakes == mine {
			n.member.Wake(n.clock())
		}
	})
}

// wantProof is called by the engine's goroutines, in no fixed order, so the world acts on it when they have all stopped.
func (n *node) wantProof(asOf time.Time) {
	n.w.shared.Lock()
	defer n.w.shared.Unlock()
	n.wanted = max(n.wanted, asOf.Sub(origin))
}

func (w *world) passOnWants() {
	for _, m := range w.machines {
		if n := m.node; n.wanted != 0 {
			asOf := n.wanted - n.bornAt
			n.wanted = 0
			w.after(0, n.process, func() { n.member.WantProof(n.clock(), asOf) })
		}
	}
}

// checkBeatRate: the primary commits no more heartbeats in any second than P8 allows, whoever sends them.
func (p *primary) checkBeatRate() {
	for len(p.beats) > 0 && p.beats[0] <= p.w.now-second {
		p.beats = p.beats[1:]
	}
	if p.beats = append(p.beats, p.w.now); len(p.beats) > maxBeatsPerSecond {
		p.w.violate("the primary got %d heartbeats in a second", len(p.beats))
	}
}

// clamour has every node want proofs all the time, as under a storm of subscriptions.
func (w *world) clamour(duration time.Duration) {
	if w.now >= w.clamourUntil {
		w.after(0, nil, w.wantEverywhere)
	}
	w.clamourUntil = w.now + duration
}

func (w *world) wantEverywhere() {
	for _, m := range w.machines {
		n := m.node
		w.after(0, n.process, func() { n.member.WantProof(n.clock(), n.clock()) })
	}
	if pause := w.between(ms, 3*ms); w.now+pause < w.clamourUntil {
		w.after(pause, nil, w.wantEverywhere)
	}
}

// timeProof gives how long a node takes to prove the present when it wants to.
func (n *node) timeProof() time.Duration {
	asked := n.clock()
	n.member.WantProof(asked, asked)
	for n.proofs[len(n.proofs)-1].At < asked && n.clock()-asked < second && n.w.violation == nil {
		n.w.run(ms / 4)
	}
	return n.clock() - asked
}

// Each message takes up to 1 ms here, and the largest cluster has three levels below its reader.
func TestAProofThatIsWantedComesSoon(t *testing.T) {
	for nodes, limit := range map[int]time.Duration{1: 10 * ms, 3: 12 * ms, 24: 20 * ms} {
		for _, crowded := range []bool{false, true} {
			t.Run(fmt.Sprintf("nodes=%d/crowded=%t", nodes, crowded), func(t *testing.T) {
				w := running(t, 1, nodes)
				if crowded {
					w.clamour(time.Minute)
				}
				var longest time.Duration
				for i := range 96 {
					w.run(w.between(0, 30*ms))
					longest = max(longest, w.machines[i%nodes].node.timeProof())
				}
				if t.Logf("%v at most, with %d heartbeats a second", longest, len(w.primary.beats)); longest > limit {
					t.Errorf("want at most %v", limit)
				}
			})
		}
	}
}

func TestHeartbeatsReturnToTheirPace(t *testing.T) {
	w := running(t, 1, 8)
	w.clamour(2 * second)
	if w.run(2 * second); len(w.primary.beats) < maxBeatsPerSecond*9/10 {
		t.Errorf("%d heartbeats a second while all nodes want proofs", len(w.primary.beats))
	}
	if w.run(second + 100*ms); len(w.primary.beats) > 11 {
		t.Errorf("%d heartbeats a second afterwards", len(w.primary.beats))
	}
}

// Hurried statuses must not push out of the queue those that a late log is about to answer.
func TestNodesThatWantProofsStillGetThemFromALateLog(t *testing.T) {
	w := running(t, 1, 3)
	w.clamour(time.Minute)
	w.run(second)
	stalled := w.now
	w.primary.decodingUntil = stalled + 3*second
	w.run(2 * second)
	if beats := len(w.primary.beats); beats > 11 {
		t.Errorf("%d heartbeats a second while none comes back", beats)
	}
	w.run(second + 200*ms)
	for _, m := range w.machines {
		if took := m.node.timeProof(); took > 12*ms {
			t.Errorf("%s then took %v for a proof", m.address, took)
		}
	}
}
