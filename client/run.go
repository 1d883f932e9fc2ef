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

const (
	// maxTokenRefusals is how many fresh tokens in a row a node may refuse before the client gives up.
	maxTokenRefusals = 3
	// A token older than freshTokenAge may have expired while it waited for a busy node.
	freshTokenAge = 2 * time.Second
)

// run is the client's goroutine. It makes one connection after another until the client ends.
func (c *Client) run(ctx context.Context) {
	defer close(c.done)
	refusals := 0
	var next *link // the one that the last session moved to
	for {
		a := attempt{link: next}
		if next == nil {
			a = c.connect(ctx)
		} else {
			a.node, next = next.node, nil
		}
		n, err := a.node, a.err
		var s *session
		if err == nil {
			s = &session{client: c, node: n, link: a.link}
			if err = s.serve(ctx); s.serving {
				refusals, c.wantReset = 0, errors.Is(err, protocol.ErrViolation)
				c.nodes.lost()
			}
		}
		if moved, ok := errors.AsType[*move](err); ok {
			next, err = moved.to, moved.why
		}
		if ctx.Err() != nil {
			if next != nil {
				_ = next.drop(ErrClosed)
			}
			c.finish(ErrClosed)
			return
		}
		if e := finalError(err); e != nil {
			if c.hasFreshToken() {
				refusals++
			}
			if refusals == maxTokenRefusals || !c.forgetToken(e, s) {
				c.finish(e)
				c.emit(Event{Kind: EventFailed, URL: n.url, Err: e})
				return
			}
		}
		if errors.Is(err, errOffline) {
			c.nodes.preferred = n
		} else if next == nil {
			c.nodes.failed(n, err, s != nil && s.serving, time.Now())
		}
		c.emit(Event{Kind: EventDisconnected, URL: n.url, Err: err})
	}
}

// finalError is nil unless err says that trying again would not help.
func finalError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok && e.RetryAfter == 0 {
		return e
	}
	return nil
}

func (c *Client) hasFreshToken() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.tokenSetAt) < freshTokenAge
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

// open makes the session's link the client's, and sends the hello.
func (s *session) open() error {
	c, timing := s.client, &s.link.timing
	s.opened, s.heard = time.Now(), time.Now()
	s.slowness = timing.TCP + timing.TLS + timing.Upgrade

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.offline {
		return errOffline
	}
	s.decoder = protocol.Decoder{History: c.history, Position: c.position, CommitMicros: c.commitMicros}
	s.ping(s.heard)
	c.link = s.link
	c.sayHello()
	return nil
}

func (c *Client) ensureToken(ctx context.Context) error {
	c.fetchingToken.Lock()
	defer c.fetchingToken.Unlock()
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
