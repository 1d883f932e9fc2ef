package gateway

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/revocation"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

const (
	// lastWords is how long a plain response has to say that its token was revoked.
	lastWords = 250 * time.Millisecond
	// maxFormerTokens bounds what a connection keeps to judge its waiting output by.
	maxFormerTokens = 16
)

var errManyIdentities = &delivery.Refusal{Message: "the token's claims changed too often while output waited"}

// borne has the Mark of the tokens that a connection's output is for.
type borne struct {
	latest string
	// seenAt is when that came, in Unix seconds.
	seenAt int64
	// former are those of other contexts. They count only while output of theirs may be left.
	former []string
}

// formerMatter reports whether output may be left of a token before the latest. It needs mu.
func (c *connection) formerMatter() bool { return len(c.refreshes) > 0 || c.outputLags() }

// bear notes a good token before it is added to refreshes, and then judges it again: a revocation may have passed
// the connection by while the token was being checked. It needs mu.
func (c *connection) bear(grant *auth.Grant, next bearer) error {
	b, last := &c.borne, c.subscriptions.bearer
	if len(c.refreshes) > 0 {
		last = c.refreshes[len(c.refreshes)-1].bearer
	}
	if b.former != nil && !c.formerMatter() {
		b.former = nil
	}
	if b.latest != "" && next.context != last.context && !slices.Contains(b.former, b.latest) {
		if len(b.former) >= maxFormerTokens {
			return errManyIdentities
		}
		b.former = append(b.former, b.latest)
	}
	b.latest, b.seenAt = grant.Mark, time.Now().Unix()
	if c.gateway.config.Verifier.Revoked(b.latest) {
		return auth.ErrRevoked
	}
	return nil
}

// Revoke ends the connections that new entries of the Verifier's list refuse, and drops the output that waits for them.
func (g *Gateway) Revoke(news []revocation.Entry) {
	may := revocation.Sift(news)
	for _, c := range g.openConnections() {
		c.mu.Lock()
		latest, former, seen := c.borne.latest, c.borne.former, time.Unix(c.borne.seenAt, 0)
		if former != nil && !c.formerMatter() {
			former = nil
		}
		c.mu.Unlock()
		revoked := func(claims string) bool { return may(claims) && g.config.Verifier.RevokedIfSeen(claims, seen) }
		if revoked(latest) {
			c.cutNow(auth.ErrRevoked)
		} else if slices.ContainsFunc(former, revoked) {
			c.cutNow(&delivery.Refusal{Message: "the former token was revoked while its output waited"})
		}
	}
}

func (c *connection) cutNow(reason error) {
	c.mu.Lock()
	c.cutLocked(reason)
	c.mu.Unlock()
	c.cutIfLagging()
}

func (c *connection) cutLocked(reason error) {
	if c.upgraded {
		c.endLocked(reason)
		return
	}
	c.cutAt(time.Now())
	time.AfterFunc(lastWords, func() {
		c.end(reason)
		c.cutIfLagging()
	})
}
