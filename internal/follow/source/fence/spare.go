package fence

import (
	"context"
	"crypto/tls"
	"errors"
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
	// spareWait is for a session that is in use, and for a login that is only a test. placeWait is for that login if the pool is full.
	spareWait, placeWait = 5 * time.Second, time.Second
)

var errPoolFull = errors.New("the pool's own sessions leave no place for a login")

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
	for deadline, again := time.Now().Add(spareWait), false; ; again = true {
		err := withSoonest(ctx, pool, use)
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
func withSoonest(ctx context.Context, pool *pgxpool.Pool, use func(*pgx.Conn) error) error {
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
	for {
		select {
		case r := <-first:
			close(decided)
			if r.err != nil {
				return r.err
			}
			defer r.conn.Release()
			return use(r.conn.Conn())
		case <-time.After(failurePause):
			if stat := pool.Stat(); stat.IdleConns() > 0 && stat.ConstructingConns() > 0 {
				go acquire()
			}
		}
	}
}

// hasRoomSQL asks whether the server and the database have a place beside this session's. Others' kinds of processes may be hidden.
const hasRoomSQL = `SELECT count(*) < (SELECT sum(int4in(textout(setting)) * CASE name WHEN 'max_connections' THEN 1 ELSE -1 END) FROM pg_settings
		WHERE name IN ('max_connections', 'superuser_reserved_connections', 'reserved_connections'))
	AND NOT min(datconnlimit) BETWEEN 0 AND count(*) FILTER (WHERE datid = d.oid)
	FROM pg_stat_get_activity(NULL) a JOIN pg_database d ON datname = current_database()
	WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND pid NOT IN (SELECT pid FROM pg_stat_get_wal_senders())`

// renew closes the pool's sessions, unless others may be unable to log in. It reports whether it did.
func renew(ctx context.Context, pool *pgxpool.Pool) bool {
	// Logins that are under way may be refused too, so they are no reason to give up a session.
	full := func() bool {
		stat := pool.Stat()
		return stat.TotalConns()-stat.ConstructingConns() == stat.MaxConns()
	}
	ctx, cancel := context.WithTimeout(ctx, spareWait)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	defer time.AfterFunc(placeWait, func() {
		if full() {
			giveUp(errPoolFull)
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
	if !mayLogIn(ctx, config.ConnConfig) && !errors.Is(context.Cause(ctx), errPoolFull) {
		return false
	}
	pool.Reset()
	return true
}

// mayLogIn wants room for one more. A login that got the last place has only won a race against the application.
func mayLogIn(ctx context.Context, config *pgx.ConnConfig) bool {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	hasRoom := true
	_ = conn.QueryRow(ctx, hasRoomSQL, pgx.QueryExecModeExec).Scan(&hasRoom) // A hardened database may not tell.
	return hasRoom
}
