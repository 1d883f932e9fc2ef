package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
)

// Identity names the database that the URL leads to, for as long as its server runs. It is not zero,
// and costs one statement for each connection. With several hosts, it fails unless that server is the one to follow.
func (s *Source) Identity(ctx context.Context) (uint64, error) {
	return s.identifyOn(ctx, "identifying the database", s.withConn)
}

// Visit is Identity on a connection that it closes at once, so that the next node can have its turn.
func (s *Source) Visit(ctx context.Context) (uint64, error) {
	return s.identifyOn(ctx, "logging in", s.withVisit)
}

func (s *Source) identifyOn(ctx context.Context, doing string, with func(context.Context, func(*pgx.Conn) error) error) (identity uint64, err error) {
	identify := func(conn *pgx.Conn) error {
		err := s.hosts.Vet(ctx, conn.PgConn()) // The pool does not vet a lookout.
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
	if err != nil && sqlState(err) != stateTooManyConnections {
		s.hosts.Lost()
	}
	return identity, explain(doing, err)
}

func (s *Source) withVisit(ctx context.Context, use func(*pgx.Conn) error) error {
	config := s.pool.Config().ConnConfig
	if err := s.hosts.Aim(ctx, &config.Config); err != nil {
		return err
	}
	conn, err := withEither(&s.passwords, func() (*pgx.Conn, error) { return pgx.ConnectConfig(ctx, config) })
	if errors.Is(err, errRationed) {
		return s.withConn(ctx, use) // The node has its one connection already.
	}
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}
