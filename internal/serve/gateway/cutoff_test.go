package gateway_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// lagging is a client that has read none of its steps, and whose token expires soon.
type lagging struct {
	*peer
	session    *gt.Session
	expires    time.Time
	steps      int
	halfClosed bool
}

func newLagging(t *testing.T, steps, bytes int) *lagging {
	n, title := gt.Start(t, withLimits(gateway.Limits{Stall: untimed})), strings.Repeat("x", bytes)
	l := &lagging{peer: dial(t, n, nil), expires: time.Now().Add(10 * time.Second).Truncate(time.Second), steps: steps}
	gt.Check(t, l.conn.(*net.TCPConn).SetReadBuffer(64<<10))
	l.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann", "exp", l.expires.Unix())})
	l.session = n.Session()
	for range steps {
		l.session.Send(gt.Prepend(1, title, 1))
	}
	return l
}

func (l *lagging) refresh(user string) {
	l.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(l.t, user, "fva", 2)})
}

func (l *lagging) end() {
	l.session.Sink.Refuse(&delivery.Refusal{Message: "leaving", RetryAfter: time.Second})
	gt.Expect[gt.Closed](l.session)
}

// expectReset reads nothing. Only a write shows a reset that is behind unread input.
func (l *lagging) expectReset() {
	l.t.Helper()
	time.Sleep(time.Until(l.expires))
	if l.halfClosed {
		if read, _ := io.Copy(io.Discard, l.conn); read > 1<<20 {
			l.t.Errorf("the client read %d bytes more", read)
		}
		return
	}
	ping := ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame((&protocol.Request{Kind: protocol.RequestPing}).Append(nil))))
	for deadline := time.Now().Add(gt.Patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := l.conn.Write(ping); err != nil {
			return
		}
	}
	l.t.Error("the node still holds output for an expired token")
}

func (l *lagging) expectStepsAfterTheExpiry() {
	l.t.Helper()
	time.Sleep(time.Until(l.expires) + 500*time.Millisecond)
	for range l.steps {
		l.expect(protocol.RecordStep)
	}
}

func TestLateOutputLeavesOnlyWhileItsUserHasAToken(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"a large step": func(t *testing.T) { newLagging(t, 1, 12<<20).expectReset() },
		"small steps":  func(t *testing.T) { newLagging(t, 2000, 4<<10).expectReset() },
		"after a close": func(t *testing.T) {
			l := newLagging(t, 1, 12<<20)
			l.end()
			l.refresh("bob")
			l.expectReset()
		},
		"another user's refresh": func(t *testing.T) {
			l := newLagging(t, 1, 12<<20)
			l.refresh("bob")
			l.expectReset()
		},
		"another user's own output": func(t *testing.T) {
			l := newLagging(t, 0, 0)
			l.expect(protocol.RecordAccept)
			l.refresh("bob")
			gt.Expect[delivery.Identity](l.session)
			l.session.Sink.Flush(gt.History, 1, 0)
			l.session.Send(gt.Prepend(2, strings.Repeat("x", 12<<20), 1))
			l.steps = 1
			l.expectStepsAfterTheExpiry()
		},
		"a refresh": func(t *testing.T) {
			l := newLagging(t, 1, 12<<20)
			l.refresh("ann")
			l.expectStepsAfterTheExpiry()
		},
		"a refresh after a close": func(t *testing.T) {
			l := newLagging(t, 1, 12<<20)
			l.end()
			l.refresh("ann")
			l.expectStepsAfterTheExpiry()
			l.expectClose("57P03")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}
