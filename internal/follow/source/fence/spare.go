package fence

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// While the server is full, or a password or a certificate has been replaced on one side only, a node has only the
// sessions that are open. They must last until it can log in again.
const (
	stateBadPassword, stateShuttingDown = "28P01", "57P03"
	// spareWait is for a session that is in use, and for the login that renews them.
	spareWait = 5 * time.Second
	// soonEvery is the time between looks for a session that has come free.
	soonEvery = time.Millisecond
)

func passwordRefused(err error) bool {
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	return refused && refusal.Code == stateBadPassword
}

// loginRefused reports whether a server that stays up has answered a login, and that failed.
func loginRefused(err error) bool {
	if _, atLogin := errors.AsType[*pgconn.ConnectError](err); !atLogin {
		return false
	}
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	return distrusted || refused && refusal.Code != stateShuttingDown
}

// WithSpare runs something on a pooled session. A refused password is tried again, since the pool may have another
// password. If none can log in, it waits for one that is open beside the lookout.
func WithSpare(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error) error {
	return withSpare(ctx, pool, use, func() (bool, error) { return false, nil })
}

// With is WithSpare, but takes the lookout's own session if that rests, or comes to rest sooner.
func (l *Lookout) With(ctx context.Context, use func(*pgx.Conn) error) error {
	return withSpare(ctx, l.pool, use, func() (bool, error) { return l.Borrow(use) })
}

// withSpare takes another way to run use, which reports whether it did.
func withSpare(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error, elsewhere func() (bool, error)) error {
	for deadline, again := time.Now().Add(spareWait), false; ; again = true {
		if ran, err := elsewhere(); ran {
			return err
		}
		err := withSoonest(ctx, pool, use, elsewhere)
		if !loginRefused(err) || (again || !passwordRefused(err)) && pool.Stat().TotalConns() < 2 || time.Now().After(deadline) {
			return err
		}
		if err := wait.Sleep(ctx, failurePause); err != nil {
			return err
		}
	}
}

// withSoonest takes a session that comes free while its own is logging in. The pool would wait for that login,
// which at a distance can take longer than a lease lasts.
func withSoonest(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error, elsewhere func() (bool, error)) error {
	type result struct {
		conn *pgxpool.Conn
		err  error
	}
	first, decided := make(chan result), make(chan struct{})
	acquire := func() {
		conn, err := pool.Acquire(ctx)
		select {
		case first <- result{conn, err}:
		case <-decided:
			if err == nil {
				conn.Release()
			}
		}
	}
	go acquire()
	decide := sync.OnceFunc(func() { close(decided) })
	defer decide()
	for {
		select {
		case r := <-first:
			decide()
			if r.err != nil {
				return r.err
			}
			defer r.conn.Release()
			return use(r.conn.Conn())
		case <-time.After(soonEvery):
			if ran, err := elsewhere(); ran {
				return err
			}
			if stat := pool.Stat(); stat.IdleConns() > 0 && stat.ConstructingConns() > 0 {
				go acquire()
			}
		}
	}
}
