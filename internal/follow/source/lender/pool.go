// Package lender lends a node's ordinary sessions with the database.
//
// While the server is full, or a password or a certificate has been replaced on one side only, a node is starved: it has
// only the sessions that are open, and they must last until it can log in again. A general pool cannot promise that. It ties
// each borrower to a login, and closes a session that is idle, old, left in a transaction, or in use when its context ends.
// Here all borrowers stand in one line, take whichever session comes first, and leave it fit for the next.
package lender

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// MaxIdle is shorter than idle_session_timeout, so the database ends only the sessions of a
	// node that is paused. Those would otherwise count against the role's limit for good.
	MaxIdle = time.Second
	// leastSessions are never closed to make room: one for a fence, and one for everything else.
	leastSessions = 2
)

var errClosed = errors.New("the node's sessions have been closed")

// Config says how to log in.
type Config struct {
	Login  *pgx.ConnConfig
	Places int
	// BeforeLogin, if set, may change each copy of Login.
	BeforeLogin func(context.Context, *pgx.ConnConfig) error
	// Vet, if set, comes before each loan, and fails for a session that is to be closed.
	Vet func(context.Context, *pgx.Conn) error
	// Traffic, if set, gives a count that grows when a session's socket is used. A loan without that is idle time to the server.
	Traffic func(*pgx.Conn) uint64
}

// Pool holds no session while it is not used. Its methods may be called concurrently.
type Pool struct {
	config Config
	ctx    context.Context
	stop   context.CancelFunc
	// running counts the places that are taken by sessions and logins, and the keeper.
	running sync.WaitGroup

	mu sync.Mutex
	// open has the sessions that have logged in, and idle those that are not lent, the longest unused first.
	open, idle []*Session
	// loggingIn, closing and reserved count the other places that are taken.
	loggingIn, closing, reserved int
	line                         []*Ticket
	// A session whose login began before notBefore is closed when it comes back.
	// One from before outdatedAt is lent only while the node is starved.
	notBefore, outdatedAt time.Time
	// refusedAt is zero unless the server has refused the last login.
	refusedAt time.Time
	// loginDelay is that of DelayLogins.
	loginDelay time.Duration
}

// New does not connect.
func New(config Config) *Pool {
	p := &Pool{config: config}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.running.Go(p.keep)
	return p
}

// Login gives a copy of the configuration.
func (p *Pool) Login() *pgx.ConnConfig { return p.config.Login.Copy() }

// update makes a change, and serves whom that lets it.
func (p *Pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.dispatch()
}

// DelayLogins has a short question wait that long for another's session, before it logs in.
func (p *Pool) DelayLogins(delay time.Duration) { p.update(func() { p.loginDelay = delay }) }

// Stat is a count of sessions.
type Stat struct{ idle, taken int }

// IdleConns counts the sessions that are not lent.
func (s Stat) IdleConns() int { return s.idle }

// TakenPlaces counts those that are lent, and the places that are reserved.
func (s Stat) TakenPlaces() int { return s.taken }

// Stat counts them now.
func (p *Pool) Stat() Stat {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Stat{len(p.idle), len(p.open) - len(p.idle) + p.reserved}
}

// Reset closes every session, at once or when it comes back. It is for a node that has no more use for them: see Renew.
func (p *Pool) Reset() { p.update(func() { p.retire(time.Now()) }) }

func (p *Pool) retire(before time.Time) {
	if before.After(p.notBefore) {
		p.notBefore = before
	}
	for _, s := range slices.Clone(p.idle) {
		if s.began.Before(p.notBefore) {
			p.discard(s)
		}
	}
}

// Renew has the pool lend only sessions whose logins began after a time, since some things show only in a new one. It closes
// the others once it has such a session, because any place that a nearly full server has left may be the application's a moment later.
func (p *Pool) Renew(ctx context.Context, since time.Time) error {
	p.mu.Lock()
	done := !since.After(p.notBefore)
	if !done && slices.ContainsFunc(p.open, func(s *Session) bool { return s.purpose != keeping && !s.began.Before(since) }) {
		done = true
		p.retire(since)
		p.dispatch()
	}
	p.mu.Unlock()
	if done {
		return nil
	}
	s, err := p.borrow(ctx, &Ticket{purpose: working, since: since})
	if err == nil {
		p.update(func() { p.retire(since) })
		s.Release()
	}
	return err
}

// Outdate says that the settings of a login may have changed. The open sessions are replaced as soon as another can log in.
func (p *Pool) Outdate() { p.update(func() { p.outdatedAt = time.Now() }) }

// RenewOutdated fails unless the pool then lends only sessions from after the last Outdate.
func (p *Pool) RenewOutdated(ctx context.Context) error {
	p.mu.Lock()
	since := p.outdatedAt
	p.mu.Unlock()
	return p.Renew(ctx, since)
}

// Reserve keeps a place free until release, for a connection that the caller opens itself.
func (p *Pool) Reserve(ctx context.Context) (release func(), err error) {
	if _, err := p.borrow(ctx, &Ticket{purpose: reserving}); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { p.update(func() { p.reserved-- }) }), nil
}

// Close waits for the sessions that are lent.
func (p *Pool) Close() {
	p.update(func() {
		p.stop()
		p.retire(time.Now())
	})
	p.running.Wait()
}

// keep closes the sessions that nobody needs, and keeps the server from ending those that may not be had again.
func (p *Pool) keep() {
	ticker := time.NewTicker(MaxIdle / 4)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
			p.update(p.tendIdle)
		}
	}
}

func (p *Pool) tendIdle() {
	inUse := slices.ContainsFunc(p.open, func(s *Session) bool { return s.purpose == keeping })
	for _, s := range slices.Clone(p.idle) {
		switch unused := time.Since(s.usedAt); {
		case inUse && (p.starved() || len(p.open) <= leastSessions):
			if unused > MaxIdle/2 {
				p.take(s, asking)
				go s.tidy("-- ping")
			}
		case unused > MaxIdle:
			p.discard(s)
		}
	}
}
