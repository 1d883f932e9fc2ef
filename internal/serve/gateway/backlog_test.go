package gateway_test

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

var longPing = ws.MustCompileFrame(ws.MaskFrame(ws.NewPingFrame(make([]byte, 125))))

// hogs gives the tokens of a user and of a visitor.
func hogs(t *testing.T) map[string]string {
	return map[string]string{"a user": gt.Token(t, "ann"), "visitors": gt.Token(t, "", "role", "anon")}
}

func TestUnreadPongsEndAConnectionThatIsTooFarBehind(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed, BacklogBytes: 1 << 20}))
	p, session := signIn(t, n, gt.Token(t, "ann"))
	session.Send(gt.Prepend(1, strings.Repeat("x", 24<<20), 1))
	p.send(protocol.Request{Kind: protocol.RequestPing})
	p.subscribe(1, "q")
	if gt.Expect[delivery.Subscription](session); n.Metric("fanlight_connections_closed_total") > 0 {
		t.Fatal("one pong behind a large step ended the connection")
	}
	_, err := p.conn.Write(slices.Repeat(longPing, 1100))
	gt.Check(t, err)
	testkit.Eventually(t, "it is ended", func() bool { return n.Metric("fanlight_connections_closed_total", "slow") == 1 })
}

func TestAStrangersPongsDoNotExtendTheTimeToSignIn(t *testing.T) {
	t.Parallel()
	p := dial(t, gt.Start(t, withLimits(gateway.Limits{Stall: 5 * time.Second})), nil)
	for {
		_, _ = p.conn.Write(longPing)
		header, err := ws.ReadHeader(p.conn)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("it is still served")
		} else if err != nil || header.OpCode == ws.OpClose {
			return
		}
		_, _ = io.CopyN(io.Discard, p.conn, header.Length)
	}
}

func TestSlowReadersLeaveRoomForAnothersResult(t *testing.T) {
	t.Parallel()
	for name, token := range hogs(t) {
		t.Run(name, func(t *testing.T) {
			n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed, NodeBacklogBytes: 128 << 20}))
			const bytes = 24 << 20
			result := gt.Result(strings.Repeat("x", 64<<10))
			result.Rows = slices.Repeat(result.Rows, bytes/(64<<10))
			for {
				p, session := signIn(t, n, token)
				if room, congested := session.Options.Congested(); congested && room < bytes {
					break
				}
				p.subscribe(1, "q")
				gt.Expect[delivery.Subscription](session)
				session.Send(delivery.Step{Position: 1, Resets: []delivery.Reset{{ID: 1, Result: *result}}})
			}
			for _, other := range []string{gt.Token(t, "bob"), hogs(t)["visitors"]} {
				if _, session := signIn(t, n, other); isCongested(session) {
					t.Errorf("%s may start no result of a megabyte", session.Who.Claims)
				}
			}
		})
	}
}

func TestTheSlowVisitorWhoHoldsMostGivesWayToOneWhoAsksForLess(t *testing.T) {
	t.Parallel()
	const rowBytes, mostRows = 64 << 10, 384
	n, token := gt.Start(t, withLimits(gateway.Limits{Stall: untimed, NodeBacklogBytes: 64 << 20})), hogs(t)["visitors"]
	var sessions []*gt.Session
	for _, rows := range []int{mostRows - 64, mostRows, 0} {
		p, session := signIn(t, n, token)
		p.subscribe(1, "q")
		gt.Expect[delivery.Subscription](session)
		result := gt.Result(strings.Repeat("x", rowBytes))
		result.Rows = slices.Repeat(result.Rows, rows)
		session.Send(delivery.Step{Position: 1, Resets: []delivery.Reset{{ID: 1, Result: *result}}})
		sessions = append(sessions, session)
	}
	makeRoom := sessions[2].Options.MakeRoom
	testkit.Eventually(t, "the largest gives way", func() bool { return makeRoom((mostRows - 16) * rowBytes / 2) })
	if makeRoom((mostRows-16)*rowBytes/2) || sessions[0].Options.MakeRoom(1) {
		t.Error("one gave way twice, or to a result of over half its size, or to itself")
	}
	testkit.Eventually(t, "its output is freed", func() bool { _, congested := sessions[2].Options.Congested(); return !congested })
	if ended := n.Metric("fanlight_connections_closed_total", "slow"); ended != 1 {
		t.Errorf("%v connections were ended", ended)
	}
}

func TestWhatTheRestOfTheNodeHoldsLeavesLessForOutput(t *testing.T) {
	t.Parallel()
	var account memory.Node
	account.SetLimit(memory.Limit{Bytes: 512 << 20})
	n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed, NodeBacklogBytes: 128 << 20}), func(c *gateway.Config) { c.Memory = &account })
	_, session := signIn(t, n, gt.Token(t, "ann"))
	if session.Send(gt.Prepend(1, strings.Repeat("x", 24<<20), 1)); isCongested(session) {
		t.Error("a node with room is congested")
	}
	if account.Add(memory.Windows, 0, 500<<20); !isCongested(session) {
		t.Error("a full node is not congested")
	}
}

func TestOneCommitCannotMakeEveryConnectionPrintAHugeRow(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed, NodeBacklogBytes: 64 << 20}))
	step := gt.Prepend(1, strings.Repeat("x", 24<<20), 1)
	for range 5 {
		_, session := signIn(t, n, hogs(t)["visitors"])
		session.Send(step)
	}
	if refused := n.Metric("fanlight_connections_closed_total", "refused"); refused != 2 {
		t.Errorf("%v of 5 connections were sent away, want 2", refused)
	}
}

func TestLargeQueriesLeaveRoomForAnothers(t *testing.T) {
	t.Parallel()
	for name, token := range hogs(t) {
		t.Run(name, func(t *testing.T) {
			n := gt.Start(t, withLimits(gateway.Limits{Stall: untimed, NodeQueryBytes: 4 << 20}))
			params := protocol.Row{{Text: strings.Repeat("x", 200<<10)}}
			for range 8 {
				p, session := signIn(t, n, token)
				for id := range uint32(5) {
					p.subscribeWith(id+1, params)
				}
				p.send(protocol.Request{Kind: protocol.RequestAwait, Position: 9})
				for gt.Expect[any](session) != any(gt.Awaited(9)) {
					continue
				}
			}
			if n.Metric("fanlight_subscriptions_over_limit_total") == 0 {
				t.Fatal("the budget is not full")
			}
			p, session := signIn(t, n, gt.Token(t, "bob"))
			p.subscribeWith(1, params)
			gt.Expect[delivery.Subscription](session)
		})
	}
}
