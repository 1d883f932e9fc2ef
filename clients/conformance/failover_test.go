package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func TestResumeOnAnotherNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*gt.Node, *gt.Session, *wire){
		"killed":    func(_ *gt.Node, _ *gt.Session, w *wire) { w.cut() },
		"silent":    func(_ *gt.Node, _ *gt.Session, w *wire) { w.mute() },
		"shut down": func(n *gt.Node, _ *gt.Session, _ *wire) { n.Stop() },
		"refusing":  func(_ *gt.Node, s *gt.Session, _ *wire) { s.Sink.Refuse(&delivery.Refusal{}) },
		"behind":    func(n *gt.Node, _ *gt.Session, _ *wire) { n.Behind.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			each(t, func(t *testing.T, s *subject) {
				first, second := gt.Start(t), gt.Start(t)
				w := newWire(t, first)
				session, id := s.hold(first, w.URL, second.URL)
				session.Send(gt.Prepend(0x20, "b", id))
				s.expect(steps, "0/20 q:update[b a]")
				s.subscribe("loading")
				gt.Expect[delivery.Subscription](session)
				fault(first, session, w)

				session = second.Session()
				resume := session.Options.Resume
				if resume.Position != 0x20 || resume.Reset != "" || len(resume.Subscriptions) != 1 || !resume.Subscriptions[0].Holds(gt.Result("b", "a")) {
					t.Fatalf("got %+v", resume)
				}
				missed := gt.Prepend(0x30, "c", id)
				missed.Replayed = true
				session.Send(missed)
				session.Answer(0x40, "z")
				s.expect(steps, "0/30 replayed q:update[c b a]", "0/40 loading:reset[z]")
			})
		})
	}
}

// A library that turns cells into its language's values must still hash their exact text.
func TestHashCoversExactText(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		result := delivery.Result{Output: []int{0, 1, 2, 3, 4}}
		for i, base := range []value.Base{value.BaseText, value.BaseInt8, value.BaseFloat8, value.BaseTimestampTZ, value.BaseJSON} {
			result.Columns = append(result.Columns, plan.ResultColumn{Name: fmt.Sprint("größe", i), Type: value.Of(base)})
		}
		row := func(title value.Value, texts ...string) value.Row {
			values := []value.Value{title}
			for i, text := range texts {
				v, err := value.Parse(result.Columns[1+i].Type, text)
				gt.Check(t, err)
				values = append(values, v)
			}
			return value.NewRow(values...)
		}
		result.Rows = []value.Row{
			row(value.Text("\ufeffé€🌧"), "9007199254740993", "1e21", "2027-01-05 01:02:03.456789+00", `{"a":  1.10}`),
			row(value.Value{}, "-1", "-0", "infinity", "null"),
		}
		n := gt.Start(t)
		s.start(n.URL)
		s.subscribe("q")
		session := n.Session()
		id := gt.Expect[delivery.Subscription](session).ID
		session.Send(delivery.Step{Position: 1, Resets: []delivery.Reset{{ID: id, Result: result}}})
		edit := delivery.Edit{From: 1, Old: result.Rows[1], New: row(value.Text(""), "-1", "NaN", "infinity", "null")}
		session.Send(delivery.Step{Position: 2, Updates: []delivery.Update{{ID: id, Output: result.Output, Edits: []delivery.Edit{edit}}}})
		s.expect(steps, "0/1 q:reset[\ufeffé€🌧 null]", "0/2 q:update[ \ufeffé€🌧]")

		session.Sink.Refuse(&delivery.Refusal{})
		result.Rows = []value.Row{edit.New, result.Rows[0]}
		if resume := n.Session().Options.Resume; resume.Reset != "" || !resume.Subscriptions[0].Holds(&result) {
			t.Errorf("the hash or the cursor is wrong: %+v", resume)
		}
	})
}

func TestThousandSubscriptionsResume(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, _ := s.hold(n, n.URL)
		for i := range 999 {
			s.subscribe(fmt.Sprint(strings.Repeat("q", 2000), i))
			session.Answer(0x10, "a")
			gt.Receive(t, s.reports[steps])
		}
		s.do(command{Do: "disconnect"})
		gt.Expect[gt.Closed](session)
		s.do(command{Do: "reconnect"})
		if resume := n.Session().Options.Resume; len(resume.Subscriptions) != 1000 || resume.Reset != "" {
			t.Errorf("it resumed %d, with the reset %q", len(resume.Subscriptions), resume.Reset)
		}
	})
}

func TestPositionIsKeptWithNoSubscription(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, _ := s.hold(n, n.URL)
		s.do(command{Do: "close", SQL: "q"})
		gt.Expect[gt.Unsubscribed](session)
		session.Sink.Refuse(&delivery.Refusal{})
		if resume := n.Session().Options.Resume; resume.History != gt.History || resume.Position != 0x10 || len(resume.Subscriptions) > 0 {
			t.Errorf("got %+v", resume)
		}
	})
}

func TestNewHistoryMayGoBack(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		restored := resetStep(5, id, delivery.ReasonHistory, "old")
		restored.History = 0xFEDC_BA98_7654_3211
		session.Send(restored)
		s.expect(steps, "0/5 q:reset[old]")
		session.Sink.Refuse(&delivery.Refusal{})
		if resume := n.Session().Options.Resume; resume.History != restored.History || resume.Position != 5 || resume.Reset != "" {
			t.Errorf("got %+v", resume)
		}
	})
}

func TestTimeToRetryIsHonoured(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, _ := s.hold(n, n.URL)
		refused := time.Now()
		session.Sink.Refuse(&delivery.Refusal{RetryAfter: time.Second})
		s.expect(drops, "57P03")
		if n.Session(); time.Since(refused) < time.Second {
			t.Errorf("it came back after %s", time.Since(refused))
		}
	})
}

func TestDeadFirstNodeIsPassedOver(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		// This wire leads nowhere, so it closes each connection.
		s.hold(n, newWire(t, &gt.Node{}).URL, n.URL)
		s.expect(drops, "other")
	})
}

func TestNodeThatIsBehindIsLeftThroughALoadBalancer(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		first, second := gt.Start(t), gt.Start(t)
		balancer := newWire(t, first)
		s.hold(first, balancer.URL)
		balancer.node.Store(second)
		first.Behind.Store(true)
		if resume := second.Session().Options.Resume; resume.Position != 0x10 || resume.Reset != "" {
			t.Errorf("got %+v", resume)
		}
	})
}

func TestAResultArrivesThoughEachMessageOutlastsThePatience(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.start(slowDoor(t, n, 400*time.Millisecond))
		s.subscribe("q")
		for range 4 {
			session := n.Session()
			session.Sink.Flush(gt.History, 0x10, 0)
			session.Answer(0x10, strings.Repeat("x", 33<<10))
			testkit.Eventually(t, "a result, or another link", func() bool { return len(s.reports[steps]) > 0 || n.Opened() > 0 })
			if len(s.reports[steps]) > 0 {
				return
			}
		}
		t.Error("four links brought no result")
	})
}
