package gateway_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func (p *peer) subscribeWith(id uint32, params protocol.Row) {
	p.send(protocol.Request{Kind: protocol.RequestSubscribe, ID: id, SQL: "q", Params: params})
}

func TestAQueryHasNoMoreParametersThanOnPostgreSQL(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann"))
	p.subscribeWith(1, make(protocol.Row, protocol.MaxParams+1))
	if e := p.expect(protocol.RecordReject).Err; e.Code != "54000" || !strings.Contains(e.Message, "65535") {
		t.Errorf("got %+v", e)
	}
	p.subscribeWith(2, make(protocol.Row, protocol.MaxParams))
	if got := gt.Expect[delivery.Subscription](session); got.ID != 2 {
		t.Errorf("subscription %d reached the engine", got.ID)
	}
}

func TestParametersCountAgainstTheNode(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{NodeQueryBytes: 3 << 20}))
	large := make(protocol.Row, 60_000) // Of 60 kB on the wire, and nearly 2 MiB in memory.
	first, firstSession := signIn(t, n, gt.Token(t, "ann"))
	first.subscribeWith(1, large)
	gt.Expect[delivery.Subscription](firstSession)

	second, session := signIn(t, n, gt.Token(t, "bob"))
	second.subscribeWith(1, large)
	if e := second.expect(protocol.RecordReject).Err; e.Code != "53000" || e.RetryAfter == 0 {
		t.Errorf("got %+v", e)
	}
	second.subscribe(2, "a small query")
	gt.Expect[delivery.Subscription](session)

	first.conn.Close()
	testkit.Eventually(t, "the first is forgotten", func() bool { return n.Metric("fanlight_connections") == 1 })
	second.subscribeWith(3, large)
	gt.Expect[delivery.Subscription](session)
}

func TestParametersCountAgainstTheUser(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Subscriptions: 1}))
	for i := range 3 {
		p, session := signIn(t, n, gt.Token(t, "ann"))
		if p.subscribeWith(1, make(protocol.Row, 30_000)); i < 2 {
			gt.Expect[delivery.Subscription](session)
		} else if e := p.expect(protocol.RecordReject).Err; !strings.Contains(e.Message, "parameters a user") {
			t.Errorf("got %+v", e)
		}
	}
}

func TestAResumePastTheUsersSubscriptionsIsSentElsewhere(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{UserSubscriptions: 1}))
	broken, session := signIn(t, n, gt.Token(t, "ann"))
	broken.subscribe(1, "q")
	session.Answer(100)
	p := dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 100, Resumes: 1})
	p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q"})
	if e := p.expectClose("57P03"); e.RetryAfter == 0 {
		t.Error("no time to retry")
	}
}

// The limit has been lowered, so no node would ever take all that the connection has.
func TestAResumeThatIsPastTheUsersSubscriptionsByItselfKeepsThoseThatFit(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{UserSubscriptions: 1}))
	p := dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 100, Resumes: 2})
	p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q"})
	p.send(protocol.Request{Kind: protocol.RequestResume, ID: 2, SQL: "q"})
	p.expect(protocol.RecordAccept)
	if r := p.expect(protocol.RecordReject); r.ID != 2 || r.Err.Code != "54000" {
		t.Errorf("got %+v", r)
	}
	if kept := n.Session().Options.Resume.Subscriptions; len(kept) != 1 {
		t.Errorf("%d subscriptions are resumed", len(kept))
	}
}

// isCongested reports whether no result of a megabyte may start.
func isCongested(session *gt.Session) bool {
	room, congested := session.Options.Congested()
	return congested && room < 1<<20
}

func TestResetsOfOneWindowAreHeldOnceAndCongestTheNode(t *testing.T) {
	t.Parallel()
	const subscriptions, bytes = 40, 1 << 20
	p, session := signIn(t, gt.Start(t, withLimits(gateway.Limits{Stall: untimed, NodeBacklogBytes: 8 * bytes})), gt.Token(t, "ann"))
	step, result := delivery.Step{Position: 1}, gt.Result(strings.Repeat("x", bytes))
	for id := uint32(1); id <= subscriptions; id++ {
		p.subscribe(id, "q")
		gt.Expect[delivery.Subscription](session)
		step.Resets = append(step.Resets, delivery.Reset{ID: id, Reason: delivery.ReasonInitial, Result: *result})
	}
	if session.Send(step); isCongested(session) {
		t.Error("each reset counts for the rows that they share")
	}
	step.Resets = []delivery.Reset{{ID: 1, Reason: delivery.ReasonSchema, Result: *gt.Result(strings.Repeat("y", 6*bytes))}}
	if session.Send(step); !isCongested(session) {
		t.Error("the node is not congested")
	}
}

func TestASocketToItselfCountsAsAConnection(t *testing.T) {
	t.Parallel()
	dialed := make(chan net.Conn, 1)
	n := gt.Start(t, withLimits(gateway.Limits{Connections: 4, Stall: untimed}), func(config *gateway.Config) {
		config.HTTP = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			conn, _ := gateway.Serving(r.Context()).DialSelf(r.Context(), "tcp", r.Host)
			dialed <- conn
		})
	})
	ask := func() net.Conn {
		conn, err := net.Dial("tcp", n.Address)
		gt.Check(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: "+n.Address+"\r\n\r\n")
		gt.Check(t, err)
		return gt.Receive(t, dialed)
	}
	first := ask()
	if first == nil {
		t.Fatal("the first stream was refused")
	}
	defer first.Close()
	if ask() != nil {
		t.Error("two streams of three files each fit in four")
	}
}
