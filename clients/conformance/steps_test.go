package conformance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestSubscriptionLife(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.do(command{Do: "start", URLs: []string{n.URL}, Token: gt.Token(t, "ann"), Merge: true})
		params := []*string{new("7"), nil, new(""), new("größe 🌧")}
		s.do(command{Do: "subscribe", SQL: "q", Params: params, Position: "A/5"})
		s.shows("q", "loading 0/0 []")
		session := n.Session()
		got := gt.Expect[delivery.Subscription](session)
		if diff := cmp.Diff(delivery.Subscription{ID: got.ID, SQL: "q", Params: params, After: 0xA_0000_0005}, got); diff != "" || !session.Options.Merge {
			t.Fatalf("with %+v the engine got (-want +got):\n%s", session.Options, diff)
		}
		session.Send(resetStep(0x10, got.ID, delivery.ReasonInitial, "a"))
		merged := gt.Prepend(0x20, "b", got.ID)
		merged.First, merged.CommitMicros = 0x18, 1_800_000_000_123_000
		session.Send(merged)
		earlier := gt.Prepend(0x28, "c", got.ID)
		earlier.CommitMicros = 1_800_000_000_001_000
		session.Send(earlier)
		session.Send(delivery.Step{Position: 0x30, Ends: []delivery.End{{ID: got.ID, Err: &sqlerr.Error{Code: "42501"}}}})
		s.expect(steps, "0/10 q:reset[a]", "0/20 from 0/18 at 1800000000123 q:update[b a]", "0/28 at 1800000000001 q:update[c b a]", "0/30 q:end[]")
		s.shows("q", "error 42501")
	})
}

func TestPositionAndCommitTimeAreExact(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		const high, micros = 0xFFFF_FFFF_0000_0001, 1_800_000_000_123_457
		session.Send(gt.Prepend(high, "b", id))
		session.Send(gt.Prepend(high+1, "c", id))
		s.expect(steps, "FFFFFFFF/1 q:update[b a]", "FFFFFFFF/2 q:update[c b a]")
		session.Send(delivery.Step{Position: high + 2, CommitMicros: micros})
		session.Sink.Refuse(&delivery.Refusal{})
		if resume := n.Session().Options.Resume; resume.Position != high+2 || resume.CommitMicros != micros {
			t.Errorf("got %+v", resume)
		}
	})
}

func TestResultInManyMessagesIsWholeAndLive(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.start(n.URL)
		s.subscribe("q")
		// Characters of three bytes straddle the ends of the messages.
		long := strings.Repeat("€", 50_000)
		session := n.Session()
		session.Answer(1, long, "z")
		keepFlushing(t, session, 1)
		s.expect(steps, "0/1 q:reset["+long+" z]")
		s.shows("q", "live 0/1 ["+long+" z]")
		s.expectNone(marks)
	})
}

func TestOneStepMovesAllSubscriptions(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, q := s.hold(n, n.URL)
		s.subscribe("p")
		p := session.Answer(0x10)
		session.Send(gt.Prepend(0x20, "b", p, q))
		s.expect(steps, "0/10 p:reset[]", "0/20 p:update[b] q:update[b a]")

		s.do(command{Do: "close", SQL: "p"})
		if id := gt.Expect[gt.Unsubscribed](session); uint32(id) != p {
			t.Errorf("it unsubscribed %d, want %d", id, p)
		}
		session.Send(gt.Prepend(0x30, "c", p, q))
		s.expect(steps, "0/30 q:update[c b a]")
	})
}

func TestRefusedSubscriptionIsSentAgain(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		refused := time.Now()
		session.Send(delivery.Step{Position: 0x20, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "53000"}, RetryAfter: 200 * time.Millisecond}}})
		s.expect(steps, "0/20 q:refused[]")
		s.shows("q", "loading 0/0 []")
		if again := session.Answer(0x30, "b"); again <= id || time.Since(refused) < 200*time.Millisecond {
			t.Errorf("id %d came back as %d after %s", id, again, time.Since(refused))
		}
		s.expect(steps, "0/30 q:reset[b]")

		// This one has had no result.
		s.subscribe("p")
		id, refused = gt.Expect[delivery.Subscription](session).ID, time.Now()
		session.Send(delivery.Step{Position: 0x40, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "53000"}, RetryAfter: 200 * time.Millisecond}}})
		if session.Answer(0x50, "a"); time.Since(refused) < 200*time.Millisecond {
			t.Errorf("it came back after %s", time.Since(refused))
		}
		s.expect(steps, "0/40 p:refused[]", "0/50 p:reset[a]")
	})
}

func TestSubscriptionPastALimitIsRejected(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		long := strings.Repeat("x", 70<<10)
		s.subscribe(long)
		s.expect(steps, "0/10 "+long+":end[]")
		s.shows(long, "error 54000")
		session.Send(gt.Prepend(0x20, "b", id))
		s.expect(steps, "0/20 q:update[b a]")
	})
}

