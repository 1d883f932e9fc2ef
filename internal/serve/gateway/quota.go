package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// quotaRetry is when a connection that was past its user's quota may resume here again.
const quotaRetry = 5 * time.Second

// usage is what one user holds on this node, over all connections.
type usage struct {
	user          string
	connections   int // guarded by quotas.mu
	subscriptions atomic.Int64
}

// quotas counts by user. A token that names no user has no quota, because all anonymous visitors
// would share it, and one of them could then lock out the rest.
type quotas struct {
	mu    sync.Mutex
	users map[string]*usage
}

// enter counts a connection, unless its user has the limit already. It gives nil for no user.
func (q *quotas) enter(user string, limit int) (u *usage, ok bool) {
	if user == "" {
		return nil, true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if u = q.users[user]; u == nil {
		u = &usage{user: user}
		q.users[user] = u
	}
	if u.connections >= limit {
		return nil, false
	}
	u.connections++
	return u, true
}

func (q *quotas) leave(u *usage) {
	if u == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if u.connections--; u.connections == 0 {
		delete(q.users, u.user)
	}
}

// add counts subscriptions, and gives how many the user then has.
func (u *usage) add(subscriptions int) int {
	if u == nil {
		return 0
	}
	return int(u.subscriptions.Add(int64(subscriptions)))
}

// chargeTo counts the connection and its subscriptions as a user's, in place of any earlier one's.
// Past a quota, a connection that resumes is sent elsewhere, so that a failover loses nothing.
func (c *connection) chargeTo(user string, resumes bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, limits := &c.subscriptions, &c.gateway.config.Limits
	if s.usage != nil && s.usage.user == user {
		return nil
	}
	next, ok := c.gateway.quotas.enter(user, limits.UserConnections)
	s.usage.add(-len(s.live))
	c.gateway.quotas.leave(s.usage)
	s.usage = next
	var err error
	if held := next.add(len(s.live)); !ok {
		err = sqlerr.New(sqlerr.TooManyConnections, "the limit is %d connections a user", limits.UserConnections)
	} else if held > limits.UserSubscriptions && len(s.live) > 0 {
		err = sqlerr.New(sqlerr.TooManyConnections, "the limit is %d subscriptions a user", limits.UserSubscriptions)
	} else {
		return nil
	}
	if c.gateway.metrics.overQuota.Inc(); resumes {
		return &delivery.Refusal{Message: err.Error(), RetryAfter: quotaRetry}
	}
	return err
}
