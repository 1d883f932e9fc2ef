package lender

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rig has a server with some places left, on which the application takes each that comes free.
type rig struct {
	*Pool
	t      *testing.T
	places atomic.Int32
}

func newRig(t *testing.T, places int32, edit func(*Config)) *rig {
	t.Parallel()
	login, err := pgx.ParseConfig(pgtest.Start(t).URL())
	check(t, err)
	r := &rig{t: t}
	r.places.Store(places)
	config := Config{Login: login, Places: 4, BeforeLogin: func(_ context.Context, login *pgx.ConnConfig) error {
		if r.places.Add(-1) < 0 {
			login.Database = "refused"
		}
		return nil
	}}
	if edit != nil {
		edit(&config)
	}
	r.Pool = New(config)
	t.Cleanup(r.Close)
	return r
}

// keep takes a session until the test ends, as a fence does.
func (r *rig) keep() {
	s, err := r.Keep(r.t.Context())
	check(r.t, err)
	r.t.Cleanup(s.Release)
}

func (r *rig) pid() (pid uint32) {
	check(r.t, r.QueryRow(r.t.Context(), "SELECT pg_backend_pid()").Scan(&pid))
	return pid
}

func (r *rig) awaitLine(n int) {
	testkit.Eventually(r.t, "the line", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.line) == n
	})
}

func TestSessionsAreGivenUpOnlyForANewOne(t *testing.T) {
	r := newRig(t, 1, nil)
	for _, free := range []int32{2, 1, 0, 1} {
		old := r.pid()
		busy, err := r.Keep(t.Context())
		check(t, err)
		release := sync.OnceFunc(busy.Release)
		if free == 2 {
			release()
		}
		r.places.Store(free)
		renewed := r.Renew(t.Context(), time.Now()) == nil
		release()
		if renewed != (free > 0) || renewed != (r.pid() != old) {
			t.Errorf("with %d places free, renewed is %t, and the session %d was followed by %d", free, renewed, old, r.pid())
		}
	}
}

func TestAnOutdatedSessionServesUntilAnotherLogsIn(t *testing.T) {
	r := newRig(t, 2, nil)
	r.keep()
	old := r.pid()
	if r.Outdate(); r.pid() != old || r.RenewOutdated(t.Context()) == nil {
		t.Error("it does not serve, or passes for a new one")
	}
	r.places.Store(1)
	if r.NoteLogin(nil); r.pid() == old || r.Stat().IdleConns() != 1 {
		t.Error("it is still there")
	}
}

func TestASessionThatComesFreeOvertakesALogin(t *testing.T) {
	var open *Session
	var release sync.Once
	r := newRig(t, 0, func(config *Config) {
		config.BeforeLogin = func(ctx context.Context, _ *pgx.ConnConfig) error {
			if open == nil {
				return nil
			}
			release.Do(open.Release)
			<-ctx.Done() // Only closing the pool ends this login.
			return ctx.Err()
		}
	})
	var err error
	open, err = r.Keep(t.Context())
	check(t, err)
	check(t, r.Ping(t.Context()))
}

func TestAQuestionWaitsForAnothersSessionOnlyForTheDelayOfLogins(t *testing.T) {
	r := newRig(t, 9, nil)
	r.DelayLogins(time.Hour)
	answered := make(chan error, 1)
	check(t, r.Ask(t.Context(), func(*pgx.Conn) error {
		go func() { answered <- r.Ping(t.Context()) }()
		r.awaitLine(1)
		r.update(func() {
			if logins := r.loggingIn + len(r.open); logins != 1 {
				t.Errorf("there were %d logins", logins)
			}
		})
		return nil
	}))
	check(t, <-answered)
	r.DelayLogins(10 * time.Millisecond)
	check(t, r.Ask(t.Context(), func(*pgx.Conn) error { return r.Ping(t.Context()) }))
}

func TestHeartbeatsGoFirstAndTheRestInTurn(t *testing.T) {
	r := newRig(t, 1, func(config *Config) { config.Places = 1 })
	var order []string
	var waiting sync.WaitGroup
	check(t, r.Ask(t.Context(), func(*pgx.Conn) error {
		for i, name := range []string{"survey", "audit", "heartbeat", "lease"} {
			note := func(conn *pgx.Conn) error { order = append(order, name); return conn.Ping(t.Context()) }
			waiting.Go(func() {
				if i < 2 {
					_ = r.Ask(t.Context(), note)
				} else {
					_ = r.Urge(t.Context()).Use(note)
				}
			})
			r.awaitLine(i + 1)
		}
		return nil
	}))
	if waiting.Wait(); !slices.Equal(order, []string{"heartbeat", "lease", "survey", "audit"}) {
		t.Errorf("the order was %q", order)
	}
}

