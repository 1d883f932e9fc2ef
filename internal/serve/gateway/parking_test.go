package gateway_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// heldConn keeps back what is written while held is set.
type heldConn struct {
	net.Conn
	held *[]byte
}

func (c *heldConn) Write(p []byte) (int, error) {
	if c.held == nil {
		return c.Conn.Write(p)
	}
	*c.held = append(*c.held, p...)
	return len(p), nil
}

// The reader must never park with a request still in a buffer, nor lose half of one when it does.
func TestRequestsArriveHoweverTheyAreCut(t *testing.T) {
	t.Parallel()
	serverTLS, clientTLS := withTLS()
	for name, transport := range map[string]func(*gateway.Config){"plain": func(*gateway.Config) {}, "tls": serverTLS} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, wire := gt.Start(t, transport), &heldConn{}
			conn, _, _, err := ws.Dialer{TLSConfig: clientTLS, NetDial: func(ctx context.Context, network, address string) (_ net.Conn, err error) {
				wire.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
				return wire, err
			}}.Dial(t.Context(), n.URL)
			gt.Check(t, err)
			defer wire.Close()
			p := &peer{t: t, conn: conn}
			p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
			session := n.Session()

			const requests = 3
			for cut := 1; ; cut++ {
				var bytes []byte
				wire.held = &bytes
				for i := range lsn.Position(requests) {
					p.send(protocol.Request{Kind: protocol.RequestAwait, Position: i})
				}
				if cut > len(bytes) {
					return
				}
				for _, piece := range [][]byte{bytes[:cut], bytes[cut:]} {
					time.Sleep(2 * time.Millisecond)
					_, err := wire.Conn.Write(piece)
					gt.Check(t, err)
				}
				for want := range gt.Awaited(requests) {
					if got := gt.Expect[gt.Awaited](session); got != want {
						t.Fatalf("cut at byte %d: got request %d, want %d", cut, got, want)
					}
				}
			}
		})
	}
}

func TestIdleClientThatHangsUpIsNoticed(t *testing.T) {
	t.Parallel()
	overEachTransport(t, gateway.Limits{}, func(_ *testing.T, _ *gt.Node, p *peer, session *gt.Session) {
		p.expect(protocol.RecordAccept)
		time.Sleep(20 * time.Millisecond)
		p.conn.Close()
		gt.Expect[gt.Closed](session)
	})
}
