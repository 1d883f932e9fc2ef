package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/memory"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
	"github.com/fanlight/fanlight/internal/serve/watch"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func callUntil(expires time.Time) *call {
	return &call{memory: streamOf(gateway.NewBudget(new(memory.Node), memory.Streams, 1<<20, 0)), expires: expires}
}

func TestAStreamWhoseQueryIsRefusedGets503(t *testing.T) {
	n, response, ended := gt.Start(t), httptest.NewRecorder(), make(chan error, 1)
	config := client.Config{URLs: []string{n.URL}, Token: gt.Token(t, "ann")}
	stream := &eventStream{response: response, lines: watch.NewJSON(response), call: callUntil(time.Time{})}
	go func() { ended <- watch.Run(t.Context(), config, client.Query{SQL: "q"}, stream) }()
	session := n.Session()
	refusal := delivery.End{ID: gt.Expect[delivery.Subscription](session).ID, Err: &sqlerr.Error{Code: sqlerr.InsufficientResources, Message: "no room"}, RetryAfter: time.Second}
	session.Send(delivery.Step{Position: 10, Ends: []delivery.End{refusal}})
	if err := gt.Receive(t, ended); err == nil || response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "no room") {
		t.Errorf("the stream ended with %v, and answered %d %s", err, response.Code, response.Body)
	}
}

func TestAStreamShowsNoStepAfterItsTokenHasExpired(t *testing.T) {
	response := httptest.NewRecorder()
	stream := &eventStream{response: response, lines: watch.NewJSON(response), call: callUntil(time.Now()), started: true}
	err := stream.Show(&watch.Event{Kind: "update", Rows: []client.Row{{client.Text("late")}}})
	if body := response.Body.String(); err == nil || !strings.Contains(body, "28000") || strings.Contains(body, "late") {
		t.Errorf("the stream ended with %v after %s", err, body)
	}
}
