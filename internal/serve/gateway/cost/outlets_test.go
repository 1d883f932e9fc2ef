package cost

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/nonblock"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// frameBytes is the size of the gateway's frame for one step.
const frameBytes = 96

type floor struct {
	conns []net.Conn
	frame []byte
}

func startFloor(b *testing.B, secure *tls.Config) (outlet, *clients) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	gt.Check(b, err)
	defer listener.Close()
	clients := startClients(b, assignment{Address: listener.Addr().String(), TLS: secure != nil})
	f := &floor{frame: make([]byte, frameBytes)}
	b.Cleanup(func() {
		for _, conn := range f.conns {
			conn.Close()
		}
	})
	for range sockets {
		conn, err := listener.Accept()
		gt.Check(b, err)
		conn, err = nonblock.Wrap(conn) // It is cheaper than package net's Write, and the gateway has it too.
		gt.Check(b, err)
		if secure != nil {
			server := tls.Server(conn, secure)
			gt.Check(b, server.Handshake())
			conn = server
		}
		f.conns = append(f.conns, conn)
	}
	return f, clients
}

func (f *floor) send(socket int, _ *commit) {
	if _, err := f.conns[socket].Write(f.frame); err != nil {
		panic(err)
	}
}

func (*floor) idle(int, *commit) {}

const firstPosition lsn.Position = 1

// feed is an engine whose one result is a vehicle's place. Each step changes two floats and a time.
type feed struct {
	subscribed chan *session
	sessions   []*session
	columns    []plan.ResultColumn
	output     []int
	places     [2]value.Row
}

type session struct {
	delivery.Session
	feed *feed
	sink delivery.Sink
	step delivery.Step
}

func startGateway(b *testing.B, secure *tls.Config) (outlet, *clients) {
	f := &feed{subscribed: make(chan *session, sockets), columns: make([]plan.ResultColumn, 5), output: []int{0, 1, 2, 3, 4}}
	for i := range f.places {
		offset := 1 / float64(3+4*i)
		f.places[i] = value.NewRow(value.Int(12345), value.Text("Van 12345"), value.Float8(51+offset), value.Float8(offset), value.TimestampTZ(time.Now().AddDate(0, 0, i)))
	}
	node := gt.Start(b, func(config *gateway.Config) { config.Engine, config.TLS = f, secure })
	clients := startClients(b, assignment{URL: node.URL, Token: gt.Token(b, "ann", "exp", time.Now().Add(24*time.Hour).Unix())})
	// The first clients need progress while the others sign in.
	for nudged := 0; len(f.sessions) < sockets; {
		f.sessions = append(f.sessions, gt.Receive(b, f.subscribed))
		for range 8 {
			nudged = (nudged + 1) % len(f.sessions)
			f.idle(nudged, &commit{position: firstPosition})
		}
	}
	return f, clients
}

func (f *feed) Open(_ delivery.Identity, _ delivery.Options, sink delivery.Sink) (delivery.Session, error) {
	return &session{feed: f, sink: sink}, nil
}

func (s *session) Subscribe(request delivery.Subscription) {
	f := s.feed
	s.sink.Step(&delivery.Step{History: gt.History, Position: firstPosition, Resets: []delivery.Reset{{
		ID: request.ID, Reason: delivery.ReasonInitial, Result: delivery.Result{Columns: f.columns, Output: f.output, Rows: f.places[:1]},
	}}})
	s.sink.Flush(gt.History, firstPosition, 0)
	s.step = delivery.Step{History: gt.History, Updates: []delivery.Update{{
		ID: request.ID, Output: f.output, Edits: []delivery.Edit{{Old: f.places[0], New: f.places[1]}},
	}}}
	f.subscribed <- s
}

func (*session) Close() {}

func (f *feed) send(socket int, c *commit) {
	s := f.sessions[socket]
	s.step.Position, s.step.CommitMicros = c.position, c.at.UnixMicro()
	s.sink.Step(&s.step)
	s.sink.Flush(gt.History, c.position, c.at.UnixMicro())
}

func (f *feed) idle(socket int, c *commit) {
	f.sessions[socket].sink.Flush(gt.History, c.position, c.at.UnixMicro())
}
