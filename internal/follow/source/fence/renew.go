package fence

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Some things show only in a new session. The old ones are closed only once the pool has a new one, since any place that
// a nearly full server has left may be the application's a moment later.

const (
	// placeWait is for the login that renews the sessions, if the pool is full.
	placeWait = time.Second
	loginKey  = "login"
)

var errPoolFull = errors.New("the pool's own sessions leave no place for a login")

// login is in each session's CustomData.
type login struct {
	began   time.Time
	renewal *renewal
}

func loginOf(conn *pgx.Conn) login { return conn.PgConn().CustomData()[loginKey].(login) }

// renewal is the time before which a pool's logins are too old.
type renewal struct {
	mu sync.Mutex
	at time.Time
}

// raise gives the time, which it makes no earlier than least.
func (r *renewal) raise(least time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	if least.After(r.at) {
		r.at = least
	}
	return r.at
}

// NewPool makes a pool that a Lookout can use.
func NewPool(ctx context.Context, config *pgxpool.Config) (*pgxpool.Pool, error) {
	r, beforeConnect, prepare := new(renewal), config.BeforeConnect, config.PrepareConn
	config = config.Copy()
	config.BeforeConnect = func(ctx context.Context, c *pgx.ConnConfig) error {
		began, after := time.Now(), c.AfterConnect
		c.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
			conn.CustomData()[loginKey] = login{began, r}
			if after == nil {
				return nil
			}
			return after(ctx, conn)
		}
		if beforeConnect == nil {
			return nil
		}
		return beforeConnect(ctx, c)
	}
	config.PrepareConn = func(ctx context.Context, conn *pgx.Conn) (bool, error) {
		if current := !loginOf(conn).began.Before(r.raise(time.Time{})); !current || prepare == nil {
			return current, nil
		}
		return prepare(ctx, conn)
	}
	return pgxpool.NewWithConfig(ctx, config)
}

// renew has the pool give only sessions that are newer than this call, unless none can log in. It reports whether it did.
func renew(ctx context.Context, pool *pgxpool.Pool) bool {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, spareWait)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	defer time.AfterFunc(placeWait, func() {
		if isFull(pool) {
			giveUp(errPoolFull)
		}
	}).Stop()
	for {
		conn, err := acquireAnother(ctx, pool)
		if err != nil {
			crowded := errors.Is(context.Cause(ctx), errPoolFull)
			if crowded {
				pool.Reset()
			}
			return crowded
		}
		l := loginOf(conn.Conn())
		if l.began.Before(asked) {
			conn.Release()
			continue
		}
		l.renewal.raise(asked)
		releaseAll(append(pool.AcquireAllIdle(ctx), conn)) // Asking for the old ones closes them.
		return true
	}
}

// isFull does not count logins that are under way. Those may be refused too, so they are no reason to give up a session.
func isFull(pool *pgxpool.Pool) bool {
	stat := pool.Stat()
	return stat.TotalConns()-stat.ConstructingConns() == stat.MaxConns()
}

// acquireAnother keeps the idle sessions from the pool until it has begun a login. It may still get one that has just come free.
func acquireAnother(ctx context.Context, pool *pgxpool.Pool) (*pgxpool.Conn, error) {
	idle := pool.AcquireAllIdle(ctx)
	if len(idle) > 0 && isFull(pool) { // The login needs a place.
		idle[0].Conn().Close(ctx)
		idle[0].Release()
		idle = idle[1:]
	}
	release := sync.OnceFunc(func() { releaseAll(idle) })
	defer release()
	defer time.AfterFunc(soonEvery, release).Stop()
	return pool.Acquire(ctx)
}

func releaseAll(conns []*pgxpool.Conn) {
	for _, conn := range conns {
		conn.Release()
	}
}
