// These tests cover what is particular to Go. Those of the protocol are in clients/conformance.
package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestBadConfig(t *testing.T) {
	for name, config := range map[string]client.Config{
		"no URL":   {Token: "t"},
		"HTTP":     {URLs: []string{"http://localhost"}, Token: "t"},
		"no host":  {URLs: []string{"localhost:7400"}, Token: "t"},
		"no token": {URLs: []string{"ws://localhost"}},
	} {
		if _, err := client.New(config); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestSubscriptionLife(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{Merge: true}, n)
	sub := c.subscribe("q")
	if state := sub.Result().State; state != client.Loading {
		t.Errorf("a new subscription is %s", state)
	}
	session := n.Session()
	id := session.Answer(10, "a")
	result, err := sub.Wait(t.Context())
	gt.Check(t, err)
	if !session.Options.Merge || result.Position != 10 || result.Columns[0] != (client.Column{Name: "title", Type: "text"}) {
		t.Errorf("got %+v with %+v", result, session.Options)
	}
	session.Send(gt.Prepend(20, "b", id))
	c.expect(c.steps, "10 q:reset[a]")
	c.expect(c.steps, "20 q:update[b a]")
	if got := titles(result.Rows); got != "[a]" {
		t.Errorf("a copy changed to %s", got)
	}

	session.Send(delivery.Step{Position: 30, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "42501", Message: "permission denied"}}}})
	c.expect(c.steps, "30 q:end[]")
	result, err = sub.Wait(t.Context())
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != "42501" || result.State != client.Failed || result.Rows != nil {
		t.Errorf("got %+v", result)
	}
}

func TestASubscriptionThatIsRefusedAtARestoreHearsOfTheNewHistory(t *testing.T) {
	t.Parallel()
	n, reasons := gt.Start(t), make(chan string, 2)
	c, err := client.New(client.Config{URLs: []string{n.URL}, Token: gt.Token(t, "ann"), OnEvent: func(e *client.Event) {
		for _, change := range e.Changes {
			if change.Kind == client.ChangeReset {
				reasons <- change.Reason
			}
		}
	}})
	gt.Check(t, err)
	defer c.Close()
	c.Subscribe(client.Query{SQL: "q", After: 50})
	session := n.Session()
	id := session.Answer(50, "a")
	const restored = gt.History + 1
	session.Send(delivery.Step{History: restored, Position: 10, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "55006"}, RetryAfter: time.Millisecond}}})
	again := gt.Expect[delivery.Subscription](session)
	session.Send(delivery.Step{History: restored, Position: 20, Resets: []delivery.Reset{{ID: again.ID, Reason: delivery.ReasonInitial, Result: *gt.Result()}}})
	if first, second := gt.Receive(t, reasons), gt.Receive(t, reasons); first != "initial" || second != "history" || again.After != 0 {
		t.Errorf("the reasons are %s and %s, and it asked again after %s", first, second, again.After)
	}
}

func TestOneSubscriptionIsStaleWhileItsTableIsCopied(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	copied, other := c.subscribe("p"), c.subscribe("q")
	session := n.Session()
	copiedID, otherID := session.Answer(10, "a"), session.Answer(10, "a")
	c.expect(c.steps, "10 p:reset[a]")
	c.expect(c.steps, "10 q:reset[a]")
	for _, position := range []client.Position{20, 30} {
		step := gt.Prepend(position, "b", otherID)
		step.Stale = []uint32{copiedID}
		session.Send(step)
	}
	c.expect(c.steps, "20 q:update[b a] p:stale[a]")
	c.expect(c.steps, "30 q:update[b b a]")
	results := c.Results(copied, other)
	if got := results[0]; got.State != client.Stale || got.Position != 10 || titles(got.Rows) != "[a]" || results[1].Position != 30 {
		t.Errorf("got %+v", results)
	}

	session.Send(gt.Prepend(40, "b", copiedID))
	if err := gt.Receive(t, c.drops); !errors.Is(err, protocol.ErrViolation) {
		t.Errorf("an update of a stale result gave %v", err)
	}
	n.Session().Send(delivery.Step{Position: 50, Resets: []delivery.Reset{{ID: copiedID, Reason: delivery.ReasonCopy, Result: *gt.Result("c")}}})
	c.expect(c.steps, "50 p:reset[c]")
	if got := copied.Result(); got.Position != 50 {
		t.Errorf("got %+v", got)
	}
}

