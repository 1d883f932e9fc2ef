package balance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// newCrowd has nodes with so many users each, who take a part of its cores.
func newCrowd(seed uint64, nodes, users int, part float64) *fleet {
	f := newPeak(2*seed, nodes)
	for _, n := range f.nodes {
		n.connections = users
		n.machine.cost = func(has int) float64 { return machineCores * (0.02 + part*float64(has)/float64(users)) }
	}
	return f
}

func TestARestartedNodeFillsHoweverLateTheOthersAre(t *testing.T) {
	for _, part := range []float64{0.4, 0.78, 0.85, 0.9} {
		f := newCrowd(1, 5, 1000, part)
		f.run(5 * time.Second)
		lost := f.nodes[0]
		f.restart(lost)
		lost.keyless = true
		f.run(15 * time.Second)
		lost.keyless = false
		if f.run(40 * time.Second); lost.connections < 850 || lost.machine.longestLag >= protocol.StaleAfter {
			t.Errorf("at %.2f of the cores, it has %d clients, who were %v late", part, lost.connections, lost.machine.longestLag)
		}
		f.run(2 * time.Minute)
		if slices.ContainsFunc(f.nodes, func(n *model) bool { return n.lag > time.Second }) {
			t.Errorf("at %.2f of the cores, a node stays late", part)
		}
	}
}

func TestARollingRestartSwampsNobody(t *testing.T) {
	for _, test := range []struct {
		nodes, users int
		// moving is the seconds of a whole machine that one node's users take to resume.
		moving, part float64
	}{{5, 1500, 12, 0.1}, {4, 4000, 8, 0.3}, {20, 12_500, 9.4, 0.6}, {20, 12_500, 25, 0.5}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := newCrowd(0, test.nodes, test.users, test.part)
			for _, n := range f.nodes {
				n.machine.resumeCost = test.moving * machineCores / float64(test.users)
			}
			f.run(5 * time.Second)
			left := 0
			for _, n := range f.nodes[:4] {
				f.stop(n)
				left += n.connections
				f.restart(n)
				f.run(time.Second)
			}
			f.run(10 * time.Second)
			lag, wait := f.longest()
			if lag > 500*time.Millisecond || wait > 1500*time.Millisecond || left > test.users/20 {
				t.Errorf("deliveries were %v late and resumes %v, and %d clients were not handed over", lag, wait, left)
			}
		})
	}
}

func TestANodeTakesClientsOnlyAsFastAsItCanResumeThem(t *testing.T) {
	for _, cost := range []float64{moveCost, 0.03, 0.1} {
		f := newCrowd(0, 3, 3000, 0.2)
		empty := f.nodes[0]
		empty.connections, empty.machine.resumeCost = 0, cost
		f.run(2 * time.Minute)
		if empty.connections < 1900 || empty.machine.longestWait > time.Second {
			t.Errorf("at %v a resume, it has %d clients, who waited %v", cost, empty.connections, empty.machine.longestWait)
		}
	}
}

func TestClientsMoveToNodesOfAnEarlierRelease(t *testing.T) {
	f := newFleet(6000, 6000, 0)
	f.nodes[1].earlier, f.nodes[2].earlier = true, true
	if f.run(time.Minute); f.nodes[2].connections < 3800 {
		t.Errorf("the empty one has %d", f.nodes[2].connections)
	}
	f.nodes[0].capacity = 2000
	if f.run(time.Minute); f.nodes[0].verdict.Overloaded {
		t.Errorf("an overloaded node keeps %d", f.nodes[0].connections)
	}
	if f.stop(f.nodes[0]); f.nodes[0].connections > 20 {
		t.Errorf("a stopping node keeps %d", f.nodes[0].connections)
	}
}

func TestAllNodesKnowWhileOneShutsClientsOut(t *testing.T) {
	var full, other Balancer
	for now := time.Duration(0); now < 2*patience; now += Every {
		load := full.Judge(Reading{Now: now, Fresh: true, Full: now == 0}).Load
		if want := now < patience; other.Judge(Reading{Now: now, Fresh: true, Peers: []member.Load{load}}).ShutsOut != want {
			t.Fatalf("at %v, want %t", now, want)
		}
	}
}

func TestAShortOverloadMovesNobody(t *testing.T) {
	f := newFleet(10_000, 10_000, 10_000)
	f.run(time.Second)
	f.nodes[0].lag = 4 * time.Second
	if f.run(time.Second); !f.nodes[0].verdict.Overloaded {
		t.Error("it is not overloaded")
	}
	f.mustRest(t, time.Minute)
}
