package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/client"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// observed is a client whose events are kept as text.
type observed struct {
	*client.Client
	t testing.TB
	// steps has steps and failures, marks has stale and live, and drops has disconnections.
	steps, marks chan string
	drops        chan error
}

func start(t *testing.T, config client.Config, nodes ...*gt.Node) *observed {
	t.Helper()
	o := &observed{t: t, steps: make(chan string, 4096), marks: make(chan string, 4096), drops: make(chan error, 4096)}
	for _, n := range nodes {
		config.URLs = append(config.URLs, n.URL)
	}
	if config.Token == "" && config.RefreshToken == nil {
		config.Token = gt.Token(t, "ann")
	}
	config.OnEvent = o.record
	var err error
	o.Client, err = client.New(config)
	gt.Check(t, err)
	t.Cleanup(o.Close)
	return o
}

func (o *observed) record(e *client.Event) {
	switch e.Kind {
	case client.EventStep:
		text := fmt.Sprint(uint64(e.Position))
		if e.Replayed {
			text += " replayed"
		}
		for _, change := range e.Changes {
			text += fmt.Sprintf(" %s:%s%s", change.Subscription.Query().SQL, change.Kind, titles(change.Rows))
		}
		o.steps <- text
	case client.EventFailed:
		o.steps <- "failed: " + e.Err.Error()
	case client.EventStale, client.EventLive:
		o.marks <- string(e.Kind)
	case client.EventDisconnected:
		o.drops <- e.Err
	}
}

func titles(rows []client.Row) string {
	var texts []string
	for _, row := range rows {
		texts = append(texts, row[0].Text)
	}
	return "[" + strings.Join(texts, " ") + "]"
}

func (o *observed) subscribe(sql string) *client.Subscription {
	return o.Subscribe(client.Query{SQL: sql})
}

func (o *observed) expect(from chan string, want string) {
	o.t.Helper()
	if got := gt.Receive(o.t, from); got != want {
		o.t.Fatalf("got %q, want %q", got, want)
	}
}
