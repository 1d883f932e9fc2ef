package fence

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestSessionsAreRenewedOnlyIfTheServerHasRoom(t *testing.T) {
	t.Parallel()
	// Each leaves four places. Three of the server's are for superusers.
	for places, limit := range map[string]string{"max_connections=7": "-1", "max_connections=20": "4"} {
		t.Run(places, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, places, "autovacuum=off")
			admin := pgtest.Connect(t, server.URL())
			_, err := admin.Exec(t.Context(), "CREATE ROLE engine LOGIN PASSWORD 'engine'; ALTER DATABASE postgres CONNECTION LIMIT "+limit)
			check(t, err)
			config, err := pgxpool.ParseConfig(server.URL() + "?user=engine&password=engine")
			check(t, err)
			pool, err := pgxpool.NewWithConfig(t.Context(), config)
			check(t, err)
			defer pool.Close()
			// With two places free the test's login leaves one, with one it takes the last, and with none it is refused.
			for free := 2; free >= 0; free-- {
				check(t, pool.Ping(t.Context()))
				testkit.Eventually(t, "the end of closed sessions", func() bool {
					var open int
					check(t, admin.QueryRow(t.Context(), "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'").Scan(&open))
					return open == 4-free
				})
				if renewed := renew(t.Context(), pool); renewed != (free == 2) || renewed != (pool.Stat().TotalConns() == 0) {
					t.Errorf("with %d places free, renewed is %t and the pool has %d sessions", free, renewed, pool.Stat().TotalConns())
				}
				pgtest.Connect(t, server.URL())
			}
		})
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
