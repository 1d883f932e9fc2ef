package source

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

const (
	// A copy of a server's disk has its system identifier and its OIDs, but not the microsecond of its start.
	// This may run before the session has its search_path.
	identityQuery = `SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time()), oid
		FROM pg_catalog.pg_database WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database()`
	identityKey = "identity"
)

// Identity names the database that the URL leads to, for as long as its server runs. It is not zero,
// and costs one statement for each connection.
func (s *Source) Identity(ctx context.Context) (identity uint64, err error) {
	vouch := func(conn *pgx.Conn) (err error) {
		identity, err = s.vouchFor(ctx, conn.PgConn())
		return err
	}
	if err = s.withConn(ctx, vouch); misled(err) {
		err = s.withConn(ctx, vouch)
	}
	return identity, explain("identifying the database", err)
}

// Visit is Identity on a connection that it closes at once, so that the next node can have its turn.
func (s *Source) Visit(ctx context.Context) (uint64, error) {
	identity, err := s.visit(ctx)
	if misled(err) {
		return s.visit(ctx)
	}
	return identity, err
}

func (s *Source) visit(ctx context.Context) (uint64, error) {
	conn, err := withEither(&s.passwords, func() (*pgx.Conn, error) { return pgx.ConnectConfig(ctx, s.pool.Config().ConnConfig) })
	if errors.Is(err, errRationed) {
		return s.Identity(ctx) // The node has its one connection already.
	}
	if err != nil {
		return 0, explain("logging in", err)
	}
	defer conn.Close(ctx)
	identity, err := s.vouchFor(ctx, conn.PgConn())
	return identity, explain("identifying the database", err)
}

func identify(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	known := conn.CustomData()
	if identity, found := known[identityKey].(uint64); found {
		return identity, nil
	}
	name := conn.ParameterStatus("fanlight_run")
	if !setup.IsStandIn(conn) {
		results, err := conn.Exec(ctx, identityQuery).ReadAll()
		if err != nil {
			return 0, err
		}
		name = string(bytes.Join(slices.Concat(results[0].Rows...), []byte(" ")))
	}
	identity := xxhash.Sum64String(name) | 1
	known[identityKey] = identity
	return identity, nil
}
