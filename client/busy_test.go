package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/encode"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// playBusyNode sends one progress record, and then only answers pings, until it is to fall silent. It counts all requests.
func playBusyNode(conn net.Conn, requests *atomic.Int64, silent *atomic.Bool) {
	if _, err := ws.Upgrade(conn); err != nil {
		return
	}
	zero := time.Now().Add(-clock)
	for message, err := wsutil.ReadClientBinary(conn); err == nil; message, err = wsutil.ReadClientBinary(conn) {
		requests.Add(1)
		batch := make([]byte, protocol.Headroom)
		switch request, _ := protocol.ParseRequest(message); {
		case request.Kind == protocol.RequestPing && !silent.Load():
			batch = protocol.AppendPong(batch, time.Since(zero), protocol.Ready|protocol.Stay|protocol.Busy)
			go func() { _ = protocol.WriteBatch(conn, batch) }()
		case request.Kind == protocol.RequestHello:
			batch = new(encode.Encoder).AppendProgress(batch, gt.History, 1, 0, time.Since(zero))
			time.AfterFunc(time.Millisecond, func() { _ = protocol.WriteBatch(conn, batch) })
		}
	}
}

func TestABusyNodeIsLeftAloneUntilItFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		var requests, marks, dials atomic.Int64
		var silent atomic.Bool
		go playBusyNode(far, &requests, &silent)
		c, err := client.New(client.Config{
			URLs: []string{"ws://a"}, Token: "token",
			Dial: func(context.Context, string, string) (net.Conn, error) {
				if dials.Add(1) > 1 {
					return nil, net.ErrClosed
				}
				return near, nil
			},
			OnEvent: func(e *client.Event) {
				if e.Kind == client.EventStale {
					marks.Add(1)
				}
			},
		})
		gt.Check(t, err)
		defer c.Close()
		time.Sleep(protocol.StaleAfter)
		if marks.Load() != 1 {
			t.Errorf("%d marks by the time that is promised", marks.Load())
		}
		before := requests.Load()
		time.Sleep(5 * protocol.BusyFor)
		if asked := requests.Load() - before; asked != 5 || dials.Load() != 1 {
			t.Errorf("it made %d requests on %d connections, want one ping each time", asked, dials.Load())
		}
		silent.Store(true)
		time.Sleep(protocol.BusyFor + 2*time.Second)
		if dials.Load() == 1 {
			t.Error("it still waits for the node")
		}
	})
}
