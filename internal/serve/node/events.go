package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/watch"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	errConnectionEnded = &client.Error{Code: string(codeCannotConnectNow), Message: "this node is stopping or is not up to date with the database: ask again"}
	errStreamExpired   = &client.Error{Code: string(sqlerr.InvalidAuthorization), Message: sqlerr.From(gateway.ErrExpired).Message}
)

// serveEvents streams server-sent events: one query's whole results, or the edits of several.
func (n *node) serveEvents(w http.ResponseWriter, r *http.Request) {
	n.serveAsClient(w, r, 0, readSubscription, func(ctx context.Context, call *call) {
		if call.edits {
			streamEdits(ctx, w, call, gateway.SealOf(ctx, call.who, call.statements()))
			return
		}
		stream := &eventStream{response: w, lines: watch.NewJSON(w), call: call}
		_ = watch.Run(ctx, call.config, call.queries[0], stream) // The stream has had any error.
		if errors.Is(context.Cause(ctx), errInputEnded) {
			_ = stream.fail(errInputEnded)
		}
	})
}

func readSubscription(r *http.Request, body []byte, call *call) (err error) {
	var query client.Query
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	isJSON := kind == "application/json"
	call.edits = isJSON
	r.Body = io.NopCloser(bytes.NewReader(body))
	defer func() { r.Body, r.Form, r.PostForm = http.NoBody, nil, nil }() // The request lasts as long as its stream.
	bad := func(format string, args ...any) error { return sqlerr.New(sqlerr.ProtocolViolation, format, args...) }
	if err := r.ParseForm(); err != nil {
		return bad("%v: encode each value, as curl's --data-urlencode does", err)
	}
	for name, values := range r.Form {
		switch name {
		case "sql":
			query.SQL = strings.Clone(values[0])
		case "param":
			for _, value := range values {
				query.Params = append(query.Params, client.Text(strings.Clone(value)))
			}
		case "after":
			if err := query.After.UnmarshalText([]byte(values[0])); err != nil {
				return bad("after: %v", err)
			}
		// It is off unless the URL asks. client.Config.Merge has what it gains and when to ask, from journal/merge.md.
		case "merge":
			if call.config.Merge, err = strconv.ParseBool(values[0]); err != nil {
				return bad("merge is %q, and must be true or false", values[0])
			}
		case "edits":
			if call.edits, err = strconv.ParseBool(values[0]); err != nil {
				return bad("edits is %q, and must be true or false", values[0])
			}
		default:
			return bad("%q is none of sql, param, after, merge and edits", name)
		}
	}
	if id := r.Header.Get("Last-Event-ID"); id != "" && call.edits {
		if call.from, err = parseEventID(id); err != nil {
			return err
		}
	}
	if isJSON {
		if !call.edits || r.Form.Has("sql") || r.Form.Has("param") || r.Form.Has("after") {
			return bad("a body of JSON holds the queries and after, and is answered with edits")
		}
		return readQueries(r, body, call)
	}
	if len(r.Form["sql"]) != 1 {
		return bad("give one query, as sql, or several as JSON")
	}
	call.queries = []client.Query{query}
	return nil
}

// eventStream holds its headers back until the first event, so that an error gets its HTTP status.
type eventStream struct {
	response http.ResponseWriter
	lines    watch.View
	*call
	started bool
}

// Impatient implements watch.ImpatientView, so that a refusal gets its HTTP status.
func (*eventStream) Impatient() {}

// Remote implements watch.RemoteView, since a caller may read slowly, and a paused node marks nothing.
func (*eventStream) Remote() {}

func (s *eventStream) Show(event *watch.Event) error {
	if s.expired() { // The client may hold steps from before.
		return s.fail(errStreamExpired)
	}
	if event.Rows != nil && !s.memory.keepRows(event.Rows) {
		return s.fail(errNoStreamMemory)
	}
	return s.write(event)
}

func (s *eventStream) fail(err *client.Error) error {
	return cmp.Or(s.write(&watch.Event{Kind: "error", Err: err}), error(err))
}

func (s *eventStream) write(event *watch.Event) error {
	defer s.memory.settle()
	if !s.started && event.Err != nil {
		writeFailure(s.response, event.Err)
		return nil
	}
	if !s.started {
		s.started = true
		setStreamHeaders(s.response)
	}
	fmt.Fprintf(s.response, "event: %s\ndata: ", event.Kind)
	err := s.lines.Show(event)
	fmt.Fprintln(s.response)
	return cmp.Or(err, http.NewResponseController(s.response).Flush())
}

func setStreamHeaders(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back.
}
