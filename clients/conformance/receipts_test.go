package conformance

import (
	"sync"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

var aWrite = command{Do: "waitForWrite", Receipt: receipt.Receipt{ID: receipt.ID{1}, After: 0x8, UnixMillis: 1}.String()}

// findings is what a node says of any receipt, in each history.
type findings struct {
	mu    sync.Mutex
	in    map[lsn.History]receipt.Finding
	asked int
}

func (f *findings) serve(config *gateway.Config) {
	config.FindReceipt = func(_ receipt.Receipt, history lsn.History, _ lsn.Position) receipt.Finding {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.asked++
		return f.in[history]
	}
}

func (f *findings) awaitAsked(t *testing.T) {
	testkit.Eventually(t, "the node is asked", func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.asked > 0
	})
}

// outcome sends progress until the library has ended its wait.
func (s *subject) outcome(session *gt.Session, history lsn.History, position lsn.Position) string {
	testkit.Eventually(s.t, "the wait ends", func() bool {
		session.Sink.Flush(history, position, 0)
		return len(s.reports[reached]) > 0
	})
	return <-s.reports[reached]
}

func committedAt(position lsn.Position) receipt.Finding {
	return receipt.Finding{Outcome: receipt.Committed, Position: position}
}

func TestTheReceiptsStatementIsTheNodes(t *testing.T) {
	each(t, func(_ *testing.T, s *subject) {
		s.do(command{Do: "receiptSql"})
		s.expect(shown, receipt.SQL)
	})
}

func TestAWaitForAWriteEndsWithItsCommit(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		f := &findings{in: map[lsn.History]receipt.Finding{gt.History: committedAt(0x30)}}
		n := gt.Start(t, f.serve)
		session, id := s.hold(n, n.URL)
		s.do(aWrite)
		f.awaitAsked(t)
		for range 5 {
			time.Sleep(20 * time.Millisecond)
			session.Sink.Flush(gt.History, 0x20, 0)
		}
		s.show("q")
		s.expectNone(reached)
		session.Send(gt.Prepend(0x30, "b", id))
		if got := s.outcome(session, gt.History, 0x30); got != "done" {
			t.Errorf("the write is %s", got)
		}
	})
}

func TestAWaitTellsWhatANewHistoryHasOfAWrite(t *testing.T) {
	for want, finding := range map[string]receipt.Finding{"done": committedAt(0x50), "lost": {Outcome: receipt.Absent}, "unknown": {}} {
		t.Run(want, func(t *testing.T) {
			each(t, func(t *testing.T, s *subject) {
				f := &findings{in: map[lsn.History]receipt.Finding{gt.History: committedAt(0x10), gt.History + 1: finding}}
				n := gt.Start(t, f.serve)
				session, id := s.hold(n, n.URL)
				s.do(aWrite) // No heartbeat follows in this history.
				f.awaitAsked(t)
				step := resetStep(0x50, id, delivery.ReasonHistory, "b")
				step.History = gt.History + 1
				session.Send(step)
				if got := s.outcome(session, step.History, 0x60); got != want {
					t.Errorf("the write is %s", got)
				}
			})
		})
	}
}

func TestANodeThatKnowsNoReceiptsIsNotAskedAboutThem(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, _ := s.hold(n, n.URL)
		s.do(aWrite)
		if got := s.outcome(session, gt.History, 0x20); got != "unknown" {
			t.Errorf("the write is %s", got)
		}
		s.expectNone(drops)
	})
}

func TestAQueryIsNotAnsweredBeforeItsPositionAfterAnOutage(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, _ := s.hold(n, n.URL)
		s.do(command{Do: "subscribe", SQL: "later", Position: "A/5"})
		s.expect(marks, "stale")
		keepFlushing(t, session, 0x10)
		s.expect(steps, "0/10 later:end[]")
		s.shows("later", "error 08007")
	})
}
