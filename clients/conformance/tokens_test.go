package conformance

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// giveTokens answers the library's next requests for a token. An empty one is a failure.
func (s *subject) giveTokens(tokens ...string) {
	s.t.Helper()
	for _, token := range tokens {
		s.expect(asks, "token")
		s.do(command{Do: "giveToken", Token: token})
	}
}

func TestBadTokenEndsTheClient(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		s.do(command{Do: "start", URLs: []string{gt.Start(t).URL}, Token: gt.Token(t, "ann", "exp", 1)})
		s.subscribe("q")
		s.expect(steps, "failed 28000")
		s.shows("q", "error 28000")
	})
}

func TestThreeBadTokensEndTheClient(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		s.do(command{Do: "start", URLs: []string{gt.Start(t).URL}})
		s.subscribe("q")
		s.giveTokens("bad", "worse", "worst")
		s.expect(steps, "failed 28000")
		s.expectNone(asks)
	})
}

func TestExpiredTokensDoNotEndAClientThatCanAskForOthers(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.do(command{Do: "start", URLs: []string{n.URL}})
		s.subscribe("q")
		s.giveTokens(gt.Token(t, "ann", "exp", 1), gt.Token(t, "ann", "exp", 2), gt.Token(t, "ann", "exp", 3), gt.Token(t, "ann"))
		n.Session().Answer(0x10, "a")
		s.expect(drops, "28000", "28000", "28000")
	})
}

func TestTokensThatWaitedForABusyNodeDoNotEndTheClient(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		busy := door(t, func(conn net.Conn) {
			time.Sleep(2100 * time.Millisecond)
			(&strand{client: conn}).relay(n.Address)
		})
		s.do(command{Do: "start", URLs: []string{busy}})
		s.subscribe("q")
		s.giveTokens("bad", "worse", "worst", gt.Token(t, "ann"))
		n.Session().Answer(0x10, "a")
		s.expect(drops, "28000", "28000", "28000")
	})
}

func TestTokenIsRefreshedBeforeItExpires(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.do(command{Do: "start", URLs: []string{n.URL}})
		s.subscribe("q")
		s.giveTokens("", gt.Token(t, "ann", "exp", 1), gt.Token(t, "ann", "exp", time.Now().Unix()+9))
		s.expect(drops, "other", "28000")
		session := n.Session()
		session.Answer(0x10)

		s.giveTokens("", gt.Token(t, "ann"))
		if who := gt.Expect[delivery.Identity](session); who.Context != session.Who.Context || who.AllClaims == session.Who.AllClaims {
			t.Errorf("got %v after %v", who, session.Who)
		}
		s.do(command{Do: "setToken", Token: gt.Token(t, "bob")})
		if who := gt.Expect[delivery.Identity](session); !strings.Contains(who.Claims, "bob") {
			t.Errorf("got %v", who)
		}
		s.expectNone(drops)
	})
}

func (s *subject) awaitLoading(name string) {
	s.t.Helper()
	testkit.Eventually(s.t, name+" is loading", func() bool { return strings.HasPrefix(s.show(name), "loading") })
}

func TestOtherClaimsTakeTheRowsAwayWhileNoNodeServes(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.hold(n, n.URL)
		s.do(command{Do: "disconnect"})
		s.do(command{Do: "setToken", Token: gt.Token(t, "ann", "iat", 1, "jti", "next")})
		if got := s.show("q"); !strings.HasSuffix(got, "[a]") {
			t.Errorf("a mere refresh leaves %s", got)
		}
		s.do(command{Do: "setToken", Token: gt.Token(t, "ann", "tenant", 2)})
		s.awaitLoading("q")
	})
}

func revoke(n *gt.Node, user string) {
	n.Revocations.Merge([]revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: user}, At: time.Now(), NewerToo: true}})
}

func TestARevocationTakesTheRowsAwayThoughNoOtherTokenComes(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.do(command{Do: "start", URLs: []string{n.URL}})
		s.subscribe("q")
		s.giveTokens(gt.Token(t, "ann"))
		n.Session().Answer(0x10, "a")
		s.expect(steps, "0/10 q:reset[a]")
		revoke(n, "ann")
		s.awaitLoading("q")
	})
}
