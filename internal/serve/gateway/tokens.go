package gateway

import (
	"context"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auth"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// The engine takes up a new token between two steps, which may be long after the refresh. Until then
// the former token's expiry bounds the steps, its bearer is the one that cursors name, and no accept is sent.

// maxLifetime is the most of a token's life that a client is told of. It fits a JavaScript timer.
const maxLifetime = 24 * 24 * time.Hour

var (
	errTokenTooLong = sqlerr.New(sqlerr.InvalidAuthorization, "invalid JWT: the limit is %d bytes", tokenBytes)
	errLateRefresh  = &delivery.Refusal{Message: "the former token expired before this node had taken up the new one"}
)

// credential is what a connection keeps of a good token.
type credential struct {
	bearer  bearer
	expires time.Time
}

// checkToken adds a good token to those that have yet to be taken up.
func (c *connection) checkToken(ctx context.Context, token string, resumes bool) (_ delivery.Identity, err error) {
	var grant auth.Grant
	began := time.Now()
	defer func() { c.noteToken(&grant, began, resumes, err) }()
	if len(token) > tokenBytes {
		return delivery.Identity{}, errTokenTooLong
	}
	grant, err = c.gateway.config.Verifier.Verify(ctx, token)
	if err == nil {
		err = c.chargeTo(grant.User, resumes)
	}
	if err != nil {
		return delivery.Identity{}, err
	}
	c.trust(grant.User)
	grant.Visitor = grant.Subject == ""
	next := credential{bearerOf(grant.Identity), grant.Expires}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.bear(&grant, next.bearer); err != nil {
		return delivery.Identity{}, err
	}
	if holder := holderOf(grant.Identity); holder != c.holder {
		c.holder = holder
		c.cutAt(c.expires)
	}
	c.expires, c.refreshes = next.expires, append(c.refreshes, next)
	return grant.Identity, nil
}

// trust follows a good token.
func (c *connection) trust(user string) {
	c.socket.trusted.Store(true)
	c.payAs(user)
}

// acceptTokens is takeUpTokens, and sends the accepts at once unless steps are queued before them. It needs mu.
func (c *connection) acceptTokens(count int) {
	idle := c.queued == nil
	if c.takeUpTokens(count); idle && !c.ended {
		c.send(*c.queued, nil)
		c.releaseQueued()
	}
}

// takeUpTokens queues accepts for the oldest tokens that wait. It needs mu.
func (c *connection) takeUpTokens(count int) {
	if c.queued != nil {
		c.checkStepsExpiry()
	}
	if c.ended {
		return
	}
	batch := c.queue()
	for _, next := range c.refreshes[:count] {
		var lifetime time.Duration
		if !next.expires.IsZero() {
			lifetime = min(max(time.Until(next.expires), time.Millisecond), maxLifetime)
		}
		c.stepsExpire, c.subscriptions.bearer, *batch = next.expires, next.bearer, protocol.AppendAccept(*batch, lifetime)
	}
	if c.refreshes = c.refreshes[count:]; len(c.refreshes) == 0 {
		c.refreshes = nil
	}
}

// checkStepsExpiry ends the connection if no more may leave of what the engine computes. It needs mu.
func (c *connection) checkStepsExpiry() {
	switch {
	case passed(c.expires):
		c.endLocked(ErrExpired)
	case passed(c.stepsExpire):
		c.endLocked(errLateRefresh)
	}
}
