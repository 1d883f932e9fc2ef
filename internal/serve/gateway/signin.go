package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gobwas/ws"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/encode"
)

const (
	// handshakeBytes bounds the HTTP request that opens a WebSocket, cookies included.
	handshakeBytes = 64 << 10
	// signOfLifeEvery is how often a client whose resumes are arriving is sent an empty batch.
	signOfLifeEvery = 500 * time.Millisecond
)

var (
	errOrigin = ws.RejectConnectionError(ws.RejectionStatus(http.StatusForbidden), ws.RejectionReason("this origin is not allowed"))
)

func (c *connection) upgrade() error {
	if err := c.expectInput(c.gateway.config.Limits.Stall); err != nil {
		return err
	}
	var request, response bytes.Buffer
	c.socket.handshake = &handshake{socket: &c.socket, begin: c.leaveArrivals}
	_, err := ws.Upgrader{OnRequest: c.noteRequest, OnHeader: c.gateway.checkOrigin, Negotiate: c.negotiateDeflate}.Upgrade(struct {
		io.Reader
		io.Writer
	}{io.TeeReader(io.LimitReader(c.stream, handshakeBytes), &request), &response})
	c.socket.handshake.leave()
	c.socket.handshake = nil
	if c.gateway.config.HTTP != nil && isPlainHTTP(err) {
		c.servePlain(request.Bytes())
		return errEnded
	}
	if _, writeErr := response.WriteTo(c.stream); err != nil || writeErr != nil {
		return cmp.Or(err, writeErr)
	}
	c.input = newInput(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.upgraded = true
	return nil
}

func (g *Gateway) checkOrigin(header, origin []byte) error {
	if len(g.config.Origins) == 0 || string(header) != "Origin" {
		return nil
	}
	if slices.ContainsFunc(g.config.Origins, func(allowed string) bool { return plainOrigin(allowed) == plainOrigin(string(origin)) }) {
		return nil
	}
	return errOrigin
}

// plainOrigin spells an origin as browsers do: in lower case, and without its scheme's default port.
func plainOrigin(origin string) string {
	origin = strings.ToLower(origin)
	switch scheme, _, _ := strings.Cut(origin, ":"); scheme {
	case "http":
		return strings.TrimSuffix(origin, ":80")
	case "https":
		return strings.TrimSuffix(origin, ":443")
	}
	return origin
}

// signIn opens the engine's session. It checks the token before it reads anything that is resumed,
// so a stranger can make the node hold only a token's worth of memory.
func (c *connection) signIn(ctx context.Context) error {
	hello, err := c.readHello(ctx)
	if err != nil {
		return err
	}
	c.leaveSpares()
	if c.gateway.load.Load().TurnAway {
		return errOverloaded
	}
	who, err := c.checkToken(ctx, hello.Token, hello.History != 0)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.acceptTokens(1)
	c.mu.Unlock()
	options := delivery.Options{Merge: hello.Merge, Congested: c.congested, MakeRoom: c.socket.memory.makeRoom}
	if hello.History != 0 {
		if options.Resume, err = c.readResume(&hello); err != nil {
			return err
		}
		c.gateway.metrics.resumed.Inc()
	} else if hello.Resumes > 0 {
		return protocol.Violation("a hello with no history resumes subscriptions")
	}
	if rouse := c.gateway.config.Rouse; rouse != nil && !rouse() {
		return errShutdown
	}
	session, err := c.gateway.config.Engine.Open(who, options, c)
	if err == nil {
		c.opened(session)
	}
	return err
}

// readHello answers the pings that come first, all within the deadline that upgrade set, unless the connection is a spare.
func (c *connection) readHello(ctx context.Context) (hello protocol.Request, err error) {
	for err == nil && hello.Kind != protocol.RequestHello {
		err = c.input.next(tokenBytes, func(request protocol.Request, err error) error {
			switch hello = request; {
			case errors.Is(err, protocol.ErrTooLong):
				return errTokenTooLong
			case err != nil || request.Kind == protocol.RequestHello:
				return err
			case request.Kind == protocol.RequestWatch:
				return c.watch(request.Node)
			case request.Kind != protocol.RequestPing:
				return protocol.Violation("request %d came before the hello", request.Kind)
			}
			c.pong()
			return nil
		})
		if err == nil && hello.Kind != protocol.RequestHello {
			err = c.standBy(ctx)
		}
	}
	return hello, err
}

// readResume reads what follows a hello. The engine does not know the connection yet, so nothing
// else uses its encoder or its subscriptions.
func (c *connection) readResume(hello *protocol.Request) (*delivery.Resume, error) {
	c.encoder = encode.Encoder{History: hello.History, Position: hello.Position, CommitMicros: hello.CommitMicros}
	c.encoder.Summaries = map[uint32]*protocol.Summary{}
	resume := &delivery.Resume{History: hello.History, Position: hello.Position, CommitMicros: hello.CommitMicros}
	// The client's ping waits behind its resumes, so on a slow link it would hear nothing.
	spoke := time.Now()
	c.socket.onInput = func() {
		if time.Since(spoke) >= signOfLifeEvery {
			spoke = time.Now()
			c.reply(newBatch())
			_ = c.expectInput(c.gateway.config.Limits.Stall) // If that fails, so does the next read.
		}
	}
	defer func() { c.socket.onInput = nil }()
	limits := &c.gateway.config.Limits
	add := func(request protocol.Request, err error) error {
		return c.addResumed(resume, &request, hello.Recall, err)
	}
	for range hello.Resumes {
		if err := c.expectInput(limits.Stall); err != nil {
			return nil, err
		}
		if err := c.input.next(limits.requestBytes(), add); err != nil {
			return nil, err
		}
	}
	return resume, nil
}

// addResumed takes a request together with the error from reading it, as handle does.
func (c *connection) addResumed(resume *delivery.Resume, request *protocol.Request, recall bool, readErr error) error {
	if request.Kind != protocol.RequestResume {
		return cmp.Or(readErr, protocol.Violation("request %d came in place of a resume", request.Kind))
	}
	if admitted, err := c.admit(request, readErr); !admitted {
		return err
	}
	reason, newToken := c.checkCursor(request, resume.History, resume.Position)
	resume.Reset = cmp.Or(resume.Reset, reason)
	if request.Summary != nil {
		c.encoder.Summaries[request.ID] = request.Summary
	}
	id, hash, cursor := request.ID, request.Hash, splitCursor(request.Cursor)
	resume.Subscriptions = append(resume.Subscriptions, delivery.Resumed{
		Subscription: subscriptionOf(request),
		NewToken:     newToken,
		Stale:        cursor.stale,
		Binding:      cursor.binding,
		Holds: func(result *delivery.Result) bool {
			holds := encode.Hash(result) == hash
			if holds && recall {
				encode.Held(newBatch, id, result, c.reply)
			}
			return holds
		},
	})
	return nil
}
