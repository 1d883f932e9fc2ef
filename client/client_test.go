package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/delivery"
	gt "github.com/fanlight/fanlight/internal/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/lsn"
	"github.com/fanlight/fanlight/internal/protocol"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestBadConfig(t *testing.T) {
	for name, config := range map[string]client.Config{
		"no URL":   {Token: "t"},
		"HTTP":     {URLs: []string{"http://localhost"}, Token: "t"},
		"no host":  {URLs: []string{"localhost:7400"}, Token: "t"},
		"no token": {URLs: []string{"ws://localhost"}},
	} {
		if _, err := client.New(config); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestSubscriptionLife(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{Merge: true}, n)
	sub := c.subscribe("q")
	if state := sub.Result().State; state != client.Loading {
		t.Errorf("a new subscription is %s", state)
	}
	session := n.Session()
	id := session.Answer(10, "a")
	result, err := sub.Wait(t.Context())
	gt.Check(t, err)
	if !session.Options.Merge || result.Position != 10 || result.Columns[0] != (client.Column{Name: "title", Type: "text"}) {
		t.Errorf("got %+v with %+v", result, session.Options)
	}
	session.Send(gt.Prepend(20, "b", id))
	c.expect(c.steps, "10 q:reset[a]")
	c.expect(c.steps, "20 q:update[b a]")
	if got := titles(result.Rows); got != "[a]" {
		t.Errorf("a copy changed to %s", got)
	}

	session.Send(delivery.Step{Position: 30, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "42501", Message: "permission denied"}}}})
	c.expect(c.steps, "30 q:end[]")
	result, err = sub.Wait(t.Context())
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != "42501" || result.State != client.Failed || result.Rows != nil {
		t.Errorf("got %+v", result)
	}
}

func TestOneSubscriptionIsStaleWhileItsTableIsCopied(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	copied, other := c.subscribe("p"), c.subscribe("q")
	session := n.Session()
	copiedID, otherID := session.Answer(10, "a"), session.Answer(10, "a")
	c.expect(c.steps, "10 p:reset[a]")
	c.expect(c.steps, "10 q:reset[a]")
	for _, position := range []client.Position{20, 30} {
		step := gt.Prepend(position, "b", otherID)
		step.Stale = []uint32{copiedID}
		session.Send(step)
	}
	c.expect(c.steps, "20 q:update[b a] p:stale[a]")
	c.expect(c.steps, "30 q:update[b b a]")
	results := c.Results(copied, other)
	if got := results[0]; got.State != client.Stale || got.Position != 10 || titles(got.Rows) != "[a]" || results[1].Position != 30 {
		t.Errorf("got %+v", results)
	}

	session.Send(gt.Prepend(40, "b", copiedID))
	if err := gt.Receive(t, c.drops); !errors.Is(err, protocol.ErrViolation) {
		t.Errorf("an update of a stale result gave %v", err)
	}
	n.Session().Send(delivery.Step{Position: 50, Resets: []delivery.Reset{{ID: copiedID, Reason: delivery.ReasonCopy, Result: *gt.Result("c")}}})
	c.expect(c.steps, "50 p:reset[c]")
	if got := copied.Result(); got.Position != 50 {
		t.Errorf("got %+v", got)
	}
}

func TestLargeFirstResultIsLive(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	sub := c.subscribe("q")
	session := n.Session()
	id := gt.Expect[delivery.Subscription](session).ID
	// A step this large leaves before the engine's flush.
	result := gt.Result(strings.Repeat("x", 100<<10))
	session.Sink.Step(&delivery.Step{History: gt.History, Position: 1, Resets: []delivery.Reset{{ID: id, Result: *result}}})
	first, err := sub.Wait(t.Context())
	gt.Check(t, err)
	session.Sink.Flush(gt.History, 2, 0)
	gt.Check(t, c.WaitFor(t.Context(), 2))
	if first.State != client.Live || len(c.marks) > 0 {
		t.Errorf("the result was %s, with %d marks", first.State, len(c.marks))
	}
}