func TestLargeFirstResultIsLive(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	sub := c.subscribe("q")
	session := n.Session()
	id := gt.Expect[delivery.Subscription](session).ID
	// A step this large leaves before the engine's flush.
	result := gt.Result(strings.Repeat("x", 100<<10))
	session.Sink.Step(&delivery.Step{History: gt.History, Position: 1, Resets: []delivery.Reset{{ID: id, Result: *result}}})
	first, err := sub.Wait(t.Context())
	gt.Check(t, err)
	session.Sink.Flush(gt.History, 2, 0)
	gt.Check(t, c.Reach(t.Context(), 2))
	if first.State != client.Live || len(c.marks) > 0 {
		t.Errorf("the result was %s, with %d marks", first.State, len(c.marks))
	}
}

func TestClosedSubscriptionIgnoresLateSteps(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	closed, _ := c.subscribe("p"), c.subscribe("q")
	session := n.Session()
	p, q := session.Answer(1), session.Answer(1)
	c.expect(c.steps, "1 p:reset[]")
	c.expect(c.steps, "1 q:reset[]")
	closed.Close()
	gt.Expect[gt.Unsubscribed](session)
	session.Send(gt.Prepend(2, "a", p, q))
	c.expect(c.steps, "2 q:update[a]")
	c.Close()
	gt.Expect[gt.Closed](session)
	if _, err := c.subscribe("r").Wait(t.Context()); !errors.Is(err, client.ErrClosed) {
		t.Errorf("got %v after Close", err)
	}
}

func TestResultsNeverShowHalfAStep(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	subs := []*client.Subscription{c.subscribe("p"), c.subscribe("q")}
	session := n.Session()
	p, q := session.Answer(1), session.Answer(1)
	go func() {
		for position := range lsn.Position(500) {
			session.Send(gt.Prepend(position+2, "a", p, q))
		}
	}()
	for rows := 0; rows < 500; {
		changed := subs[1].Changed()
		results := c.Results(subs...)
		if rows = len(results[0].Rows); len(results[1].Rows) != rows || rows > 0 && results[0].Position != lsn.Position(rows+1) {
			t.Fatalf("%d and %d rows at %d", rows, len(results[1].Rows), results[0].Position)
		} else if rows < 500 {
			gt.Receive(t, changed)
		}
	}
}

func TestWaitFor(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	session := n.Session()
	reached := make(chan error, 1)
	go func() { reached <- c.WaitFor(t.Context(), 50) }()
	gt.Expect[gt.Awaited](session)
	session.Sink.Flush(gt.History, 49, 0)
	session.Sink.Refuse(&delivery.Refusal{})

	session = n.Session()
	if awaited := gt.Expect[gt.Awaited](session); awaited != 50 || len(reached) > 0 {
		t.Fatalf("awaited %d after a reconnect", awaited)
	}
	session.Sink.Flush(gt.History, 60, 0)
	session.AnswerAwaits(60)
	gt.Check(t, gt.Receive(t, reached))
	gt.Check(t, c.WaitFor(t.Context(), 60))

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := c.WaitFor(ctx, 61); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v for a position that never came", err)
	}
}

func TestTokenIsRefreshedBeforeItExpires(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	var calls atomic.Int32
	c := start(t, client.Config{Token: gt.Token(t, "ann", "exp", 1), RefreshToken: func(context.Context) (string, error) {
		if calls.Add(1)%2 == 1 {
			return "", errors.New("the identity provider is down")
		}
		return gt.Token(t, "ann", "exp", time.Now().Unix()+7), nil
	}}, n)
	session := n.Session()
	if who := gt.Expect[delivery.Identity](session); who.Context != session.Who.Context || who.AllClaims == session.Who.AllClaims {
		t.Errorf("got %v after %v", who, session.Who)
	}
	c.SetToken(gt.Token(t, "bob"))
	if who := gt.Expect[delivery.Identity](session); !strings.Contains(who.Claims, "bob") {
		t.Errorf("got %v", who)
	}
}

func TestTLSIsResumedOnAnotherNode(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil) // It lends its certificate, which is for loopback and for example.com.
	server.Close()
	secure := func(config *gateway.Config) { config.TLS = &tls.Config{Certificates: server.TLS.Certificates} }
	first, second := gt.Start(t, secure), gt.Start(t, secure)
	timings := make(chan client.Timing, 2)
	c, err := client.New(client.Config{
		URLs: []string{first.URL, "wss://example.com"}, Token: gt.Token(t, "ann"), TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != first.Address {
				address = second.Address
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
		OnEvent: func(e *client.Event) {
			if e.Kind == client.EventConnected {
				timings <- e.Timing
			}
		},
	})
	gt.Check(t, err)
	defer c.Close()
	for _, n := range []*gt.Node{first, second} {
		session := n.Session()
		session.Send(delivery.Step{Position: 1})
		if timing := gt.Receive(t, timings); timing.TLSResumed != (n == second) || timing.TLS == 0 {
			t.Errorf("got %+v at %s", timing, n.URL)
		}
		session.Sink.Refuse(&delivery.Refusal{RetryAfter: time.Hour})
	}
}
