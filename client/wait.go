package client

import (
	"context"
	"slices"

	"github.com/fanlight/fanlight/internal/serve/protocol"
)

type waiter struct {
	position Position
	reached  chan struct{}
}

// WaitFor returns when every result is at or past a position, also one that got ChangeStale. To read
// your own write, commit it, ask the database for pg_current_wal_insert_lsn(), and wait for that.
// pg_current_wal_lsn() may lack the commit under synchronous_commit = off.
func (c *Client) WaitFor(ctx context.Context, position Position) error {
	c.mu.Lock()
	if c.hasReached(position) {
		c.mu.Unlock()
		return nil
	}
	w := waiter{position, make(chan struct{})}
	c.waiters = append(c.waiters, w)
	c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: position})
	c.mu.Unlock()

	select {
	case <-w.reached:
		return nil
	case <-ctx.Done():
	case <-c.done:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(other waiter) bool { return other == w })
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
		close(w.reached)
		return true
	})
}
