package node

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/watch"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// answerLimit bounds the wait for a position that never comes, or for a table that is being copied.
	answerLimit = 30 * time.Second
	maxQueries  = 100
	// halfCloseTime is how soon after its request a caller closes its half of the socket, if that is all that it means.
	halfCloseTime = 100 * time.Millisecond
)

var errNoAnswer = &client.Error{Code: string(codeCannotConnectNow), Message: fmt.Sprintf("there was no fresh answer within %s: ask again", answerLimit)}

type queryRequest struct {
	Queries []struct {
		SQL    string    `json:"sql"`
		Params []*string `json:"params"`
	} `json:"queries"`
	After client.Position `json:"after"`
}

// serveQuery answers several queries once, all at one position.
func (n *node) serveQuery(w http.ResponseWriter, r *http.Request) {
	n.serveAsClient(w, r, lingerLimit, readQueries, func(ctx context.Context, call *call) {
		history, results, err := n.askInTurn(ctx, r.Context(), call)
		if err == nil && call.expired() {
			err = errStreamExpired
		}
		if err != nil {
			writeFailure(w, err)
			return
		}
		writeResults(w, history, results)
	})
}

// askInTurn is askOnce with a place among the callers. A busy node does no work for one whose input has ended, since most such have gone.
func (n *node) askInTurn(ctx, input context.Context, call *call) (client.History, []client.Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, answerLimit, errNoAnswer)
	defer cancel()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	began := time.Now()
	defer context.AfterFunc(input, func() {
		if time.Since(began) > halfCloseTime && n.engine.IsBusy() {
			end(errInputEnded)
		}
	})()
	leave, err := n.callers.enter(ctx, call.who.Tenant+"\x00"+call.queries[0].SQL)
	defer leave()
	if err != nil {
		return 0, nil, err
	}
	return askOnce(ctx, call.config, call.queries)
}

func badBody(err error) error {
	if err == nil {
		return nil
	}
	return sqlerr.New(sqlerr.ProtocolViolation, `%v: want a body such as {"queries": [{"sql": "SELECT $1", "params": ["7"]}]}`, err)
}

func readQueries(_ *http.Request, body []byte, call *call) error {
	body, err := readJSON(bytes.NewReader(body), badBody)
	if err != nil {
		return err
	}
	var request queryRequest
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields() // An after in the wrong place would go unheeded.
	if err := decoder.Decode(&request); err != nil {
		return badBody(err)
	}
	if len(request.Queries) == 0 {
		return badBody(errors.New("no query"))
	} else if len(request.Queries) > maxQueries {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the limit is %d queries a request", maxQueries)
	}
	call.queries = make([]client.Query, len(request.Queries))
	for i, given := range request.Queries {
		params := slices.Repeat([]client.Cell{client.Null}, len(given.Params))
		for j, text := range given.Params {
			if text != nil {
				params[j] = client.Text(*text)
			}
		}
		call.queries[i] = client.Query{SQL: given.SQL, Params: params, After: request.After}
	}
	return nil
}

// askOnce waits until all queries are live together. A refusal is an error, since the caller may ask another node.
func askOnce(ctx context.Context, config client.Config, queries []client.Query) (client.History, []client.Result, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	changed := make(chan struct{}, 1)
	var history atomic.Uint64
	config.OnEvent = func(event *client.Event) {
		history.Store(uint64(event.History))
		if event.Kind == client.EventFailed {
			fail(event.Err)
		}
		for _, change := range event.Changes {
			if change.Err != nil {
				fail(&queryError{queryOf(&change), change.Err})
			}
		}
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	c, err := client.New(config)
	if err != nil {
		return 0, nil, err
	}
	defer c.Close()
	subscriptions := make([]*client.Subscription, len(queries))
	for i, query := range queries {
		subscriptions[i] = c.Subscribe(query)
	}
	for {
		select {
		case <-ctx.Done():
			return 0, nil, context.Cause(ctx)
		case <-changed:
		}
		before := history.Load() // Results never pass for those of a later history than their own.
		results := c.Results(subscriptions...)
		if before != 0 && !slices.ContainsFunc(results, func(r client.Result) bool { return r.State != client.Live }) {
			return client.History(before), results, nil
		}
	}
}

// writeResults goes row by row, since the JSON can be many times its result. Writes fail only if the caller has gone.
func writeResults(w http.ResponseWriter, history client.History, results []client.Result) {
	setJSONHeaders(w)
	out := bufio.NewWriterSize(w, 32<<10)
	encoder := json.NewEncoder(out)
	comma := func(i int) {
		if i > 0 {
			fmt.Fprint(out, ",")
		}
	}
	fmt.Fprintf(out, `{"position":"%s","history":"%d","results":[`, results[0].Position, uint64(history))
	for i, result := range results {
		comma(i)
		fmt.Fprint(out, `{"columns":[`)
		for j, column := range result.Columns {
			comma(j)
			_ = encoder.Encode(map[string]string{"name": column.Name, "type": column.Type})
		}
		fmt.Fprint(out, `],"rows":[`)
		for j, row := range result.Rows {
			comma(j)
			_ = encoder.Encode(watch.Nullable(row))
		}
		fmt.Fprint(out, "]}")
	}
	fmt.Fprintln(out, "]}")
	_ = out.Flush()
}
