package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

var (
	errOffline = errors.New("the client was taken offline")
	errSilent  = errors.New("the node is silent")
)

// run is the client's goroutine. It makes one connection after another until the client ends.
func (c *Client) run(ctx context.Context) {
	defer close(c.done)
	c.joinPulse()
	defer c.leavePulse()
	var next *link    // the one that the last session moved to
	var spared *spare // that of the last session, if its node was lost
	defer func() {
		if spared != nil {
			spared.close()
		}
	}()
	for {
		a := attempt{link: next}
		if next == nil {
			a, spared = c.connect(ctx, spared), nil
		} else {
			a.node, next = next.node, nil
		}
		n, err := a.node, a.err
		var s *session
		if err == nil {
			s = &session{client: c, node: n, link: a.link}
			err = s.serve(ctx)
			c.learn(s, err)
		}
		if s != nil {
			spared = s.bequeath(err)
		}
		if moved, ok := errors.AsType[*move](err); ok {
			next, err = moved.to, moved.why
		}
		if ctx.Err() != nil {
			if next != nil {
				_ = next.drop(ErrClosed)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.finish(ErrClosed)
			return
		}
		if e := finalError(err); e != nil && c.giveUp(e, s) {
			c.emit(Event{Kind: EventFailed, URL: n.url, Err: e})
			return
		}
		if errors.Is(err, errOffline) {
			c.nodes.preferred = n
		} else if next == nil {
			c.nodes.failed(n, err, s != nil && s.serving, time.Now())
		}
		c.report(Event{Kind: EventDisconnected, URL: n.url, Err: err, Answered: s != nil && s.answered})
	}
}

// learn draws from a session that has ended what the next one should do otherwise.
func (c *Client) learn(s *session, err error) {
	if !s.serving {
		if errors.Is(err, errSilent) {
			c.unanswered++
		}
		return
	}
	c.unanswered, c.wantReset = 0, errors.Is(err, protocol.ErrViolation)
	c.nodes.lost()
	c.nodes.backup = s.backup
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tokens.refusals = 0
}

// finalError is nil unless err says that trying again would not help.
func finalError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok && e.RetryAfter == 0 {
		return e
	}
	return nil
}

// giveUp ends the client with a final error, unless another token may help.
func (c *Client) giveUp(e *Error, s *session) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s != nil && c.mendToken(e) {
		return false
	}
	c.finish(e)
	return true
}

// finish needs mu.
func (c *Client) finish(err error) {
	c.err = err
	for _, s := range c.subscriptions {
		s.end(err)
	}
}

// open makes the session's link the client's, and sends the hello.
func (s *session) open() error {
	c := s.client
	s.opened, s.heard = time.Now(), time.Now()
	s.slowness = s.link.dialed

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.offline {
		return errOffline
	}
	s.decoder = protocol.Decoder{History: c.history, Position: c.position, CommitMicros: c.commitMicros}
	s.decoder.Meter, _ = s.link.conn.(protocol.Meter) // A node bounds the streams that it serves through this client.
	s.ping(s.heard)
	c.link = s.link
	c.sayHello()
	s.link.keepAlive()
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
		Kind: protocol.RequestHello, Token: c.tokens.forHello(), Merge: c.config.Merge, Recall: c.relays,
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
