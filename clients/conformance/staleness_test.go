package conformance

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// keepFlushing plays an idle engine until the returned function is called, or the test ends.
func keepFlushing(t *testing.T, session *gt.Session, position lsn.Position) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(200 * time.Millisecond); ; {
			select {
			case <-ticks:
				session.Send(delivery.Step{Position: position})
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func TestPrimaryDownIsStaleWithoutFlapping(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		first, second := gt.Start(t), gt.Start(t)
		session, _ := s.hold(first, first.URL, second.URL)
		stop := keepFlushing(t, session, 0x10)
		time.Sleep(3 * time.Second)
		s.shows("q", "live 0/10 [a]")
		s.expectNone(marks)
		stop()

		first.Behind.Store(true)
		second.Behind.Store(true)
		s.expect(marks, "stale")
		s.shows("q", "stale 0/10 [a]")
		testkit.Eventually(t, "the other node is probed", func() bool { return second.Metric("fanlight_connections_closed_total") > 0 })
		time.Sleep(3 * time.Second)
		first.Behind.Store(false)
		keepFlushing(t, session, 0x20)
		s.expect(marks, "live")
		s.expectNone(drops)
	})
}

func TestResultsThatAreAboutToTurnStaleAskForProgress(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, _ := s.hold(n, n.URL)
		// A client that gets no core in that moment marks instead, so the node tries again.
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for wait.Sleep(ctx, protocol.StaleAfter) == nil {
				session.Sink.Flush(gt.History, 0x10, 0)
			}
		}()
		if awaited := gt.Expect[gt.Renewal](session); awaited != 0x10 {
			t.Errorf("it awaited %d, and not its own position", awaited)
		}
	})
}

func TestAFarClientAsksForProgressAgainBeforeTheMark(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.start(slowDoor(t, n, 700*time.Millisecond))
		s.subscribe("q")
		session := n.Session()
		// A client that gets no core in that moment asks less often, so the node tries again.
		for range 10 {
			before := session.Renewals()
			session.Sink.Flush(gt.History, 0x10, 0)
			if time.Sleep(3 * time.Second); session.Renewals() >= before+2 {
				return
			}
		}
		t.Error("it never asked twice")
	})
}

func TestOldMessagesDoNotPassForLive(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		w := newWire(t, n)
		session, _ := s.hold(n, w.URL)
		// The node is never quiet, and each message says that it was fresh, but they queue up.
		w.slow(600 * time.Millisecond)
		keepFlushing(t, session, 0x10)
		s.expect(marks, "stale")
		w.slow(0)
		s.expect(marks, "live")
		s.expectNone(drops)
	})
}

func TestOfflineTurnsStale(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.hold(n, n.URL)
		s.do(command{Do: "disconnect"})
		if s.expect(marks, "stale"); n.Opened() > 0 {
			t.Error("it connected while offline")
		}
		s.do(command{Do: "reconnect"})
		keepFlushing(t, n.Session(), 0x20)
		s.expect(marks, "live")
		s.shows("q", "live 0/20 [a]")
	})
}

func TestOneSubscriptionIsStaleWhileItsTableIsCopied(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, q := s.hold(n, n.URL)
		s.subscribe("p")
		p := session.Answer(0x10)
		step := gt.Prepend(0x20, "b", p)
		step.Stale = []uint32{q}
		session.Send(step)
		s.expect(steps, "0/10 p:reset[]", "0/20 p:update[b] q:stale[a]")
		s.shows("q", "stale 0/10 [a]")
		s.shows("p", "live 0/20 [b]")

		session.Sink.Refuse(&delivery.Refusal{})
		session = n.Session()
		if resume := session.Options.Resume; resume.Position != 0x20 || len(resume.Subscriptions) != 2 || resume.Reset != "" {
			t.Fatalf("got %+v", resume)
		}
		session.Send(delivery.Step{Position: 0x28, Stale: []uint32{q}})
		session.Send(gt.Prepend(0x30, "c", p))
		s.expect(steps, "0/30 p:update[c b]")
		s.shows("q", "stale 0/10 [a]")
		session.Send(resetStep(0x40, q, delivery.ReasonCopy, "new"))
		s.expect(steps, "0/40 q:reset[new]")
		s.shows("q", "live 0/40 [new]")
	})
}

func TestStaleSubscriptionTakesNoUpdate(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		session.Send(delivery.Step{Position: 0x20, Stale: []uint32{id}})
		session.Send(gt.Prepend(0x30, "b", id))
		s.expectRejection(n, "q")
	})
}
