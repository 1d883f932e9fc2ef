package gateway_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestStepsShareAWrite(t *testing.T) {
	t.Parallel()
	overEachTransport(t, gateway.Limits{}, func(t *testing.T, n *gt.Node, p *peer, session *gt.Session) {
		before := n.Metric("fanlight_socket_writes_total")
		for position := range lsn.Position(50) {
			session.Sink.Step(new(gt.Prepend(1+position, "a", 1, 2)))
		}
		session.Sink.Flush(gt.History, 80, 0)
		for position := range lsn.Position(50) {
			if step := p.expect(protocol.RecordStep); step.Position != 1+position || len(step.Items) != 2 {
				t.Fatalf("got %+v at step %d", step, position)
			}
		}
		if progress := p.expect(protocol.RecordProgress); progress.Position != 80 || progress.Clock == 0 {
			t.Errorf("got %+v", progress)
		}
		if writes, delivered := n.Metric("fanlight_socket_writes_total")-before, n.Metric("fanlight_steps_delivered_total"); writes != 1 || delivered != 100 {
			t.Errorf("%v writes for %v deliveries, want 1 for 100", writes, delivered)
		}
	})
}

func TestLargeResultPassesASmallBacklogLimit(t *testing.T) {
	t.Parallel()
	overEachTransport(t, gateway.Limits{BacklogBytes: 1 << 20}, func(t *testing.T, n *gt.Node, p *peer, session *gt.Session) {
		titles := make([]string, 10_000)
		for i := range titles {
			titles[i] = strings.Repeat(strconv.Itoa(10_000+i), 335)
		}
		p.subscribe(1, "q")
		session.Answer(1, titles...) // returns although nothing reads
		rows := p.expect(protocol.RecordStep).Items[0].Rows
		for i, title := range titles {
			if rows[i][0].Text != title {
				t.Fatalf("row %d differs", i)
			}
		}
		testkit.Eventually(t, "the backlog is empty", func() bool { return n.Metric("fanlight_backlog_bytes") == 0 })
	})
}

func TestAStepIsHeldOnceHoweverManySubscriptionsShareIt(t *testing.T) {
	t.Parallel()
	const subscriptions, bytes = 40, 1 << 20
	overEachTransport(t, gateway.Limits{}, func(t *testing.T, n *gt.Node, p *peer, session *gt.Session) {
		title := strings.Repeat("x", bytes)
		step := gt.Prepend(1, title, 1)
		for id := uint32(2); id <= subscriptions; id++ {
			step.Updates = append(step.Updates, delivery.Update{ID: id, Output: []int{1}, Edits: step.Updates[0].Edits})
		}
		session.Send(step)
		clear(step.Updates[0].Edits) // The engine uses its slices again.
		session.Send(gt.Prepend(2, "after", 1))
		session.Sink.Refuse(&delivery.Refusal{Message: "leaving", RetryAfter: time.Second})
		if held, unsent := n.Metric("fanlight_backlog_bytes"), session.Sink.Backlog(); held > 2*bytes || unsent < subscriptions/2*bytes {
			t.Errorf("%v bytes are held for a backlog of %d", held, unsent)
		}
		items := p.expect(protocol.RecordStep).Items
		if len(items) != subscriptions {
			t.Fatalf("the step has %d items", len(items))
		}
		for i, item := range items {
			if item.ID != uint32(i+1) || len(item.Edits) != 1 || item.Edits[0].Row[0].Text != title {
				t.Fatalf("item %d differs", i)
			}
		}
		if next := p.expect(protocol.RecordStep); next.Position != 2 {
			t.Errorf("the next step is at %v", next.Position)
		}
		p.expectClose("57P03")
		testkit.Eventually(t, "the backlog is empty", func() bool { return n.Metric("fanlight_backlog_bytes") == 0 })
	})
}

// flood sends steps to a client that is not reading, until the gateway gives up on it.
func flood(t *testing.T, n *gt.Node, session *gt.Session) (steps lsn.Position) {
	title := strings.Repeat("x", 100<<10)
	for ; n.Metric("fanlight_connections_closed_total", "slow") == 0; steps++ {
		session.Send(gt.Prepend(steps+1, title, 1))
		if backlog := session.Sink.Backlog(); backlog > 1<<20+2*len(title) {
			t.Fatalf("the backlog has grown to %d bytes", backlog)
		}
	}
	return steps - 1
}

func TestSlowReaderIsCutWithNoGap(t *testing.T) {
	t.Parallel()
	for _, limits := range []gateway.Limits{{BacklogBytes: 1 << 20}, {NodeBacklogBytes: 1 << 20}} {
		overEachTransport(t, limits, func(t *testing.T, n *gt.Node, p *peer, session *gt.Session) {
			for position := range flood(t, n, session) {
				if step := p.expect(protocol.RecordStep); step.Position != position+1 {
					t.Fatalf("got the step at %s after %s", step.Position, position)
				}
			}
			if e := p.expectClose("53000"); e.RetryAfter == 0 {
				t.Error("no time to retry")
			}
			gt.Expect[gt.Closed](session)
		})
	}
}

func TestStalledReaderIsDropped(t *testing.T) {
	t.Parallel()
	n := gt.Start(t, withLimits(gateway.Limits{Stall: time.Second}))
	_, session := signIn(t, n, gt.Token(t, "ann"))
	session.Send(gt.Prepend(1, strings.Repeat("x", 16<<20), 1))
	if err := session.Sink.Drain(t.Context()); err == nil {
		t.Error("a stalled socket drained")
	}
	gt.Expect[gt.Closed](session)
	if backlog, slow := n.Metric("fanlight_backlog_bytes"), n.Metric("fanlight_connections_closed_total", "slow"); backlog != 0 || slow != 1 {
		t.Errorf("%v bytes are left, and %v connections were cut", backlog, slow)
	}
}

func TestDrainPacesAReplay(t *testing.T) {
	t.Parallel()
	overEachTransport(t, gateway.Limits{BacklogBytes: 1 << 20}, func(t *testing.T, _ *gt.Node, p *peer, session *gt.Session) {
		const steps = 2000
		go func() {
			for position := lsn.Position(1); position <= steps && session.Sink.Drain(t.Context()) == nil; position++ {
				session.Sink.Step(new(gt.Prepend(position, strings.Repeat("x", 10<<10), 1)))
			}
			session.Sink.Flush(gt.History, steps, 0)
		}()
		time.Sleep(200 * time.Millisecond)
		for position := range lsn.Position(steps) {
			if step := p.expect(protocol.RecordStep); step.Position != position+1 {
				t.Fatalf("got the step at %s after %s", step.Position, position)
			}
		}
	})
}

func TestStepThatGoesBackNeverLeaves(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann"))
	session.Sink.Flush(gt.History, 10, 0)
	session.Send(gt.Prepend(9, "a", 1))
	p.expectClose("XX000")
}
