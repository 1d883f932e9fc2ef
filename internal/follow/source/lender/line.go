package lender

import (
	"context"
	"errors"
	"slices"
	"time"
)

// purpose is what a session is lent for. It is zero while the session is idle.
type purpose uint8

const (
	// urging is a short question that goes before all others, as a heartbeat does, and asking is any other short one.
	urging purpose = iota + 1
	asking
	// working may take long, and keeping lasts as long as a fence.
	working
	keeping
	// reserving takes a place, and no session.
	reserving
)

func (u purpose) short() bool { return u == urging || u == asking }

// Ticket is a place in the line. One goroutine uses it, and ends with Use or Withdraw.
type Ticket struct {
	pool    *Pool
	ctx     context.Context
	purpose purpose
	// since is the earliest login that will do.
	since time.Time

	// ready is closed once the ticket has left the line, with a session, a place or an error.
	ready   chan struct{}
	session *Session
	err     error

	joinedAt time.Time
	// loggingIn is set during the ticket's own login, and the pause after one that was refused.
	loggingIn bool
	refusal   error
	// putOff is set while a timer will end the delay of its login.
	putOff bool
}

func (p *Pool) join(ctx context.Context, t *Ticket) *Ticket {
	t.pool, t.ctx, t.ready, t.joinedAt = p, ctx, make(chan struct{}), time.Now()
	p.update(func() {
		at := len(p.line)
		for t.purpose == urging && at > 0 && p.line[at-1].purpose != urging {
			at--
		}
		p.line = slices.Insert(p.line, at, t)
		if ctx.Err() != nil {
			p.answer(t, nil, ctx.Err())
		}
	})
	return t
}

// dispatch gives each in the line an idle session, or else a login. It may still get a session that comes free meanwhile,
// since at a distance a login can take longer than a lease lasts.
func (p *Pool) dispatch() {
	freeing := p.closing
	for _, t := range slices.Clone(p.line) {
		fit := p.fittest(t)
		switch {
		case p.ctx.Err() != nil:
			p.answer(t, nil, errClosed)
		case fit != nil:
			p.take(fit, t.purpose)
			p.answer(t, fit, nil)
		case t.loggingIn, t.purpose == reserving && p.reserved >= p.config.Places-leastSessions:
		case len(p.open)+p.loggingIn+p.closing+p.reserved >= p.config.Places:
			if freeing > 0 {
				freeing--
			} else if len(p.idle) > 0 && len(p.open) > leastSessions {
				p.discard(p.idle[0]) // It wants a place or a newer session.
			}
		case t.purpose == reserving:
			p.reserved++
			p.answer(t, nil, nil)
		case !p.putsOffLogin(t):
			p.beginLogin(t)
		}
	}
}

// putsOffLogin reports whether a ticket is to wait for a session that will soon be back.
func (p *Pool) putsOffLogin(t *Ticket) bool {
	left := p.loginDelay - time.Since(t.joinedAt)
	if left <= 0 || !t.purpose.short() || !slices.ContainsFunc(p.open, func(s *Session) bool { return s.purpose.short() }) {
		return false
	}
	if !t.putOff {
		t.putOff = true
		time.AfterFunc(left, func() { p.update(func() { t.putOff = false }) })
	}
	return true
}

// fittest gives the session that was used last, so that the others go idle.
func (p *Pool) fittest(t *Ticket) *Session {
	for _, s := range slices.Backward(p.idle) {
		if t.purpose != reserving && !s.began.Before(t.since) && (!s.began.Before(p.outdatedAt) || p.starved()) {
			return s
		}
	}
	return nil
}

func (p *Pool) take(s *Session, u purpose) {
	p.idle, s.purpose = without(p.idle, s), u
	s.short.Store(u.short())
}

func (p *Pool) answer(t *Ticket, s *Session, err error) {
	p.line, t.session, t.err = without(p.line, t), s, err
	close(t.ready)
}

func without[T comparable](all []T, one T) []T {
	return slices.DeleteFunc(all, func(each T) bool { return each == one })
}

// Ready is closed when Use would wait no longer.
func (t *Ticket) Ready() <-chan struct{} { return t.ready }

// Withdraw leaves the line, and gives back what the ticket has got.
func (t *Ticket) Withdraw() {
	p := t.pool
	p.update(func() {
		switch {
		case slices.Contains(p.line, t):
			p.answer(t, nil, errors.Join(t.ctx.Err(), t.refusal))
		case t.session != nil:
			p.putBack(t.session)
		case t.purpose == reserving && t.err == nil:
			p.reserved--
		}
		t.session = nil
		if t.err == nil {
			t.err = context.Cause(t.ctx)
		}
	})
}

// await gives a session that has been vetted, or nil for a place.
func (t *Ticket) await() (*Session, error) {
	for {
		select {
		case <-t.ready:
		case <-t.ctx.Done():
			t.Withdraw()
		}
		s := t.session
		if s == nil {
			return nil, t.err
		}
		err := s.vet(t.ctx)
		switch {
		case err == nil:
			return s, nil
		case t.ctx.Err() != nil:
			s.Release() // It is vetted again for the next.
			return nil, t.ctx.Err()
		}
		t.pool.update(func() { t.pool.discard(s) })
		if !s.began.Before(t.joinedAt) {
			return nil, err // Another login would do no better.
		}
		t = t.pool.join(t.ctx, &Ticket{purpose: t.purpose, since: t.since})
	}
}

func (p *Pool) borrow(ctx context.Context, t *Ticket) (*Session, error) {
	return p.join(ctx, t).await()
}
