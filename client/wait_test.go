package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func TestWaitForIncludesAResultThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(*gt.Session, uint32, *client.Subscription){
		"it ends": func(session *gt.Session, id uint32, _ *client.Subscription) {
			session.Send(delivery.Step{Position: 40, Ends: []delivery.End{{ID: id, Err: &sqlerr.Error{Code: sqlerr.InsufficientPrivilege, Message: "gone"}}}})
		},
		"it is closed": func(_ *gt.Session, _ uint32, s *client.Subscription) { s.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			n := gt.Start(t)
			c := start(t, client.Config{}, n)
			q := c.subscribe("q")
			session := n.Session()
			id := session.Answer(10, "old")
			session.Send(delivery.Step{Position: 20, Stale: []uint32{id}})
			c.expect(c.steps, "10 q:reset[old]")
			c.expect(c.steps, "20 q:stale[old]")
			c.subscribe("p")
			session.Answer(30)
			c.expect(c.steps, "30 p:reset[]")

			now, cancel := context.WithCancel(t.Context())
			cancel()
			gt.Check(t, c.Reach(now, 10))
			if c.Reach(now, 20) == nil {
				t.Fatal("the wait for 20 ended while a result stood at 10")
			}
			waited := make(chan error)
			go func() { waited <- c.WaitFor(t.Context(), 20) }()
			release(session, id, q)
			session.AnswerAwaits(40)
			gt.Check(t, gt.Receive(t, waited))
		})
	}
}

func TestNothingWaitsForAPositionThatANewHistoryLacks(t *testing.T) {
	t.Parallel()
	loseAPosition(t, true)
}

func TestNothingWaitsForAPositionThatAnOutageLost(t *testing.T) {
	t.Parallel()
	loseAPosition(t, false)
}

func loseAPosition(t *testing.T, newHistory bool) {
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	first := c.Subscribe(client.Query{SQL: "q", After: 500})
	session := n.Session()
	gt.Expect[delivery.Subscription](session)
	session.Sink.Flush(gt.History, 400, 0)
	history, position := gt.History, client.Position(400)
	if newHistory {
		history, position = history+1, 300
	} else {
		c.expect(c.marks, "stale")
		testkit.Eventually(t, "the client is live again", func() bool {
			session.Sink.Flush(history, 400, 0)
			return len(c.marks) > 0
		})
	}
	session.Sink.Flush(history, position, 0)
	for asked := (delivery.Subscription{}); asked.ID == 0 && newHistory; {
		if asked, _ = gt.Expect[any](session).(delivery.Subscription); asked.After != 0 {
			t.Fatalf("it still asks for a result after %s", asked.After)
		}
	}
	later := c.Subscribe(client.Query{SQL: "later", After: 500})
	if !newHistory {
		testkit.Eventually(t, "both queries end", func() bool {
			session.Sink.Flush(history, position, 0)
			return errors.Is(first.Result().Err, client.ErrLostPosition) && errors.Is(later.Result().Err, client.ErrLostPosition)
		})
	}
	for asked := (delivery.Subscription{}); asked.SQL != "later" && newHistory; {
		if asked, _ = gt.Expect[any](session).(delivery.Subscription); asked.After != 0 {
			t.Fatalf("a later query asks for a result after %s", asked.After)
		}
	}
	waited := make(chan error, 2)
	go func() { waited <- c.WaitFor(t.Context(), 500) }()
	go func() { waited <- c.Reach(t.Context(), 500) }()
	testkit.Eventually(t, "both waits end", func() bool {
		session.Sink.Flush(history, position, 0)
		return len(waited) == 2
	})
	for range 2 {
		if err := <-waited; !errors.Is(err, client.ErrLostPosition) {
			t.Errorf("a wait gave %v", err)
		}
	}
}

func TestAWaitEndsIfLiveResultsStayShortOfItsPosition(t *testing.T) {
	t.Parallel()
	n := gt.Start(t)
	c := start(t, client.Config{}, n)
	waited := make(chan error, 1)
	go func() { waited <- c.WaitFor(t.Context(), 500) }()
	session := n.Session()
	testkit.Eventually(t, "the wait ends", func() bool {
		session.Sink.Flush(gt.History, 400, 0)
		return len(waited) > 0
	})
	if err := <-waited; !errors.Is(err, client.ErrLostPosition) {
		t.Errorf("the wait gave %v", err)
	}
}
