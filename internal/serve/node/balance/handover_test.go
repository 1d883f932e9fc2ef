package balance

import (
	"slices"
	"testing"
	"time"
)

// stop runs the fleet until a node has handed over, and gives the time that this took.
func (f *fleet) stop(n *model) time.Duration {
	began := f.now
	for n.stopping = true; !n.verdict.HandedOver; {
		f.run(Every)
	}
	return f.now - began
}

func TestARollingRestartHandsOverEveryClientAndFillsNoNode(t *testing.T) {
	for _, test := range []struct{ nodes, share int }{{2, 10}, {4, 4000}, {20, 12_500}} {
		f := newFleet(slices.Repeat([]int{test.share}, test.nodes)...)
		f.run(time.Second)
		mean := test.share * test.nodes / (test.nodes - 1)
		for i, n := range f.nodes {
			if took := f.stop(n); n.connections > test.share/100 || took > n.DrainTime {
				t.Errorf("%+v: after %v, node %d still has %d", test, took, i, n.connections)
			}
			for _, other := range f.nodes {
				if other.connections > mean*112/100+leastShort {
					t.Errorf("%+v: a node has %d, and the mean is %d", test, other.connections, mean)
				}
			}
			f.restart(n)
			f.run(time.Second)
		}
	}
}

func TestAHandOverThatCannotWorkEndsSoon(t *testing.T) {
	alone := newFleet(5000)
	if took := alone.stop(alone.nodes[0]); took > Every {
		t.Errorf("the only node took %v", took)
	}
	both := newFleet(5000, 5000)
	both.run(time.Second)
	both.nodes[1].stopping = true
	if took := both.stop(both.nodes[0]); took > 2*Every || len(both.advised) > 0 {
		t.Errorf("with all nodes stopping, one took %v and advised %d", took, len(both.advised))
	}
}
