package client_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/live/delivery"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// It holds up every client of the program, and so is not parallel.
func TestAClientThatWaitsInLineWithALargeBatchIsMarked(t *testing.T) {
	n := gt.Start(t)
	o := start(t, client.Config{}, n)
	o.subscribe("q")
	session := n.Session()
	id := session.Answer(16, "a")
	o.expect(o.steps, "16 q:reset[a]")

	client.Turnstile <- struct{}{}
	release := sync.OnceFunc(func() { <-client.Turnstile })
	defer release()
	large := strings.Repeat("b", 2000)
	session.Send(delivery.Step{Position: 17, Resets: []delivery.Reset{{ID: id, Reason: delivery.ReasonInitial, Result: *gt.Result(large)}}})
	o.expect(o.marks, "stale")
	if len(o.steps) > 0 {
		t.Fatal("the step did not wait in line")
	}
	release()
	o.expect(o.steps, "17 q:reset["+large+"]")
}