func TestClosedSubscriptionIgnoresLateSteps(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	closed, _ := c.subscribe("p"), c.subscribe("q")
	session := n.Session()
	p, q := session.Answer(1), session.Answer(1)
	c.expect(c.steps, "1 p:reset[]")
	c.expect(c.steps, "1 q:reset[]")
	closed.Close()
	gt.Expect[gt.Unsubscribed](session)
	session.Send(gt.Prepend(2, "a", p, q))
	c.expect(c.steps, "2 q:update[a]")
	c.Close()
	gt.Expect[gt.Closed](session)
	if _, err := c.subscribe("r").Wait(t.Context()); !errors.Is(err, client.ErrClosed) {
		t.Errorf("got %v after Close", err)
	}
}

func TestRefusedSubscriptionIsSentAgain(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	c.subscribe("q")
	session := n.Session()
	id, refused := gt.Expect[delivery.Subscription](session).ID, time.Now()
	session.Send(delivery.Step{Position: 1, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: "53000"}, RetryAfter: 200 * time.Millisecond}}})
	session.Answer(2, "a")
	if waited := time.Since(refused); waited < 200*time.Millisecond {
		t.Errorf("it came back after %s", waited)
	}
	c.expect(c.steps, "1 q:refused[]")
	c.expect(c.steps, "2 q:reset[a]")
}

func TestResultsNeverShowHalfAStep(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	subs := []*client.Subscription{c.subscribe("p"), c.subscribe("q")}
	session := n.Session()
	p, q := session.Answer(1), session.Answer(1)
	go func() {
		for position := range lsn.Position(500) {
			session.Send(gt.Prepend(position+2, "a", p, q))
		}
	}()
	for rows := 0; rows < 500; {
		changed := subs[1].Changed()
		results := c.Results(subs...)
		if rows = len(results[0].Rows); len(results[1].Rows) != rows || rows > 0 && results[0].Position != lsn.Position(rows+1) {
			t.Fatalf("%d and %d rows at %d", rows, len(results[1].Rows), results[0].Position)
		} else if rows < 500 {
			gt.Receive(t, changed)
		}
	}
}

func TestRandomEditsMatchAPlainList(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	c.subscribe("q")
	session := n.Session()
	id := session.Answer(1)
	c.expect(c.steps, "1 q:reset[]")
	random := rand.New(rand.NewPCG(1, 2))
	var list []string
	for position := lsn.Position(2); position < 400; position++ {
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
		c.expect(c.steps, fmt.Sprintf("%d q:update%v", position, list))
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
		"same position":       func(s *delivery.Step) { s.Position = 10 },
		"another history":     func(s *delivery.Step) { s.History++ },
		"a result left behind": func(s *delivery.Step) {
			*s = delivery.Step{History: s.History + 1, Position: 3, Resets: []delivery.Reset{{ID: s.Updates[0].ID, Result: *gt.Result()}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := gt.Start(t)
			c := start(t, client.Config{}, n)
			subs := []*client.Subscription{c.subscribe("p"), c.subscribe("q")}
			session := n.Session()
			step := gt.Prepend(20, "b", session.Answer(10, "a"), session.Answer(10, "a"))
			spoil(&step)
			session.Send(step)
			if err := gt.Receive(t, c.drops); !errors.Is(err, protocol.ErrViolation) {
				t.Errorf("got %v", err)
			}
			for _, result := range c.Results(subs...) {
				if result.Position != 10 || titles(result.Rows) != "[a]" {
					t.Errorf("got %+v", result)
				}
			}
			if resume := n.Session().Options.Resume; resume.Reset != delivery.ReasonMismatch {
				t.Errorf("came back with %+v, want a reset", resume)
			}
		})
	}
}

func TestWaitFor(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	session := n.Session()
	reached := make(chan error, 1)
	go func() { reached <- c.WaitFor(t.Context(), 50) }()
	gt.Expect[gt.Awaited](session)
	session.Sink.Flush(gt.History, 49, 0)
	session.Sink.Refuse(&delivery.Refusal{})

	session = n.Session()
	if awaited := gt.Expect[gt.Awaited](session); awaited != 50 || len(reached) > 0 {
		t.Fatalf("awaited %d after a reconnect", awaited)
	}
	session.Sink.Flush(gt.History, 60, 0)
	gt.Check(t, gt.Receive(t, reached))
	gt.Check(t, c.WaitFor(t.Context(), 60))

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := c.WaitFor(ctx, 61); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v for a position that never came", err)
	}
}
