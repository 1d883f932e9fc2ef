package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

var errOtherServer = errors.New("the server is not the one whose log is being read")

// pin keeps all of a source's sessions on the server of its replication connection, while a copy or a stream
// runs. A URL may lead to two servers that take writes, and rows or a catalog from one must not enter the other's history.
type pin struct {
	identity uint64
	// moved is called if the host turns out to be another server, or the server is no longer known to be the primary.
	moved context.CancelCauseFunc
}

// pinTo holds until unpin, or until the next call.
func (s *Source) pinTo(ctx context.Context, replication *pgconn.PgConn, moved context.CancelCauseFunc) (unpin func(), err error) {
	identity, err := hosts.Identify(ctx, replication)
	if err != nil {
		return func() {}, err
	}
	p := &pin{identity, moved}
	s.pin.Store(p)
	s.lookout.Vet(func(conn *pgx.Conn) bool { return s.checkPin(ctx, conn.PgConn()) == nil })
	return func() { s.pin.CompareAndSwap(p, nil) }, s.hosts.Vet(ctx, replication) // News may have come since the login.
}

func (s *Source) checkPin(ctx context.Context, conn *pgconn.PgConn) error {
	p := s.pin.Load()
	if p == nil {
		return nil
	}
	identity, err := hosts.Identify(ctx, conn)
	if err == nil && identity != p.identity {
		return errOtherServer
	}
	return err
}

// leavePinned ends the copy or the stream, if there is one.
func (s *Source) leavePinned(why error) {
	if p := s.pin.Load(); p != nil {
		p.moved(why)
	}
}

// vetLogins fails a login that has reached the wrong server.
func (s *Source) vetLogins(config *pgconn.Config) {
	before := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := before(ctx, conn)
		if err == nil {
			err = s.vet(ctx, conn)
		}
		if errors.Is(err, errOtherServer) {
			s.leavePinned(err)
		}
		if err != nil {
			s.hosts.Lost()
		}
		return err
	}
}

func (s *Source) vet(ctx context.Context, conn *pgconn.PgConn) error {
	if err := s.checkPin(ctx, conn); err != nil {
		return err
	}
	return s.hosts.Vet(ctx, conn)
}

// vetSession has the pool close a session that was opened before the pin or the choice, on another server.
func (s *Source) vetSession(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if s.vet(ctx, conn.PgConn()) != nil {
		return false, ctx.Err()
	}
	return true, nil
}
