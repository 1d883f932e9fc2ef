package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// lingerLimit is how long a single answer may take after the end of its input. Only a write tells a caller
	// that has gone from one that has closed its half of the socket. A stream gets no such time, since that is how each ends.
	lingerLimit = 5 * time.Second
	// A body may be a list of empty items, each of which becomes a struct in a slice that grows.
	decodedPerItem = 96
	decodedPerByte = 32
)

var errInputEnded = &client.Error{
	Code: string(codeCannotConnectNow), Message: "the caller closed its half of the socket before the answer was complete: ask again",
}

// call is a user's request over plain HTTP.
type call struct {
	config  client.Config
	queries []client.Query
	memory  *streamMemory
	who     delivery.Identity
	expires time.Time
	// edits is set for a stream of edits, and from if that goes on after an event.
	edits bool
	from  *eventID
}

func (c *call) expired() bool { return !c.expires.IsZero() && !time.Now().Before(c.expires) }

func (c *call) statements() []protocol.Request {
	statements := make([]protocol.Request, len(c.queries))
	for i, query := range c.queries {
		statements[i] = protocol.Request{SQL: query.SQL, Params: query.Params}
	}
	return statements
}

// decoder fills in a call's queries from its request.
type decoder func(r *http.Request, body []byte, call *call) error

// serveAsClient checks a request's token, has its body decoded, and has it answered by a client that connects once.
//
// That is an ordinary client of this node's own gateway. That costs two more sockets and a copy of the
// result, and leaves tokens, quotas, limits and staleness with the one implementation that they have.
func (n *node) serveAsClient(w http.ResponseWriter, r *http.Request, linger time.Duration, decode decoder, answer func(context.Context, *call)) {
	c := new(call)
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(r.Context()))
	defer cancel(nil)
	defer context.AfterFunc(r.Context(), func() {
		if wait.Sleep(ctx, linger) == nil {
			cancel(errInputEnded)
		}
	})()

	token, grant, err := n.readToken(ctx, r)
	if err != nil {
		writeFailure(w, err)
		return
	}
	c.memory, c.who, c.expires = &streamMemory{account: gateway.SignIn(ctx, grant)}, grant.Identity, grant.Expires
	defer c.memory.release()
	c.config = client.Config{URLs: []string{"ws://" + n.clientAddress}, Token: token, NoSpare: true, Dial: n.dialOnce(gateway.Serving(ctx), c.memory)}
	err = c.read(r, decode)
	if c.memory.exhausted() {
		err = errNoStreamMemory
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	answer(ctx, c)
}

// readToken checks the token before the gateway does, since a stranger must not make the node hold a form of megabytes.
func (n *node) readToken(ctx context.Context, r *http.Request) (token string, grant auth.Grant, err error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return "", grant, sqlerr.New(sqlerr.InvalidAuthorization, "send the user's token in the header Authorization: Bearer JWT")
	}
	token = strings.TrimSpace(token)
	grant, err = n.verifier.Verify(ctx, token)
	return token, grant, err
}

// read keeps nothing of the body but the queries.
func (c *call) read(r *http.Request, decode decoder) error {
	body, err := io.ReadAll(c.memory.meter(r.Body))
	if err != nil {
		return sqlerr.New(sqlerr.ProtocolViolation, "cannot read the body: %v", err)
	}
	size := len(body) + len(r.URL.RawQuery)
	gateway.InPlace(r.Context(), size, func() {
		items := bytes.Count(body, []byte(",")) + bytes.Count(body, []byte("&"))
		if err = c.memory.Reserve(min(decodedPerItem*items, decodedPerByte*size)); err == nil {
			err = decode(r, body, c)
		}
		c.memory.keepQueries(c.queries)
	})
	return err
}

func (n *node) dialOnce(front *gateway.Gateway, memory *streamMemory) func(ctx context.Context, network, address string) (net.Conn, error) {
	var dialed atomic.Bool
	return func(ctx context.Context, network, address string) (net.Conn, error) {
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
}
