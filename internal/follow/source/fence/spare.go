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

// Once its password has been replaced, a node that was not given the new one has only the sessions that are open. They must last until it is restarted.
const (
	stateBadPassword = "28P01"
	// spareWait is for a session that is in use, and for a login that only tests the password. placeWait is for that login if the pool is full.
	spareWait, placeWait = 5 * time.Second, time.Second
)

func passwordRefused(err error) bool {
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	return refused && refusal.Code == stateBadPassword
}

// WithSpare runs something on a pooled session. A refused login is tried again, since the pool may have another
// password. If none can log in, it waits for one that is open beside the lookout.
func WithSpare(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error) error {
	for deadline, again := time.Now().Add(spareWait), false; ; again = true {
		err := pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return use(conn.Conn()) })
		if !passwordRefused(err) || again && pool.Stat().TotalConns() < 2 || time.Now().After(deadline) {
			return err
		}
		if err := wait.Sleep(ctx, failurePause); err != nil {
			return err
		}
	}
}

// renew closes the pool's sessions, unless no others could log in. It reports whether it did.
func renew(ctx context.Context, pool *pgxpool.Pool) bool {
	// Logins that are under way may be refused too, so they are no reason to give up a session.
	full := func() bool {
		stat := pool.Stat()
		return stat.TotalConns()-stat.ConstructingConns() == stat.MaxConns()
	}
	ctx, cancel := context.WithTimeout(ctx, spareWait)
	defer cancel()
	defer time.AfterFunc(placeWait, func() {
		if full() {
			cancel()
		}
	}).Stop()
	for i, idle := range pool.AcquireAllIdle(ctx) {
		if i == 0 && full() { // The login needs a place.
			idle.Conn().Close(ctx)
		}
		idle.Release()
	}
	config := pool.Config()
	if config.BeforeConnect != nil && config.BeforeConnect(ctx, config.ConnConfig) != nil {
		return false
	}
	conn, err := pgx.ConnectConfig(ctx, config.ConnConfig)
	if err == nil {
		conn.Close(ctx)
	}
	if passwordRefused(err) {
		return false
	}
	pool.Reset()
	return true
}
