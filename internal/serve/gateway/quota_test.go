package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestAUserHasAQuotaOfConnections(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{UserConnections: 2}))
	first, _ := signIn(t, n, gt.Token(t, "ann"))
	signIn(t, n, gt.Token(t, "ann", "tab", 2)) // Other claims do not make another user.
	for range 3 {
		signIn(t, n, gt.Token(t, ""))
	}

	third := dial(t, n, nil)
	third.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
	if e := third.expectClose("53300"); e.RetryAfter != 0 || !strings.Contains(e.Message, "2 connections") {
		t.Errorf("a new connection got %+v", e)
	}
	resumed := dial(t, n, nil)
	resumed.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 1})
	if e := resumed.expectClose("57P03"); e.RetryAfter == 0 {
		t.Errorf("a resume got %+v", e)
	}
	disguised, _ := signIn(t, n, gt.Token(t, "bob"))
	disguised.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(t, "ann")})
	disguised.expectClose("53300")

	first.conn.Close()
	testkit.Eventually(t, "the connections end", func() bool { return n.Metric("fanlight_connections") == 4 })
	signIn(t, n, gt.Token(t, "ann"))
	if over := n.Metric("fanlight_connections_over_quota_total"); over != 3 {
		t.Errorf("%v connections were counted as over quota", over)
	}
}

func TestATokenWithNoSubHasAQuotaUnlessItCouldBeAnyones(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{UserConnections: 1}))
	for range 2 {
		signIn(t, n, gt.Token(t, "", "iss", "app", "aud", "fanlight", "iat", 1))
		signIn(t, n, gt.Token(t, "", "role", "anon", "project", "p"))
	}
	signIn(t, n, gt.Token(t, "", "org", 1, "jti", "a"))
	signIn(t, n, gt.Token(t, "", "org", 1, "jti", "b")) // This may be a colleague.
	again := dial(t, n, nil)
	again.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "", "org", 1, "jti", "a")})
	again.send(protocol.Request{Kind: protocol.RequestPing})
	again.expectClose("53300")
}

func TestAUserHasAQuotaOfSubscriptions(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{UserSubscriptions: 2}))
	first, firstSession := signIn(t, n, gt.Token(t, "ann"))
	second, secondSession := signIn(t, n, gt.Token(t, "ann"))
	admitted := func(p *peer, session *gt.Session, id uint32) {
		t.Helper()
		p.subscribe(id, "q")
		gt.Expect[delivery.Subscription](session)
	}
	admitted(first, firstSession, 1)
	admitted(first, firstSession, 2)
	second.subscribe(1, "q")
	second.expectReject(1, "2 subscriptions a user")

	first.send(protocol.Request{Kind: protocol.RequestUnsubscribe, ID: 1})
	gt.Expect[gt.Unsubscribed](firstSession)
	admitted(second, secondSession, 2)
	first.conn.Close()
	testkit.Eventually(t, "the connection ends", func() bool { return n.Metric("fanlight_connections") == 1 })
	admitted(second, secondSession, 3)

	other, otherSession := signIn(t, n, gt.Token(t, "bob"))
	admitted(other, otherSession, 1)
	other.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(t, "ann")})
	other.expectClose("53300")
}

func TestAQueryThatIsNotAllowedNeverReachesTheEngine(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Subscriptions: 1}), func(config *gateway.Config) {
		config.Allow = func(_, sql string) (gateway.Permit, error) {
			if sql != "listed" {
				return gateway.Permit{}, sqlerr.New(sqlerr.InsufficientPrivilege, "not listed")
			}
			return gateway.Permit{SQL: sql}, nil
		}
	})
	p := dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 1, Resumes: 1})
	p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "resumed"})
	p.subscribe(2, "new")
	p.subscribe(3, "listed")
	for id := uint32(1); id <= 2; id++ {
		if r := p.expect(protocol.RecordReject); r.ID != id || r.Err.Code != "42501" {
			t.Errorf("got %d %v, want a refusal of %d", r.ID, r.Err, id)
		}
	}
	session := n.Session()
	if s := gt.Expect[delivery.Subscription](session); s.ID != 3 || len(session.Options.Resume.Subscriptions) != 0 {
		t.Errorf("the engine got %+v and %+v", s, session.Options.Resume)
	}
}

func TestPlainRequestsGoToTheHandler(t *testing.T) {
	t.Parallel()
	serverTLS, clientTLS := withTLS()
	for _, transport := range []func(*gateway.Config){func(*gateway.Config) {}, serverTLS} {
		n := gt.Start(t, transport, func(config *gateway.Config) {
			config.HTTP = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				fmt.Fprint(w, r.Method, strings.Repeat(string(body), 50))
			})
		})
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}
		for method, body := range map[string]string{http.MethodGet: "", http.MethodPost: strings.Repeat("x", 200<<10)} {
			request, err := http.NewRequestWithContext(t.Context(), method, strings.Replace(n.URL, "ws", "http", 1), strings.NewReader(body))
			gt.Check(t, err)
			response, err := web.Do(request)
			gt.Check(t, err)
			got, err := io.ReadAll(response.Body)
			if response.Body.Close(); err != nil || string(got) != method+strings.Repeat(body, 50) {
				t.Errorf("%s %s gave %d bytes and %v", method, n.URL, len(got), err)
			}
		}
		if n.Stop(); n.Metric("fanlight_connections_closed_total") != 0 {
			t.Error("plain requests were counted as clients")
		}
	}
}
