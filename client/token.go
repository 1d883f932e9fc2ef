package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxTokenRefusals is how many fresh tokens in a row a node may refuse before the client gives up.
	maxTokenRefusals = 3
	// A token older than freshTokenAge may have expired while it waited for a busy node.
	freshTokenAge = 2 * time.Second
	// An application's cache may give a token for a while after it has expired. So the same one is not
	// counted again for repeatGrace after its refusal, or for expiryGrace if a node had accepted it.
	repeatGrace = 3 * time.Second
	expiryGrace = time.Minute
)

// tokens is the token to sign in with, and what nodes have said of it. The client's mu guards it.
type tokens struct {
	current string
	setAt   time.Time
	// changes counts how often a token was set.
	changes uint64
	// unanswered are those that the last link was given and has not accepted, oldest first.
	unanswered []string
	// judged is the one that a refusal is known to be about: the hello's, or the last that was accepted.
	judged   string
	refusals int
	// accepted and refused are the last of each, and refusedAt is when that was first refused.
	accepted, refused string
	refusedAt         time.Time
}

// SetToken replaces the token, also on the open connection, and outranks one that Config.RefreshToken
// is still fetching. Results are reset only if its claims differ in more than exp, iat, nbf and jti,
// or if a query or a policy reads those.
func (c *Client) SetToken(token string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setToken(token)
	for feed := range c.feeds {
		feed.SetToken(token)
	}
}

// setToken needs mu.
func (c *Client) setToken(token string) {
	t := &c.tokens
	if token == t.current {
		return
	}
	t.current, t.setAt = token, time.Now()
	t.changes++
	if c.link != nil {
		t.unanswered = append(t.unanswered, token)
		c.send(&protocol.Request{Kind: protocol.RequestRefresh, Token: token})
	}
}

// forHello gives the token that a new link begins with.
func (t *tokens) forHello() string {
	t.judged, t.unanswered = t.current, []string{t.current}
	return t.current
}

func (c *Client) tokenAccepted() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := &c.tokens; len(t.unanswered) > 0 {
		t.judged, t.unanswered = t.unanswered[0], t.unanswered[1:]
		t.accepted = t.judged
	}
}

// countRefusal is for one of the current token.
func (t *tokens) countRefusal(now time.Time) {
	grace := repeatGrace
	if t.current == t.accepted {
		grace = expiryGrace
	}
	if t.current != t.refused {
		t.refused, t.refusedAt = t.current, now
	} else if now.Sub(t.refusedAt) < grace {
		return
	}
	if now.Sub(t.setAt) < freshTokenAge {
		t.refusals++
	}
}

// mendToken reports whether another token may mend the error that ended a session, and if so sees to it
// that the next one has one. It needs mu.
func (c *Client) mendToken(e *Error) bool {
	t := &c.tokens
	if e.Code != string(sqlerr.InvalidAuthorization) {
		return false
	}
	// The refusal may be about any token that the link has not answered, too.
	if t.current != t.judged || slices.ContainsFunc(t.unanswered, func(sent string) bool { return sent != t.current }) {
		return true
	}
	t.countRefusal(time.Now())
	t.current = ""
	return c.config.RefreshToken != nil && t.refusals < maxTokenRefusals
}

func (c *Client) ensureToken(ctx context.Context) error {
	c.fetchingToken.Lock()
	defer c.fetchingToken.Unlock()
	c.mu.Lock()
	missing := c.tokens.current == "" && c.config.RefreshToken != nil
	c.mu.Unlock()
	if !missing {
		return nil
	}
	return c.refreshToken(ctx)
}

// refreshToken drops what it gets if a token was set meanwhile, since that is newer and may be another user's.
func (c *Client) refreshToken(ctx context.Context) error {
	c.mu.Lock()
	before := c.tokens.changes
	c.mu.Unlock()
	token, err := c.config.RefreshToken(ctx)
	if err != nil {
		return fmt.Errorf("get a token: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tokens.changes == before {
		c.setToken(token)
	}
	return nil
}
