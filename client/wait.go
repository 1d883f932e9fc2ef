package client

import (
	"context"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// askAgainAfter is half the usual time between a cluster's heartbeats.
const askAgainAfter = 50 * time.Millisecond

// formerPrimaryTime is how long after a promotion nodes may still get heartbeats from the former primary.
const formerPrimaryTime = 2 * time.Second

// Each wait brings records of its own. So a record pays for looking at only waitersPerRecord, and a timer does the rest.
const (
	waitersPerRecord = 16
	releaseWithin    = 10 * time.Millisecond
)

// ErrLostPosition ends a wait for a position that the database no longer has, as after a failover to a standby that was behind.
var ErrLostPosition = &Error{Code: "08007", Message: "the database lacks this position, so a failover may have lost the write"}

type waiter struct {
	position Position
	called   time.Time
	// needsProof says that the results must be fresh as of the call.
	needsProof bool
	// inquiry is nil for a bare position. Once it has found the commit, position is that one's.
	inquiry *inquiry
	outcome chan error
}

// WaitFor returns when every result is at or past a position, also one that got ChangeStale. That does not
// prove that a write at that position has survived a failover, so for your own writes use [Client.WaitForWrite].
//
// It also waits for a heartbeat that began after the call, which the node brings forward. A position
// alone proves nothing after a failover, when the client may still be in a history that has ended.
// If the client stays live and short of the position, it gives ErrLostPosition.
func (c *Client) WaitFor(ctx context.Context, position Position) error {
	return c.wait(ctx, &waiter{position: position, needsProof: true})
}

// Reach is WaitFor without the heartbeat, for a position that is known to be of the client's history.
func (c *Client) Reach(ctx context.Context, position Position) error {
	return c.wait(ctx, &waiter{position: position})
}

func (c *Client) wait(ctx context.Context, w *waiter) error {
	w.called = time.Now()
	c.mu.Lock()
	if w.inquiry == nil && c.hasReached(w.position) && c.isFreshFor(w) {
		c.mu.Unlock()
		return nil
	}
	w.outcome = make(chan error, 1)
	c.waiters = append(c.waiters, w)
	c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: w.position})
	if w.inquiry != nil {
		_, _ = c.inquire(w) // Nothing is known yet.
	}
	c.mu.Unlock()

	select {
	case err := <-w.outcome:
		return err
	case <-ctx.Done():
	case <-c.done:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(other *waiter) bool { return other == w })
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
	if c.putOff++; c.putOff*waitersPerRecord >= len(c.waiters) {
		c.judgeWaiters()
	} else if !c.makingUp {
		c.makingUp = true
		time.AfterFunc(releaseWithin, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.makingUp = false
			if c.putOff > 0 {
				c.judgeWaiters()
			}
		})
	}
}

func (c *Client) judgeWaiters() {
	c.putOff = 0
	if c.err != nil {
		return
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(w *waiter) bool {
		found, err := true, error(nil)
		if w.inquiry != nil {
			found, err = c.inquire(w)
		} else if c.hasLost(w) {
			err = ErrLostPosition
		}
		if err != nil {
			w.outcome <- err
			if c.interrupted.IsZero() {
				c.interrupted = time.Now()
			}
			return true
		}
		if !c.hasReached(w.position) {
			return false
		}
		if !c.isFreshFor(w) {
			c.askAgain()
			return false
		}
		if found {
			w.outcome <- nil
		}
		return found
	})
}

func (c *Client) isFreshFor(w *waiter) bool { return !w.needsProof || c.freshness.covers(w.called) }

// hasLost needs a heartbeat from after any failover, since a new primary may be the one which took the write.
func (c *Client) hasLost(w *waiter) bool {
	failedOver := w.called.Add(formerPrimaryTime)
	if c.interrupted.After(w.called) {
		failedOver = c.interrupted
	}
	return c.position < w.position && c.freshness.covers(w.called) && c.freshness.covers(failedOver)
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
		c.askingAgain = false
		if len(c.waiters) > 0 {
			c.send(&protocol.Request{Kind: protocol.RequestAwait, Position: c.position})
		}
	})
}
