package client

import (
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// since is the time from then until now by whichever clock says more. The monotonic clock stops
// while a device sleeps, and the wall clock may be set back.
func since(then, now time.Time) time.Duration {
	return max(now.Sub(then), now.Round(0).Sub(then.Round(0)))
}

// freshness is the latest local time at which the client's position is known to have covered every commit.
type freshness struct{ asOf time.Time }

// left is how long the results stay live with no more news.
func (f freshness) left(now time.Time) time.Duration {
	return protocol.MarkAfter - since(f.asOf, now)
}

// covers needs both clocks to agree. A step of the wall clock ages then, and not a proof that is dated after the step.
func (f freshness) covers(then time.Time) bool {
	now := time.Now()
	return !f.asOf.Before(then) && since(f.asOf, now) <= since(then, now)
}

// nodeClock translates readings of a node's monotonic clock to local times that are never too late,
// so a result can only seem older than it is. The two clocks need not agree, only run at about the
// same rate.
type nodeClock struct {
	// zero is a local time at or before the one at which the node's clock read zero.
	zero     time.Time
	syncedAt time.Time
}

// driftRatio says that two clocks differ in rate by at most one part in this many.
const driftRatio = 2000

// sync learns from a pong: the node read its clock no earlier than the ping was sent. A ping that
// was held up gives a poor bound, so the better of the old and the new one stays.
func (n *nodeClock) sync(pingSent time.Time, reading time.Duration, now time.Time) {
	if !n.zero.IsZero() {
		n.zero = n.zero.Add(-since(n.syncedAt, now) / driftRatio)
	}
	if zero := pingSent.Add(-reading); since(zero, now) < since(n.zero, now) {
		n.zero = zero
	}
	n.syncedAt = now
}

func (n *nodeClock) local(reading time.Duration) time.Time { return n.zero.Add(reading) }

// confirm records that the client's position covered every commit at asOf.
func (c *Client) confirm(asOf, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since(asOf, now) < since(c.freshness.asOf, now) {
		c.freshness.asOf = asOf
		c.markDue.Store(int64(asOf.Sub(programStart) + protocol.MarkAfter))
	}
	c.releaseWaiters()
	if c.expiry != nil {
		pending := c.expiry.Reset(c.freshness.left(time.Now()))
		if !pending {
			c.notifyUnmarked()
		}
	}
}

// watchExpiry has Changed fire on time while a callback holds up the client's goroutine. It needs mu.
func (c *Client) watchExpiry() {
	if c.expiry != nil || c.config.OnEvent == nil && c.config.OnFresh == nil {
		return
	}
	if left := c.freshness.left(time.Now()); left > 0 {
		c.expiry = time.AfterFunc(left, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.notifyUnmarked()
		})
	}
}

// notifyUnmarked tells of a change of state that only the clock shows. It needs mu.
func (c *Client) notifyUnmarked() {
	for _, s := range c.subscriptions {
		if s.held() && !c.stale {
			s.notify()
		}
	}
}

// report emits an event of the connection, after any mark that fell due while the client was held up.
func (c *Client) report(event Event) {
	c.markStaleness(time.Now())
	c.emit(event)
}

// markStaleness announces a change between live and stale. It returns how long the results stay
// live, which is not positive if they are not.
func (c *Client) markStaleness(now time.Time) time.Duration {
	left := c.freshness.left(now)
	stale := left <= 0
	if c.history == 0 || stale == c.stale {
		return left
	}
	c.mu.Lock()
	c.stale = stale
	if !stale {
		c.interrupted = time.Now()
	}
	c.notifyAll()
	c.mu.Unlock()
	if stale {
		c.emit(Event{Kind: EventStale})
		return left
	}
	c.emit(Event{Kind: EventLive})
	return c.markStaleness(time.Now()) // The application may have been slow over that.
}
