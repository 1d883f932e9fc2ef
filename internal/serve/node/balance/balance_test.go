package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

func TestEmptyNodesGetTheirShareAndNoMore(t *testing.T) {
	for _, test := range []struct{ nodes, empty, share int }{{2, 1, 200}, {3, 1, 12_500}, {20, 1, 12_500}, {20, 5, 12_500}, {50, 1, 16_800}} {
		each := test.share * test.nodes / (test.nodes - test.empty)
		f := newFleet(slices.Concat(make([]int, test.empty), slices.Repeat([]int{each}, test.nodes-test.empty))...)
		f.run(time.Minute)
		for i, n := range f.nodes {
			if n.connections < test.share*95/100 || n.connections > test.share*105/100 {
				t.Errorf("%+v: node %d has %d", test, i, n.connections)
			}
		}
		if f.moves > test.empty*test.share {
			t.Errorf("%+v: %d moves", test, f.moves)
		}
		f.mustRest(t, time.Minute)
	}
}

func TestSmallDifferencesMoveNobody(t *testing.T) {
	newFleet(0, 90).mustRest(t, time.Minute)
	newFleet(11_500, 12_500, 13_500).mustRest(t, time.Minute)
}

func TestAWeakNodeShedsSomeClientsAndDoesNotAskThemBack(t *testing.T) {
	f := newFleet(10_000, 10_000, 10_000)
	weak := f.nodes[0]
	weak.capacity = 7000
	f.run(6 * time.Second)
	if v := weak.verdict; !v.Overloaded || !v.TurnAway || v.Load.Ready || v.Standing != protocol.Stay|protocol.Busy {
		t.Errorf("got %+v", v)
	}
	if f.run(fleeAfter); !f.nodes[1].verdict.Load.Room {
		t.Error("those of its clients that are still live have nowhere to go")
	}
	f.run(time.Minute)
	if !weak.verdict.Load.Ready || weak.connections < 2000 {
		t.Errorf("it ends with %+v", weak.verdict)
	}
	f.mustRest(t, 3*time.Minute)
}

func TestNobodyMovesOrIsTurnedAwayWhenAllAreOverloaded(t *testing.T) {
	f := newFleet(40_000, 40_000, 40_000)
	f.mustRest(t, time.Minute)
	if v := f.nodes[0].verdict; !v.Overloaded || v.TurnAway || v.Standing != protocol.Stay|protocol.Busy {
		t.Errorf("got %+v", v)
	}
}

func TestAStaleNodeSaysToStayOnlyIfItKnowsOfNothingBetter(t *testing.T) {
	stale, ready := member.Load{Known: true}, member.Load{Known: true, Ready: true, Calm: true}
	for name, test := range map[string]struct {
		reading Reading
		want    protocol.Standing
	}{
		"all are stale":         {Reading{Peers: []member.Load{stale}, Majority: true}, protocol.Stay},
		"it is cut off":         {Reading{Peers: []member.Load{stale}}, 0},
		"another is ready":      {Reading{Peers: []member.Load{stale, ready}, Majority: true}, 0},
		"another is only just":  {Reading{Peers: []member.Load{{Known: true, Ready: true}}, Majority: true}, protocol.Stay},
		"another does not tell": {Reading{Peers: []member.Load{{}}, Majority: true}, 0},
	} {
		if got := new(Balancer).Judge(test.reading).Standing; got != test.want {
			t.Errorf("%s: got %d", name, got)
		}
	}
}

func TestOneLateCommitIsNoOverload(t *testing.T) {
	var b Balancer
	for i, lag := range []time.Duration{0, time.Minute, time.Minute, 0} {
		if b.Judge(Reading{Now: time.Hour + time.Duration(i)*Every, Fresh: true, Lag: lag}).Overloaded {
			t.Errorf("reading %d", i)
		}
	}
}

func TestAStallOrACrowdedClusterMovesNobody(t *testing.T) {
	calm, pressed := member.Load{Known: true, Ready: true, Calm: true}, member.Load{Known: true, Ready: true}
	var b Balancer
	judge := func(now time.Duration, fresh bool, peers ...member.Load) Verdict {
		return b.Judge(Reading{Now: now, Fresh: fresh, Connections: 10_000, Peers: peers, Majority: true})
	}
	judge(time.Minute, true, calm, calm, calm)
	if v := judge(time.Minute+patience/2, false, calm, calm, calm); v.Standing != protocol.Stay {
		t.Errorf("after a short stall: %+v", v)
	}
	if v := judge(time.Minute+patience, false, calm, pressed, pressed); v.Standing != protocol.Stay {
		t.Errorf("with most peers pressed: %+v", v)
	}
	if v := judge(time.Minute+patience, false, calm, calm, pressed); v.Standing != 0 {
		t.Errorf("after a long stall, with room elsewhere: %+v", v)
	}
}

