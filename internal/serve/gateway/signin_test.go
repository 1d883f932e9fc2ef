package gateway_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestBadOpenings(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	hello := func(token string) []byte {
		return (&protocol.Request{Kind: protocol.RequestHello, Token: token}).Append(nil)
	}
	good := gt.Token(t, "ann")
	for name, test := range map[string]struct {
		frame         ws.Frame
		code, message string
	}{
		"not a token":     {ws.NewBinaryFrame(hello("x")), "28000", "malformed"},
		"expired":         {ws.NewBinaryFrame(hello(gt.Token(t, "ann", "exp", 1))), "28000", "expired"},
		"forbidden role":  {ws.NewBinaryFrame(hello(gt.Token(t, "ann", "role", "postgres"))), "28000", `"postgres"`},
		"huge token":      {ws.NewBinaryFrame(hello(strings.Repeat("x", 1<<20))), "28000", "limit"},
		"another version": {ws.NewBinaryFrame([]byte{byte(protocol.RequestHello), 9}), "08P01", "version 9"},
		"cut short":       {ws.NewBinaryFrame(hello(good)[:20]), "08P01", "cut short"},
		"empty":           {ws.NewBinaryFrame(nil), "08P01", "cut short"},
		"text":            {ws.NewTextFrame([]byte("hello")), "08P01", "binary"},
		"no hello":        {ws.NewBinaryFrame([]byte{byte(protocol.RequestAwait), 1}), "08P01", "before the hello"},
		"no history":      {ws.NewBinaryFrame((&protocol.Request{Kind: protocol.RequestHello, Token: good, Resumes: 1}).Append(nil)), "08P01", "no history"},
	} {
		t.Run(name, func(t *testing.T) {
			p := dial(t, n, nil)
			p.sendFrame(test.frame)
			if e := p.expectClose(test.code); !strings.Contains(e.Message, test.message) || e.RetryAfter != 0 {
				t.Errorf("got %+v, want %q and no retry", e, test.message)
			}
		})
	}
	if n.Opened() != 0 {
		t.Error("a bad opening reached the engine")
	}
}

func TestOrigins(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, func(config *gateway.Config) {
		config.Origins = []string{"https://app.example.com", "HTTPS://a.example.com:443", "http://b.example.com:80", "http://c.example.com:443"}
	})
	for origin, want := range map[string]error{
		"https://app.example.com":          nil,
		"https://app.example.com.evil.net": ws.StatusError(http.StatusForbidden),
		"https://a.example.com":            nil,
		"http://b.example.com":             nil,
		"http://a.example.com":             ws.StatusError(http.StatusForbidden),
		"http://c.example.com":             ws.StatusError(http.StatusForbidden),
		"null":                             ws.StatusError(http.StatusForbidden),
	} {
		conn, _, _, err := ws.Dialer{Header: ws.HandshakeHeaderString("origin: " + origin + "\r\n")}.Dial(t.Context(), n.URL)
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", origin, err, want)
		}
		if err == nil {
			conn.Close()
		}
	}
}

func TestSilentOpeningIsClosed(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Stall: 50 * time.Millisecond}))
	conn, err := net.Dial("tcp", n.Address)
	gt.Check(t, err)
	defer conn.Close()
	gt.Check(t, conn.SetDeadline(time.Now().Add(gt.Patience)))
	_, err = io.ReadAll(conn)
	gt.Check(t, err)
	testkit.Eventually(t, "it is forgotten", func() bool { return n.Metric("fanlight_connections") == 0 })
}

func TestConnectionLimit(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Connections: 1}))
	first, _ := signIn(t, n, gt.Token(t, "ann"))
	if _, _, _, err := ws.Dial(t.Context(), n.URL); err == nil {
		t.Fatal("a second connection was accepted")
	}
	first.conn.Close()
	testkit.Eventually(t, "the first is forgotten", func() bool { return n.Metric("fanlight_connections") == 0 })
	signIn(t, n, gt.Token(t, "bob"))
}

func TestExpiryStopsDelivery(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	expires := time.Now().Add(3 * time.Second).Truncate(time.Second)
	token := gt.Token(t, "ann", "exp", expires.Unix())
	idle, _ := signIn(t, n, token)
	busy, busySession := signIn(t, n, token)
	renewed, renewedSession := signIn(t, n, token)
	renewed.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(t, "ann", "exp", expires.Unix()+3600)})
	if who := gt.Expect[delivery.Identity](renewedSession); who.Context != renewedSession.Who.Context {
		t.Errorf("a refresh changed the context from %v to %v", renewedSession.Who, who)
	}

	time.Sleep(time.Until(expires))
	busySession.Send(gt.Prepend(10, "too late", 1))
	renewedSession.Send(gt.Prepend(10, "in time", 1))
	busy.expectClose("28000")
	idle.expectClose("28000")
	gt.Expect[gt.Closed](busySession)
	renewed.expect(protocol.RecordStep)
}

type refusingEngine struct{}

func (refusingEngine) Open(delivery.Identity, delivery.Options, delivery.Sink) (delivery.Session, error) {
	return nil, &delivery.Refusal{Message: "catching up", RetryAfter: time.Second}
}

func TestRefusalsAreSpreadOut(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, func(config *gateway.Config) { config.Engine = refusingEngine{} })
	times := map[time.Duration]bool{}
	for range 10 {
		p := dial(t, n, nil)
		p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
		e := p.expectClose("57P03")
		times[e.RetryAfter] = true
		if e.Message != "catching up" || e.RetryAfter < time.Second || e.RetryAfter > 1500*time.Millisecond {
			t.Errorf("got %+v", e)
		}
	}
	if len(times) < 3 {
		t.Errorf("times to retry: %v", times)
	}
}

func TestShutdownSendsClientsAway(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	polite, politeSession := signIn(t, n, gt.Token(t, "ann"))
	_, pausedSession := signIn(t, n, gt.Token(t, "bob"))
	stopped := make(chan struct{})
	go func() {
		n.Stop()
		close(stopped)
	}()
	if e := polite.expectClose("57P01"); e.RetryAfter == 0 {
		t.Error("a shutdown gave no time to retry")
	}
	gt.Receive(t, stopped)
	gt.Expect[gt.Closed](politeSession)
	gt.Expect[gt.Closed](pausedSession)
	if err := pausedSession.Sink.Drain(context.Background()); err == nil {
		t.Error("an ended connection still drains")
	}
}
