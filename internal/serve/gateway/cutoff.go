package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// A slow client may be minutes behind its output. It gets that only for as long as its user has a good
// token. Neither a batch nor TLS can skip bytes, so the rest is dropped by resetting the socket. The
// client resumes from the last step that it got whole, and learns there if its token is refused.

// holder is whose output a token is good for.
type holder struct{ role, name string }

func holderOf(who delivery.Identity) holder { return holder{who.Role, cmp.Or(who.Subject, who.Claims)} }

// outputLags reports whether more output waits, here or in the kernel, than is on its way to a client that keeps up.
func (c *connection) outputLags() bool {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	return c.spooledBytes.Load()+c.socket.untaken() > smallBacklogBytes
}

func (c *connection) cutIfLagging() {
	if c.outputLags() {
		c.end(ErrExpired)
		c.socket.reset()
	}
}

// awaitOutput is for a client that has closed its half of the socket, and may go on reading. It returns once little is left, or nothing moves.
func (c *connection) awaitOutput() {
	const firstLook, latestLook = time.Millisecond, 100 * time.Millisecond
	most, movedAt := int64(0), time.Now()
	for pause := firstLook; c.outputLags(); pause = min(2*pause, latestLook) {
		taken, isOpen := c.socket.progress()
		if taken > most {
			most, movedAt = taken, time.Now()
		}
		if !isOpen || time.Since(movedAt) > c.gateway.config.Limits.Stall {
			return
		}
		time.Sleep(pause)
	}
}

// cutAt plans a cutoff, unless one comes sooner. It needs mu.
func (c *connection) cutAt(expires time.Time) {
	if !expires.IsZero() && (c.cutoff == nil || expires.Before(c.cutoff.at)) {
		c.cancelCutoff()
		c.cutoff = &cutoff{expires, time.AfterFunc(time.Until(expires), c.cutIfLagging)}
	}
}

// cutoff is for output that no later token is good for.
type cutoff struct {
	at    time.Time
	timer *time.Timer
}

func (c *connection) pastCutoff() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cutoff != nil && passed(c.cutoff.at)
}

// cancelCutoff needs mu.
func (c *connection) cancelCutoff() {
	if c.cutoff != nil {
		c.cutoff.timer.Stop()
		c.cutoff = nil
	}
}

// planLastCutoff is for a connection that has ended. The caller stops it.
func (c *connection) planLastCutoff() *time.Timer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.AfterFunc(lifeLeft(c.expires), c.cutIfLagging)
}

func lifeLeft(expires time.Time) time.Duration {
	if expires.IsZero() {
		return math.MaxInt64
	}
	return time.Until(expires)
}

// followRefreshes moves the last cutoff for a client that does not know yet that its connection has ended.
func (c *connection) followRefreshes(ctx context.Context, last *time.Timer) {
	follow := func(request protocol.Request, err error) error {
		if err != nil || request.Kind != protocol.RequestRefresh || len(request.Token) > tokenBytes {
			return err
		}
		c.input.charge(c.input.requests, refreshCost)
		if grant, err := c.gateway.config.Verifier.Verify(ctx, request.Token); err == nil && holderOf(grant.Identity) == c.holder {
			last.Reset(lifeLeft(grant.Expires))
		}
		return nil
	}
	for c.outputLags() {
		if err := c.input.next(c.gateway.config.Limits.requestBytes(), follow); err != nil && !errors.Is(err, protocol.ErrTooLong) {
			return
		}
	}
}
