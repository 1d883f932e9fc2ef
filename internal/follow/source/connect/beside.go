package connect

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

// The cluster's other nodes count on the reader having five connections. Where the database does not hold all of them
// to eight, one that the reader keeps beside its stream therefore takes one of its places. It gives that back once all
// other sessions have been in use for crowdedLooks in a row.
const (
	askLimited = "SELECT NOT rolsuper AND rolconnlimit BETWEEN 0 AND 6 FROM pg_roles WHERE rolname = session_user"

	crowdedLooks, lookEvery = 10, 10 * time.Millisecond
)

var errCrowded = errors.New("the reader needs all of its connections, and its login has no limit")

// ReplicateBeside opens the reader's second replication connection to PostgreSQL, on the server of its stream, for a moment.
func (c *Connections) ReplicateBeside(ctx context.Context) (*pgconn.PgConn, error) {
	return c.replicateBeside(ctx, c.seat, nil)
}

// LendBeside is ReplicateBeside for as long as use runs, or until the reader needs the place.
func (c *Connections) LendBeside(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
	var limited bool
	if err := c.With(ctx, func(conn *pgx.Conn) error { return conn.QueryRow(ctx, askLimited).Scan(&limited) }); err != nil {
		return err
	}
	ctx, giveWay := context.WithCancelCause(ctx)
	defer giveWay(nil)
	seat, takePlace := c.seatBeside, afterDial(nil)
	if !limited {
		release, err := c.Pool.Reserve(ctx)
		if err != nil {
			return err
		}
		defer release()
		seat, takePlace = c.seat, c.takePlace
	}
	conn, err := c.replicateBeside(ctx, seat, takePlace)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	defer c.lent.Store(new(setup.SessionOf(conn)))
	if !limited {
		go func() { giveWay(c.awaitCrowding(ctx)) }()
	}
	err = use(ctx, conn)
	if errors.Is(context.Cause(ctx), errCrowded) {
		return errCrowded
	}
	return err
}

type afterDial = func(context.Context, *pgconn.Config, net.Conn) (net.Conn, error)

func (c *Connections) replicateBeside(ctx context.Context, seat *pgx.ConnConfig, takePlace afterDial) (*pgconn.PgConn, error) {
	// A sender that has not heard its connection end keeps its seat, and would hold up a shutdown.
	if last := c.lent.Swap(nil); last != nil {
		c.silence.End(ctx, *last)
	}
	release, err := c.Pool.Reserve(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	return WithEitherPassword(c, func() (*pgconn.PgConn, error) {
		config := c.Replication.Copy()
		config.DialFunc, config.AfterNetConnect = c.dialBeside, takePlace // A stream's socket has a narrow window.
		if !c.Hosts.AimAtChosen(config) {
			return nil, ErrOtherServer
		}
		return c.logInSeated(ctx, config, c.newSeat(seat))
	})
}

// takePlace gives a socket one. Its seat looks at the term, so it keeps no turn of its own.
func (c *Connections) takePlace(ctx context.Context, _ *pgconn.Config, socket net.Conn) (net.Conn, error) {
	err := c.limiter.enter(ctx)
	if err == nil {
		<-c.limiter.door
		meteredOf(socket).place.Store(&place{c.limiter, func() {}})
	}
	return socket, err
}

func (c *Connections) awaitCrowding(ctx context.Context) error {
	for crowded := 0; crowded < crowdedLooks; crowded++ {
		if err := wait.Sleep(ctx, lookEvery); err != nil {
			return err
		}
		if c.Pool.Stat().TakenPlaces() < ReaderPlaces {
			crowded = -1
		}
	}
	return errCrowded
}
