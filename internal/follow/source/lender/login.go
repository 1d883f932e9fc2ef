package lender

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
)

const (
	stateBadPassword, stateShuttingDown = "28P01", "57P03"
	// refusalPause is between a borrower's logins, and starvedWait is how long it waits for a session that is at long work.
	refusalPause, starvedWait = 100 * time.Millisecond, 5 * time.Second
	// starvedFor is how long a refusal counts if no login follows. It outlasts the time between an idle reader's logins.
	starvedFor = 2 * time.Minute
)

// refusalIn reports whether a server that stays up has answered a login, and that failed. It gives any SQLSTATE.
func refusalIn(err error) (state string, refused bool) {
	if _, atLogin := errors.AsType[*pgconn.ConnectError](err); !atLogin {
		return "", false
	}
	if refusal, answered := errors.AsType[*pgconn.PgError](err); answered {
		return refusal.Code, refusal.Code != stateShuttingDown
	}
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return "", distrusted
}

// Starved reports whether the server has refused the last login.
func (p *Pool) Starved() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.starved()
}

func (p *Pool) starved() bool { return time.Since(p.refusedAt) < starvedFor }

// NoteLogin takes the outcome of a login like the pool's own.
func (p *Pool) NoteLogin(err error) { p.update(func() { p.noteLogin(err) }) }

func (p *Pool) noteLogin(err error) {
	p.refusedAt = time.Time{}
	if _, refused := refusalIn(err); refused {
		p.refusedAt = time.Now()
	}
}

// beginLogin outlasts the borrower's wait, since the next one can use the session.
func (p *Pool) beginLogin(t *Ticket) {
	t.loggingIn = true
	p.loggingIn++
	s := &Session{pool: p, began: time.Now()}
	p.running.Add(1)
	go func() {
		err := s.logIn(p.ctx)
		p.update(func() {
			p.loggingIn--
			p.noteLogin(err)
			waits := slices.Contains(p.line, t)
			if err != nil {
				if p.running.Done(); waits {
					p.loginFailed(t, err)
				}
				return
			}
			p.open, t.loggingIn = append(p.open, s), false
			s.noteUse()
			if !s.began.Before(p.outdatedAt) {
				p.retire(p.outdatedAt)
			}
			if waits && (p.line[0].purpose != urging || t.purpose == urging || s.began.Before(p.notBefore)) {
				p.take(s, t.purpose)
				p.answer(t, s, nil)
			} else {
				p.putBack(s)
			}
		})
	}()
}

func (s *Session) logIn(ctx context.Context) (err error) {
	config := s.pool.Login()
	config.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler { return &interrupter{session: s, conn: conn} }
	if before := s.pool.config.BeforeLogin; before != nil {
		if err := before(ctx, config); err != nil {
			return err
		}
	}
	s.conn, err = pgx.ConnectConfig(ctx, config)
	return err
}

// loginFailed has a short question wait for an open session. A refused password is tried again, since there may be another.
func (p *Pool) loginFailed(t *Ticket, err error) {
	state, refused := refusalIn(err)
	first := t.refusal == nil
	comesBack := func(s *Session) bool {
		inTime := time.Since(t.joinedAt) < starvedWait
		return s.purpose != keeping && inTime || s.purpose.short() && t.purpose == urging
	}
	switch t.refusal = err; {
	case first && state == stateBadPassword, p.fittest(t) != nil: // An outdated session will do now.
		t.loggingIn = false
	case refused && t.purpose.short() && slices.ContainsFunc(p.open, comesBack):
		time.AfterFunc(refusalPause, func() { p.update(func() { t.loggingIn = false }) })
	default:
		p.answer(t, nil, err)
	}
}
