package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// maxTokenRefusals is how many fresh tokens in a row a node may refuse before the client gives up.
	maxTokenRefusals = 3
	// A token older than freshTokenAge may have turned bad while it waited for a busy node.
	freshTokenAge = 2 * time.Second
	// An application's cache may give a token for a while after its refusal. So the same one is not
	// counted again for repeatGrace, or for acceptedGrace if a node had accepted it.
	repeatGrace   = 3 * time.Second
	acceptedGrace = time.Minute
	// fetchLimit is how long Config.RefreshToken may take. It doubles twice while that runs out, so a slow one still works.
	fetchLimit = 15 * time.Second
)

// tokens is the token to sign in with, and what nodes have said of it. The client's mu guards it.
type tokens struct {
	current string
	setAt   time.Time
	// replaced is closed when the next token is set. It is nil until somebody waits for that.
	replaced chan struct{}
	// turn keeps attempts that overlap from each asking for a token.
	turn chan struct{}
	// lateFetches counts those in a row that ran out of time.
	lateFetches int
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
// or if a query or a policy reads those. They are Loading meanwhile, unless a node is serving the same user.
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
	c.setViewer(token, c.viewer.origin)
	if t.replaced != nil {
		close(t.replaced)
		t.replaced = nil
	}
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
		grace = acceptedGrace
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
	if strings.HasSuffix(e.Message, protocol.RevokedEnding) {
		c.setViewer(c.viewer.latest, "")
	}
	// The refusal may be about any token that the link has not answered, too.
	if t.current != t.judged || slices.ContainsFunc(t.unanswered, func(sent string) bool { return sent != t.current }) {
		return true
	}
	// An expired token says nothing against the user, only that the token server is out of reach.
	if !strings.HasSuffix(e.Message, protocol.ExpiredEnding) {
		t.countRefusal(time.Now())
	}
	t.current = ""
	return c.config.RefreshToken != nil && t.refusals < maxTokenRefusals
}

func (c *Client) ensureToken(ctx context.Context) error {
	turn := c.knownTokens().turn
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if known := c.knownTokens(); known.current == "" && c.config.RefreshToken != nil {
		return c.refreshToken(ctx, known)
	}
	return nil
}

func (c *Client) knownTokens() tokens {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tokens.turn == nil {
		c.tokens.turn = make(chan struct{}, 1)
	}
	if c.tokens.replaced == nil {
		c.tokens.replaced = make(chan struct{})
	}
	return c.tokens
}

// refreshToken gives up once a token has been set since known, as that is newer and may be another user's.
// It does not rely on the application to heed its context.
func (c *Client) refreshToken(ctx context.Context, known tokens) error {
	ctx, cancel := context.WithTimeout(ctx, fetchLimit<<min(known.lateFetches, 2))
	defer cancel()
	var token string
	fetched := make(chan error, 1)
	go func() {
		var err error
		token, err = c.config.RefreshToken(ctx)
		fetched <- err
	}()
	var err error
	select {
	case err = <-fetched:
	case <-ctx.Done():
		err = ctx.Err()
	case <-known.replaced:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.tokens.replaced != known.replaced:
		return nil
	case err == nil:
		c.tokens.lateFetches = 0
		c.setToken(token)
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		c.tokens.lateFetches++
	}
	return fmt.Errorf("get a token: %w", err)
}
