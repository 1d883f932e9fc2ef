package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/encode"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

type anyCursor struct{}

func (anyCursor) Cursor(*delivery.Reset, *delivery.Step) string { return "cursor" }

// served is a client on a fake clock with one live result. It cannot connect again.
type served struct {
	*pipedNodes
	subscription *client.Subscription
	encoder      encode.Encoder
	began        time.Time
}

func serveOne(t *testing.T, onEvent func(*client.Event)) *served {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	var dialed atomic.Bool
	c, err := client.New(client.Config{
		URLs: []string{"ws://a"}, Token: "token", OnEvent: onEvent,
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if dialed.Swap(true) {
				return neverAnswers(ctx)
			}
			return near, nil
		},
	})
	gt.Check(t, err)
	t.Cleanup(c.Close)
	listen(far)
	synctest.Wait() // After the hello, the first subscription keeps the id 1.
	s := &served{pipedNodes: &pipedNodes{t: t, client: c, first: far}, subscription: c.Subscribe(client.Query{SQL: "q"}), began: time.Now()}
	s.say(func(batch []byte) []byte {
		return s.progress(s.reset(s.progress(protocol.AppendPong(batch, clock, protocol.Ready))))
	})
	synctest.Wait()
	if state := s.subscription.Result().State; state != client.Live {
		t.Fatalf("the first result is %v", state)
	}
	return s
}

// progress moves the position on, and is fresh as of now.
func (s *served) progress(batch []byte) []byte {
	return s.encoder.AppendProgress(batch, gt.History, s.encoder.Position+1, 0, clock+time.Since(s.began))
}

func (s *served) reset(batch []byte) []byte {
	resets := []delivery.Reset{{ID: 1, Reason: delivery.ReasonInitial, Result: *gt.Result("a")}}
	batch, _, _, err := s.encoder.AppendStep(batch, &delivery.Step{History: gt.History, Position: s.encoder.Position + 1, Resets: resets}, anyCursor{})
	gt.Check(s.t, err)
	return batch
}

func TestTheMarkFollowsASlowEventLiveAtOnce(t *testing.T) {
	for name, next := range map[string]func(*served, []byte) []byte{
		"a step": (*served).reset,
		"a close": func(_ *served, batch []byte) []byte {
			return protocol.AppendClose(batch, protocol.NewError("57P03", "later", time.Minute))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var kinds []client.EventKind
				s := serveOne(t, func(e *client.Event) {
					kinds = append(kinds, e.Kind)
					if e.Kind == client.EventLive {
						time.Sleep(tooOld)
					}
				})
				time.Sleep(tooOld)
				s.say(func(batch []byte) []byte { return next(s, s.progress(batch)) })
				time.Sleep(2 * tooOld)
				s.client.Close()
				live := slices.Index(kinds, client.EventLive)
				if live < 0 || kinds[live+1] != client.EventStale {
					t.Errorf("got %v", kinds)
				}
			})
		})
	}
}

func TestChangedTellsOfTheMarkWhileACallbackIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy atomic.Bool
		s := serveOne(t, func(*client.Event) {
			if busy.Swap(false) {
				time.Sleep(2 * tooOld)
			}
		})
		changed := s.subscription.Changed()
		time.Sleep(time.Second)
		s.say(s.progress)
		synctest.Wait()
		fresh := time.Now()
		busy.Store(true)
		s.say(s.progress)
		gt.Receive(t, changed)
		if after, state := time.Since(fresh), s.subscription.Result().State; after != protocol.MarkAfter || state != client.Stale {
			t.Errorf("it changed to %v after %v", state, after)
		}
	})
}
