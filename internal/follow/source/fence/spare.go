package fence

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/base/wait"
)

// Once its password has been replaced, a node has only the sessions that are open. They must last until it is restarted.
const (
	stateBadPassword = "28P01"
	// spareWait is for a session that is in use, and loginWait for a login that only tests the password.
	spareWait, loginWait = 5 * time.Second, time.Second
)

func passwordRefused(err error) bool {
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	return refused && refusal.Code == stateBadPassword
}

// WithSpare runs something on a pooled session. If none can log in, it waits for one that is open beside the lookout.
func WithSpare(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error) error {
	for deadline := time.Now().Add(spareWait); ; {
		err := pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return use(conn.Conn()) })
		if !passwordRefused(err) || pool.Stat().TotalConns() < 2 || time.Now().After(deadline) {
			return err
		}
		if err := wait.Sleep(ctx, failurePause); err != nil {
			return err
		}
	}
}

// renew closes the pool's sessions, unless no others could log in. It reports whether it did.
func renew(ctx context.Context, pool *pgxpool.Pool) bool {
	ctx, cancel := context.WithTimeout(ctx, loginWait)
	defer cancel()
	for i, idle := range pool.AcquireAllIdle(ctx) {
		if i == 0 && pool.Stat().TotalConns() == pool.Stat().MaxConns() { // The login needs a place.
			idle.Conn().Close(ctx)
		}
		idle.Release()
	}
	conn, err := pgx.ConnectConfig(ctx, pool.Config().ConnConfig)
	if err == nil {
		conn.Close(ctx)
	}
	if passwordRefused(err) {
		return false
	}
	pool.Reset()
	return true
}
