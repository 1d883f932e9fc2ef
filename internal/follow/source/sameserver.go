package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var errOtherServer = errors.New("the server is not the one whose log is being read")

// pin keeps all of a source's sessions on the server of its replication connection, while a copy or a stream
// runs. A URL may lead to two servers that take writes, and rows or a catalog from one must not enter the other's history.
type pin struct {
	identity uint64
	// moved is called if the URL's only host turns out to be another server, or the server a former primary.
	moved context.CancelCauseFunc
}

// pinTo holds until unpin, or until the next call.
func (s *Source) pinTo(ctx context.Context, replication *pgconn.PgConn, moved context.CancelCauseFunc) (unpin func(), err error) {
	identity, err := identify(ctx, replication)
	if err != nil {
		return func() {}, err
	}
	p := &pin{identity, moved}
	s.pin.Store(p)
	s.lookout.Vet(func(conn *pgx.Conn) bool { return s.checkPin(ctx, conn.PgConn()) == nil })
	return func() { s.pin.CompareAndSwap(p, nil) }, nil
}

func (s *Source) checkPin(ctx context.Context, conn *pgconn.PgConn) error {
	p := s.pin.Load()
	if p == nil {
		return nil
	}
	identity, err := identify(ctx, conn)
	if err == nil && identity != p.identity {
		return errOtherServer
	}
	return err
}

// vetLogins sends a login on to the URL's next address if it has reached the wrong server.
func (s *Source) vetLogins(config *pgconn.Config, replicates bool) {
	before := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		p := s.pin.Load()
		if p == nil {
			s.noticeRestore(ctx, conn)
		}
		if err := before(ctx, conn); err != nil {
			return err
		}
		err := s.checkPin(ctx, conn)
		if p != nil && errors.Is(err, errOtherServer) && len(s.servers) == 1 {
			p.moved(err)
		}
		if err == nil && p == nil {
			err = s.checkTimeline(ctx, conn, replicates)
		}
		return err
	}
}

// vetSession has the pool close a session that was opened before the pin, on another server.
func (s *Source) vetSession(ctx context.Context, conn *pgx.Conn) (bool, error) {
	if s.checkPin(ctx, conn.PgConn()) != nil {
		return false, ctx.Err()
	}
	return true, nil
}
