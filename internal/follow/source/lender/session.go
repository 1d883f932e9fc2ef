package lender

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
)

const (
	// finishWithin is for a short question that is no longer wanted. Interrupting it would end its session.
	finishWithin, starvedFinishWithin = 250 * time.Millisecond, 3 * time.Second
	// hangUpWithin is for the driver's farewell. Beside a silent server that takes 15 s, and keeps the place meanwhile.
	hangUpWithin = 250 * time.Millisecond
	tidyWithin   = 5 * time.Second
)

// Session is one connection of a pool.
type Session struct {
	pool  *Pool
	conn  *pgx.Conn
	began time.Time
	short atomic.Bool

	// The pool's lock guards these.
	purpose purpose
	usedAt  time.Time
	// traffic is the count as of usedAt.
	traffic uint64
}

// Conn is the borrower's until Release.
func (s *Session) Conn() *pgx.Conn { return s.conn }

// Ask lets the borrower pass the session on for a short question.
func (s *Session) Ask(use func(*pgx.Conn) error) error {
	defer s.short.Store(s.short.Swap(true))
	return use(s.conn)
}

// Release gives the session back, once. A transaction that is open is rolled back.
func (s *Session) Release() {
	if wire := s.conn.PgConn(); !wire.IsClosed() && !wire.IsBusy() && wire.TxStatus() != 'I' {
		go s.tidy("ROLLBACK")
	} else {
		s.rest()
	}
}

// tidy runs a statement before the session rests.
func (s *Session) tidy(sql string) {
	ctx, cancel := context.WithTimeout(s.pool.ctx, tidyWithin)
	defer cancel()
	if s.conn.PgConn().Exec(ctx, sql).Close() != nil {
		s.pool.update(func() { s.pool.discard(s) })
	} else {
		s.rest()
	}
}

func (s *Session) rest() {
	s.pool.update(func() {
		s.noteUse()
		s.pool.putBack(s)
	})
}

func (s *Session) noteUse() {
	before, count := s.traffic, s.pool.config.Traffic
	if count != nil {
		s.traffic = count(s.conn)
	}
	if count == nil || s.traffic != before {
		s.usedAt = time.Now()
	}
}

func (p *Pool) putBack(s *Session) {
	if wire := s.conn.PgConn(); wire.IsClosed() || wire.IsBusy() || s.began.Before(p.notBefore) || p.ctx.Err() != nil {
		p.discard(s)
	} else {
		p.idle, s.purpose = append(p.idle, s), 0
	}
}

// discard is the only way in which the pool ends a session.
func (p *Pool) discard(s *Session) {
	p.open, p.idle = without(p.open, s), without(p.idle, s)
	p.closing++
	go func() {
		defer p.running.Done()
		HangUp(s.conn.PgConn())
		p.update(func() { p.closing-- })
	}()
}

// HangUp closes a connection and its socket, without waiting long for the server.
func HangUp(conn *pgconn.PgConn) {
	ctx, cancel := context.WithTimeout(context.Background(), hangUpWithin)
	defer cancel()
	conn.Close(ctx)
	select {
	case <-conn.CleanupDone():
	case <-ctx.Done():
		conn.Conn().Close() // A request to cancel its statement goes on.
	}
}

// vet also finds out whether the server has ended a session of a node that was paused.
func (s *Session) vet(ctx context.Context) error {
	return s.Ask(func(conn *pgx.Conn) (err error) {
		if time.Since(s.usedAt) > MaxIdle {
			err = conn.Ping(ctx)
		}
		if vet := s.pool.config.Vet; err == nil && vet != nil {
			err = vet(ctx, conn)
		}
		return err
	})
}

// interrupter decides what becomes of a statement whose context ends.
type interrupter struct {
	session *Session
	conn    *pgconn.PgConn
	chosen  ctxwatch.Handler
}

func (i *interrupter) HandleCancel(ctx context.Context) {
	s, byDeadline := i.session, &pgconn.DeadlineContextWatcherHandler{Conn: i.conn.Conn()}
	s.pool.mu.Lock()
	starved, works := s.pool.starved() && s.pool.ctx.Err() == nil, s.purpose == working
	s.pool.mu.Unlock()
	switch i.chosen = byDeadline; {
	case s.short.Load() && starved:
		byDeadline.DeadlineDelay = starvedFinishWithin
	case s.short.Load() && errors.Is(ctx.Err(), context.Canceled):
		byDeadline.DeadlineDelay = finishWithin
	case works && starved:
		i.chosen = &pgconn.CancelRequestContextWatcherHandler{Conn: i.conn, DeadlineDelay: finishWithin}
	}
	i.chosen.HandleCancel(ctx)
}

func (i *interrupter) HandleUnwatchAfterCancel() { i.chosen.HandleUnwatchAfterCancel() }
