package client

import (
	"maps"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
)

// askedAhead is a subscription whose After the client had not reached when it was made.
type askedAhead struct {
	*Subscription
	asked time.Time
}

// leaveHistory asks again for what waits for a position of the last history. A first result holds every commit before
// its request all the same. It needs mu.
func (c *Client) leaveHistory() {
	c.interrupted, c.leftHistory = time.Now(), true
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		s := c.subscriptions[id]
		if s.history == 0 && s.query.After > c.position && s.retry == nil {
			c.send(&protocol.Request{Kind: protocol.RequestUnsubscribe, ID: id})
			s.subscribe()
		}
	}
}

// endLostQueries ends those whose After the database is short of, after an outage. A failover may have lost that
// position, so the wait could last for hours. It may also be a later one, so the query cannot be answered either.
func (c *Client) endLostQueries() {
	var lost []uint32
	c.mu.Lock()
	c.ahead = slices.DeleteFunc(c.ahead, func(s askedAhead) bool {
		if s.err != nil || s.history != 0 || s.query.After <= c.position || c.leftHistory {
			return true
		}
		if c.interrupted.IsZero() || !c.freshness.covers(c.interrupted) || !c.freshness.covers(s.asked.Add(formerPrimaryTime)) {
			return false
		}
		c.send(&protocol.Request{Kind: protocol.RequestUnsubscribe, ID: s.id})
		lost = append(lost, s.id)
		return true
	})
	c.mu.Unlock()
	for _, id := range lost {
		c.reject(&protocol.Record{ID: id, Err: ErrLostPosition})
	}
}
