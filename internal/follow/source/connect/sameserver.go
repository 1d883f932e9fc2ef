package connect

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

// ErrOtherServer refuses a session that is not on the pinned server.
var ErrOtherServer = errors.New("the server is not the one whose log is being read")

// pin keeps all of a source's sessions on the server of its replication connection, while a copy or a stream
// runs. A URL may lead to two servers that take writes, and rows or a catalog from one must not enter the other's history.
type pin struct {
	identity uint64
	// moved is called if the host turns out to be another server, or the server is no longer known to be the primary.
	moved context.CancelCauseFunc
}

// PinTo holds until unpin, or until the next call.
func (c *Connections) PinTo(ctx context.Context, replication *pgconn.PgConn, moved context.CancelCauseFunc) (unpin func(), err error) {
	identity, err := hosts.Identify(ctx, replication)
	if err != nil {
		return func() {}, err
	}
	p := &pin{identity, moved}
	c.pin.Store(p)
	c.Lookout.Vet(func(conn *pgx.Conn) bool { return c.checkPin(ctx, conn.PgConn()) == nil })
	return func() { c.pin.CompareAndSwap(p, nil) }, c.Hosts.Vet(ctx, replication) // News may have come since the login.
}

func (c *Connections) checkPin(ctx context.Context, conn *pgconn.PgConn) error {
	p := c.pin.Load()
	if p == nil {
		return nil
	}
	identity, err := hosts.Identify(ctx, conn)
	if err == nil && identity != p.identity {
		return ErrOtherServer
	}
	return err
}

// leavePinned ends the copy or the stream, if there is one.
func (c *Connections) leavePinned(why error) {
	if p := c.pin.Load(); p != nil {
		p.moved(why)
	}
}

// vetLogins fails a login that has reached the wrong server.
func (c *Connections) vetLogins(config *pgconn.Config) {
	before := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := before(ctx, conn)
		if err == nil {
			err = c.Vet(ctx, conn)
		}
		if errors.Is(err, ErrOtherServer) {
			c.leavePinned(err)
		}
		if err != nil {
			c.Hosts.Lost()
		} else {
			c.Hosts.Met(conn)
		}
		return err
	}
}

// Vet fails for a session that is not on the pinned and chosen server.
func (c *Connections) Vet(ctx context.Context, conn *pgconn.PgConn) error {
	if err := c.checkPin(ctx, conn); err != nil {
		return err
	}
	return c.Hosts.Vet(ctx, conn)
}
