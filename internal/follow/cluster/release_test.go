package cluster

import (
	"testing"
	"time"
)

func TestANodeThatStartsExpectsAnEarlierPeer(t *testing.T) {
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.converge(n)
	if !n.hasEarlierPeer() && time.Since(n.started) < earlierPeerFor {
		t.Error("it would drop columns before the nodes that restart with it can be heard")
	}
}
