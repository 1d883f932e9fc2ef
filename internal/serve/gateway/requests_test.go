package gateway_test

import (
	"strings"
	"testing"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (p *peer) expectReject(id uint32, message string) {
	p.t.Helper()
	if r := p.expect(protocol.RecordReject); r.ID != id || r.Err.Code != "54000" || !strings.Contains(r.Err.Message, message) {
		p.t.Errorf("got %d %v, want %d with %q", r.ID, r.Err, id, message)
	}
}

func TestLongQueriesEndOnlyThemselves(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann"))
	p.subscribe(1, strings.Repeat(" ", 64<<10+1))
	p.expectReject(1, "65536")
	p.subscribe(2, strings.Repeat(" ", 5<<20))
	p.expectReject(2, "65536")
	p.send(protocol.Request{Kind: protocol.RequestSubscribe, ID: 3, Params: protocol.Row{{Text: strings.Repeat("x", 2<<20)}}})
	p.expectReject(3, "parameters")
	p.subscribe(4, strings.Repeat(" ", 64<<10))
	if s := gt.Expect[delivery.Subscription](session); s.ID != 4 {
		t.Errorf("subscription %d reached the engine", s.ID)
	}
}

func TestSubscriptionLimit(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t, withLimits(gateway.Limits{Subscriptions: 1})), gt.Token(t, "ann"))
	p.subscribe(1, "q")
	gt.Expect[delivery.Subscription](session)
	p.subscribe(2, "q")
	p.expectReject(2, "1 subscriptions")

	p.send(protocol.Request{Kind: protocol.RequestUnsubscribe, ID: 1})
	gt.Expect[gt.Unsubscribed](session)
	p.subscribe(3, "q")
	gt.Expect[delivery.Subscription](session)

	session.Send(delivery.Step{Position: 1, Ends: []delivery.End{{ID: 3, Err: &sqlerr.Error{Code: sqlerr.SyntaxError}}}})
	p.subscribe(4, "q")
	gt.Expect[delivery.Subscription](session)
}

func TestIDsCannotBeReused(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann"))
	p.subscribe(1, "q")
	p.send(protocol.Request{Kind: protocol.RequestUnsubscribe, ID: 1})
	p.subscribe(1, "r")
	p.expectClose("08P01")
	gt.Expect[delivery.Subscription](session)
	gt.Expect[gt.Unsubscribed](session)
	gt.Expect[gt.Closed](session)
}

func TestFragmentedRequest(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann"))
	message := (&protocol.Request{Kind: protocol.RequestSubscribe, ID: 1, SQL: "SELECT $1, $2", Params: protocol.Row{{Null: true}, {Text: "a,b"}}, Position: 9}).Append(nil)
	p.sendFrame(ws.NewFrame(ws.OpBinary, false, message[:5]))
	p.sendFrame(ws.NewPongFrame(nil))
	p.sendFrame(ws.NewFrame(ws.OpContinuation, true, message[5:]))
	if s := gt.Expect[delivery.Subscription](session); s.SQL != "SELECT $1, $2" || s.Params[0] != nil || *s.Params[1] != "a,b" || s.After != 9 {
		t.Errorf("got %+v", s)
	}
}

func TestFloodIsSlowedAndNotLost(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Subscriptions: 1}))
	p, session := signIn(t, n, gt.Token(t, "ann"))
	const refreshes = 20
	for range refreshes {
		p.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(t, "ann")})
	}
	for range refreshes {
		gt.Expect[delivery.Identity](session)
	}
	if n.Metric("fanlight_input_throttled_seconds_total") == 0 {
		t.Error("the flood was not slowed")
	}
}
