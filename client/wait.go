package client

import (
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// askAgainAfter is half the usual time between a cluster's heartbeats.
const askAgainAfter = 50 * time.Millisecond

type waiter struct {
	position Position
	// called is the time as of which the results must be fresh, or zero.
	called  time.Time
	reached chan struct{}
}

// WaitFor returns when every result is at or past a position, also one that got ChangeStale. To read
// your own write, commit it, ask the database for pg_current_wal_insert_lsn(), and wait for that.
//
// It also waits for a heartbeat that began after the call, which the node brings forward. A position
// alone proves nothing after a failover, when the client may still be in a history that has ended.
func (c *Client) WaitFor(ctx context.Context, position Position) error {
	return c.wait(ctx, waiter{position: position, called: time.Now()})
}

// Reach is WaitFor without the heartbeat, for a position that is known to be of the client's history.
func (c *Client) Reach(ctx context.Context, position Position) error {
	return c.wait(ctx, waiter{position: position})
}

func (c *Client) wait(ctx context.Context, w waiter) error {
	c.mu.Lock()
	if c.hasReached(w.position) && c.isFreshFor(w) {
		c.mu.Unlock()
		return nil
	}
	w.reached = make(chan struct{})
	c.waiters = append(c.waiters, w)
	c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: w.position})
	c.mu.Unlock()

	select {
	case <-w.reached:
		return nil
	case <-ctx.Done():
	case <-c.done:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(other waiter) bool { return other.reached == w.reached })
	if c.err != nil {
		return c.err
	}
	return ctx.Err()
}

// The methods from here on need mu.

func (c *Client) hasReached(position Position) bool {
	if c.announced < position {
		return false
	}
	for _, s := range c.subscriptions {
		if s.staleAt != 0 && s.staleAt < position {
			return false
		}
	}
	return true
}

func (c *Client) releaseWaiters() {
	if c.err != nil {
		return
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		if !c.hasReached(w.position) {
			return false
		}
		if !c.isFreshFor(w) {
			c.askAgain()
			return false
		}
		close(w.reached)
		return true
	})
}

func (c *Client) isFreshFor(w waiter) bool {
	now := time.Now()
	return w.called.IsZero() || since(c.freshness.asOf, now) <= since(w.called, now)
}

// askAgain asks for another progress record in a moment, in case the one that follows the heartbeat seems too old.
func (c *Client) askAgain() {
	if c.askingAgain || c.stale {
		return
	}
	c.askingAgain = true
	time.AfterFunc(askAgainAfter, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.askingAgain = false; len(c.waiters) > 0 {
			c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: c.position})
		}
	})
}
