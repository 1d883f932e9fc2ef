package gateway_test

import (
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestASubscriptionIsOverdueUntilItIsAnsweredOrGone(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	p := dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
	session := n.Session()
	p.send(protocol.Request{Kind: protocol.RequestSubscribe, ID: 1, SQL: "SELECT 1", Position: 1 << 60})
	for id := range uint32(3) {
		p.send(protocol.Request{Kind: protocol.RequestSubscribe, ID: id + 2, SQL: "SELECT 'private' FROM jobs"})
	}
	wantOverdue := func(count int) {
		t.Helper()
		testkit.Eventually(t, "the count of those that are overdue", func() bool { return n.Gateway.Overdue().Count == count })
	}
	wantOverdue(3)
	if got := n.Gateway.Overdue().Query; got != "SELECT ? FROM jobs" {
		t.Errorf("they wait for %q", got)
	}
	session.Send(delivery.Step{Position: 1, Resets: []delivery.Reset{{ID: 3, Reason: delivery.ReasonInitial, Result: *gt.Result("a")}}})
	wantOverdue(2)
	p.send(protocol.Request{Kind: protocol.RequestUnsubscribe, ID: 2})
	wantOverdue(1)
	p.conn.Close()
	wantOverdue(0)
}
