package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/serve/protocol"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

var (
	errOffline = errors.New("the client was taken offline")
	errSilent  = errors.New("the node is silent")
)

// maxTokenRefusals is how many tokens in a row a node may refuse before the client gives up.
const maxTokenRefusals = 3

// run is the client's goroutine. It makes one connection after another until the client ends.
func (c *Client) run(ctx context.Context) {
	defer close(c.done)
	refusals := 0
	for {
		n, at := c.nodes.next()
		s, err := c.connect(ctx, n, at)
		if err == nil {
			err = s.serve(ctx)
			if s.serving {
				refusals, c.wantReset = 0, errors.Is(err, protocol.ErrViolation)
				c.nodes.lost(err, time.Now())
			}
		}
		if ctx.Err() != nil {
			c.finish(ErrClosed)
			return
		}
		if e, ok := errors.AsType[*Error](err); ok && e.RetryAfter == 0 {
			if refusals++; refusals == maxTokenRefusals || !c.forgetToken(e, s) {
				c.finish(e)
				c.emit(Event{Kind: EventFailed, URL: n.url, Err: e})
				return
			}
		}
		c.planNext(n, err)
		c.emit(Event{Kind: EventDisconnected, URL: n.url, Err: err})
	}
}

func (c *Client) planNext(n *node, err error) {
	if moved, ok := errors.AsType[*fresherNode](err); ok {
		c.nodes.preferred = moved.node
	} else if errors.Is(err, errOffline) {
		c.nodes.preferred = n
	} else {
		c.nodes.failed(n, err, time.Now())
	}
}

// forgetToken reports whether a new token may mend the error that ended a session, and if so sees
// to it that the next one gets one.
func (c *Client) forgetToken(e *Error, s *session) bool {
	if s == nil || e.Code != string(sqlerr.InvalidAuthorization) || c.config.RefreshToken == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.token = ""
	return true
}

func (c *Client) finish(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = err
	for _, s := range c.subscriptions {
		s.end(err)
	}
}

// connect waits until the client is online and the time has come, and signs in at n.
func (c *Client) connect(ctx context.Context, n *node, at time.Time) (*session, error) {
	s := &session{client: c, node: n}
	dialed := make(chan error, 1)
	// The dial has a goroutine of its own so that this one can mark results stale meanwhile. It also
	// keeps the handshake's large stack out of a goroutine that lives long.
	go func() { dialed <- s.open(ctx, at) }()
	for {
		var turnsStale <-chan time.Time
		if left := c.markStaleness(time.Now()); left > 0 {
			turnsStale = time.After(left)
		}
		select {
		case err := <-dialed:
			if err != nil {
				return nil, err
			}
			return s, nil
		case <-turnsStale:
		}
	}
}

// open makes the session's link and sends the hello.
func (s *session) open(ctx context.Context, at time.Time) error {
	c := s.client
	if err := c.waitOnline(ctx, at); err != nil {
		return err
	}
	if err := c.ensureToken(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.node.dialTimeout())
	defer cancel()
	start := time.Now()
	l, err := c.dial(ctx, s.node.url)
	if err != nil {
		return err
	}
	s.link, s.heard = l, time.Now()
	s.patience = max(minPatience, s.heard.Sub(start))

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.offline {
		return l.drop(errOffline)
	}
	s.decoder = protocol.Decoder{History: c.history, Position: c.position, CommitMicros: c.commitMicros}
	s.ping(s.heard)
	c.link = l
	c.sayHello()
	return nil
}

func (c *Client) waitOnline(ctx context.Context, at time.Time) error {
	for {
		c.mu.Lock()
		offline := c.offline
		c.mu.Unlock()
		var due <-chan time.Time
		if !offline {
			if !time.Now().Before(at) {
				return nil
			}
			due = time.After(time.Until(at))
		}
		select {
		case <-due:
		case <-c.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) ensureToken(ctx context.Context) error {
	c.mu.Lock()
	missing := c.token == "" && c.config.RefreshToken != nil
	c.mu.Unlock()
	if !missing {
		return nil
	}
	return c.refreshToken(ctx)
}

func (c *Client) refreshToken(ctx context.Context) error {
	token, err := c.config.RefreshToken(ctx)
	if err != nil {
		return fmt.Errorf("get a token: %w", err)
	}
	c.SetToken(token)
	return nil
}

// sayHello tells a new link all that the client holds and wants. It needs mu.
func (c *Client) sayHello() {
	var held, loading []*Subscription
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		if s := c.subscriptions[id]; s.held() {
			held = append(held, s)
		} else if s.retry == nil {
			loading = append(loading, s)
		}
	}
	c.send(&protocol.Request{
		Kind: protocol.RequestHello, Token: c.token, Merge: c.config.Merge,
		History: c.history, Position: c.position, CommitMicros: c.commitMicros, Resumes: len(held),
	})
	for _, s := range held {
		s.resume()
	}
	for _, s := range loading {
		s.subscribe()
	}
	for _, w := range c.waiters {
		c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: w.position})
	}
}