// Borrowers are cancelled, time out, fail and leave transactions open, beside renewals and connections of the node's own.
func TestNothingCostsAStarvedNodeItsLastSession(t *testing.T) {
	r := newRig(t, 2, nil)
	r.keep()
	spare := r.pid()
	if r.Renew(t.Context(), time.Now()) == nil || !r.Starved() {
		t.Fatal("the server is not full")
	}
	run := func(ctx context.Context, sql string) func(*pgx.Conn) error {
		return func(conn *pgx.Conn) error { _, err := conn.Exec(ctx, sql); return err }
	}
	acts := []func(context.Context){
		func(ctx context.Context) { _, _ = r.Exec(ctx, "SELECT pg_sleep(0.005)") },
		func(ctx context.Context) { _ = r.Ask(ctx, run(ctx, "BEGIN; SELECT pg_sleep(0.005)")) },
		func(ctx context.Context) { _ = r.Ask(ctx, run(ctx, "BEGIN; SELECT 1 / 0")) },
		func(ctx context.Context) { _ = r.Urge(ctx).Use(run(ctx, "SELECT pg_sleep(0.005)")) },
		func(ctx context.Context) { r.Urge(ctx).Withdraw() },
		func(ctx context.Context) {
			rows, _ := r.Query(ctx, "SELECT generate_series(1, 1000)")
			rows.Next()
			rows.Close()
		},
		func(ctx context.Context) { _ = r.Renew(ctx, time.Now()) },
		func(ctx context.Context) {
			if release, err := r.Reserve(ctx); err == nil {
				<-ctx.Done()
				release()
			}
		},
	}
	seed := rand.Uint64()
	var borrowers sync.WaitGroup
	for i := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, i))
		borrowers.Go(func() {
			for range 100 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(20_000))*time.Microsecond)
				time.AfterFunc(time.Duration(random.IntN(20_000))*time.Microsecond, cancel)
				acts[random.IntN(len(acts))](ctx)
			}
		})
	}
	borrowers.Wait()
	if r.pid() != spare {
		t.Errorf("seed %d: the session has changed", seed)
	}
	testkit.Eventually(t, "every place to be given back", func() bool { return r.Stat() == Stat{idle: 1, taken: 1} })
}

func TestTheLastSpareOutlastsAQuietTimeOnlyBesideAFence(t *testing.T) {
	r := newRig(t, 2, nil)
	kept, err := r.Keep(t.Context())
	check(t, err)
	spare := r.pid()
	time.Sleep(2 * MaxIdle)
	same := r.pid() == spare
	if kept.Release(); !same {
		t.Error("the session has changed")
	}
	testkit.Eventually(t, "the sessions to end", func() bool { return r.Stat() == Stat{} })
}

// deafConn stops passing anything on, and so does each that is dialled later.
type deafConn struct {
	net.Conn
	deaf   *atomic.Bool
	closed chan<- struct{}
}

func (c deafConn) Write(p []byte) (int, error) {
	if c.deaf.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c deafConn) Close() error {
	if c.closed != nil {
		select {
		case c.closed <- struct{}{}:
		default:
		}
	}
	return c.Conn.Close()
}

func TestACallThatTimesOutDoesNotKeepItsSocketForTheDriversFarewell(t *testing.T) {
	var deaf atomic.Bool
	closed := make(chan struct{}, 1)
	r := newRig(t, 1, func(config *Config) {
		dial := config.Login.DialFunc
		config.Login.TLSConfig, config.Login.Fallbacks = nil, nil
		config.Login.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if deaf.Load() {
				return deafConn{conn, &deaf, nil}, err
			}
			return deafConn{conn, &deaf, closed}, err
		}
	})
	err := r.Ask(t.Context(), func(conn *pgx.Conn) error {
		deaf.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		for ctx.Err() == nil {
			_ = conn.Ping(ctx)
		}
		return ctx.Err()
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	select {
	case <-closed:
	case <-time.After(10 * time.Second): // The driver takes 15.
		t.Error("the socket is still open")
	}
}
