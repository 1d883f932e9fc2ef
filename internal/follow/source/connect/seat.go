package connect

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// PostgreSQL's limit on the engine's role keeps ordinary connections to 6, and does not hold back
// replication connections. So each of those needs one of two seats, whatever its node believes.
//
// An ordinary connection holds the seat during the login. It shows in pg_stat_activity before it counts
// the others there, so of two that race, at least one sees both. If its node is paused it lasts until
// the server has given up on the login, whose socket was opened first. It is evicted sooner only if nobody reads the log
// and its node's own time for that login is long over.
const (
	Seats = 2
	// SeatPrefix has the length of NodePrefix. What follows it is the same for a seat and its stream.
	SeatPrefix = "fanlight seat "
	// seatWait is for connections that were evicted, and have not yet gone.
	seatWait = 500 * time.Millisecond

	// The server allows that time once for the first message, and once for the password.
	outlastLogin = `SELECT set_config('idle_session_timeout', concat((2 * int4in(textout(setting)) + 5) * 1000), false)
		FROM pg_settings WHERE name = 'authentication_timeout'`
	listSeats = `SELECT substr(application_name, 15) FROM pg_stat_activity
		WHERE usename = session_user AND datname = current_database() AND application_name ~ '^fanlight (node|seat) \w+ log'`
	evictStalled = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE usename = session_user AND datname = current_database() AND application_name ~ '^fanlight seat \w+ log' AND backend_start < now() - $1::interval
			AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = session_user AND datname = current_database() AND application_name ~ '^fanlight node \w+ log')`
)

const stateCannotConnectNow = "57P03"

// ErrNoSeat refuses a replication connection.
var ErrNoSeat = errors.New("two other nodes have a replication connection")

// Replicate opens a replication connection. The stand-in's own limit covers those.
func (c *Connections) Replicate(ctx context.Context) (*pgconn.PgConn, error) {
	c.pin.Store(nil)
	conn, err := WithEitherPassword(c, func() (*pgconn.PgConn, error) { return c.logInToReplicate(ctx) })
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == stateCannotConnectNow {
		c.StandDown() // A smart shutdown waits for all sessions to end.
	}
	return conn, err
}

func (c *Connections) logInToReplicate(ctx context.Context) (*pgconn.PgConn, error) {
	config := c.Replication.Copy()
	if err := c.Hosts.Aim(ctx, config); err != nil {
		return nil, err
	}
	OnPostgreSQL, err := c.OnPostgreSQL(ctx)
	if err != nil {
		return nil, err
	}
	if !OnPostgreSQL {
		return c.logIn(ctx, config)
	}
	err = c.With(ctx, func(conn *pgx.Conn) error {
		if !c.config.Private {
			c.config.BeforeReplication(conn.PgConn())
		}
		return setup.CheckRelease(ctx, conn)
	})
	if err != nil {
		return nil, err
	}
	return c.logInSeated(ctx, config)
}

// ReplicateBeside opens the reader's second replication connection to PostgreSQL, on the server of its stream.
func (c *Connections) ReplicateBeside(ctx context.Context) (*pgconn.PgConn, error) {
	release, err := c.makeRoom(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	return WithEitherPassword(c, func() (*pgconn.PgConn, error) {
		config := c.Replication.Copy()
		config.DialFunc = c.dialBeside // A stream's socket has a narrow window.
		if !c.Hosts.AimAtChosen(config) {
			return nil, ErrOtherServer
		}
		return c.logInSeated(ctx, config)
	})
}

func (c *Connections) logIn(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	c.passwords.offer(config)
	return pgconn.ConnectConfig(ctx, config)
}

func (c *Connections) logInSeated(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	if c.config.Private {
		return c.logIn(ctx, config)
	}
	name := config.RuntimeParams["application_name"] + " " + strings.ToLower(rand.Text()[:8])
	config.RuntimeParams["application_name"] = name
	var seat *pgx.Conn
	leave := func() {
		if seat != nil {
			seat.Close(ctx)
		}
	}
	defer leave()
	config.AfterNetConnect = func(ctx context.Context, _ *pgconn.Config, socket net.Conn) (_ net.Conn, err error) {
		leave() // The URL may allow several attempts.
		seat, err = c.takeSeat(ctx, strings.TrimPrefix(name, NodePrefix))
		return socket, err
	}
	return c.logIn(ctx, config)
}

// takeSeat returns the connection that holds the seat. The caller closes it, also after an error.
func (c *Connections) takeSeat(ctx context.Context, name string) (*pgx.Conn, error) {
	config := c.seat.Copy()
	if err := c.Hosts.Aim(ctx, &config.Config); err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = SeatPrefix + name
	seat, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	if c.limiter.granted() == nil {
		return seat, errDeposed
	}
	for deadline := time.Now().Add(seatWait); ; {
		taken, err := countSeats(ctx, seat)
		switch {
		case err != nil:
			return seat, err
		case taken <= Seats:
			_, err = seat.Exec(ctx, outlastLogin)
			return seat, err
		case time.Now().After(deadline):
			return seat, errors.Join(ErrNoSeat, setup.AsLogin(ctx, seat, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, evictStalled, 2*config.ConnectTimeout) // The next attempt finds room.
				return err
			}))
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return seat, err
		}
	}
}

// countSeats looks twice, because one look can miss a seat just as it passes to its stream.
func countSeats(ctx context.Context, conn *pgx.Conn) (int, error) {
	taken := map[string]bool{}
	for range 2 {
		var name string
		rows, _ := conn.Query(ctx, listSeats)
		if _, err := pgx.ForEachRow(rows, []any{&name}, func() error { taken[name] = true; return nil }); err != nil {
			return 0, err
		}
	}
	return len(taken), nil
}
