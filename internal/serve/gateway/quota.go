package gateway

import (
	"fmt"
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
	user                      string
	connections               int // guarded by quotas.mu
	subscriptions, queryBytes atomic.Int64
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

// add counts subscriptions and the memory of their queries, and names a limit that the user is then past.
func (u *usage) add(subscriptions, bytes int, limits *Limits) (excess string) {
	if u == nil {
		return ""
	}
	switch held, heldBytes := u.subscriptions.Add(int64(subscriptions)), u.queryBytes.Add(int64(bytes)); {
	case held > int64(limits.UserSubscriptions):
		return fmt.Sprintf("the limit is %d subscriptions a user", limits.UserSubscriptions)
	case heldBytes > int64(limits.userQueryBytes()):
		return fmt.Sprintf("the limit is %d bytes of SQL and parameters a user", limits.userQueryBytes())
	default:
		return ""
	}
}

func (u *usage) remove(subscriptions, bytes int) {
	if u != nil {
		u.subscriptions.Add(-int64(subscriptions))
		u.queryBytes.Add(-int64(bytes))
	}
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
	s.usage.remove(len(s.live), s.queryBytes)
	c.gateway.quotas.leave(s.usage)
	s.usage = next
	var err error
	if excess := next.add(len(s.live), s.queryBytes, limits); !ok {
		err = sqlerr.New(sqlerr.TooManyConnections, "the limit is %d connections a user", limits.UserConnections)
	} else if excess != "" && len(s.live) > 0 {
		err = sqlerr.New(sqlerr.TooManyConnections, "%s", excess)
	} else {
		return nil
	}
	if c.gateway.metrics.overQuota.Inc(); resumes {
		return &delivery.Refusal{Message: err.Error(), RetryAfter: quotaRetry}
	}
	return err
}
