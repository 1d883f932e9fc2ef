package cluster

import (
	"math"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// The simulation shows when a member goes back to the tables on its disk. This is the host's part.
func TestANodeGoesBackToItsOwnTables(t *testing.T) {
	f := newFixture(t, 1)
	n := f.nodes[0]
	f.bump(3)
	f.converge(n)
	c, history := n.Cluster, n.Status().History
	var reopening *feed
	c.tell(func(*member.Member, time.Duration) {
		host{c}.Feed(member.Feed{ID: math.MaxUint64, Kind: member.Reopen, History: history})
		reopening = c.feed
		c.stop(nil) // The member did not ask for this, and must not act on it.
	})
	<-reopening.done
	n.stop()
	n.start()
	f.converge(n)
	if got := n.Status().History; got != history {
		t.Errorf("the history is %v, and was %v", got, history)
	}
}
