package gateway_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestARevocationDropsTheOutputThatWaits(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*lagging){
		"at once":       func(*lagging) {},
		"after a close": (*lagging).end,
		"after the client's half-close": func(l *lagging) {
			gt.Check(t, l.conn.(*net.TCPConn).CloseWrite())
			gt.Expect[gt.Closed](l.session)
			l.halfClosed = true
		},
		"after another user's refresh": func(l *lagging) {
			l.refresh("bob")
			gt.Expect[delivery.Identity](l.session)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed}))
			l := &lagging{peer: dial(t, n, nil)}
			gt.Check(t, l.conn.(*net.TCPConn).SetReadBuffer(64<<10))
			l.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann", "iat", time.Now().Unix()+20)}) // Its issuer's clock is ahead.
			l.session = n.Session()
			l.session.Send(gt.Prepend(1, strings.Repeat("x", 12<<20), 1))
			before(l)
			n.Revocations.Merge([]revocation.Entry{{Target: revocation.Target{Claim: "sub", Value: "ann"}, At: time.Now()}})
			l.expectReset()
		})
	}
}
