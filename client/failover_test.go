package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/delivery"
	gt "github.com/fanlight/fanlight/internal/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/testkit"
)

func TestResumeOnAnotherNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*gt.Node, *gt.Session, *wire){
		"killed":    func(_ *gt.Node, _ *gt.Session, w *wire) { w.latest().Close() },
		"silent":    func(_ *gt.Node, _ *gt.Session, w *wire) { close(w.latest().muted) },
		"shut down": func(n *gt.Node, _ *gt.Session, _ *wire) { n.Stop() },
		"refusing":  func(_ *gt.Node, s *gt.Session, _ *wire) { s.Sink.Refuse(&delivery.Refusal{}) },
		"behind":    func(n *gt.Node, _ *gt.Session, _ *wire) { n.Behind.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := gt.Start(t), gt.Start(t)
			var w wire
			c := start(t, client.Config{Dial: w.dial}, first, second)
			c.subscribe("held")
			session := first.Session()
			id := session.Answer(10, "a")
			session.Send(gt.Prepend(20, "b", id))
			c.expect(c.steps, "10 held:reset[a]")
			c.expect(c.steps, "20 held:update[b a]")
			c.subscribe("loading")
			gt.Expect[delivery.Subscription](session)
			fault(first, session, &w)

			session = second.Session()
			resume := session.Options.Resume
			if resume.Position != 20 || resume.Reset != "" || len(resume.Subscriptions) != 1 || !resume.Subscriptions[0].Holds(gt.Result("b", "a")) {
				t.Fatalf("got %+v", resume)
			}
			missed := gt.Prepend(30, "c", id)
			missed.Replayed = true
			session.Send(missed)
			session.Answer(40, "z")
			c.expect(c.steps, "30 replayed held:update[c b a]")
			c.expect(c.steps, "40 loading:reset[z]")
		})
	}
}

func TestANodeThatIsBehindIsLeftThroughALoadBalancer(t *testing.T) {
	t.Parallel()
	first, second := gt.Start(t), gt.Start(t)
	c := start(t, client.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if first.Behind.Load() {
			address = second.Address
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}, first)
	c.subscribe("q")
	first.Session().Answer(10, "a")
	c.expect(c.steps, "10 q:reset[a]")
	first.Behind.Store(true)
	if resume := second.Session().Options.Resume; resume.Position != 10 || resume.Reset != "" {
		t.Errorf("got %+v", resume)
	}
}

func TestThousandSubscriptionsResume(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	for range 1000 {
		c.subscribe(strings.Repeat("q", 2000))
	}
	session := n.Session()
	for range 1000 {
		session.Answer(1, "a")
		gt.Receive(t, c.steps)
	}
	c.Disconnect()
	gt.Expect[gt.Closed](session)
	c.Reconnect()
	if resume := n.Session().Options.Resume; len(resume.Subscriptions) != 1000 || resume.Reset != "" {
		t.Errorf("resumed %d, with the reset %q", len(resume.Subscriptions), resume.Reset)
	}
}

func TestNewHistoryMayGoBack(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	c.subscribe("q")
	session := n.Session()
	id := session.Answer(100, "a")
	session.Send(delivery.Step{History: 8, Position: 5, Resets: []delivery.Reset{{ID: id, Reason: delivery.ReasonHistory, Result: *gt.Result("old")}}})
	c.expect(c.steps, "100 q:reset[a]")
	c.expect(c.steps, "5 q:reset[old]")
	session.Sink.Refuse(&delivery.Refusal{})
	if resume := n.Session().Options.Resume; resume.History != 8 || resume.Position != 5 || resume.Reset != "" {
		t.Errorf("got %+v", resume)
	}
}

func TestTimeToRetryIsHonoured(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	start(t, client.Config{}, n)
	session, refused := n.Session(), time.Now()
	session.Sink.Refuse(&delivery.Refusal{RetryAfter: time.Second})
	if n.Session(); time.Since(refused) < time.Second {
		t.Errorf("it came back after %s", time.Since(refused))
	}
}

func TestPrimaryDownIsStaleWithoutFlapping(t *testing.T) {
	t.Parallel()
	first, second := gt.Start(t), gt.Start(t)
	c := start(t, client.Config{}, first, second)
	sub := c.subscribe("q")
	session := first.Session()
	session.Answer(10, "a")
	stop := keepFlushing(t, session, 10)
	time.Sleep(3 * time.Second)
	if stop(); len(c.marks) > 0 || sub.Result().State != client.Live {
		t.Fatal("a healthy idle result was marked")
	}

	first.Behind.Store(true)
	second.Behind.Store(true)
	c.expect(c.marks, "stale")
	if result := sub.Result(); result.State != client.Stale || titles(result.Rows) != "[a]" {
		t.Errorf("got %+v", result)
	}
	testkit.Eventually(t, "the other node is probed", func() bool { return second.Metric("fanlight_connections_closed_total") > 0 })
	time.Sleep(3 * time.Second)
	first.Behind.Store(false)
	keepFlushing(t, session, 20)
	c.expect(c.marks, "live")
	if len(c.drops) > 0 {
		t.Errorf("the client left its node: %v", <-c.drops)
	}
}

func TestOfflineTurnsStale(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	c.subscribe("q")
	n.Session().Answer(10)
	c.expect(c.steps, "10 q:reset[]")
	c.Disconnect()
	if c.expect(c.marks, "stale"); n.Opened() > 0 {
		t.Error("it connected while offline")
	}
	c.Reconnect()
	keepFlushing(t, n.Session(), 20)
	c.expect(c.marks, "live")
}

func TestBadTokenEndsTheClient(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	expired := gt.Token(t, "ann", "exp", 1)
	for name, config := range map[string]client.Config{
		"fixed":     {Token: expired},
		"refreshed": {RefreshToken: func(context.Context) (string, error) { return expired, nil }},
	} {
		_, err := start(t, config, n).subscribe("q").Wait(t.Context())
		if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != "28000" {
			t.Errorf("%s: got %v", name, err)
		}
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
