package gateway_test

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

func TestARefreshDoesNotExtendTheStepsOfTheFormerToken(t *testing.T) {
	t.Parallel()
	expires := time.Now().Add(4 * time.Second).Truncate(time.Second)
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann", "exp", expires.Unix()))
	session.Busy.Store(true)
	p.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(t, "bob")})
	gt.Expect[delivery.Identity](session)
	time.Sleep(time.Until(expires))
	session.Send(gt.Prepend(10, "ann's", 1))
	if e := p.expectClose("57P03"); e.RetryAfter == 0 {
		t.Error("a client with a good token got no time to retry")
	}
}

func TestARefreshIsAcceptedAfterTheLastStepOfTheFormerToken(t *testing.T) {
	t.Parallel()
	p, session := signIn(t, gt.Start(t), gt.Token(t, "ann"))
	p.expect(protocol.RecordAccept)
	session.Busy.Store(true)
	for _, user := range []string{"bob", "cat"} {
		p.send(protocol.Request{Kind: protocol.RequestRefresh, Token: gt.Token(t, user)})
		gt.Expect[delivery.Identity](session)
	}
	session.Sink.Step(new(gt.Prepend(10, "ann's", 1)))
	session.Send(delivery.Step{Position: 10, Refreshes: 2})
	p.expect(protocol.RecordStep)
	p.expect(protocol.RecordAccept)
	p.expect(protocol.RecordAccept)
}

func TestAnAcceptComesInOneBatchWithItsCursors(t *testing.T) {
	t.Parallel()
	n, refreshed := gt.Start(t), gt.Token(t, "ann", "fva", 2)
	p, session := signIn(t, n, gt.Token(t, "ann", "fva", 1))
	p.subscribe(1, "q")
	session.Answer(100, "a")
	p.expect(protocol.RecordStep)
	session.Busy.Store(true)
	p.send(protocol.Request{Kind: protocol.RequestRefresh, Token: refreshed})
	gt.Expect[delivery.Identity](session)
	session.Sink.Step(&delivery.Step{History: gt.History, Position: 100, Refreshes: 1, Kept: []uint32{1}})
	if p.expect(protocol.RecordAccept); len(p.batch) == 0 {
		t.Fatal("the accept came alone, so a close could part it from its cursors")
	}
	cursor := p.expect(protocol.RecordCursor).Cursor

	p = dial(t, n, nil)
	p.send(protocol.Request{Kind: protocol.RequestHello, Token: refreshed, History: gt.History, Position: 100, Resumes: 1})
	p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q", Cursor: cursor})
	if reason := n.Session().Options.Resume.Reset; reason != "" {
		t.Errorf("a resume with the accepted token gets the reset %s", reason)
	}
}

func TestACursorCarriesItsBinding(t *testing.T) {
	t.Parallel()
	const binding = "some binding"
	bindings := map[uint32]delivery.Binding{1: binding}
	for name, step := range map[string]delivery.Step{
		"reset": {Position: 200, Resets: []delivery.Reset{{ID: 1, Reason: delivery.ReasonSchema, Binding: binding}}},
		"stale": {Position: 200, Stale: []uint32{1}, Bindings: bindings},
		"kept":  {Position: 200, Kept: []uint32{1}, Bindings: bindings},
	} {
		t.Run(name, func(t *testing.T) {
			n := gt.Start(t)
			p, session := signIn(t, n, gt.Token(t, "ann"))
			p.subscribe(1, "q")
			session.Answer(100, "a")
			p.expect(protocol.RecordStep)
			session.Send(step)
			var cursor string
			if step.Resets != nil {
				cursor = p.expect(protocol.RecordStep).Items[0].Cursor
			} else {
				if step.Stale != nil {
					p.expect(protocol.RecordStep)
				}
				cursor = p.expect(protocol.RecordCursor).Cursor
			}

			p = dial(t, n, nil)
			p.send(protocol.Request{Kind: protocol.RequestHello, Token: gt.Token(t, "ann"), History: gt.History, Position: 200, Resumes: 1})
			p.send(protocol.Request{Kind: protocol.RequestResume, ID: 1, SQL: "q", Cursor: cursor})
			resume := n.Session().Options.Resume
			if got := resume.Subscriptions[0]; resume.Reset != "" || got.Stale != (step.Stale != nil) || got.Binding != binding {
				t.Errorf("got %+v", resume)
			}
		})
	}
}