func TestLateClientsAreHeldOnlyByANodeThatCatchesUp(t *testing.T) {
	for name, test := range map[string]struct {
		connections int
		mustMove    bool
	}{"it gains fast": {2000, false}, "it barely gains": {19_000, true}, "it loses ground": {30_000, true}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(test.connections, 0)
			late, other := f.nodes[0], f.nodes[1]
			late.lag, other.lag, other.connections = 55*time.Second, time.Minute, other.capacity
			f.run(leastTrend)
			other.lag, other.connections, other.capacity = 0, 0, 100_000
			for late.lag > late.History*3/4 && f.now < 2*time.Minute {
				f.run(Every)
			}
			if moved := f.moves > 0; moved != test.mustMove || late.connections == 0 {
				t.Errorf("%d clients moved while no other node could resume them", f.moves)
			}
			if f.run(time.Minute); f.now > 2*time.Minute || late.verdict.Overloaded {
				t.Errorf("after %v the node is %v behind", f.now, late.lag)
			}
		})
	}
}

func TestNobodyIsSentToANodeWithoutKeys(t *testing.T) {
	f := newFleet(5000, 5000, 0)
	f.nodes[2].keyless = true
	f.run(time.Minute)
	if load := f.nodes[2].verdict.Load; f.moves > 0 || load.Ready || load.Calm || load.Room {
		t.Errorf("%d clients moved, and the node tells its peers %+v", f.moves, load)
	}
	f.nodes[2].keyless = false
	if f.run(time.Minute); f.nodes[2].connections == 0 {
		t.Error("it got no clients once it had its keys")
	}
}

func TestALateNodeIsNotReadyWhateverItsPeersAre(t *testing.T) {
	for name, peers := range map[string][]member.Load{
		"alone":                      nil,
		"beside a node that is late": {{Known: true, Ready: true}},
		"beside a node that is calm": {{Known: true, Ready: true, Calm: true}},
	} {
		b, r := Balancer{History: time.Minute}, Reading{Fresh: true, Peers: peers}
		for b.Judge(r).Load.Ready && r.Now < time.Minute {
			r.Now, r.Lag = r.Now+Every, 5*time.Second
		}
		if r.Now != overloadAfter {
			t.Errorf("%s, it was ready for %v, want %v", name, r.Now, overloadAfter)
		}
	}
}

func TestANodeWhoseLatestUsersAreFarBehindWantsNoMoreUntilTheyAreLive(t *testing.T) {
	b, now := Balancer{History: time.Minute}, time.Duration(0)
	for _, step := range []struct {
		tail              time.Duration
		ready, calm, busy bool
	}{
		{0, true, true, false}, {3 * time.Second, true, false, true}, {20 * time.Second, false, false, true},
		{3 * time.Second, false, false, true}, {0, true, true, false},
	} {
		var v Verdict
		for end := now + time.Second; now < end; now += Every {
			v = b.Judge(Reading{Now: now, Fresh: true, TailLag: step.tail, Connections: 1000, Majority: true})
		}
		if v.Load.Ready != step.ready || v.Load.Calm != step.calm || v.Standing&protocol.Busy != 0 != step.busy {
			t.Errorf("at %v with %+v: %+v", now, step, v)
		}
	}
	if v := b.Judge(Reading{Now: now, Fresh: true, Lag: time.Second}); v.Standing&protocol.Busy != 0 {
		t.Error("a node that may be cut off hushes its clients")
	}
}

func TestClientsPastTheHistoryAreHeldThroughABurst(t *testing.T) {
	const history, takes = 10 * time.Second, 50 * time.Second
	peers := []member.Load{{Known: true, Ready: true, Calm: true}}
	for name, test := range map[string]struct {
		// advance is the part of the passing time by which users get on, and written the bytes that other commits add in a second.
		advance float64
		written int64
		held    bool
	}{
		"on a quiet database":            {0.01, 0, true},
		"beside more than it works off":  {0.01, 1 << 20, true},
		"that was written over 15 s":     {0.3, 1 << 10, true},
		"but not if the load has no end": {0.3, 1 << 20, false},
	} {
		b, held := Balancer{History: history}, true
		for now := time.Duration(0); now < takes; now += Every {
			lag := time.Duration(float64(now) * (1 - test.advance))
			owed := 10*(takes-now).Milliseconds() + test.written*now.Milliseconds()/1000
			v := b.Judge(Reading{Now: now, Fresh: true, Lag: lag, MeanLag: lag, Owed: owed, Connections: 600, Peers: peers, Majority: true})
			held = held && (v.Hold || lag < history*3/4)
		}
		if held != test.held {
			t.Errorf("%s: held is %t", name, held)
		}
	}
}
