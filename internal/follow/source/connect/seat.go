package connect

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/lender"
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
	askLoan   = "SELECT (" + askLimited + "), current_setting('idle_session_timeout')"
	listSeats = `SELECT substr(application_name, 15) AS seat FROM pg_stat_activity
		WHERE usename = session_user AND datname = current_database() AND application_name ~ '^fanlight (node|seat) \w+ log'`
	evictStalled = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE usename = session_user AND datname = current_database() AND application_name ~ '^fanlight seat \w+ log'
			AND state_change < now() - 2 * interval_in(textout(coalesce(substring(application_name FROM ' ([0-9]+ms)$'), $1)), 0, -1)
			AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = session_user AND datname = current_database() AND application_name ~ '^fanlight node \w+ log')`
)

const stateCannotConnectNow = "57P03"

var errNoLoan = errors.New("the session cannot hold a seat")

// ErrNoSeat refuses a replication connection.
var ErrNoSeat = errors.New("two other nodes have a replication connection")

// Replicate opens a replication connection. The stand-in's own limit covers those.
func (c *Connections) Replicate(ctx context.Context) (*pgconn.PgConn, error) {
	return c.ReplicateAfter(ctx, func() error { return nil })
}

// ReplicateAfter is Replicate whose login follows first. The socket is opened meanwhile.
func (c *Connections) ReplicateAfter(ctx context.Context, first func() error) (*pgconn.PgConn, error) {
	c.pin.Store(nil)
	first = sync.OnceValue(first)
	conn, err := WithEitherPassword(c, func() (*pgconn.PgConn, error) { return c.logInToReplicate(ctx, first) })
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == stateCannotConnectNow {
		c.StandDown() // A smart shutdown waits for all sessions to end.
	}
	return conn, err
}

func (c *Connections) logInToReplicate(ctx context.Context, first func() error) (*pgconn.PgConn, error) {
	config := c.Replication.Copy()
	if err := c.Hosts.Aim(ctx, config); err != nil {
		return nil, err
	}
	var seated bool
	err := c.With(ctx, func(conn *pgx.Conn) error {
		if setup.IsStandIn(conn.PgConn()) {
			return nil
		}
		if seated = !c.config.Private; seated {
			c.config.BeforeReplication(conn.PgConn())
		}
		return setup.CheckRelease(ctx, conn)
	})
	if err == nil && !seated {
		err = first()
	}
	if err != nil {
		return nil, err
	}
	if !seated {
		return c.logIn(ctx, config)
	}
	go first() //nolint:errcheck // Each later call gives its result.
	conn, err := c.logInSeated(ctx, config, func(ctx context.Context, name string) (func(), error) {
		if err := first(); err != nil {
			return nil, err
		}
		return c.borrowSeat(ctx, name)
	})
	return conn, cmp.Or(first(), err)
}

func (c *Connections) logIn(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	c.passwords.offer(config)
	return pgconn.ConnectConfig(ctx, config)
}

// A seater takes a seat under a name. The caller calls any leave, also after an error.
type seater func(ctx context.Context, name string) (leave func(), err error)

func (c *Connections) logInSeated(ctx context.Context, config *pgconn.Config, takeSeat seater) (*pgconn.PgConn, error) {
	if c.config.Private {
		return c.logIn(ctx, config)
	}
	name := config.RuntimeParams["application_name"] + " " + strings.ToLower(rand.Text()[:8]) + " " + loginTime(config)
	config.RuntimeParams["application_name"] = name
	var taken func()
	leave := func() {
		if taken != nil {
			taken()
		}
		taken = nil
	}
	defer leave()
	takePlace, validate := config.AfterNetConnect, config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		leave() // The connection now shows for itself.
		return validate(ctx, conn)
	}
	config.AfterNetConnect = func(ctx context.Context, _ *pgconn.Config, socket net.Conn) (_ net.Conn, err error) {
		leave() // The URL may allow several attempts.
		if takePlace != nil {
			if _, err = takePlace(ctx, config, socket); err != nil {
				return socket, err
			}
		}
		taken, err = takeSeat(ctx, SeatPrefix+strings.TrimPrefix(name, NodePrefix))
		return socket, err
	}
	return c.logIn(ctx, config)
}

// loginTime ends a seat's name, but for an earlier release's.
func loginTime(config *pgconn.Config) string {
	return fmt.Sprint(config.ConnectTimeout.Milliseconds(), "ms")
}

// newSeat logs in for the seat.
func (c *Connections) newSeat(login *pgx.ConnConfig) seater {
	return func(ctx context.Context, name string) (func(), error) {
		config := login.Copy()
		if err := c.Hosts.Aim(ctx, &config.Config); err != nil {
			return nil, err
		}
		config.RuntimeParams["application_name"] = name
		seat, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return nil, err
		}
		leave := func() { lender.HangUp(seat.PgConn()) }
		if c.limiter.granted() == nil {
			return leave, errDeposed
		}
		return leave, awaitSeat(ctx, seat, "")
	}
}

// borrowSeat saves that login: it renames a session that the node has, and gives it back afterwards. Other logins
// go on meanwhile, so a login without a limit gets a newSeat.
func (c *Connections) borrowSeat(ctx context.Context, name string) (func(), error) {
	if c.limiter.granted() == nil {
		return nil, errDeposed
	}
	taken, left := make(chan error, 2), make(chan struct{})
	go func() {
		taken <- c.With(ctx, func(conn *pgx.Conn) error {
			if err := c.Hosts.Vet(ctx, conn.PgConn()); err != nil { // The pool does not vet a lookout.
				return errNoLoan
			}
			var limited bool
			var idle string
			if err := conn.QueryRow(ctx, askLoan).Scan(&limited, &idle); err != nil || !limited {
				return cmp.Or(err, errNoLoan)
			}
			taken <- awaitSeat(ctx, conn, "SET application_name = '"+name+"';")
			<-left
			ctx, cancel := context.WithTimeout(context.Background(), Timeout)
			defer cancel()
			if _, err := conn.Exec(ctx, "RESET application_name; SET idle_session_timeout = '"+idle+"'"); err != nil {
				conn.Close(ctx)
			}
			return nil
		})
	}()
	err := <-taken
	if errors.Is(err, errNoLoan) {
		return c.newSeat(c.seat)(ctx, name)
	}
	return func() { close(left) }, err
}

// awaitSeat runs some statements, and then fails unless the session's seat is one of those that there are.
func awaitSeat(ctx context.Context, seat *pgx.Conn, first string) error {
	for deadline := time.Now().Add(seatWait); ; {
		taken, err := countSeats(ctx, seat.PgConn(), first)
		switch {
		case err != nil || taken <= Seats:
			return err
		case time.Now().After(deadline):
			return errors.Join(ErrNoSeat, setup.AsLogin(ctx, seat, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, evictStalled, loginTime(&seat.Config().Config)) // The next attempt finds room.
				return err
			}))
		}
		if err := wait.Sleep(ctx, releasePoll); err != nil {
			return err
		}
	}
}

// countSeats looks twice, in a transaction each, because one look can miss a seat just as it passes to its stream.
func countSeats(ctx context.Context, conn *pgconn.PgConn, first string) (int, error) {
	const look = ";COMMIT;BEGIN;" + listSeats
	results, err := conn.Exec(ctx, "BEGIN;"+first+outlastLogin+look+look+";COMMIT").ReadAll()
	if err != nil {
		conn.Close(ctx) // Its transaction has failed.
		return 0, err
	}
	taken := map[string]bool{}
	for _, result := range results {
		for _, row := range result.Rows {
			if result.FieldDescriptions[0].Name == "seat" {
				taken[string(row[0])] = true
			}
		}
	}
	return len(taken), nil
}
