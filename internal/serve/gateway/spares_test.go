package gateway_test

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

const watchedNode protocol.NodeID = 7

func watching(peer gateway.Watched) gateway.Spares {
	return gateway.Spares{Watched: map[protocol.NodeID]gateway.Watched{watchedNode: peer}}
}

func watch(t *testing.T, n *gt.Node, id protocol.NodeID) *peer {
	p := dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestWatch, Node: id})
	return p
}

func TestASpareIsWarnedAndThenSignsIn(t *testing.T) {
	n := gt.Start(t)
	n.Gateway.SetSpares(watching(gateway.Watched{Most: 1}))
	p := watch(t, n, watchedNode)
	p.expect(protocol.RecordPong)
	if spares, clients := n.Metric("fanlight_spare_connections"), n.Metric("fanlight_connections"); spares != 1 || clients != 0 {
		t.Errorf("%v spares and %v clients", spares, clients)
	}
	watch(t, n, watchedNode).expectClose("57P03")
	watch(t, n, watchedNode+1).expectClose("57P03")

	n.Gateway.SetSpares(watching(gateway.Watched{Most: 1, Silent: true}))
	p.expect(protocol.RecordWarning)
	late := watch(t, n, watchedNode)
	late.expect(protocol.RecordWarning)
	late.expect(protocol.RecordPong)

	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
	n.Session()
	n.Gateway.SetSpares(gateway.Spares{})
	late.expectClose("57P03")
	p.send(protocol.Request{Kind: protocol.RequestPing})
	p.expect(protocol.RecordPong)
	if spares := n.Gateway.SpareCount(); spares != 0 {
		t.Errorf("%d spares are left", spares)
	}
}

func TestASpareGetsNothingWithoutAHello(t *testing.T) {
	n := gt.Start(t)
	n.Gateway.SetSpares(watching(gateway.Watched{Most: 1}))
	p := watch(t, n, watchedNode)
	p.expect(protocol.RecordPong)
	p.subscribe(1, "SELECT 1")
	p.expectClose("08P01")
}

func TestSparesTakeOnlyFilesThatAreLeftAndGiveThemUp(t *testing.T) {
	const limit = 20
	n := gt.Start(t, withLimits(gateway.Limits{Connections: limit, Stall: untimed}))
	n.Gateway.SetSpares(watching(gateway.Watched{Most: limit}))
	for range limit - 2 {
		watch(t, n, watchedNode).expect(protocol.RecordPong)
	}
	watch(t, n, watchedNode).expectClose("57P03")
	for deadline := time.Now().Add(gt.Patience); n.Gateway.Connections() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	for range limit {
		signIn(t, n, gt.Token(t, "ann"))
	}
	if spares := n.Gateway.SpareCount(); spares != 0 {
		t.Errorf("%d spares are left beside a full node's clients", spares)
	}
}

func TestOnlyAClientThatHasSignedInAndTakesOffersGetsThem(t *testing.T) {
	n := gt.Start(t)
	n.Gateway.SetSpares(gateway.Spares{Offer: protocol.Offer{Node: 5, From: 1, Keep: true}, Backups: []protocol.Name{2}})
	released, _ := signIn(t, n, gt.Token(t, "ann"))
	released.send(protocol.Request{Kind: protocol.RequestPing})
	released.expect(protocol.RecordPong)

	n.URL += "?advice=2"
	stranger := dial(t, n, nil)
	stranger.send(protocol.Request{Kind: protocol.RequestSpare})
	stranger.expectClose("08P01")
	p, _ := signIn(t, n, gt.Token(t, "ann"))
	for _, keep := range []bool{false, true} {
		if got := p.expect(protocol.RecordOffer).Offer; got != (protocol.Offer{Node: 5, From: 1, To: 2, Keep: keep}) {
			t.Errorf("got %+v", got)
		}
		p.send(protocol.Request{Kind: protocol.RequestSpare})
	}
}
