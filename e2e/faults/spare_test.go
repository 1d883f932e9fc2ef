package faults

import (
	"bufio"
	"crypto/rand"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// converse sends requests on a new connection. Its result reads on until a record of some kind, and gives nil at a pong or at the end.
func converse(t *testing.T, url string, requests ...protocol.Request) (until func(protocol.RecordKind) *protocol.Record) {
	conn, _, _, err := ws.Dial(bounded(t), url+"?advice="+protocol.TakesOffers)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	for _, request := range requests {
		_ = wsutil.WriteClientBinary(conn, request.Append(nil)) // A refusal shows in the reading.
	}
	messages, decoder := protocol.NewMessageReader(bufio.NewReader(conn), ws.StateClientSide, nil), new(protocol.Decoder)
	return func(kind protocol.RecordKind) (record *protocol.Record) {
		for batch, err := messages.AppendBatch(nil); err == nil; batch, err = messages.AppendBatch(nil) {
			for len(batch) > 0 {
				record, batch, err = decoder.Next(batch)
				check(t, err)
				if record.Kind == kind {
					return record
				}
				if record.Kind == protocol.RecordPong {
					return nil
				}
			}
		}
		return nil
	}
}

func TestAPausedNodesPeerWarnsTheSpareLinks(t *testing.T) {
	t.Parallel()
	r := start(t, standIn, 2)
	own, peer := r.Nodes[0], r.Nodes[1]
	var spare func(protocol.RecordKind) *protocol.Record
	eventually(t, "a spare link", func() bool {
		hello := protocol.Request{Kind: protocol.RequestHello, Token: r.token(map[string]any{"sub": rand.Text()})}
		offer := converse(t, own.URL, hello, protocol.Request{Kind: protocol.RequestPing})(protocol.RecordOffer)
		if offer == nil {
			return false
		}
		spare = converse(t, peer.URL, protocol.Request{Kind: protocol.RequestWatch, Node: offer.Offer.Node})
		return spare(protocol.RecordPong) != nil
	})
	check(t, own.Pause())
	if spare(protocol.RecordWarning) == nil {
		t.Error("the spare link ended with no warning")
	}
	check(t, own.Resume())
}
