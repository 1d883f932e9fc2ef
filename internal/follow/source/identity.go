package source

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
)

const (
	// A copy of a server's disk has its system identifier and its OIDs, but not the microsecond of its start.
	identityQuery = `SELECT concat(extract(epoch FROM pg_postmaster_start_time()), ' ', oid) FROM pg_database WHERE datname = current_database()`
	identityKey   = "identity"
)

// Identity names the database that the URL leads to, for as long as its server runs. It is not zero,
// and costs one statement for each connection.
func (s *Source) Identity(ctx context.Context) (identity uint64, err error) {
	err = s.withConn(ctx, func(conn *pgx.Conn) error {
		identity, err = identify(ctx, conn)
		return err
	})
	return identity, explain("identifying the database", err)
}

// Visit is Identity on a connection that it closes at once, so that the next node can have its turn.
func (s *Source) Visit(ctx context.Context) (uint64, error) {
	conn, err := withEither(&s.passwords, func() (*pgx.Conn, error) { return pgx.ConnectConfig(ctx, s.pool.Config().ConnConfig) })
	if errors.Is(err, errRationed) {
		return s.Identity(ctx) // The node has its one connection already.
	}
	if err != nil {
		return 0, explain("logging in", err)
	}
	defer conn.Close(ctx)
	identity, err := identify(ctx, conn)
	return identity, explain("identifying the database", err)
}

func identify(ctx context.Context, conn *pgx.Conn) (uint64, error) {
	known := conn.PgConn().CustomData()
	if identity, found := known[identityKey].(uint64); found {
		return identity, nil
	}
	name := conn.PgConn().ParameterStatus("fanlight_run")
	if !setup.IsStandIn(conn.PgConn()) {
		if err := conn.QueryRow(ctx, identityQuery, pgx.QueryExecModeExec).Scan(&name); err != nil {
			return 0, err
		}
	}
	identity := xxhash.Sum64String(name) | 1
	known[identityKey] = identity
	return identity, nil
}
