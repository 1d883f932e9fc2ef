package fence

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// The server has some places left, and the application takes each that comes free.
func TestSessionsAreGivenUpOnlyForANewOne(t *testing.T) {
	t.Parallel()
	config, err := pgxpool.ParseConfig(pgtest.Start(t).URL())
	check(t, err)
	var places atomic.Int32
	config.BeforeConnect = func(_ context.Context, login *pgx.ConnConfig) error {
		if places.Add(-1) < 0 {
			login.Database = "refused"
		}
		return nil
	}
	pool, err := NewPool(t.Context(), config)
	check(t, err)
	defer pool.Close()
	session := func() (pid uint32) {
		check(t, WithSpare(t.Context(), pool, func(conn *pgx.Conn) error { pid = conn.PgConn().PID(); return nil }))
		return pid
	}
	places.Store(1)
	for _, free := range []int32{2, 1, 0, 1} {
		old := session()
		busy, err := pool.Acquire(t.Context())
		check(t, err)
		if free == 2 {
			busy.Release()
		}
		places.Store(free)
		renewed := renew(t.Context(), pool)
		busy.Release()
		if renewed != (free > 0) || renewed != (session() != old) {
			t.Errorf("with %d places free, renewed is %t, and the session %d was followed by %d", free, renewed, old, session())
		}
	}
}

func TestAnOldSessionsTimeShowsOnlyASecondReload(t *testing.T) {
	r := parallelRig(t)
	r.tick()
	seen := time.UnixMicro(r.watch.loadedMicros)
	loaded := loading{at: seen.Add(time.Second), byOld: true}
	if check(t, loaded.settle(t.Context(), r.watch)); !loaded.at.Equal(seen) {
		t.Errorf("one reload at %v counts as at %v", seen, loaded.at)
	}
	r.exec("SELECT pg_reload_conf()")
	testkit.Eventually(t, "the second reload", func() bool {
		check(t, loaded.settle(t.Context(), r.watch))
		return loaded.at.After(seen)
	})
}

func TestASessionThatComesFreeOvertakesALogin(t *testing.T) {
	t.Parallel()
	config, err := pgxpool.ParseConfig(pgtest.Start(t).URL())
	check(t, err)
	var open *pgxpool.Conn
	var release sync.Once
	config.BeforeConnect = func(ctx context.Context, _ *pgx.ConnConfig) error {
		if open == nil {
			return nil
		}
		release.Do(open.Release)
		<-ctx.Done() // Only closing the pool ends this login.
		return ctx.Err()
	}
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	check(t, err)
	defer pool.Close()
	open, err = pool.Acquire(t.Context())
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, WithSpare(ctx, pool, func(conn *pgx.Conn) error { return conn.Ping(ctx) }))
}
