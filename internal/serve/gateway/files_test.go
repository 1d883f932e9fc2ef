package gateway_test

import (
	"math/rand/v2"
	"net"
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestDialsThatNeverSignInKeepNobodyOut(t *testing.T) {
	t.Parallel()
	const limit, clients, spares = 40, 10, 5
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	n := gt.Start(t, withLimits(gateway.Limits{Connections: limit, Stall: untimed}))
	n.Gateway.SetSpares(watching(gateway.Watched{Most: spares, Silent: true}))
	var served []*peer
	for range clients {
		p, _ := signIn(t, n, gt.Token(t, "ann"))
		served = append(served, p)
	}
	for range spares {
		p := watch(t, n, watchedNode)
		p.expect(protocol.RecordWarning)
		p.expect(protocol.RecordPong)
		served = append(served, p)
	}

	free := limit - clients - spares
	idle := free + rand.New(rand.NewPCG(seed, 0)).IntN(free/2)
	for range idle {
		conn, err := net.Dial("tcp", n.Address)
		gt.Check(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	signIn(t, n, gt.Token(t, "bob"))

	for _, p := range served {
		p.send(protocol.Request{Kind: protocol.RequestPing})
		p.expect(protocol.RecordPong)
	}
	testkit.Eventually(t, "as few dials were closed as could be", func() bool {
		return n.Metric("fanlight_connections_closed_total") == float64(idle+1-free) && n.Gateway.Connections()+n.Gateway.SpareCount() == limit
	})
}
