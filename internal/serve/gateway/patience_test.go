package gateway_test

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// trickle reads 128 kB a second until a time, and then at full speed.
type trickle struct {
	io.Reader
	until time.Time
}

func (r trickle) Read(p []byte) (int, error) {
	if time.Now().Before(r.until) {
		p = p[:min(len(p), 4<<10)]
		time.Sleep(time.Duration(len(p)) * time.Second / (128 << 10))
	}
	return r.Reader.Read(p)
}

// The kernel wakes no writer for so little, and the connection has ended long before its last step is through.
func TestASlowButSteadyReaderGetsItsLastStep(t *testing.T) {
	t.Parallel()
	const stall = 5 * time.Second
	p, session := signIn(t, gt.Start(t, withLimits(gateway.Limits{Stall: stall})), gt.Token(t, "ann"))
	gt.Check(t, p.conn.(*net.TCPConn).SetReadBuffer(64<<10))
	title := strings.Repeat("x", 12<<20)
	session.Send(gt.Prepend(1, title, 1))
	session.Sink.Refuse(&delivery.Refusal{Message: "leaving", RetryAfter: time.Second})
	p.messages = protocol.NewMessageReader(bufio.NewReader(trickle{p.conn, time.Now().Add(5 * stall / 2)}), ws.StateClientSide, nil)
	if p.expect(protocol.RecordStep).Items[0].Edits[0].Row[0].Text != title {
		t.Error("the row differs")
	}
	p.expectClose("57P03")
}

func TestANodeSpeaksWhileAResumeArrivesSlowly(t *testing.T) {
	t.Parallel()
	const stall = 4 * time.Second
	n := gt.Start(t, withLimits(gateway.Limits{Stall: stall}))
	p := dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 100, Resumes: 1})
	p.expect(protocol.RecordAccept)
	resume := protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "a query that takes long to send"}
	frame := ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(resume.Append(nil))))
	for start := time.Now(); time.Since(start) < 5*stall/4; frame = frame[1:] {
		time.Sleep(time.Second)
		_, err := p.conn.Write(frame[:1])
		gt.Check(t, err)
		if batch, err := p.messages.AppendBatch(nil); err != nil || len(batch) > 0 {
			t.Fatalf("got %q and %v, want an empty batch", batch, err)
		}
	}
	_, err := p.conn.Write(frame)
	gt.Check(t, err)
	if got := n.Session().Options.Resume.Subscriptions; len(got) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestARequestOutlastsItsDeadlineOnlyWhileItArrivesSteadily(t *testing.T) {
	t.Parallel()
	const part = 20 << 10
	n := gt.Start(t)
	p, session := signIn(t, n, gt.Token(t, "ann"))
	var rest []byte
	write := func(bytes int) {
		_, err := p.conn.Write(rest[:bytes])
		gt.Check(t, err)
		rest = rest[bytes:]
	}
	beginLate := func(id uint32) {
		request := protocol.Request{Kind: protocol.RequestSubscribe, ID: id, SQL: strings.Repeat("x", 2*part)}
		rest = ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(request.Append(nil))))
		write(part)
		testkit.Eventually(t, "a part to be read", func() bool { return n.Gateway.Arrived() > part*9/10 })
		gt.Check(t, n.Gateway.PassDeadline())
		testkit.Eventually(t, "a look at the request", func() bool { return n.Gateway.Arrived() < part/2 })
	}
	beginLate(1)
	write(len(rest))
	gt.Expect[delivery.Subscription](session)
	testkit.Eventually(t, "the request to end", func() bool { return n.Gateway.Arrived() == 0 })
	beginLate(2)
	gt.Check(t, n.Gateway.PassDeadline())
	gt.Expect[gt.Closed](session)
}
