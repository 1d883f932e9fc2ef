package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/encode"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// timerlessConn heeds only the deadlines that need no timer.
type timerlessConn struct{ net.Conn }

func (c timerlessConn) SetReadDeadline(deadline time.Time) error {
	if deadline.After(time.Now()) {
		deadline = time.Time{}
	}
	return c.Conn.SetReadDeadline(deadline)
}

func TestTheMarkComesThoughTheClientsTimerNeverFires(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	defer far.Close()
	var dialed atomic.Bool
	marked := make(chan bool, 1)
	c, err := client.New(client.Config{
		URLs: []string{"ws://a"}, Token: "token",
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if dialed.Swap(true) {
				return neverAnswers(ctx)
			}
			return timerlessConn{near}, nil
		},
		OnEvent: func(e *client.Event) {
			if e.Kind == client.EventStale && len(marked) == 0 {
				marked <- true
			}
		},
	})
	gt.Check(t, err)
	defer c.Close()
	listen(far)
	batch := protocol.AppendPong(make([]byte, protocol.Headroom), clock, protocol.Ready)
	gt.Check(t, protocol.WriteBatch(far, new(encode.Encoder).AppendProgress(batch, gt.History, 1, 0, clock)))
	gt.Receive(t, marked)
}
