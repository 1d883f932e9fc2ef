package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/serve/encode"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// playIdleNode plays a healthy node at the far end of a link, until conn closes. It counts the awaits.
func playIdleNode(conn net.Conn, roundTrip time.Duration, awaits *atomic.Int64) {
	const proofAge = 250 * time.Millisecond
	if _, err := ws.Upgrade(conn); err != nil {
		return
	}
	zero, encoder := time.Now().Add(-clock), new(encode.Encoder)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	requests := make(chan protocol.RequestKind, 100)
	go func() {
		defer stop()
		for message, err := wsutil.ReadClientBinary(conn); err == nil; message, err = wsutil.ReadClientBinary(conn) {
			request, _ := protocol.ParseRequest(message)
			time.AfterFunc(roundTrip/2, func() { requests <- request.Kind })
		}
	}()
	for due := time.After(roundTrip); ; {
		var kind protocol.RequestKind
		select {
		case <-ctx.Done():
			return
		case kind = <-requests:
			if kind == protocol.RequestAwait {
				awaits.Add(1)
			}
		case <-due:
			kind = protocol.RequestAwait
		}
		batch := make([]byte, protocol.Headroom)
		switch kind {
		case protocol.RequestPing:
			batch = protocol.AppendPong(batch, time.Since(zero), protocol.Ready)
		case protocol.RequestAwait:
			batch, due = encoder.AppendProgress(batch, gt.History, 1, 0, time.Since(zero)-proofAge), time.After(protocol.ProgressEvery)
		default:
			continue
		}
		time.AfterFunc(roundTrip/2, func() { _ = protocol.WriteBatch(conn, batch) })
	}
}

func TestAnIdleClientStaysLiveOnASlowLink(t *testing.T) {
	for _, ms := range []time.Duration{20, 200, 400, 560, 700, 900} {
		roundTrip := ms * time.Millisecond
		t.Run(roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				var marks, awaits, connections atomic.Int64
				go playIdleNode(far, roundTrip, &awaits)
				c, err := client.New(client.Config{
					URLs: []string{"ws://a"}, Token: "token",
					Dial: func(context.Context, string, string) (net.Conn, error) { return near, nil },
					OnEvent: func(e *client.Event) {
						switch e.Kind {
						case client.EventStale:
							marks.Add(1)
						case client.EventConnected:
							connections.Add(1)
						}
					},
				})
				gt.Check(t, err)
				defer c.Close()
				// A first await cannot leave before the first progress has come.
				time.Sleep(5 * time.Second)
				marks.Store(0)
				awaits.Store(0)
				time.Sleep(time.Minute)
				if marks.Load() != 0 || connections.Load() != 1 {
					t.Errorf("%d marks and %d connections", marks.Load(), connections.Load())
				}
				if asked := awaits.Load(); asked > 121 || ms <= 200 && asked > 0 {
					t.Errorf("it asked for progress %d times in a minute", asked)
				}
			})
		})
	}
}

// trickle writes a byte every gap.
type trickle struct {
	net.Conn
	gap time.Duration
}

func (c *trickle) Write(p []byte) (int, error) {
	for i := range p {
		time.Sleep(c.gap)
		if _, err := c.Conn.Write(p[i : i+1]); err != nil {
			return i, err
		}
	}
	return len(p), nil
}

func TestANodeIsNotSilentWhileARecordOfTLSIsArriving(t *testing.T) {
	certified := httptest.NewTLSServer(http.NotFoundHandler())
	certified.Close()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			slow := &trickle{Conn: far}
			conn := tls.Server(slow, &tls.Config{Certificates: certified.TLS.Certificates, SessionTicketsDisabled: true})
			if _, err := ws.Upgrade(conn); err != nil {
				return
			}
			slow.gap = 200 * time.Millisecond
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			_ = protocol.WriteBatch(conn, new(encode.Encoder).AppendProgress(make([]byte, protocol.Headroom), gt.History, 1, 0, clock))
		}()
		events := make(chan client.EventKind, 100)
		c, err := client.New(client.Config{
			URLs: []string{"wss://a"}, Token: "token", TLS: &tls.Config{InsecureSkipVerify: true},
			Dial:    func(context.Context, string, string) (net.Conn, error) { return near, nil },
			OnEvent: func(e *client.Event) { events <- e.Kind },
		})
		gt.Check(t, err)
		if first := <-events; first != client.EventConnected {
			t.Errorf("the first event is %v", first)
		}
		c.Close()
		time.Sleep(time.Minute)
	})
}

func TestAClientWhoseCallbackIsBusyDoesNotFallSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		var requests atomic.Int64
		go func() {
			if _, err := ws.Upgrade(far); err != nil {
				return
			}
			_ = protocol.WriteBatch(far, new(encode.Encoder).AppendProgress(make([]byte, protocol.Headroom), gt.History, 1, 0, clock))
			for _, err := wsutil.ReadClientBinary(far); err == nil; _, err = wsutil.ReadClientBinary(far) {
				requests.Add(1)
			}
		}()
		free := make(chan struct{})
		c, err := client.New(client.Config{
			URLs: []string{"ws://a"}, Token: "token",
			Dial:    func(context.Context, string, string) (net.Conn, error) { return near, nil },
			OnEvent: func(*client.Event) { <-free },
		})
		gt.Check(t, err)
		for minute := range 3 {
			before := requests.Load()
			if time.Sleep(55 * time.Second); requests.Load() == before {
				t.Errorf("it said nothing in minute %d", minute)
			}
		}
		close(free)
		c.Close()
		time.Sleep(time.Minute)
	})
}

// A node can leave out the rows that a subscribe says have arrived.
func TestAResultThatWasCutOffGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		subscribes := make(chan protocol.Request, 100)
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go playBreakingNode(far, subscribes)
			return near, nil
		}
		c, err := client.New(client.Config{URLs: []string{"ws://a"}, Token: "token", Dial: dial})
		gt.Check(t, err)
		c.Subscribe(client.Query{SQL: "q"})
		<-subscribes
		var wrong error
		if again := <-subscribes; again.Summary == nil {
			wrong = errors.New("the client asks for the whole result again")
		}
		c.Close()
		time.Sleep(time.Minute)
		testkit.KnownBug(t, "known-result-never-arrives", wrong)
	})
}

// playBreakingNode sends half of a first result, and hangs up.
func playBreakingNode(conn net.Conn, subscribes chan<- protocol.Request) {
	defer conn.Close()
	if _, err := ws.Upgrade(conn); err != nil {
		return
	}
	for message, err := wsutil.ReadClientBinary(conn); err == nil; message, err = wsutil.ReadClientBinary(conn) {
		switch request, _ := protocol.ParseRequest(message); request.Kind {
		case protocol.RequestPing:
			_ = protocol.WriteBatch(conn, protocol.AppendPong(make([]byte, protocol.Headroom), clock, protocol.Ready|protocol.Continues))
		case protocol.RequestSubscribe:
			subscribes <- request
			half := new(encode.Encoder).AppendProgress([]byte{1}, gt.History, 1, 0, clock)
			half = append(half, byte(protocol.RecordStep), 0, 0, 0, byte(protocol.ItemReset), byte(request.ID))
			half = append(half, "\x07initial\x01C\x01\x05title\x04text\x64"+strings.Repeat("\x01\x02x", 50)...)
			_ = wsutil.WriteServerBinary(conn, half)
			return
		}
	}
}
