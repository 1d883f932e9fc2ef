package conformance

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/format/protocol"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// goDriver drives the Go client, in the test's own process.
type goDriver struct {
	t             *testing.T
	emit          func(report)
	client        *client.Client
	subscriptions map[string]*client.Subscription
	tokens        chan string
}

func driveGo(t *testing.T, emit func(report)) func(command) {
	return (&goDriver{t: t, emit: emit, subscriptions: map[string]*client.Subscription{}, tokens: make(chan string, 16)}).do
}

func (d *goDriver) do(c command) {
	position, _ := client.ParsePosition(c.Position)
	switch c.Do {
	case "start":
		d.start(c)
	case "subscribe":
		query := client.Query{SQL: c.SQL, After: position}
		for _, param := range c.Params {
			cell := client.Null
			if param != nil {
				cell = client.Text(*param)
			}
			query.Params = append(query.Params, cell)
		}
		d.subscriptions[c.SQL] = d.client.Subscribe(query)
	case "close":
		d.subscriptions[c.SQL].Close()
	case "show":
		if result := d.subscriptions[c.SQL].Result(); result.Err != nil {
			d.emit(report{shown, "error " + classify(result.Err)})
		} else {
			d.emit(report{shown, fmt.Sprint(result.State, " ", result.Position, " ", titles(result.Rows))})
		}
	case "waitFor":
		go func() {
			if d.client.WaitFor(d.t.Context(), position) == nil {
				d.emit(report{reached, c.Position})
			}
		}()
	case "waitForWrite":
		outcomes := map[error]string{nil: "done", client.ErrLostWrite: "lost", client.ErrUnknownWrite: "unknown"}
		go func() { d.emit(report{reached, outcomes[d.client.WaitForWrite(d.t.Context(), c.Receipt)]}) }()
	case "receiptSql":
		d.emit(report{shown, client.ReceiptSQL})
	case "setToken":
		d.client.SetToken(c.Token)
	case "giveToken":
		d.tokens <- c.Token
	case "disconnect":
		d.client.Disconnect()
	case "reconnect":
		d.client.Reconnect()
	}
}

func (d *goDriver) start(c command) {
	config := client.Config{URLs: c.URLs, Token: c.Token, Merge: c.Merge, OnEvent: d.onEvent}
	if c.Token == "" {
		config.RefreshToken = d.askForToken
	}
	var err error
	d.client, err = client.New(config)
	gt.Check(d.t, err)
	d.t.Cleanup(d.client.Close)
}

func (d *goDriver) askForToken(ctx context.Context) (string, error) {
	d.emit(report{asks, "token"})
	select {
	case token := <-d.tokens:
		if token != "" {
			return token, nil
		}
	case <-ctx.Done():
	}
	return "", errors.New("the identity provider is down")
}

func (d *goDriver) onEvent(e *client.Event) {
	switch e.Kind {
	case client.EventStep:
		text := e.Position.String()
		if e.Replayed {
			text += " replayed"
		}
		if e.First != 0 {
			text += " from " + e.First.String()
		}
		if ms := e.CommitTime.UnixMilli(); ms > 0 {
			text += fmt.Sprint(" at ", ms)
		}
		for _, change := range e.Changes {
			text += fmt.Sprintf(" %s:%s%s", change.Subscription.Query().SQL, change.Kind, titles(change.Rows))
		}
		d.emit(report{steps, text})
	case client.EventFailed:
		d.emit(report{steps, "failed " + classify(e.Err)})
	case client.EventStale, client.EventLive:
		d.emit(report{marks, string(e.Kind)})
	case client.EventDisconnected:
		d.emit(report{drops, classify(e.Err)})
	}
}

func classify(err error) string {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e.Code
	}
	if errors.Is(err, protocol.ErrViolation) {
		return "violation"
	}
	return "other"
}

func titles(rows []client.Row) string {
	texts := make([]string, len(rows))
	for i, row := range rows {
		texts[i] = row[0].Text
		if row[0].Null {
			texts[i] = "null"
		}
	}
	return fmt.Sprint(texts)
}