func TestRandomEditsMatchAPlainList(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		random, list := rand.New(rand.NewPCG(1, 2)), []string{"a"}
		for position := lsn.Position(0x20); position < 0x20+400; position++ {
			step := gt.Prepend(position, "", id)
			edits := step.Updates[0].Edits[:0]
			for range 1 + random.IntN(4) {
				var edit delivery.Edit
				if len(list) > 0 && random.IntN(12) < 4+len(list) {
					edit.From = random.IntN(len(list))
					edit.Old = gt.Row(list[edit.From])
					list = slices.Delete(list, edit.From, edit.From+1)
				}
				if edit.Old == "" || random.IntN(3) > 0 {
					title := strconv.Itoa(random.Int())
					edit.To, edit.New = random.IntN(len(list)+1), gt.Row(title)
					list = slices.Insert(list, edit.To, title)
				}
				edits = append(edits, edit)
			}
			step.Updates[0].Edits = edits
			session.Send(step)
			s.expect(steps, fmt.Sprintf("%s q:update%v", position, list))
		}
		session.Sink.Refuse(&delivery.Refusal{})
		if !n.Session().Options.Resume.Subscriptions[0].Holds(gt.Result(list...)) {
			t.Error("the hash is not that of the edited result")
		}
	})
}

// expectRejection checks that the library left its node, kept its result, and asks for a reset.
func (s *subject) expectRejection(n *gt.Node, names ...string) {
	s.t.Helper()
	s.expect(drops, "violation")
	for _, name := range names {
		if got := s.show(name); !strings.HasSuffix(got, " 0/10 [a]") {
			s.t.Errorf("%s is %q", name, got)
		}
	}
	if resume := n.Session().Options.Resume; resume.Reset != delivery.ReasonMismatch {
		s.t.Errorf("it came back with %+v, want a reset", resume)
	}
}

func TestInvalidStepsChangeNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*delivery.Step){
		"insert past the end": func(s *delivery.Step) { s.Updates[1].Edits[0].To = 2 },
		"remove past the end": func(s *delivery.Step) { s.Updates[1].Edits[0] = delivery.Edit{From: 1, Old: gt.Row("x")} },
		"move past the end":   func(s *delivery.Step) { s.Updates[1].Edits[0].To, s.Updates[1].Edits[0].Old = 1, gt.Row("x") },
		"too many cells":      func(s *delivery.Step) { s.Updates[1].Output = []int{1, 1} },
		"named twice":         func(s *delivery.Step) { s.Updates[1].ID = s.Updates[0].ID },
		"same position":       func(s *delivery.Step) { s.Position = 0x10 },
		"another history":     func(s *delivery.Step) { s.History++ },
		"a result left behind": func(s *delivery.Step) {
			*s = delivery.Step{History: s.History + 1, Position: 3, Resets: []delivery.Reset{{ID: s.Updates[0].ID, Result: *gt.Result()}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, func(t *testing.T, s *subject) {
				n := gt.Start(t)
				session, q := s.hold(n, n.URL)
				s.subscribe("p")
				step := gt.Prepend(0x20, "b", q, session.Answer(0x10, "a"))
				spoil(&step)
				session.Send(step)
				s.expectRejection(n, "p", "q")
			})
		})
	}
}

func TestMalformedMessagesChangeNothing(t *testing.T) {
	t.Parallel()
	for name, frame := range map[string]ws.Frame{
		"text":           ws.NewTextFrame([]byte("hello")),
		"empty":          ws.NewBinaryFrame(nil),
		"unknown part":   ws.NewBinaryFrame([]byte{2}),
		"unknown record": ws.NewBinaryFrame([]byte{0, 99}),
		"cut short":      ws.NewBinaryFrame([]byte{0, 1, 0, 1, 0, 1, 1, 1, 0, 1, 9, 'b'}),
		"a huge count":   ws.NewBinaryFrame([]byte{0, 1, 0, 1, 0, 1, 1, 1, 0, 0xff, 0xff, 0xff, 0xff, 0x07}),
		"endless number": ws.NewBinaryFrame(append([]byte{0, 2}, slices.Repeat([]byte{0x80}, 20)...)),
	} {
		t.Run(name, func(t *testing.T) {
			each(t, func(t *testing.T, s *subject) {
				n := gt.Start(t)
				w := newWire(t, n)
				s.hold(n, w.URL)
				w.inject(t, frame)
				s.expectRejection(n, "q")
			})
		})
	}
}

func TestWaitForOutlivesAConnection(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		s.start(n.URL)
		s.do(command{Do: "waitFor", Position: "0/50"})
		session := n.Session()
		gt.Expect[gt.Awaited](session)
		session.Send(delivery.Step{Position: 0x4F})
		session.Sink.Refuse(&delivery.Refusal{})

		session = n.Session()
		if awaited := gt.Expect[gt.Awaited](session); awaited != 0x50 {
			t.Fatalf("it awaited %d after a reconnect", awaited)
		}
		s.expectNone(reached)
		session.Send(delivery.Step{Position: 0x60})
		session.AnswerAwaits(0x60)
		s.expect(reached, "0/50")
		s.do(command{Do: "waitFor", Position: "0/60"})
		s.expect(reached, "0/60")
	})
}

func TestWaitForDoesNotTrustAPositionOfAHistoryThatMayHaveEnded(t *testing.T) {
	each(t, func(t *testing.T, s *subject) {
		n := gt.Start(t)
		session, id := s.hold(n, n.URL)
		n.Behind.Store(true) // The primary has died, and its successor has taken a write at an earlier position.
		s.do(command{Do: "waitFor", Position: "0/5"})
		gt.Expect[gt.Awaited](session)
		session.Send(gt.Prepend(0x20, "lost", id))
		s.expect(steps, "0/20 q:update[lost a]")
		s.expect(marks, "stale")
		s.expectNone(reached)

		session.Send(delivery.Step{History: gt.History + 1, Position: 6, Resets: []delivery.Reset{{ID: id, Reason: delivery.ReasonHistory, Result: *gt.Result("new")}}})
		n.Behind.Store(false)
		session.Sink.Flush(gt.History+1, 6, 0)
		s.expect(reached, "0/5")
	})
}
