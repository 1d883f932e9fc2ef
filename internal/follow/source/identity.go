package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
)

// Identity names the database that the URL leads to, for as long as its server runs. It is not zero,
// and costs one statement for each connection. With several hosts, it fails unless that server is the one to follow.
func (s *Source) Identity(ctx context.Context) (uint64, error) {
	return s.identifyOn(ctx, "identifying the database", s.conns.With)
}

// Visit is Identity on a connection that it closes at once, so that the next node can have its turn. It fails
// with ErrOldSetup if this node could never read the log.
func (s *Source) Visit(ctx context.Context) (uint64, error) {
	return s.identifyOn(ctx, "logging in", func(ctx context.Context, identify func(*pgx.Conn) error) error {
		return s.conns.Visit(ctx, func(conn *pgx.Conn) error {
			if err := identify(conn); err != nil {
				return err
			}
			if err := setup.CheckEdition(ctx, conn); err != nil {
				return err
			}
			return s.distance.measureAnew(ctx, conn)
		})
	})
}

func (s *Source) identifyOn(ctx context.Context, doing string, with func(context.Context, func(*pgx.Conn) error) error) (identity uint64, err error) {
	identify := func(conn *pgx.Conn) error {
		err := s.conns.Hosts.Vet(ctx, conn.PgConn()) // The pool does not vet a lookout.
		if err != nil {
			conn.Close(ctx)
			return err
		}
		identity, err = hosts.Identify(ctx, conn.PgConn())
		return err
	}
	err = with(ctx, identify)
	if errors.Is(err, hosts.ErrOutdated) {
		err = with(ctx, identify)
	}
	if err != nil && sqlstate.Of(err) != sqlstate.TooManyConnections {
		s.conns.Hosts.Lost()
	}
	return identity, explain(doing, err)
}
