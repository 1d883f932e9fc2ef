package gateway_test

import (
	"bufio"
	"slices"
	"testing"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestOnlyLargeBatchesAreCompressedAndOnlyIfThatWasAgreed(t *testing.T) {
	testCompression(t, true)
}

func TestNoBatchIsCompressedUnlessTheOperatorAsks(t *testing.T) { testCompression(t, false) }

func testCompression(t *testing.T, on bool) {
	n := gt.Start(t, func(config *gateway.Config) { config.Limits.Stall, config.Compress = untimed, on })
	browser, narrow := wsflate.Parameters{ClientMaxWindowBits: 1}.Option(), wsflate.Parameters{ServerMaxWindowBits: 10}.Option()
	for name, offer := range map[string]struct {
		options []httphead.Option
		agreed  bool
	}{
		"none":      {},
		"a browser": {[]httphead.Option{browser}, true},
		"narrow":    {[]httphead.Option{narrow}, false},
		"several":   {[]httphead.Option{httphead.NewOption("other", nil), narrow, browser, browser}, true},
	} {
		t.Run(name, func(t *testing.T) {
			conn, _, _, err := ws.Dialer{Extensions: offer.options}.Dial(t.Context(), n.URL)
			gt.Check(t, err)
			defer conn.Close()
			p, unpacked := &peer{t: t, conn: conn, messages: protocol.NewMessageReader(bufio.NewReader(conn), ws.StateClientSide, nil)}, 0
			p.messages.AllowDeflate(func(n int) error { unpacked += n; return nil })
			p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann")})
			session := n.Session()
			for i, rows := range []int{100, 2000, 40_000} {
				p.subscribe(uint32(i+1), "SQL")
				unpacked = 0
				session.Answer(10, slices.Repeat([]string{"Boiler"}, rows)...)
				got := p.expect(protocol.RecordStep).Items[0].Rows
				if len(got) != rows || (unpacked > 0) != (on && offer.agreed && rows > 100) {
					t.Errorf("%d of %d rows came, with %d bytes unpacked", len(got), rows, unpacked)
				}
			}
		})
	}
}
