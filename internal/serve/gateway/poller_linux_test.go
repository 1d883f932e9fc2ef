//go:build !goroutines

package gateway_test

import (
	"runtime"
	"testing"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	serverTLS, clientTLS := withTLS()
	n, peers := gt.Start(t, serverTLS), make([]*peer, 200)
	before := runtime.NumGoroutine()
	for i := range peers {
		peers[i] = dial(t, n, clientTLS)
		peers[i].send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
		n.Session()
	}
	for range 2 {
		testkit.Eventually(t, "the readers have ended", func() bool { return runtime.NumGoroutine() < before+len(peers)/10 })
		for _, p := range peers {
			p.send(protocol.Request{Kind: protocol.RequestPing})
		}
		for _, p := range peers {
			p.expect(protocol.RecordPong)
		}
	}
}
