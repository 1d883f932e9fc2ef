package cluster

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

func TestANodeThatMissedARevocationIsNotReadyUntilItHasIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.converge(f.nodes...)
	reader, others := f.reader()
	away := others[0]
	// A node starts no fetch from a peer while it believes that one is under way.
	setFetching := func(is bool) {
		away.revocations.mu.Lock()
		defer away.revocations.mu.Unlock()
		away.revocations.fetching[reader.config.PeerListen] = is
	}
	setFetching(true)
	away.gate.Lock()
	eventually(t, "the node is stale", func() bool { return !away.Ready() })
	check(t, reader.mergeRevocations([]revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: "42"}, At: time.Now()}}))
	eventually(t, "it has heard of a revocation", away.revocations.behind.Load)
	away.gate.Unlock()
	eventually(t, "its tables are fresh, and it is not ready", func() bool { return away.Staleness() < staleAfter/2 && !away.Ready() })

	setFetching(false)
	eventually(t, "it is ready, with the revocation", func() bool { return away.Ready() && away.Cluster.config.Revocations.List().InForce() == 1 })
}
