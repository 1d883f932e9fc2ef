package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/serve/watch"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	errConnectionEnded = &client.Error{Code: string(codeCannotConnectNow), Message: "this node is stopping or is not up to date with the database: ask again"}
	errStreamExpired   = &client.Error{Code: string(sqlerr.InvalidAuthorization), Message: sqlerr.From(gateway.ErrExpired).Message}
)

// serveEvents streams one query's results as server-sent events, for trying a query with curl.
func (n *node) serveEvents(w http.ResponseWriter, r *http.Request) {
	var query client.Query
	read := func(config *client.Config) (err error) {
		config.Merge, query, err = readSubscription(r)
		return err
	}
	n.serveAsClient(w, r, read, func(config client.Config, memory *streamMemory, expires time.Time) {
		stream := &eventStream{response: w, lines: watch.NewJSON(w), memory: memory, expires: expires}
		_ = watch.Run(r.Context(), config, query, stream) // The stream has had any error.
	})
}

// serveAsClient checks a request's token, has its body read, and has it answered by a client that connects once.
//
// That is an ordinary client of this node's own gateway. That costs two more sockets and a copy of the
// result, and leaves tokens, quotas, limits and staleness with the one implementation that they have.
func (n *node) serveAsClient(w http.ResponseWriter, r *http.Request, read func(*client.Config) error, answer func(config client.Config, memory *streamMemory, expires time.Time)) {
	front := gateway.Serving(r.Context())
	memory := &streamMemory{budget: front.PlainMemory()}
	defer memory.release()
	r.Body = struct {
		io.Reader
		io.Closer
	}{memory.meter(r.Body), r.Body}
	token, expires, err := n.readToken(r)
	config := client.Config{URLs: []string{"ws://" + n.clientAddress}, Token: token}
	if err == nil {
		err = read(&config)
	}
	if memory.exhausted() {
		err = sqlerr.New(sqlerr.Code(errNoStreamMemory.Code), "%s", errNoStreamMemory.Message)
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	memory.keepRequest()
	gateway.CutOffAt(r.Context(), expires)
	var dialed atomic.Bool
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		// Going on elsewhere is for the caller, whose connection is to this node alone. An error with
		// no time to retry makes the client give up, and is the last event.
		if memory.exhausted() {
			return nil, errNoStreamMemory
		} else if dialed.Swap(true) {
			return nil, errConnectionEnded
		}
		conn, err := front.DialSelf(ctx, network, address)
		if err != nil {
			return nil, &client.Error{Code: string(sqlerr.InsufficientResources), Message: err.Error()}
		}
		if n.config.TLSCert != "" { // The client's own TLS would hide the meter from it.
			// The other end is this process's own listener, and the certificate need not name its address.
			conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		}
		return meteredConn{conn, memory, memory.meter(conn)}, nil
	}
	answer(config, memory, expires)
}

// readToken checks the token before the gateway does, since a stranger must not make the node hold a form of megabytes.
func (n *node) readToken(r *http.Request) (token string, expires time.Time, err error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return "", expires, sqlerr.New(sqlerr.InvalidAuthorization, "send the user's token in the header Authorization: Bearer JWT")
	}
	token = strings.TrimSpace(token)
	grant, err := n.verifier.Verify(r.Context(), token)
	return token, grant.Expires, err
}

func readSubscription(r *http.Request) (merge bool, query client.Query, err error) {
	bad := func(format string, args ...any) error { return sqlerr.New(sqlerr.ProtocolViolation, format, args...) }
	if err := r.ParseForm(); err != nil {
		return merge, query, bad("%v: encode each value, as curl's --data-urlencode does", err)
	}
	for name, values := range r.Form {
		switch name {
		case "sql":
			query.SQL = values[0]
		case "param":
			for _, value := range values {
				query.Params = append(query.Params, client.Text(value))
			}
		case "after":
			if err := query.After.UnmarshalText([]byte(values[0])); err != nil {
				return merge, query, bad("after: %v", err)
			}
		// It is off unless the URL asks. client.Config.Merge has what it gains and when to ask, from journal/merge.md.
		case "merge":
			if merge, err = strconv.ParseBool(values[0]); err != nil {
				return merge, query, bad("merge is %q, and must be true or false", values[0])
			}
		default:
			return merge, query, bad("%q is none of sql, param, after and merge", name)
		}
	}
	if len(r.Form["sql"]) != 1 {
		return merge, query, bad("give one query, as sql")
	}
	return merge, query, nil
}

// eventStream holds its headers back until the first event, so that an error gets its HTTP status.
type eventStream struct {
	response http.ResponseWriter
	lines    watch.View
	memory   *streamMemory
	expires  time.Time
	started  bool
}

// Impatient implements watch.ImpatientView, so that a refusal gets its HTTP status.
func (*eventStream) Impatient() {}

// Remote implements watch.RemoteView, since a caller may read slowly, and a paused node marks nothing.
func (*eventStream) Remote() {}

func (s *eventStream) Show(event *watch.Event) error {
	if !s.expires.IsZero() && !time.Now().Before(s.expires) { // The client may hold steps from before.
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
		writeFailure(s.response, sqlerr.New(sqlerr.Code(event.Err.Code), "%s", event.Err.Message))
		return nil
	}
	if !s.started {
		s.started = true
		s.response.Header().Set("Content-Type", "text/event-stream")
		s.response.Header().Set("Cache-Control", "no-store")
		s.response.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back.
	}
	fmt.Fprintf(s.response, "event: %s\ndata: ", event.Kind)
	err := s.lines.Show(event)
	fmt.Fprintln(s.response)
	return cmp.Or(err, http.NewResponseController(s.response).Flush())
}
